package nemesis

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// pauseConfirmationDelay is the time allowed for SIGSTOP to reach every thread of a process on a saturated machine.
const pauseConfirmationDelay = time.Second

// confirmInjection records the period from the completed injection on all nodes to the start of its removal.
func (t *Timeline) confirmInjection(confirmed *injection, start, end time.Duration) {
	if confirmed.Kind == workload.FaultPause {
		start += pauseConfirmationDelay
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmedPeriods[confirmed] = history.Interval{Invoked: start, Completed: end}
}

// ListConfirmedOutages returns the history.Metadata.ConfirmedOutages.
func (t *Timeline) ListConfirmedOutages() (outages []history.Outage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	epochs := *t.epochs.Load()
	var previousRoutes routeMatrix
	for index := 1; index < len(epochs); index++ {
		period, end := &epochs[index-1], epochs[index].start
		boundaries := []time.Duration{period.start, end}
		for _, active := range period.injections {
			boundaries = append(boundaries, t.confirmedPeriods[active].Invoked, t.confirmedPeriods[active].Completed)
		}
		boundaries = slices.DeleteFunc(boundaries, func(boundary time.Duration) bool { return boundary < period.start || boundary > end })
		slices.Sort(boundaries)
		for boundaries = slices.Compact(boundaries); len(boundaries) > 1; boundaries = boundaries[1:] {
			routes := t.computeRoutes(period.injections, boundaries[0])
			if last := len(outages) - 1; last >= 0 && outages[last].End == boundaries[0] && slices.EqualFunc(previousRoutes, routes, slices.Equal) {
				outages[last].End = boundaries[1]
			} else if sets := routes.listUnreachableSets(); len(sets) > 0 {
				outages = append(outages, history.Outage{Start: boundaries[0], End: boundaries[1], ShardSets: sets})
			}
			previousRoutes = routes
		}
	}
	return outages
}

// routeMatrix is true for a sender and a receiver if messages can pass between them, directly or through other nodes.
type routeMatrix [][]bool

// computeRoutes removes only the links that one of injections certainly interrupts at now.
func (t *Timeline) computeRoutes(injections []*injection, now time.Duration) routeMatrix {
	routes := make(routeMatrix, t.shardCount*keyspace.ReplicaCount)
	for sender := range routes {
		routes[sender] = slices.Repeat([]bool{true}, len(routes))
	}
	for node := range wire.Address(len(routes)) {
		faults, isDown := t.getConfirmedFaults(node, injections, now)
		for _, peer := range faults.Network.DropInbound {
			routes[peer][node] = false
		}
		for _, peer := range faults.Network.DropOutbound {
			routes[node][peer] = false
		}
		if isDown {
			clear(routes[node])
		}
	}
	// Warshall's algorithm computes the transitive closure.
	for intermediate := range routes {
		for _, senderRoutes := range routes {
			for receiver := 0; senderRoutes[intermediate] && receiver < len(routes); receiver++ {
				senderRoutes[receiver] = senderRoutes[receiver] || routes[intermediate][receiver]
			}
		}
	}
	return routes
}

// getConfirmedFaults returns what certainly acts on node at now. After a kill or a pause, a process runs briefly without its other faults.
func (t *Timeline) getConfirmedFaults(node wire.Address, injections []*injection, now time.Duration) (faults admin.Faults, isDown bool) {
	var hasKill, hasPause, isPaused bool
	for _, active := range injections {
		if active.targets[node] == nil {
			continue
		}
		hasKill, hasPause = hasKill || active.Kind.IsKill(), hasPause || active.Kind == workload.FaultPause
		if period := t.confirmedPeriods[active]; period.Invoked <= now && now < period.Completed {
			isDown, isPaused = isDown || active.Kind.IsKill(), isPaused || active.Kind == workload.FaultPause
			active.addFaults(node, &faults)
		}
	}
	if hasKill || hasPause {
		return admin.Faults{}, isDown || isPaused && !hasKill
	}
	return faults, false
}

func (m routeMatrix) isConnected(a, b wire.Address) bool { return m[a][b] && m[b][a] }

// findMajorityMember returns a replica of shard that is connected to another one.
func (m routeMatrix) findMajorityMember(shard keyspace.ShardID) (member wire.Address, found bool) {
	for replica := range keyspace.ReplicaCount {
		if member = wire.GetNodeAddress(shard, replica); m.isConnected(member, wire.GetNodeAddress(shard, (replica+1)%keyspace.ReplicaCount)) {
			return member, true
		}
	}
	return 0, false
}

func (m routeMatrix) listUnreachableSets() [][]keyspace.ShardID {
	return listUnreachableSets(len(m)/keyspace.ReplicaCount, func(shards []keyspace.ShardID) bool {
		first, hasFirst := m.findMajorityMember(shards[0])
		last, hasLast := m.findMajorityMember(shards[len(shards)-1])
		return hasFirst && hasLast && m.isConnected(first, last)
	})
}
