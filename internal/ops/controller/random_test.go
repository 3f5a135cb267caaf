package controller

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

var modelRunCount = flag.Int("model-runs", 24, "seeds of each test with random faults")

// randomRun has two controllers that pause between their poll, their commit and each call, and agents that learn late of changes.
type randomRun struct {
	*model
	random      *rand.Rand
	controllers [2]Observations
	rounds      [2]*pendingRound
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
	p := planner{Document: r.loadDocument()}
	p.countLoads()
	for _, host := range p.Hosts {
		if copyCount := p.loads[host.ID].copyCount; copyCount > p.Settings.CopiesPerHost {
			r.t.Fatalf("host %s has %d copies, expected at most %d", host.ID, copyCount, p.Settings.CopiesPerHost)
		}
	}
}

func TestRandomFaultsEndInAHealthyCluster(t *testing.T) { runRandomFaults(t, false) }

func TestRandomFaultsAndGoalsEndInAHealthyCluster(t *testing.T) { runRandomFaults(t, true) }

func runRandomFaults(t *testing.T, isResharded bool) {
	for seed := range uint64(*modelRunCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			r := &randomRun{model: newModel(t, 3+random.IntN(6), 3*(1+random.IntN(3))), random: random}
			for range 500 {
				if r.random.IntN(6) == 0 {
					r.injectFault()
				}
				if isResharded && r.random.IntN(10) == 0 {
					r.drawGoal()
				}
				r.advanceCluster(func() bool { return r.random.IntN(3) > 0 })
				r.advanceController(0)
				r.advanceController(1)
				r.checkCopyLimit()
			}
			for id := range r.hosts {
				r.setHostDown(id, false)
			}
			clear(r.isIsolated)
			r.updateDocument(func(d *catalog.Document) error { return d.SetValue("is_paused", "false") })
			if r.expectConvergence(); isResharded {
				r.expectShardCount(len(r.shards))
			}
			if slices.ContainsFunc(r.loadDocument().Hosts, func(host catalog.Host) bool { return host.State == catalog.HostRemoved }) {
				t.Error("a removed host without directories is still listed")
			}
		})
	}
}
