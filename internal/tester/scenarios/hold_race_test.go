package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The hold ends between the probe of a release and its next attempt, so a second reversal would cross the counter's maximum.
func TestReleaseThatLosesARaceReportsTheEndOfItsHold(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		for _, hasReads := range []bool{false, true} {
			if coordinator == 0 && hasReads {
				continue // See TestReleaseThatIsWoundedByAnotherReportsTheEndOfItsHold.
			}
			t.Run(fmt.Sprintf("coordinator %d, reads %v", coordinator+1, hasReads), func(t *testing.T) {
				runScenario(t, newConfig(3), func(f *fixture) {
					holdID, key := f.NewTransactionID(0), f.NewKey("seats/", 1)
					f.commitOperations(1, kv.PutCounter(key, 2, 0, 2))
					f.requireStatus(f.client.Commit(holdID, kv.Add(key, -2), kv.Hold(time.Hour)), kv.StatusCommitted)

					votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(0))
					transactionID, operations := f.NewTransactionID(coordinator+1), []kv.Operation{kv.ReleaseHold(holdID)}
					var release *call
					if hasReads {
						release = f.client.Transact(transactionID, simulator.Transaction{
							Rounds: [][]string{{f.NewKey("cart/", 2)}}, Decide: func([]kv.Row) []kv.Operation { return operations },
						})
					} else {
						release = f.client.Commit(transactionID, operations...)
					}
					f.waitForMessage(votes)
					if hasReads {
						// A probe with reads locks the hold's rows until its abort.
						votes.Release()
						votes = f.DeferMessages(simcluster.MatchName("prepare"), matchFromShard(coordinator+1))
						f.waitForMessage(votes)
					}
					f.commitOperations(0, kv.ReleaseHold(holdID))
					f.requireCounter(key, 2)
					votes.Release()
					failure, expected := f.requireStatus(release, kv.StatusRejected).Failure, kv.Failure{Reason: kv.FailureHoldReleased, Key: holdID}
					f.requireTrue(failure == expected, "failure is %+v, expected %+v", failure, expected)
				})
			})
		}
	}
}

// The same race for a release with reads whose coordinator has the counter. Its attempt locks the counter as soon as the probe
// ends, so only an older release can win, by wounding it.
func TestReleaseThatIsWoundedByAnotherReportsTheEndOfItsHold(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		holdID, key := f.NewTransactionID(0), f.NewKey("seats/", 1)
		f.commitOperations(1, kv.PutCounter(key, 2, 0, 2))
		f.requireStatus(f.client.Commit(holdID, kv.Add(key, -2), kv.Hold(time.Hour)), kv.StatusCommitted)
		operations := []kv.Operation{kv.ReleaseHold(holdID)}
		olderRelease, olderRequest := f.deferRelease(holdID)

		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(0))
		release := f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
			Rounds: [][]string{{f.NewKey("cart/", 2)}}, Decide: func([]kv.Row) []kv.Operation { return operations },
		})
		f.waitForMessage(votes)
		votes.Release()
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchFromShard(1))
		f.waitForMessage(prepares)
		olderRequest.Release()
		f.RunFor(20 * time.Millisecond)
		prepares.Release()

		f.requireStatus(olderRelease, kv.StatusCommitted)
		outcome, expected := f.requireStatus(release, kv.StatusRejected), kv.Failure{Reason: kv.FailureHoldReleased, Key: holdID}
		f.requireTrue(outcome.Failure == expected && outcome.AttemptCount > 1, "outcome is %+v, expected failure %+v after a wound", outcome, expected)
		f.requireCounter(key, 2)
	})
}

// The release has read the counter, so the shard evaluates the reversal before the hold's end row.
func TestReleaseThatReadsItsCounterReportsTheEndOfItsHold(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		holdID, key := f.NewTransactionID(0), f.NewKey("seats/", 0)
		f.commitOperations(0, kv.PutCounter(key, 2, 0, 2))
		f.requireStatus(f.client.Commit(holdID, kv.Add(key, -2), kv.Hold(time.Hour)), kv.StatusCommitted)
		f.commitOperations(0, kv.Add(key, 2))

		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(0))
		release := f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
			Rounds: [][]string{{key}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.ReleaseHold(holdID)} },
		})
		f.waitForMessage(votes)
		votes.Release()
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchFromShard(1))
		f.waitForMessage(prepares)
		f.commitOperations(0, kv.ConfirmHold(holdID))
		prepares.Release()
		failure, expected := f.requireStatus(release, kv.StatusRejected).Failure, kv.Failure{Reason: kv.FailureHoldConfirmed, Key: holdID}
		f.requireTrue(failure == expected, "failure is %+v, expected %+v", failure, expected)
	})
}

// The hold ends while the attempt waits for another key. The reversal then fails at the coordinator before any prepare is sent,
// and only the hold's shard, which has neither the outcome row nor a read, can report the cause.
func TestReleaseWhoseReversalFailsAtItsCoordinatorReportsTheEndOfItsHold(t *testing.T) {
	runScenario(t, newConfig(4), func(f *fixture) {
		holdID, key, lockedKey := f.NewTransactionID(0), f.NewKey("seats/", 1), f.NewKey("row/", 1)
		f.commitOperations(1, kv.PutCounter(key, 2, 0, 2))
		f.requireStatus(f.client.Commit(holdID, kv.Add(key, -2), kv.Hold(time.Hour)), kv.StatusCommitted)
		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(3))
		blocker := f.client.Commit(f.NewTransactionID(1), kv.Put(lockedKey, nil), kv.Put(f.NewKey("row/", 3), nil))
		f.waitForMessage(votes)
		olderRelease, olderRequest := f.deferRelease(holdID)

		release := f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
			Rounds: [][]string{{f.NewKey("cart/", 2)}},
			Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.ReleaseHold(holdID), kv.Put(lockedKey, nil)} },
		})
		f.RunFor(50 * time.Millisecond)
		olderRequest.Release()
		f.requireStatus(olderRelease, kv.StatusCommitted)
		votes.Release()

		f.requireStatus(blocker, kv.StatusCommitted)
		failure, expected := f.requireStatus(release, kv.StatusRejected).Failure, kv.Failure{Reason: kv.FailureHoldReleased, Key: holdID}
		f.requireTrue(failure == expected, "failure is %+v, expected %+v", failure, expected)
		f.requireCounter(key, 2)
	})
}

// deferRelease starts a release of holdID that is older than every later call. Its request arrives at request.Release.
func (f *fixture) deferRelease(holdID string) (release *call, request *simcluster.Rule) {
	request = f.DeferMessages(simcluster.MatchName("commit-request"))
	release = f.client.Commit(f.NewTransactionID(0), kv.ReleaseHold(holdID))
	f.waitForMessage(request)
	request.Remove()
	f.RunFor(time.Millisecond)
	return release, request
}
