package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a participant acknowledges a decision only after an entry appended since has committed.
//
// Otherwise the coordinator discards the decision, and answers the current leader's query with an abort.
func TestRuleAcknowledgementWaitsForAnEntry(t *testing.T) {
	// In the first schedule the deposed leader has no record of the attempt.
	for name, isPreparedBefore := range map[string]bool{"unknown attempt": false, "prepared attempt": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDualLeaderConfig(2), func(f *fixture) {
				seat, wallet := f.createStock(1, 1), f.createWallet(0)
				sale := newPurchase(f.NewTransactionID(0), wallet, seat)
				decisions := f.DeferMessages(matchDecisions)
				var deposed, successor *simcluster.Node
				if isPreparedBefore {
					f.requireStatus(sale.startCommit(f.client), kv.StatusCommitted)
					deposed, _ = f.deposeLeader(1)
				} else {
					deposed, successor = f.deposeLeader(1)
					prepares := f.DeferMessages(simcluster.MatchName("prepare"))
					started := sale.startCommit(f.client)
					f.deliverTo(f.waitForMessage(prepares), successor)
					f.requireStatus(started, kv.StatusCommitted)
				}

				f.deliverTo(f.waitForMessage(decisions), deposed)
				f.RunFor(time.Second)
				f.requireTrue(simulator.GetEngineStatus(f.FindLeader(0)).DecisionCount == 1, "the coordinator discarded the decision record")
				f.HealFaults()
				f.requireCounter(seat, 0)
			})
		})
	}
}

// Rule: escrow covers every outcome of the undecided writers, puts and deletes included.
//
// An addition arrives while a put or delete of its counter is prepared. The row's current value
// would give one answer, and the writer's commit gives the other.
func TestRuleEscrowCoversPutsAndDeletes(t *testing.T) {
	cases := []struct {
		name            string
		value           int64
		getWrite        func(key string) kv.Operation
		lowest, highest int64
		mayBeMissing    bool
		ifCommitted     kv.Status
		ifAborted       kv.Status
	}{
		{"put raises", 0, func(key string) kv.Operation { return kv.PutCounter(key, 9, 0, math.MaxInt64) }, 0, 9, false, kv.StatusCommitted, kv.StatusRejected},
		{"put lowers", 5, func(key string) kv.Operation { return kv.PutCounter(key, 0, 0, math.MaxInt64) }, 0, 5, false, kv.StatusRejected, kv.StatusCommitted},
		{"put of bytes", 5, func(key string) kv.Operation { return kv.Put(key, nil) }, 5, 5, true, kv.StatusRejected, kv.StatusCommitted},
		{"delete", 5, kv.Delete, 5, 5, true, kv.StatusRejected, kv.StatusCommitted},
	}
	for _, c := range cases {
		for name, expected := range map[string]kv.Status{"commits": c.ifCommitted, "aborts": c.ifAborted} {
			t.Run(c.name+" and "+name, func(t *testing.T) {
				runScenario(t, newConfig(2), func(f *fixture) {
					counter, writer := f.createCounter("counter/", 1, c.value), f.AddClient(0)
					votes := f.DeferMessages(simcluster.MatchName("vote"))
					writer.Timeout = time.Second
					write := writer.Commit(f.NewTransactionID(0), c.getWrite(counter))
					f.waitForMessage(votes)
					bounds := f.requireBounds(counter, c.lowest, c.highest)
					f.requireTrue(bounds.MayBeMissing == c.mayBeMissing, "bounds are %+v, expected MayBeMissing %t", bounds, c.mayBeMissing)

					addition := f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1))
					f.RunFor(50 * time.Millisecond)
					f.requireTrue(!addition.IsDone, "the addition ended with %+v before the writer was decided", addition.Outcome)
					if name == "aborts" {
						f.requireStatus(write, kv.StatusRefused)
					}
					votes.Release()
					f.requireStatus(addition, expected)
				})
			})
		}
	}
}

// Rule: a leader never answers for an attempt of a later term.
//
// A deposed coordinator has no record of its successor's commit, which it must not presume aborted.
func TestRuleDeposedCoordinatorIgnoresLaterAttempts(t *testing.T) {
	runScenario(t, newDualLeaderConfig(2), func(f *fixture) {
		seat, wallet := f.createStock(1, 1), f.createWallet(0)
		deposed, successor := f.deposeLeader(0)
		f.DropMessages(matchDecisions)
		queries := f.ObserveMessages(matchQueries)
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seat).startCommit(f.addClientOf(successor)), kv.StatusCommitted)
		f.deliverTo(f.waitForMessage(queries), deposed)
		f.RunFor(100 * time.Millisecond)
		f.HealFaults()
		f.requireCounter(seat, 0)
	})
}

// Rule: a decision applies only to the prepare whose vote it counted.
//
// Copies of the prepare and of the decision arrive after the transaction has finished.
func TestRuleRepeatedPrepareIsNotAppliedAgain(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		seats, wallet := f.createStock(1, 5), f.createWallet(0)
		copies := f.ObserveMessages(simcluster.MatchName("prepare", "decision"))
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.client), kv.StatusCommitted)
		f.RunFor(100 * time.Millisecond)
		copies.Remove()
		successor := f.crashLeader(1)
		for _, message := range copies.Messages {
			f.deliverTo(message, successor)
		}
		f.requireCounter(seats, 4)
	})
}

// Rule: a participant never releases a prepared lock on a timeout.
func TestRulePreparedLockOutlastsAnyPartition(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		seat, wallet := f.createStock(1, 1), f.createWallet(0)
		f.DropMessages(matchDecisions)
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seat).startCommit(f.client), kv.StatusCommitted)
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		f.RunFor(time.Minute)
		f.requireBounds(seat, 0, 1)
		f.HealFaults()
		f.RunFor(time.Second)
		f.requireCounter(seat, 0)
	})
}
