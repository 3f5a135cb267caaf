package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// A segment that is unacknowledged for twice the recent peak delay is sent again. That is
	// at least segmentTimeoutIntervals relay intervals, and at most maxSegmentTimeout. A fixed timeout
	// would make an overloaded host abandon its relays.
	segmentTimeoutIntervals = 50
	maxSegmentTimeout       = 800 * time.Millisecond
	// minRemoteSegmentTimeout is the least timeout in a cluster of several hosts. It outlasts one TCP
	// retransmission timeout. A late segment there usually means a slow host or path, which the substitutes
	// share, and a change of relays adds handshakes and packets. See journal/scale-out.md.
	minRemoteSegmentTimeout = 300 * time.Millisecond
	// relayProbeInterval is the time from a relay's suspension to its first probe, and between two probes.
	relayProbeInterval = 2 * time.Second
	// Until a relay has delivered a segment, it may only be starting or in its handshakes. That time then
	// doubles from firstRelayProbeInterval.
	firstRelayProbeInterval = 125 * time.Millisecond
	// directDelay is how long a destination may be silent before its link leaves the relays. Within the host of a
	// mesh it does so at the first timeout, because those packets cannot congest a network.
	directDelay = 2 * time.Second
	// meshlessDialInterval is the least time between two dials of other shards, in a cluster without a mesh.
	meshlessDialInterval = 500 * time.Millisecond
)

// relayState is what one source knows about a relay.
type relayState struct {
	address wire.Address
	// confirmedTime is the latest send time of an acknowledged segment that this relay carried.
	confirmedTime time.Duration
	// progressTime is when the last acknowledgement of such a segment arrived.
	progressTime time.Duration
	// suspendTime is that of the relay's last failure, and 0 once it has answered a probe.
	suspendTime, nextProbeTime time.Duration
	// resumeTime is the earliest send time of such a probe. probeInterval belongs to advanceProbeTime.
	resumeTime, probeInterval time.Duration
	// isDisconnected is true if a connection to the relay has broken or failed during its suspension.
	isDisconnected bool
	// isAvoided follows slowReportEnd, which is when the last report of the relay as slow expires.
	isAvoided     bool
	slowReportEnd time.Duration
	health        relayHealth
}

// advanceProbeTime schedules the next probe of a suspended relay.
func (s *relayState) advanceProbeTime(now time.Duration) {
	if s.probeInterval = min(max(2*s.probeInterval, firstRelayProbeInterval), relayProbeInterval); s.progressTime != 0 {
		s.probeInterval = relayProbeInterval
	}
	s.nextProbeTime = now + s.probeInterval
}

// route is the relay of the source's group and that of the destination's. Within one host, both are the destination's.
type route struct{ entry, exit *relayState }

func (r route) confirmDelivery(now, sendTime time.Duration) {
	r.entry.progressTime, r.exit.progressTime = now, now
	r.entry.confirmedTime, r.exit.confirmedTime = max(r.entry.confirmedTime, sendTime), max(r.exit.confirmedTime, sendTime)
}

func (r route) isSuspended() bool { return r.entry.suspendTime != 0 || r.exit.suspendTime != 0 }

// groupState is the path from one source to the nodes of one relayGroup.
type groupState struct {
	isOnLocalHost bool
	leaderCount   int
	candidates    []*relayState // in order of preference
	route         route
	// peakDelay is the decaying maximum of the time from a segment to its acknowledgement.
	peakDelay  time.Duration
	minTimeout time.Duration
}

func (g *groupState) getTimeout() time.Duration { return max(2*g.peakDelay, g.minTimeout) }

func (g *groupState) recordDelay(delay time.Duration) {
	g.peakDelay = min(max(g.peakDelay, delay), maxSegmentTimeout/2)
}

// chooseRelay returns the first candidate that is not suspended, preferably one that is not avoided, or else the one that failed first.
func (g *groupState) chooseRelay() *relayState {
	if index := slices.IndexFunc(g.candidates, func(relay *relayState) bool { return relay.suspendTime == 0 && !relay.isAvoided }); index >= 0 {
		return g.candidates[index]
	}
	return slices.MinFunc(g.candidates, func(a, b *relayState) int { return cmp.Compare(a.suspendTime, b.suspendTime) })
}

func (g *groupState) areAllRelaysDisconnected() bool {
	return !slices.ContainsFunc(g.candidates, func(relay *relayState) bool { return !relay.isDisconnected })
}

// routeTable has one source's current route to each group. It is empty if relays are not used.
type routeTable struct {
	groupByNode []int
	groups      []groupState
	localGroup  int
	relays      map[wire.Address]*relayState
}

// newRouteTable reuses the states in knownRelays, so that an unchanged route equals that of the previous table.
func newRouteTable(layout topology, self wire.Address, relayInterval time.Duration, knownRelays map[wire.Address]*relayState) routeTable {
	if layout.groups == nil {
		return routeTable{}
	}
	table := routeTable{groupByNode: layout.groupByNode, localGroup: layout.groupByNode[self], relays: map[wire.Address]*relayState{}}
	localHost, minTimeout := layout.groups[table.localGroup].host, segmentTimeoutIntervals*relayInterval
	if slices.ContainsFunc(layout.groups, func(group relayGroup) bool { return group.host != localHost }) {
		minTimeout = max(minTimeout, minRemoteSegmentTimeout)
	}
	for _, group := range layout.groups {
		state := groupState{isOnLocalHost: group.host == localHost, leaderCount: group.leaderCount, minTimeout: minTimeout}
		for _, address := range group.relays {
			table.relays[address] = cmp.Or(knownRelays[address], &relayState{address: address})
			state.candidates = append(state.candidates, table.relays[address])
		}
		table.groups = append(table.groups, state)
	}
	return table
}

// recordDelivery records that relay has delivered a client's segment, which ends the short probe intervals too.
func (t *routeTable) recordDelivery(relay wire.Address) {
	if state := t.relays[relay]; state != nil {
		state.probeInterval = relayProbeInterval
	}
}

func (t *routeTable) getGroup(node wire.Address) *groupState { return &t.groups[t.groupByNode[node]] }

// getRoute returns the zero route if relays are not used.
func (t *routeTable) getRoute(node wire.Address) route {
	if len(t.groups) == 0 {
		return route{}
	}
	return t.getGroup(node).route
}

// lacksRelay reports whether every route to node has a disconnected relay, as when a rolling restart stops
// a relay together with its substitutes. Unlike a late segment, that is no sign of congestion.
func (t *routeTable) lacksRelay(node wire.Address) bool {
	group := t.getGroup(node)
	return group.areAllRelaysDisconnected() || !group.isOnLocalHost && t.groups[t.localGroup].areAllRelaysDisconnected()
}

func (t *routeTable) chooseRoutes() {
	for index := range t.groups {
		group := &t.groups[index]
		exit := group.chooseRelay()
		if group.route = (route{exit, exit}); !group.isOnLocalHost {
			group.route.entry = t.groups[t.localGroup].chooseRelay()
		}
	}
}

// updateAvoidedRelays reports whether it has changed isAvoided of any relay.
func (t *routeTable) updateAvoidedRelays(now time.Duration) (isChanged bool) {
	for index := range t.groups {
		for _, relay := range t.groups[index].candidates {
			isAvoided := now < relay.slowReportEnd
			relay.isAvoided, isChanged = isAvoided, isChanged || isAvoided != relay.isAvoided
		}
	}
	return isChanged
}

// decayDelays halves each peak delay in about 11 calls.
func (t *routeTable) decayDelays() {
	for index := range t.groups {
		t.groups[index].peakDelay -= t.groups[index].peakDelay / 16
	}
}
