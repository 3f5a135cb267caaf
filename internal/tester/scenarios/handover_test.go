package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// maxHandoverLatency bounds the latency of a request on a migrating slot.
const maxHandoverLatency = 500 * time.Millisecond

// newHandoverConfig has pages and pulls of a single row or chunk.
func newHandoverConfig(shardCount int) config {
	c := newConfig(shardCount)
	c.HasMigrations, c.Transaction.StagedChunkBytes = true, 32
	return c
}

func getKeySlots(keys ...string) *keyspace.SlotSet {
	slots := &keyspace.SlotSet{}
	for _, key := range keys {
		slots.AddSlot(keyspace.GetSlot(key))
	}
	return slots
}

func (f *fixture) startHandover(target keyspace.ShardID, keys ...string) *simulator.Resharder {
	return f.StartResharder(reshard.Goal{Slots: getKeySlots(keys...), Target: target})
}

func (f *fixture) reachGoal(resharder *simulator.Resharder) {
	f.t.Helper()
	resharder.AwaitGoal()
	f.requireTrue(resharder.Err == nil, "the goal %+v has the error %v", resharder.Goal, resharder.Err)
}

func (f *fixture) handOverKeys(target keyspace.ShardID, keys ...string) {
	f.t.Helper()
	f.reachGoal(f.startHandover(target, keys...))
}

func (f *fixture) isInPhase(shard keyspace.ShardID, phase protocol.MigrationPhase) bool {
	leader := f.FindLeader(shard)
	return leader != nil && leader.GetMigrationState().Phase == phase
}

func (f *fixture) waitForPhase(shard keyspace.ShardID, phase protocol.MigrationPhase) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("shard %d is in phase %d", shard, phase), func() bool { return f.isInPhase(shard, phase) })
}

// deferHandover keeps the last changes of shard 0 from its target.
func (f *fixture) deferHandover() *simcluster.Rule {
	return f.DeferMessages(simcluster.MatchName("slot-data"), func(*simcluster.Message) bool { return f.isInPhase(0, protocol.MigrationReleased) })
}

// debitLoad debits one key, in transactions whose IDs belong to each of the first two shards in turn.
type debitLoad struct {
	*load
	calls []*call
}

func (f *fixture) startDebits(interval time.Duration, key string) *debitLoad {
	d := &debitLoad{}
	d.load = f.startOpenLoop(interval, func() *call {
		d.calls = append(d.calls, f.client.Commit(f.NewTransactionID(keyspace.ShardID(len(d.calls)%2)), kv.Add(key, -1)))
		return d.calls[len(d.calls)-1]
	})
	return d
}

// finishDebits requires that all debits commit in time, and returns their number.
func (d *debitLoad) finishDebits() int64 {
	d.f.t.Helper()
	d.f.RunFor(maxHandoverLatency)
	d.stopCalls()
	commitCount := d.f.countStatus(d.calls, kv.StatusCommitted)
	d.f.requireTrue(commitCount == len(d.calls) && d.maxLatency < maxHandoverLatency, "%d of %d debits committed within %v", commitCount, len(d.calls), d.maxLatency)
	return int64(commitCount)
}

func TestHandoverUnderLoadRefusesNothing(t *testing.T) {
	runScenario(t, newHandoverConfig(3), func(f *fixture) {
		counter := f.createCounter("counter/", 0, 1000)
		debits := f.startDebits(4*time.Millisecond, counter)
		// The slots return within one term, while the counter is contended.
		for _, target := range []keyspace.ShardID{2, 0} {
			f.RunFor(50 * time.Millisecond)
			f.reachGoal(f.StartResharder(reshard.Goal{Slots: f.GetSlotMap().GetShardSlots(0), Target: target}))
		}
		f.requireCounter(counter, 1000-debits.finishDebits())
		f.requireTrue(f.AdoptionCount == 2, "%d migrations were adopted, expected 2", f.AdoptionCount)
	})
}

func TestHandoverWaitsForAnUndecidedTransaction(t *testing.T) {
	for _, holder := range []string{"member", "branch", "own attempt", "outcome row"} {
		t.Run(holder, func(t *testing.T) {
			runSeeds(t, newHandoverConfig(3), 2, func(f *fixture) {
				counter, other := f.createCounter("counter/", 0, 10), f.createCounter("counter/", 1, 10)
				transactionID, operations, migratingKey := f.NewTransactionID(1), []kv.Operation{kv.Add(counter, -1), kv.Add(other, -1)}, counter
				switch holder {
				case "branch":
					operations = append(operations, kv.CheckAbsent(f.NewKey("absent/", 0)))
				case "own attempt":
					transactionID = f.NewTransactionID(0)
				case "outcome row":
					transactionID = f.NewTransactionID(0)
					migratingKey = keyspace.OutcomePrefix + transactionID
				}
				votes := f.DeferMessages(simcluster.MatchName("vote"))
				f.client.Timeout = waitTimeout
				undecided := f.client.Commit(transactionID, operations...)
				f.waitForMessage(votes)
				resharder := f.startHandover(2, migratingKey)
				f.RunFor(100 * time.Millisecond)
				startTime := f.GetTime()
				f.commitOperations(0, kv.Add(counter, -1))
				f.requireTrue(f.GetTime()-startTime < maxHandoverLatency && f.isInPhase(0, protocol.MigrationExporting), "a failed drain delayed a commit by %v", f.GetTime()-startTime)
				votes.Release()
				f.requireStatus(undecided, kv.StatusCommitted)
				f.reachGoal(resharder)
				f.requireCounter(counter, 8)
			})
		})
	}
}

// While the release is only proposed, neither shard may serve the slot.
func TestHandoverNeedsAnAppliedRelease(t *testing.T) {
	for _, isReleaseLost := range []bool{false, true} {
		runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
			counter := f.createCounter("counter/", 0, 10)
			pulls := f.DeferMessages(simcluster.MatchName("slot-pull"), func(*simcluster.Message) bool { return f.FindLeader(1).GetMigrationState().Cursor.HasAllRows })
			resharder := f.startHandover(1, counter)
			f.waitForMessage(pulls)
			appends := f.deferAppends(0)
			pulls.Release()
			f.RunFor(50 * time.Millisecond)
			debit := f.client.Commit(f.NewTransactionID(0), kv.Add(counter, -1))
			f.RunFor(50 * time.Millisecond)
			if isReleaseLost {
				f.crashLeader(0)
			}
			appends.Release()
			f.requireStatus(debit, kv.StatusCommitted)
			f.reachGoal(resharder)
			f.requireCounter(counter, 9)
		})
	}
}

func TestHandoverContinuesAfterARestartInEachPhase(t *testing.T) {
	type step struct {
		shard keyspace.ShardID
		phase protocol.MigrationPhase
	}
	for _, last := range []step{{0, protocol.MigrationExporting}, {1, protocol.MigrationImporting}, {0, protocol.MigrationReleased}, {0, protocol.MigrationPurging}} {
		for restarted := range keyspace.ShardID(2) {
			t.Run(fmt.Sprintf("shard %d after %+v", restarted, last), func(t *testing.T) {
				runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
					counter := f.createCounter("counter/", 0, 1000)
					debits := f.startDebits(20*time.Millisecond, counter)
					resharder := f.startHandover(1, counter)
					f.waitForPhase(last.shard, last.phase)
					// The migration needs no controller.
					resharder.Stop()
					f.restartFromCheckpoints(restarted)
					f.waitUntil("the target has adopted the slot", func() bool { return f.AdoptionCount == 1 })
					f.AwaitPurges()
					f.restartFromCheckpoints(restarted)
					debits.stopCalls()
				})
			})
		}
	}
}

// restartFromCheckpoints restarts all replicas of shard, each from a checkpoint of what it has applied.
func (f *fixture) restartFromCheckpoints(shard keyspace.ShardID) {
	partition := f.IsolateNodes(getAddresses(f.GetGroup(shard)...)...)
	for _, node := range f.GetGroup(shard) {
		node.Replica.RequestCheckpoint()
		node.Wake()
	}
	f.RunFor(100 * time.Millisecond)
	for _, node := range f.GetGroup(shard) {
		node.Crash()
		node.Start()
	}
	partition.Remove()
	f.AwaitReadiness()
}

func TestHandoverIsNotCanceledAfterItsRelease(t *testing.T) {
	runScenario(t, newHandoverConfig(2), func(f *fixture) {
		counter, handover := f.createCounter("counter/", 0, 10), f.deferHandover()
		resharder := f.startHandover(1, counter)
		f.waitForMessage(handover)
		resharder.Goal = reshard.Goal{}
		f.RunFor(200 * time.Millisecond)
		handover.Remove()
		f.reachGoal(resharder)
		f.requireCounter(counter, 10)
	})
}

// The first source repeats its offer after the slot has moved on.
func TestHandoverIsAdoptedOnce(t *testing.T) {
	runScenario(t, newHandoverConfig(3), func(f *fixture) {
		counter := f.createCounter("counter/", 0, 10)
		confirmations := f.DropMessages(simcluster.MatchName("slot-offer"), matchToShard(0))
		f.handOverKeys(1, counter)
		f.commitOperations(0, kv.Add(counter, -1))
		f.handOverKeys(2, counter)
		f.RunFor(time.Second)
		confirmations.Remove()
		f.AwaitPurges()
		f.requireCounter(counter, 9)
	})
}

func TestHandoverBackWaitsForThePurge(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		tag := "{" + f.NewKey("tag", 0) + "}"
		for number := range 120 {
			f.commitOperations(1, kv.Put(fmt.Sprint(tag, "a", number), make([]byte, 32)))
		}
		f.commitOperations(1, kv.Put(tag+"z", nil))
		f.handOverKeys(1, tag)
		f.commitOperations(1, kv.Delete(tag+"z"))
		f.waitForPhase(0, protocol.MigrationPurging)
		back := protocol.Migration{ID: 9, Source: 1, Slots: getKeySlots(tag)}
		f.FindLeader(1).ExecuteShardCommand(txn.ShardCommand{Shard: 1, Action: migration.ActionExport, Migration: back})
		f.waitUntil("the slot has returned", func() bool { return f.AdoptionCount == 2 })
	})
}

func TestHandoverRaisesTheClockOfTheTarget(t *testing.T) {
	runScenario(t, newHandoverConfig(2), func(f *fixture) {
		key := f.NewKey("row/", 0)
		f.advanceClock(0, 1<<30)
		read := f.client.Read(key)
		f.AwaitCalls(read)
		f.handOverKeys(1, key)
		client := f.AddClient(0)
		client.GetSession().MergeKeyspace(f.GetLatestSlotMap())
		outcome := f.requireStatus(client.Commit(f.NewTransactionID(1), kv.Put(key, nil)), kv.StatusCommitted)
		f.requireTrue(outcome.Timestamp > 1<<30, "the write has timestamp %d, expected one above that of the read on the source", outcome.Timestamp)
	})
}

// The target's own clocks would not expire the ID, whose outcome the source has deleted.
func TestHandoverKeepsASweptIDExpired(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.OutcomeRetention = testRetention
	runSeeds(t, c, 2, func(f *fixture) {
		transactionID := f.NewUUIDv7(0)
		outcomeKey, target := keyspace.OutcomePrefix+transactionID, 1-f.GetSlotMap().GetTransactionShard(transactionID)
		for _, node := range f.GetGroup(target) {
			node.SetWallClockOffset(-time.Hour)
		}
		counter := f.createCounter("counter/", 0, 10)
		f.requireStatus(f.client.Commit(transactionID, kv.Add(counter, -1)), kv.StatusCommitted)
		f.waitUntilDeleted([]string{transactionID})
		f.handOverKeys(target, outcomeKey)
		f.restartFromCheckpoints(target)
		retry := f.client.Commit(transactionID, kv.Add(counter, -1))
		f.AwaitCalls(retry)
		f.requireTrue(errors.Is(retry.Err, session.ErrIDExpired), "the retry has the outcome %+v and error %v, expected ErrIDExpired", retry.Outcome, retry.Err)
	})
}

func TestHandoverLeavesADeposedSourceNothingToServe(t *testing.T) {
	runScenario(t, newHandoverConfig(2), func(f *fixture) {
		counter := f.createCounter("counter/", 0, 10)
		deposed, successor := f.deposeLeader(0)
		deposed.Pause()
		successor.ExecuteShardCommand(txn.ShardCommand{Action: migration.ActionExport, Migration: protocol.Migration{ID: 1, Target: 1, Slots: getKeySlots(counter)}})
		f.waitUntil("the target has adopted the slot", func() bool { return f.AdoptionCount == 1 })
		f.commitOperations(1, kv.Add(counter, -1))
		client := f.addClientOf(deposed)
		calls := []*call{client.Read(counter), client.GetBounds(counter), client.Scan(session.ScanRequest{}), client.Commit(f.NewTransactionID(0), kv.Add(counter, -10))}
		deposed.Resume()
		f.requireTrue(f.countStatus(calls, kv.StatusCommitted) == 0, "a debit of the stale value has committed")
	})
}

func TestHandoverKeepsEachRowInEveryScan(t *testing.T) {
	runSeeds(t, newHandoverConfig(3), 2, func(f *fixture) {
		var expected []string
		for number := range 12 {
			key := f.NewKey("row/", keyspace.ShardID(number%3))
			f.commitOperations(0, kv.Put(key, nil))
			expected = append(expected, key+"=")
		}
		slices.SortFunc(expected, func(a, b string) int { return strings.Compare(strings.TrimSuffix(a, "="), strings.TrimSuffix(b, "=")) })
		for _, shardCount := range []int{1, 4, 2} {
			resharder := f.StartResharder(reshard.Goal{ShardCount: shardCount})
			for !resharder.LastStep.IsDone {
				rows, err := f.scanAllPages(session.Options{}, session.ScanRequest{Prefix: "row/", Limit: 2})
				f.requireTrue(err == nil && slices.Equal(rows, expected), "the scan has %v and error %v, expected %v", rows, err, expected)
			}
			resharder.Stop()
		}
	})
}

// The first migration leaves an outbox, and rows that take long to purge.
func TestHandoverOfFurtherSlotsInterruptsThePurge(t *testing.T) {
	runSeeds(t, newHandoverConfig(3), 2, func(f *fixture) {
		tag, counter := "{"+f.NewKey("tag", 0)+"}", f.createCounter("counter/", 0, 1000)
		for number := range 120 {
			f.commitOperations(1, kv.Put(fmt.Sprint(tag, number), nil))
		}
		firstDebits := f.startDebits(4*time.Millisecond, f.createCounter(tag, 0, 1000))
		f.handOverKeys(1, tag)
		firstDebits.stopCalls()
		debits, resharder := f.startDebits(4*time.Millisecond, counter), f.startHandover(2, counter)
		f.waitForPhase(0, protocol.MigrationExporting)
		source := f.FindLeader(0)
		oldRows, outbox := source.CollectRows(getKeySlots(tag).ContainsKey), source.CollectRows(func(key string) bool { return strings.HasPrefix(key, migration.OutboxPrefix) })
		f.requireTrue(len(oldRows) > 0 && len(outbox) == 0, "the second export begins with %d old rows and %d chunks, expected only rows", len(oldRows), len(outbox))
		f.reachGoal(resharder)
		f.requireCounter(counter, 1000-debits.finishDebits())
	})
}

// The outbox needs 200 pulls of 20 ms each when the target has copied the rows.
func TestHandoverWaitsForABacklogOfSmallPulls(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 1, func(f *fixture) {
		counter := f.createCounter("counter/", 0, 1000)
		pulls := f.DeferMessages(simcluster.MatchName("slot-pull"))
		resharder := f.startHandover(1, counter)
		f.waitForPhase(0, protocol.MigrationExporting)
		for index := range 200 {
			f.AwaitCalls(f.client.Commit(f.NewTransactionID(0), kv.Put(fmt.Sprintf("{%s}%d", counter, index), make([]byte, 32))))
		}
		f.DelayMessages(20*time.Millisecond, simcluster.MatchName("slot-data"))
		pulls.Release()
		f.waitForPhase(0, protocol.MigrationReleased)
		releaseTime := f.GetTime()
		f.AwaitCalls(f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1)))
		f.requireTrue(f.GetTime()-releaseTime < 2*time.Second, "the slot paused for %v, expected less than 2s", f.GetTime()-releaseTime)
		f.reachGoal(resharder)
		f.requireCounter(counter, 999)
	})
}

// Each pull takes 150 ms, as between saturated shards, and the slot receives 2 MiB a second.
func TestHandoverOutpacesWritesWithSlowPulls(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	runSeeds(t, c, 1, func(f *fixture) {
		key, value := f.NewKey("row/", 0), make([]byte, 8<<10)
		f.DelayMessages(150*time.Millisecond, matchFromShard(0), matchToShard(1))
		resharder := f.startHandover(1, key)
		for endTime := f.GetTime() + 3*time.Second; !resharder.LastStep.IsDone; f.RunFor(4 * time.Millisecond) {
			f.requireTrue(f.GetTime() < endTime, "the step is %+v, expected the end of the migration", resharder.LastStep)
			f.client.Commit(f.NewTransactionID(0), kv.Put(key, value))
		}
		resharder.Stop()
	})
}
