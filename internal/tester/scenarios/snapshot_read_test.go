package scenarios

import (
	"bytes"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func withSnapshotReads(c config) config {
	c.Transaction.DeferAllReads = true
	return c
}

// addSnapshotClient returns a client that knows the leader of every shard, which a snapshot requires.
func (f *fixture) addSnapshotClient() *simulator.Client {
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
		stock, wallet, reader := f.createStock(0, seatCount), f.createWallet(1), f.addSnapshotClient()
		buy := func(coordinator keyspace.ShardID) *call {
			return newPurchase(f.NewTransactionID(coordinator), wallet, stock).startCommit(f.client)
		}
		var calls []*call
		for range warmUpCount {
			calls = append(calls, buy(1))
		}
		f.AwaitCalls(calls...)
		slowDecision := f.HoldMessages(simcluster.MatchName("decision"), matchFromShard(2))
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

// Rule: a leader holds the answers above a snapshot until all shards have passed it, or else refuses to confirm it.
//
// Shard 0 has passed the snapshot and shard 1 has not. A client commits on shard 0 and then on shard 1.
func TestRuleSnapshotReadHasNoCommitWithoutAnEarlierOne(t *testing.T) {
	runScenario(t, withSnapshotReads(newConfig(2)), func(f *fixture) {
		first, second := f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0)
		lateRequests := f.HoldMessages(simcluster.MatchName("snapshot-advance-request", "snapshot-read-request"), matchToShard(1))
		advances := f.ObserveMessages(simcluster.MatchName("snapshot-advance-response"))
		read := f.addSnapshotClient().Read(first, second)
		f.waitForMessage(advances)

		startTime := f.GetTime()
		f.commitOperations(0, kv.Add(first, 1))
		f.requireTrue(f.GetTime()-startTime < 50*time.Millisecond, "the snapshot delayed a commit by %v", f.GetTime()-startTime)
		f.commitOperations(1, kv.Add(second, 1))
		lateRequests.Release()
		f.requireCounters(read, 1, 1)
	})
}

// Rule: a snapshot is confirmed through the log.
//
// A deposed leader has missed a commit that was answered before the read began.
func TestRuleDeposedLeaderConfirmsNoSnapshotRead(t *testing.T) {
	runScenario(t, withSnapshotReads(newDualLeaderConfig(1)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 0, 0), f.addSnapshotClient()
		deposed, successor := f.deposeLeader(0)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(0), kv.Add(counter, 1)), kv.StatusCommitted)
		staleRows := f.ObserveMessages(simcluster.MatchName("snapshot-read-response"), simcluster.MatchFrom(deposed.Address))
		read := reader.Read(counter)
		f.waitForMessage(staleRows)
		f.RunFor(50 * time.Millisecond)
		f.HealFaults()
		f.requireCounters(read, 1)
	})
}

// Rule: rows that depend on an abort are answered through the log.
//
// The leader confirms a snapshot, and is then deposed while the read waits for a committed addition. Its successor
// acknowledges that decision, so the coordinator forgets it, and answers the deposed leader's query with an abort.
func TestRuleDeposedLeaderAnswersNoSnapshotReadAfterAnAbort(t *testing.T) {
	c := withSnapshotReads(newDualLeaderConfig(2))
	c.Transaction.DisableInDoubtRefusal = true
	runScenario(t, c, func(f *fixture) {
		counter, reader, leader := f.createCounter("counter/", 0, 0), f.addSnapshotClient(), f.FindLeader(0)
		f.DropMessages(simcluster.MatchName("decision"), simcluster.MatchTo(leader.Address))
		f.commitOperations(1, kv.Add(counter, 1))
		queries := f.HoldMessages(simcluster.MatchName("query"), simcluster.MatchFrom(leader.Address))
		f.waitForMessage(queries)
		confirmations := f.ObserveMessages(simcluster.MatchName("snapshot-confirm-response"), simcluster.MatchFrom(leader.Address))
		read := reader.Read(counter)
		f.waitForMessage(confirmations)
		f.deposeLeader(0)
		f.waitUntil("the decision is forgotten", func() bool { return simulator.GetEngineStatus(f.FindLeader(1)).DecisionCount == 0 })
		f.requireTrue(!read.IsDone, "the read ended before the abort")
		queries.Release()
		f.RunFor(20 * time.Millisecond)
		f.HealFaults()
		f.requireCounters(read, 1)
	})
}

// Rule: no write has the timestamp of a snapshot, so the timestamp of a read orders it among the writes.
func TestRuleNoWriteTiesWithASnapshotRead(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		f.advanceClock(0, wire.SnapshotAlignment-1)
		outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put("row", nil)), kv.StatusCommitted)
		f.requireTrue(outcome.Timestamp == wire.SnapshotAlignment+1, "timestamp is %d, expected %d", outcome.Timestamp, wire.SnapshotAlignment+1)
	})
}

// A snapshot needs every shard, but a read needs only its own.
func TestExactReadTakesLocksWhileAnotherShardIsDown(t *testing.T) {
	for name, stop := range map[string]func(*simcluster.Node){"crashed": (*simcluster.Node).Crash, "paused": (*simcluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withSnapshotReads(newConfig(3)), func(f *fixture) {
				first, second, reader := f.createCounter("counter/", 0, 5), f.createCounter("counter/", 1, 7), f.addSnapshotClient()
				for _, node := range f.GetGroup(2) {
					stop(node)
				}
				reader.Timeout = time.Second
				f.requireCounters(reader.Read(first, second), 5, 7)
				arms := f.ObserveMessages(simcluster.MatchName("snapshot-arm-request"))
				f.requireCounters(reader.Read(first, second), 5, 7)
				f.requireTrue(len(arms.Messages) == 0, "the second read sent %d arm requests, expected none", len(arms.Messages))
			})
		})
	}
}

// Every snapshot of a client whose round trip exceeds the hold timeout fails, after holding the answers of
// all shards for that long. Only its first may do so.
func TestDistantReadersDelayNoCommit(t *testing.T) {
	const readerCount, roundTrip, maxLatency = 10, 60 * time.Millisecond, 15 * time.Millisecond
	runOnce(t, withSnapshotReads(newConfig(2)), func(f *fixture) {
		readCounter, writtenCounter := f.createCounter("counter/", 0, 5), f.createCounter("counter/", 1, 0)
		readers, reads := make([]*simulator.Client, readerCount), make([]*call, readerCount)
		for index := range readers {
			readers[index] = f.addSnapshotClient()
			f.DelayMessages(roundTrip, simcluster.MatchFrom(readers[index].Address))
			reads[index] = readers[index].Read(readCounter)
		}
		commitCount, slowCount := 0, 0
		for measurementStart := f.GetTime() + time.Second; f.GetTime() < measurementStart+5*time.Second; {
			for index, read := range reads {
				if read.IsDone {
					f.requireCounters(read, 5)
					reads[index] = readers[index].Read(readCounter)
				}
			}
			startTime := f.GetTime()
			if f.commitOperations(1, kv.Add(writtenCounter, 1)); startTime < measurementStart {
				continue
			}
			if commitCount++; f.GetTime()-startTime > maxLatency {
				slowCount++
			}
		}
		f.requireTrue(slowCount == 0, "%d of %d commits on another shard took more than %v, expected none", slowCount, commitCount, maxLatency)
	})
}

// Rows above the memory limit of a snapshot are read with locks, and do not fail the other reads of that snapshot.
func TestOversizedExactReadLeavesItsSnapshot(t *testing.T) {
	runOnce(t, withSnapshotReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 3), f.addSnapshotClient()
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
		largeCount, smallCount := simulator.GetEngineStatus(f.FindLeader(0)).Counters.SnapshotReads, simulator.GetEngineStatus(f.FindLeader(1)).Counters.SnapshotReads
		f.requireTrue(largeCount == 0 && smallCount == 2, "snapshots served the large rows %d times and the counter %d times, expected 0 and 2", largeCount, smallCount)
	})
}
