package scenarios

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: the version of an absent row has the leader's term and a count of deletes.
//
// A row moves between two keys, so exactly one of them exists at any time. Each fetch and each
// validation of a read arrives while the row is at the other key.
func TestRuleAbsentRowHasAVersion(t *testing.T) {
	for name, changesLeader := range map[string]bool{"count of deletes": false, "term": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(2), func(f *fixture) {
				left, right := f.NewKey("token/", 0), f.NewKey("token/", 1)
				f.commitOperations(0, kv.Put(right, nil))
				delayedFetch := f.DeferMessages(simcluster.MatchName("fetch-request"), matchToShard(1))
				delayedValidation := f.DeferMessages(simcluster.MatchName("validate-request"), matchToShard(0))
				answers := f.ObserveMessages(simcluster.MatchName("fetch-response"))
				read := f.AddClient(0).Read(left, right)
				f.waitForMessage(answers)

				f.commitOperations(1, kv.Delete(right), kv.Put(left, nil))
				answers = f.ObserveMessages(simcluster.MatchName("validate-response"))
				delayedFetch.Release()
				f.waitForMessage(answers)

				f.commitOperations(0, kv.Delete(left), kv.Put(right, nil))
				if changesLeader {
					// The next leader starts counting from 0 again.
					f.crashLeader(0)
				}
				delayedValidation.Release()
				f.AwaitCalls(read)
				f.requireTrue(read.Err == nil && read.Rows[0].Exists() != read.Rows[1].Exists(), "the read returned %+v with error %v, expected exactly one row", read.Rows, read.Err)
			})
		})
	}
}

// Rule: a read is evaluated first, and answered once an entry appended afterwards has committed.
//
// A read arrives while its leader is current, and waits for a prepared writer. The leader is then
// deposed, misses one commit, and receives the decision of the writer, which is serialized after it.
func TestRuleReadIsConfirmedAfterItsEvaluation(t *testing.T) {
	runScenario(t, newDualLeaderConfig(3), func(f *fixture) {
		late, early, shared := f.NewKey("late/", 1), f.NewKey("early/", 1), f.NewKey("shared/", 2)
		delayedPrepare := f.DeferMessages(simcluster.MatchName("prepare"), matchFromShard(0), matchToShard(2))
		votes := f.ObserveMessages(simcluster.MatchName("vote"), matchFromShard(1))
		lateWrite := f.client.Commit(f.NewTransactionID(0), kv.Put(late, nil), kv.Put(shared, []byte("late")))
		f.waitForMessage(votes)
		leader := f.FindLeader(1)
		read := f.addClientOf(leader).Read(late, early)
		f.waitUntil("the read waits", func() bool { return simulator.GetEngineStatus(leader).WaiterCount == 1 })

		_, successor := f.deposeLeader(1)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(1), kv.Put(early, nil), kv.Put(shared, []byte("early"))), kv.StatusCommitted)
		decisions := f.ObserveMessages(simcluster.MatchName("decision"), matchFromShard(0), matchToShard(1))
		delayedPrepare.Release()
		f.requireStatus(lateWrite, kv.StatusCommitted)
		f.deliverTo(f.waitForMessage(decisions), leader)
		f.RunFor(100 * time.Millisecond)
		f.requireTrue(simulator.GetEngineStatus(leader).Counters.Reads == 1, "the deposed leader did not evaluate the read, so the script tests nothing")
		f.requireTrue(!read.IsDone, "the deposed leader answered with %+v", read.Rows)

		f.HealFaults()
		f.AwaitCalls(read)
		f.requireTrue(read.Err == nil && read.Rows[0].Exists() && read.Rows[1].Exists(), "the read returned %+v with error %v, expected both rows", read.Rows, read.Err)
	})
}

// Rule: the same holds for bounds and for a rejecting vote.
//
// A deposed leader has missed the restocking of a sold-out row.
func TestRuleBoundsAndRejectionsAreConfirmedAfterTheirEvaluation(t *testing.T) {
	runScenario(t, newDualLeaderConfig(2), func(f *fixture) {
		seats := f.createCounter("seats/", 1, 0)
		deposed, successor := f.deposeLeader(1)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(1), kv.Add(seats, 5)), kv.StatusCommitted)

		stalePrepares := f.ObserveMessages(simcluster.MatchName("prepare"), simcluster.MatchTo(deposed.Address))
		staleClient := f.addClientOf(deposed)
		calls := []*call{staleClient.GetBounds(seats), staleClient.Commit(f.NewTransactionID(1), kv.Add(seats, -1)), f.client.Commit(f.NewTransactionID(0), kv.Add(seats, -1))}
		f.waitForMessage(stalePrepares)
		f.RunFor(500 * time.Millisecond)
		f.HealFaults()
		f.AwaitCalls(calls...)
		f.requireTrue(calls[0].Err == nil && calls[0].Bounds[0].Lowest >= 3, "bounds are %+v with error %v, expected at least 3", calls[0].Bounds, calls[0].Err)
		f.requireStatus(calls[1], kv.StatusCommitted)
		f.requireStatus(calls[2], kv.StatusCommitted)
	})
}

// Rule: min_timestamp only advances clocks, and never affects execution.
//
// The same contended calls with and without it must take the same time and number of attempts, and
// give the same results.
func TestRuleMinTimestampNeverAffectsExecution(t *testing.T) {
	type result struct {
		endTime      time.Duration
		status       kv.Status
		attemptCount int
		counters     []int64
	}
	const shardCount = 3
	getResults := func(c config, sendsMinTimestamp bool) (results []result, highestTimestamp uint64) {
		runScript(t, c, func(f *fixture) {
			keys := []string{f.createCounter("counter/", 0, 20), f.createCounter("counter/", 1, 20), f.createCounter("counter/", 2, 20)}
			for round := range 30 {
				first, second := keys[round%shardCount], keys[(round+1)%shardCount]
				if sendsMinTimestamp {
					f.client.MinTimestamp = highestTimestamp + 100
				}
				// These calls leave one shard's clock far ahead of the others.
				f.AwaitCalls(f.client.GetBounds(second, second, second), f.client.GetBounds(first, first, first, first, first, first))
				calls := []*call{
					f.client.Commit(f.NewTransactionID(keyspace.ShardID(round%shardCount)), kv.Add(first, -3), kv.Add(second, 1)),
					f.client.Read(first, second),
					f.client.Transact(f.NewTransactionID(0), simulator.Transaction{Rounds: [][]string{{second}}, Decide: func(rows []kv.Row) []kv.Operation {
						return []kv.Operation{kv.PutCounter(second, rows[0].Counter-1, 0, math.MaxInt64)}
					}}),
				}
				for _, finished := range calls {
					f.AwaitCalls(finished)
					next := result{endTime: f.GetTime(), status: finished.Outcome.Status, attemptCount: finished.Outcome.AttemptCount}
					for _, row := range finished.Rows {
						next.counters = append(next.counters, row.Counter)
					}
					results, highestTimestamp = append(results, next), max(highestTimestamp, finished.Outcome.Timestamp)
				}
			}
		})
		return results, highestTimestamp
	}
	for _, c := range []config{newConfig(shardCount), withIntents(newConfig(shardCount))} {
		hinted, hintedTimestamp := getResults(c, true)
		plain, plainTimestamp := getResults(c, false)
		if !reflect.DeepEqual(hinted, plain) {
			t.Errorf("results with min_timestamp are\n%+v\nand without it\n%+v", hinted, plain)
		}
		if hintedTimestamp <= plainTimestamp {
			t.Errorf("the highest timestamp is %d with min_timestamp and %d without, so the hint was not exercised", hintedTimestamp, plainTimestamp)
		}
	}
}

// Rule: a backup has every commit up to its timestamp, in whatever order additions are applied.
//
// An addition from before the timestamp is applied after one from beyond it.
func TestRuleBackupIncludesLateAddition(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		seats, wallet := f.createStock(1, 10), f.createWallet(1)
		lostDecisions := f.DropMessages(matchDecisions)
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.client), kv.StatusCommitted)
		cuts := f.ObserveMessages(simcluster.MatchName("barrier-advance-request"), matchToShard(1))
		backup := f.AddClient(0).Backup()
		f.waitForMessage(cuts)
		f.RunFor(10 * time.Millisecond)
		later := f.requireStatus(newPurchase(f.NewTransactionID(1), wallet, seats).startCommit(f.client), kv.StatusCommitted)
		lostDecisions.Remove()
		f.AwaitCalls(backup)
		// The checker compares the backup's rows with the history.
		f.requireTrue(backup.Err == nil && backup.Outcome.Timestamp < later.Timestamp, "the backup ended at timestamp %d with error %v, expected one below %d", backup.Outcome.Timestamp, backup.Err, later.Timestamp)
	})
}
