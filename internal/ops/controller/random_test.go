package controller

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

var modelRunCount = flag.Int("model-runs", 24, "seeds of each test with random faults")

// randomRun has two controllers that pause between their poll, their commit and each call, and agents that learn late of changes.
type randomRun struct {
	*model
	random      *rand.Rand
	controllers [2]Observations
	rounds      [2]*pendingRound
	// hasLackedPeer has the replicas whose current replacement has had a peer that did not run.
	hasLackedPeer map[catalog.ReplicaID]bool
}

func (r *randomRun) advanceController(index int) {
	if r.rounds[index] == nil {
		r.rounds[index] = new(r.planRound(&r.controllers[index]))
	}
	// The second controller pauses for long.
	isPaused := func() bool { return r.random.IntN(10) < 1+8*index }
	round := r.rounds[index]
	if isPaused() {
		return
	}
	for r.commitRound(round); len(round.Calls) > 0; round.Calls = round.Calls[1:] {
		if isPaused() {
			return
		}
		if r.random.IntN(5) > 0 {
			r.deliverCall(round, round.Calls[0])
		}
	}
	r.rounds[index] = nil
}

func (r *randomRun) injectFault() {
	document := r.loadDocument()
	host, replicas := document.Hosts[r.random.IntN(len(document.Hosts))], document.ListReplicas()
	switch r.random.IntN(12) {
	case 0, 1, 2:
		r.setHostDown(host.ID, true)
	case 3, 4, 5:
		// A host that returns during a retirement is the dangerous case.
		for _, id := range replicas {
			if entry := document.GetReplica(id); entry.Operation.Phase == catalog.PhaseRetiring {
				host.ID = entry.Instance.HostID
			}
		}
		r.setHostDown(host.ID, false)
	case 6:
		r.addHost(r.random.IntN(keyspace.ReplicaCount+1) - 1)
	case 7:
		if document.DrainHosts([]string{host.Address}) == nil {
			r.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{host.Address}) })
		}
	case 8:
		r.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
	case 9:
		r.updateDocument(func(d *catalog.Document) error {
			return d.SetValue("is_paused", strconv.FormatBool(r.random.IntN(4) == 0))
		})
	case 10:
		clear(r.isIsolated)
		r.isIsolated[replicas[r.random.IntN(len(replicas))]] = true
	default:
		index := r.random.IntN(2)
		r.controllers[index], r.rounds[index] = Observations{}, nil
	}
}

func (r *randomRun) checkCopyLimit() {
	document := r.loadDocument()
	moveCounts, replacementCounts := map[catalog.HostID]int{}, map[catalog.HostID]int{}
	for address, entry := range document.Data.Replicas {
		id, phase, destination := getDataID(wire.Address(address)), entry.Operation.Phase, entry.Operation.Destination.HostID
		isReplacement := phase == catalog.PhaseRetiring || phase == catalog.PhaseCopying
		r.hasLackedPeer[id] = isReplacement && (r.hasLackedPeer[id] || slices.ContainsFunc(id.ListPeers(), func(peer catalog.ReplicaID) bool {
			process := r.processes[document.GetInstanceID(peer)]
			return process == nil || !process.isRunning
		}))
		if isReplacement && !r.hasLackedPeer[id] {
			replacementCounts[cmp.Or(destination, entry.Instance.HostID)]++
		} else if !isReplacement && phase.IsActive() {
			moveCounts[entry.Instance.HostID]++
			moveCounts[destination]++
		}
	}
	for _, host := range document.Hosts {
		if limit := document.Settings.CopiesPerHost; moveCounts[host.ID] > limit || replacementCounts[host.ID] > replacementsPerCopy*limit {
			r.t.Fatalf("host %s has %d moves and %d replacements, expected at most %d and %d", host.ID, moveCounts[host.ID], replacementCounts[host.ID], limit, replacementsPerCopy*limit)
		}
	}
}

func TestRandomFaultsEndInAHealthyCluster(t *testing.T) {
	runRandomFaults(t, false, func(*randomRun) {})
}

func TestRandomFaultsAndGoalsEndInAHealthyCluster(t *testing.T) {
	runRandomFaults(t, true, func(*randomRun) {})
}

func TestRandomFaultsAndCancellationsEndInAHealthyCluster(t *testing.T) {
	runRandomFaults(t, false, (*randomRun).drawCancellation)
}

// drawCancellation sometimes runs 'cluster cancel-moves', or begins or ends the maintenance of a host.
func (r *randomRun) drawCancellation() {
	if r.random.IntN(15) > 0 {
		return
	}
	r.updateDocument(func(d *catalog.Document) error {
		switch host := &d.Hosts[r.random.IntN(len(d.Hosts))]; {
		case host.State == catalog.HostMaintenance:
			host.State = catalog.HostActive
		case host.State == catalog.HostActive && r.random.IntN(3) == 0:
			host.State = catalog.HostMaintenance
		default:
			d.CancelMoves()
		}
		return nil
	})
}

// endSuspensions ends the pause, and the maintenance of each host.
func endSuspensions(d *catalog.Document) error {
	for index := range d.Hosts {
		if d.Hosts[index].State == catalog.HostMaintenance {
			d.Hosts[index].State = catalog.HostActive
		}
	}
	return d.SetValue("is_paused", "false")
}

// runRandomFaults calls drawCommand in each step.
func runRandomFaults(t *testing.T, isResharded bool, drawCommand func(*randomRun)) {
	for seed := range uint64(*modelRunCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			r := &randomRun{model: newModel(t, 3+random.IntN(6), 3*(1+random.IntN(3))), random: random, hasLackedPeer: map[catalog.ReplicaID]bool{}}
			for range 500 {
				if r.random.IntN(6) == 0 {
					r.injectFault()
				}
				if isResharded && r.random.IntN(10) == 0 {
					r.drawGoal()
				}
				drawCommand(r)
				r.advanceCluster(func() bool { return r.random.IntN(3) > 0 })
				r.advanceController(0)
				r.advanceController(1)
				r.checkCopyLimit()
			}
			for id := range r.hosts {
				r.setHostDown(id, false)
			}
			clear(r.isIsolated)
			r.updateDocument(endSuspensions)
			if r.expectConvergence(); isResharded {
				r.expectShardCount(len(r.shards))
			}
			if slices.ContainsFunc(r.loadDocument().Hosts, func(host catalog.Host) bool { return host.State == catalog.HostRemoved }) {
				t.Error("a removed host without directories is still listed")
			}
		})
	}
}
