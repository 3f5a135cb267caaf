package scenarios

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func withBarrierReads(c config) config {
	c.Transaction.DeferAllReads = true
	return c
}

// addBarrierClient returns a client that knows the leader of every shard.
func (f *fixture) addBarrierClient() *simulator.Client {
	client := f.AddClient(0)
	for shard := range keyspace.ShardID(len(f.GetNodes()) / keyspace.ReplicaCount) {
		f.AwaitCalls(client.GetBounds(f.NewKey("absent/", shard)))
	}
	return client
}

func (f *fixture) requireCounters(read *call, expected ...int64) {
	f.t.Helper()
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil, "the read failed: %v", read.Err)
	for index, row := range read.Rows {
		f.requireTrue(row.Counter == expected[index], "the read returned %+v, expected the counters %v", read.Rows, expected)
	}
}

// A read of a hot row waits for an undecided addition. Later additions commit meanwhile, and the read lacks them.
func TestExactReadOfHotRowStopsNoAddition(t *testing.T) {
	const seatCount, warmUpCount = 1000, 40
	runScenario(t, newConfig(3), func(f *fixture) {
		stock, wallet, reader := f.createStock(0, seatCount), f.createWallet(1), f.addBarrierClient()
		buy := func(coordinator keyspace.ShardID) *call {
			return newPurchase(f.NewTransactionID(coordinator), wallet, stock).startCommit(f.client)
		}
		var calls []*call
		for range warmUpCount {
			calls = append(calls, buy(1))
		}
		f.AwaitCalls(calls...)
		slowDecision := f.DeferMessages(matchDecisions, matchFromShard(2))
		f.requireStatus(buy(2), kv.StatusCommitted)

		read := reader.Read(stock)
		f.RunFor(10 * time.Millisecond)
		f.client.Timeout = 40 * time.Millisecond
		f.requireStatus(buy(1), kv.StatusCommitted)
		f.requireStatus(buy(0), kv.StatusCommitted)
		f.requireTrue(!read.IsDone, "the read returned %+v before the decision arrived", read.Rows)
		slowDecision.Release()
		f.requireCounters(read, seatCount-warmUpCount-1)
	})
}

// Rule: a leader defers the covered decisions above a barrier until all shards have passed it, or else refuses its release.
//
// Shard 0 has passed the barrier and shard 1 has not. A client commits on shard 0 and then on shard 1.
func TestRuleBarrierReadHasNoCommitWithoutAnEarlierOne(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		first, second := f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0)
		read, lateAdvance := f.startStalledRead(1, first, second)

		startTime := f.GetTime()
		f.commitOperations(0, kv.Add(first, 1))
		f.requireTrue(f.GetTime()-startTime < 50*time.Millisecond, "the barrier delayed a commit by %v", f.GetTime()-startTime)
		f.commitOperations(1, kv.Add(second, 1))
		lateAdvance.Release()
		f.requireCounters(read, 1, 1)
	})
}

// Rule: only a current leader confirms the release of a barrier, whether it runs that barrier or not.
//
// A deposed leader has missed a commit that was answered before the read began.
func TestRuleDeposedLeaderConfirmsNoBarrierRead(t *testing.T) {
	for shard := range keyspace.ShardID(2) {
		runScenario(t, withBarrierReads(newDualLeaderConfig(int(shard)+1)), func(f *fixture) {
			counter, reader := f.createCounter("counter/", shard, 0), f.addBarrierClient()
			deposed, successor := f.deposeLeader(shard)
			f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(shard), kv.Add(counter, 1)), kv.StatusCommitted)
			staleArms := f.ObserveMessages(simcluster.MatchName("barrier-read-arm-response"), simcluster.MatchFrom(deposed.Address))
			read := reader.Read(counter)
			f.waitForMessage(staleArms)
			f.RunFor(50 * time.Millisecond)
			f.HealFaults()
			f.requireCounters(read, 1)
		})
	}
}

// Rule: only a current leader answers with rows that depend on an abort.
//
// The leader releases a barrier, and is then deposed while the read waits for a committed addition. Its successor
// acknowledges that decision, so the coordinator forgets it, and answers the deposed leader's query with an abort.
func TestRuleDeposedLeaderAnswersNoBarrierReadAfterAnAbort(t *testing.T) {
	c := withBarrierReads(newDualLeaderConfig(2))
	c.Transaction.DisableInDoubtRefusal = true
	runScenario(t, c, func(f *fixture) {
		counter, reader, leader := f.createCounter("counter/", 0, 0), f.addBarrierClient(), f.FindLeader(0)
		f.DropMessages(matchDecisions, simcluster.MatchTo(leader.Address))
		f.commitOperations(1, kv.Add(counter, 1))
		queries := f.DeferMessages(matchQueries, simcluster.MatchFrom(leader.Address))
		f.waitForMessage(queries)
		rowRequests := f.ObserveMessages(simcluster.MatchName("barrier-read-request"))
		read := reader.Read(counter)
		f.waitForMessage(rowRequests)
		f.deposeLeader(0)
		f.waitUntil("the decision is forgotten", func() bool { return simulator.GetEngineStatus(f.FindLeader(1)).DecisionCount == 0 })
		f.requireTrue(!read.IsDone, "the read ended before the abort")
		queries.Release()
		f.RunFor(20 * time.Millisecond)
		f.HealFaults()
		f.requireCounters(read, 1)
	})
}

// Rule: no write has the timestamp of a barrier, so the timestamp of a read orders it among the writes.
func TestRuleNoWriteTiesWithABarrierRead(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		f.advanceClock(0, wire.BarrierAlignment-1)
		outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put("row", nil)), kv.StatusCommitted)
		f.requireTrue(outcome.Timestamp == wire.BarrierAlignment+1, "timestamp is %d, expected %d", outcome.Timestamp, wire.BarrierAlignment+1)
	})
}

// A barrier needs every shard, but a read needs only its own.
func TestExactReadTakesLocksWhileAnotherShardIsDown(t *testing.T) {
	for name, stop := range map[string]func(*simcluster.Node){"crashed": (*simcluster.Node).Crash, "paused": (*simcluster.Node).Pause} {
		for _, stoppedShard := range []keyspace.ShardID{wire.BarrierShard, 3} {
			t.Run(fmt.Sprint(name, " shard ", stoppedShard), func(t *testing.T) {
				runScenario(t, withBarrierReads(newConfig(4)), func(f *fixture) {
					first, second, reader := f.createCounter("counter/", 1, 5), f.createCounter("counter/", 2, 7), f.addBarrierClient()
					for _, node := range f.GetGroup(stoppedShard) {
						stop(node)
					}
					reader.Timeout = time.Second
					f.requireCounters(reader.Read(first, second), 5, 7)
					arms := f.ObserveMessages(simcluster.MatchName("barrier-read-arm-request"))
					f.requireCounters(reader.Read(first, second), 5, 7)
					f.requireTrue(len(arms.Messages) == 0, "the second read sent %d arm requests, expected none", len(arms.Messages))
				})
			})
		}
	}
}

// A lock would wait for the slow writer too, and stop the additions behind it.
func TestExactReadBehindASlowWriterStopsNoAddition(t *testing.T) {
	const maxLatency = 50 * time.Millisecond
	for name, writerDelay := range map[string]time.Duration{"within the timeout": 1300 * time.Millisecond, "beyond the timeout": 2200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withBarrierReads(newConfig(3)), func(f *fixture) {
				counter, reader := f.createCounter("counter/", 0, 5), f.addBarrierClient()
				slowDecision := f.DeferMessages(matchDecisions, matchFromShard(2))
				f.commitOperations(2, kv.Add(counter, 0))
				reader.Timeout = 2 * time.Second
				read := reader.Read(counter)
				l := f.startOpenLoop(10*time.Millisecond, func() *call { return f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 0)) })
				f.RunFor(writerDelay)
				slowDecision.Release()
				f.AwaitCalls(read)
				f.RunFor(maxLatency)
				l.stopCalls()
				f.requireTrue(l.maxLatency <= maxLatency, "an addition took %v, expected at most %v", l.maxLatency, maxLatency)
				f.requireTrue((read.Err == nil) == (writerDelay < reader.Timeout), "the read ended with the error %v behind a writer of %v", read.Err, writerDelay)
			})
		})
	}
}

// No decision waits for a client, even if its round trip exceeds the deferral timeout.
func TestDistantReadersDelayNoCommit(t *testing.T) {
	const readerCount, roundTrip, maxLatency = 10, 60 * time.Millisecond, 15 * time.Millisecond
	runOnce(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		readCounter := f.createCounter("counter/", 0, 5)
		readers, reads := make([]*simulator.Client, readerCount), make([]*call, readerCount)
		for index := range readers {
			readers[index] = f.addBarrierClient()
			f.DelayMessages(roundTrip, simcluster.MatchFrom(readers[index].Address))
			reads[index] = readers[index].Read(readCounter)
		}
		commitCount, slowCount := 0, 0
		for endTime := f.GetTime() + 5*time.Second; f.GetTime() < endTime; {
			for index, read := range reads {
				if read.IsDone {
					f.requireCounters(read, 5)
					reads[index] = readers[index].Read(readCounter)
				}
			}
			startTime := f.GetTime()
			f.commitOperations(1, kv.Add(readCounter, 0))
			if commitCount++; f.GetTime()-startTime > maxLatency {
				slowCount++
			}
		}
		f.requireTrue(slowCount == 0, "%d of %d commits took more than %v, expected none", slowCount, commitCount, maxLatency)
		servedCount := simulator.GetEngineStatus(f.FindLeader(0)).Counters.BarrierReads
		f.requireTrue(servedCount >= 10*readerCount, "barriers served %d reads, expected at least %d", servedCount, 10*readerCount)
	})
}

// Rows above the memory limit of a barrier are read with locks, and do not fail the other reads of that barrier.
func TestOversizedExactReadLeavesItsBarrier(t *testing.T) {
	runOnce(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 3), f.addBarrierClient()
		value := bytes.Repeat([]byte{'v'}, kv.MaxValueBytes)
		large := make([]string, 5)
		for index := range large {
			large[index] = f.NewKey("large/", 0)
			f.commitOperations(0, kv.Put(large[index], value))
		}
		f.requireCounters(reader.Read(counter), 3)
		largeRead, smallRead := reader.Read(large...), reader.Read(counter)
		f.requireCounters(smallRead, 3)
		f.AwaitCalls(largeRead)
		f.requireTrue(largeRead.Err == nil && bytes.Equal(largeRead.Rows[1].Value, value), "the large read ended with error %v or a wrong value", largeRead.Err)
		largeCount, smallCount := simulator.GetEngineStatus(f.FindLeader(0)).Counters.BarrierReads, simulator.GetEngineStatus(f.FindLeader(1)).Counters.BarrierReads
		f.requireTrue(largeCount == 0 && smallCount == 2, "barriers served the large rows %d times and the counter %d times, expected 0 and 2", largeCount, smallCount)
	})
}

// deferAdvance defers the requests with which a barrier read advances the clock of shard.
func (f *fixture) deferAdvance(shard keyspace.ShardID) *simcluster.Rule {
	return f.DeferMessages(simcluster.MatchName("barrier-advance-request", "barrier-read-request"), matchToShard(shard))
}

// startStalledRead returns a read whose barrier has not reached lateShard's clock, and the rule that delays it.
func (f *fixture) startStalledRead(lateShard keyspace.ShardID, keys ...string) (*call, *simcluster.Rule) {
	reader := f.addBarrierClient()
	lateAdvance := f.deferAdvance(lateShard)
	read := reader.Read(keys...)
	f.waitForMessage(lateAdvance)
	f.RunFor(time.Millisecond)
	return read, lateAdvance
}

func (f *fixture) getDeferralCount(shard keyspace.ShardID) uint64 {
	return simulator.GetEngineStatus(f.FindLeader(shard)).Counters.DeferredDecisions
}

// A stalled read defers neither a write of another key, even on its own shard, nor a rejection or a read of its key.
func TestExactReadDelaysOnlyTheWritersOfItsKeys(t *testing.T) {
	const maxLatency = 15 * time.Millisecond
	runScenario(t, withBarrierReads(newConfig(3)), func(f *fixture) {
		covered, neighbor, remote := f.createCounter("counter/", 0, 5), f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0)
		read, lateAdvance := f.startStalledRead(2, covered)
		writer, startTime := f.client.Commit(f.NewTransactionID(1), kv.Add(covered, -1)), f.GetTime()
		f.AwaitCalls(
			f.client.Commit(f.NewTransactionID(0), kv.Add(neighbor, 1), kv.Add(remote, 1)), f.client.Commit(f.NewTransactionID(1), kv.Add(remote, 1)),
			f.client.Commit(f.NewTransactionID(0), kv.Add(covered, -9)), f.client.GetBounds(covered))
		f.requireTrue(f.GetTime()-startTime < maxLatency, "the other calls took %v, expected less than %v", f.GetTime()-startTime, maxLatency)
		f.waitUntil("the writer is deferred", func() bool { return f.getDeferralCount(1) > 0 })
		lateAdvance.Release()
		f.requireStatus(writer, kv.StatusCommitted)
		f.requireCounters(read, 5)
	})
}

// Rule: a deferred decision is not revealed through a key that the barrier does not cover.
//
// A transaction writes a covered and an uncovered key. A client reads the second, and then commits on the late shard.
func TestRuleDeferredDecisionKeepsItsLocks(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		first, second, uncovered := f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0), f.NewKey("note", 0)
		read, lateAdvance := f.startStalledRead(1, first, second)
		f.client.Commit(f.NewTransactionID(0), kv.Add(first, 1), kv.Put(uncovered, nil))
		f.RunFor(2 * time.Millisecond)
		f.ScheduleAction(12*time.Millisecond, lateAdvance.Release)
		f.commitOperations(0, kv.CheckExists(uncovered))
		f.commitOperations(1, kv.Add(second, 1))
		f.requireCounters(read, 0, 0)
	})
}

// Rule: a deferred decision keeps its timestamp. A later barrier does not defer it again, and its read waits until
// that decision is durable.
func TestRuleLaterBarrierIncludesADeferredDecision(t *testing.T) {
	for _, isDecisionLost := range []bool{false, true} {
		runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
			counter, buyer, laterReader := f.createCounter("counter/", 0, 0), f.addBarrierClient(), f.addBarrierClient()
			backupClient := f.addBarrierClient()
			lateAdvance := f.DeferMessages(simcluster.MatchName("barrier-advance-request"), simcluster.MatchFrom(backupClient.Address), matchToShard(1))
			backupClient.Backup()
			f.waitForMessage(lateAdvance)
			f.RunFor(time.Millisecond)
			buyer.Commit(f.NewTransactionID(0), kv.Add(counter, 1))
			f.waitUntil("the commit is deferred", func() bool { return f.getDeferralCount(0) > 0 })
			rowRequests, read := f.ObserveMessages(simcluster.MatchName("barrier-read-request")), laterReader.Read(counter)
			f.waitForMessage(rowRequests)
			f.RunFor(5 * time.Millisecond)
			f.requireTrue(!read.IsDone, "the read returned %+v before the decision", read.Rows)
			if !isDecisionLost {
				lateAdvance.Release()
				f.requireCounters(read, 1)
				return
			}
			buyer.Kill(true)
			f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(0).Address))
			lateAdvance.Release()
			f.RunFor(10 * time.Millisecond)
			f.crashLeader(0)
			f.requireCounters(read, 0)
		})
	}
}
