package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a barrier covers the keys of all the requests that it answers.
//
// The reads of many clients wait for one barrier, and share the next. Shard 1 passes both late.
func TestRuleSharedBarrierCoversEveryRequest(t *testing.T) {
	const readerCount = 10
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		first, second, other := f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0), f.createCounter("counter/", 0, 0)
		arms, lateAdvance := f.DeferMessages(simcluster.MatchName("barrier-arm-request")), f.deferAdvance(1)
		reads := []*call{f.AddClient(0).Read(other)}
		f.waitForMessage(arms)
		for range readerCount {
			reads = append(reads, f.AddClient(0).Read(other))
		}
		f.RunFor(10 * time.Millisecond)
		read := f.AddClient(0).Read(first, second)
		f.RunFor(10 * time.Millisecond)
		arms.Release()
		arms = f.ObserveMessages(simcluster.MatchName("barrier-arm-request"))
		rows := f.ObserveMessages(simcluster.MatchName("barrier-read-response"))
		f.waitUntil("shard 0 has answered all reads", func() bool { return len(rows.Messages) == len(reads)+1 })
		f.ScheduleAction(15*time.Millisecond, lateAdvance.Release)
		f.commitOperations(0, kv.Add(first, 1))
		f.commitOperations(1, kv.Add(second, 1))
		f.requireCounters(read, 0, 0)
		f.AwaitCalls(reads...)
		f.requireTrue(len(arms.Messages) == 1, "%d reads took %d barriers, expected one", readerCount+1, len(arms.Messages))
	})
}

// Every round with the slow shard outlasts the deferral timeout. The additions need neither it nor shard 0.
func TestExactReadsBesideASlowShardDelayWritersBriefly(t *testing.T) {
	const messageDelay, maxLatency = 60 * time.Millisecond, 50 * time.Millisecond
	for _, slowShard := range []keyspace.ShardID{wire.BarrierShard, 2} {
		t.Run(fmt.Sprint("shard ", slowShard), func(t *testing.T) {
			runScenario(t, withBarrierReads(newConfig(3)), func(f *fixture) {
				counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
				f.DelayMessages(messageDelay, matchFromShard(0), matchToShard(2))
				if slowShard == wire.BarrierShard {
					f.DelayMessages(messageDelay, matchFromShard(0), matchToShard(1))
				}
				l := f.startOpenLoop(2*time.Millisecond, func() *call { return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, 0)) })
				for range 10 {
					f.requireCounters(reader.Read(counter), 0)
				}
				l.stopCalls()
				f.requireTrue(l.maxLatency <= maxLatency, "an addition took %v, expected at most %v", l.maxLatency, maxLatency)
			})
		})
	}
}

// A read that takes locks sends a second fetch. Only a shard that is slower than the deferral timeout may cause that, and only while it is.
func TestExactReadsTakeLocksOnlyBesideAVerySlowShard(t *testing.T) {
	const readCount, toleratedDelay, excessiveDelay = 10, 10 * time.Millisecond, 60 * time.Millisecond
	runScenario(t, withBarrierReads(newConfig(3)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		l := f.startOpenLoop(2*time.Millisecond, func() *call { return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, 0)) })
		for _, delay := range []time.Duration{toleratedDelay, excessiveDelay, 0} {
			slowness := f.DelayMessages(delay, matchFromShard(0), matchToShard(2))
			fetches := f.ObserveMessages(simcluster.MatchName("fetch-request"))
			for range readCount {
				f.requireCounters(reader.Read(counter), 0)
			}
			f.requireTrue(delay == excessiveDelay || len(fetches.Messages) == readCount, "%d reads sent %d fetches at a delay of %v, expected one each", readCount, len(fetches.Messages), delay)
			fetches.Remove()
			slowness.Remove()
			f.RunFor(500 * time.Millisecond)
		}
		l.stopCalls()
	})
}

// requireReadWithin reads counter, whose value is 0.
func (f *fixture) requireReadWithin(reader *simulator.Client, counter string, maxLatency time.Duration) {
	f.t.Helper()
	startTime := f.GetTime()
	f.requireCounters(reader.Read(counter), 0)
	f.requireTrue(f.GetTime()-startTime <= maxLatency, "the read took %v, expected at most %v", f.GetTime()-startTime, maxLatency)
}

// maxFallbackLatency is the promised 500 ms, and the time of a read with locks.
const maxFallbackLatency = 600 * time.Millisecond

// Only the first read waits for the silent shard.
func TestExactReadWaitsBrieflyForASilentBarrierShard(t *testing.T) {
	for name, stop := range map[string]func(*simcluster.Node){"crashed": (*simcluster.Node).Crash, "paused": (*simcluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
				counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
				reader.Timeout = 10 * time.Second
				for _, node := range f.GetGroup(wire.BarrierShard) {
					stop(node)
				}
				f.requireReadWithin(reader, counter, maxFallbackLatency)
				for range 10 {
					f.RunFor(200 * time.Millisecond)
					f.requireReadWithin(reader, counter, 100*time.Millisecond)
				}
			})
		})
	}
}

// Shard 0 answers probes at once, and barrier requests later and later. No timeout may follow its latency.
func TestExactReadWaitsBrieflyForASlowBarrierShard(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		reader.Timeout = 10 * time.Second
		for _, delay := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
			slowResponses := f.DelayMessages(delay, simcluster.MatchName("barrier-response"))
			for range 8 {
				f.requireReadWithin(reader, counter, maxFallbackLatency)
			}
			slowResponses.Remove()
		}
	})
}

// Rule: rows that were armed after their barrier are not returned, because they lack undo records.
func TestRuleBarrierReadIsArmedBeforeItsTimestamp(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		first, second, reader := f.createCounter("counter/", 0, 0), f.createCounter("counter/", 1, 0), f.addBarrierClient()
		lateArm := f.DeferMessages(simcluster.MatchName("barrier-read-arm-request"), matchToShard(1))
		rows, read := f.ObserveMessages(simcluster.MatchName("barrier-read-response")), reader.Read(first, second)
		f.waitForMessage(rows)
		f.commitOperations(1, kv.Add(first, 1), kv.Add(second, 1))
		lateArm.Release()
		f.requireCounters(read, 1, 1)
	})
}

// Rule: rows at the timestamp of a preview are discarded if their barrier has failed.
//
// The barrier reaches shard 2 late, and its leader fails. A client commits on shard 1 and then on shard 2. The session repeats
// the request at the next leader, whose barrier succeeds.
func TestRuleBarrierReadDiscardsThePreviewOfAnotherBarrier(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(3)), func(f *fixture) {
		first, second := f.createCounter("counter/", 1, 0), f.createCounter("counter/", 2, 0)
		reader, lateAdvance := f.addBarrierClient(), f.DropMessages(simcluster.MatchName("barrier-advance-request"), matchToShard(2))
		lateRows := f.DeferMessages(simcluster.MatchName("barrier-read-request"), matchToShard(2))
		read := reader.Read(first, second)
		f.waitForMessage(lateRows)
		f.FindLeader(wire.BarrierShard).Crash()
		f.commitOperations(1, kv.Add(first, 1))
		f.commitOperations(2, kv.Add(second, 1))
		lateAdvance.Remove()
		lateRows.Release()
		f.requireCounters(read, 1, 1)
	})
}

// Every arm request of this client arrives after a barrier that it requests at the same time.
func TestExactReadOverAnUnevenNetworkTakesNoLock(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		f.DelayMessages(30*time.Millisecond, simcluster.MatchFrom(reader.Address), matchToShard(1))
		l := f.startOpenLoop(2*time.Millisecond, func() *call { return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, 0)) })
		fetches := f.ObserveMessages(simcluster.MatchName("fetch-response"))
		f.requireCounters(reader.Read(counter), 0)
		l.stopCalls()
		f.requireTrue(len(fetches.Messages) == 1, "the read sent %d fetches, expected one", len(fetches.Messages))
	})
}

// Rule: a read undoes only the additions above its timestamp, of those since it was armed.
func TestRuleBarrierReadUndoesOnlyLaterAdditions(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		barriers, rowRequests := f.DeferMessages(simcluster.MatchName("barrier-request")), f.DeferMessages(simcluster.MatchName("barrier-read-request"))
		arms, read := f.ObserveMessages(simcluster.MatchName("barrier-read-arm-response")), reader.Read(counter)
		f.waitForMessage(arms)
		f.commitOperations(1, kv.Add(counter, 1))
		f.commitOperations(1, kv.Add(counter, 2))
		barriers.Release()
		f.waitForMessage(rowRequests)
		f.commitOperations(1, kv.Add(counter, 4))
		f.commitOperations(1, kv.Add(counter, 8))
		rowRequests.Release()
		f.requireCounters(read, 3)
	})
}

// Rule: a deposed leader answers no read above the clock with which its successor has begun.
//
// Only the reader still uses the deposed leader.
func TestRuleDeposedLeaderAnswersNoLaterBarrierRead(t *testing.T) {
	runScenario(t, withBarrierReads(newDualLeaderConfig(2)), func(f *fixture) {
		counter, other := f.createCounter("counter/", 1, 0), f.createCounter("counter/", 0, 0)
		reader := f.addBarrierClient()
		deposed, successor := f.deposeLeader(1)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(1), kv.Add(counter, 1), kv.Add(other, 1)), kv.StatusCommitted)
		rowRequests := f.ObserveMessages(simcluster.MatchName("barrier-read-request"), simcluster.MatchTo(deposed.Address))
		read := reader.Read(counter)
		f.waitForMessage(rowRequests)
		f.RunFor(20 * time.Millisecond)
		f.HealFaults()
		f.requireCounters(read, 1)
	})
}

// Rule: a read waits for a writer only if that is decided when its coordinator's clock passes the read's timestamp.
//
// The coordinator's answer for an earlier read arrives late, when a later read waits for the decision.
func TestRuleBarrierReadWaitsForDecidedWritersOnly(t *testing.T) {
	runSeeds(t, withBarrierReads(newConfig(3)), seedCount, func(f *fixture) {
		counter, other, reader := f.createCounter("counter/", 1, 0), f.createCounter("counter/", 2, 0), f.addBarrierClient()
		slowVote := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		writer := f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 1), kv.Add(other, 1))
		f.waitForMessage(slowVote)
		replies := f.ObserveMessages(simcluster.MatchName("writers"), matchFromShard(0))
		f.requireCounters(reader.Read(counter), 0)

		slowDecision := f.DeferMessages(matchDecisions, matchToShard(1))
		slowVote.Release()
		f.requireStatus(writer, kv.StatusCommitted)
		read := reader.Read(counter)
		f.RunFor(30 * time.Millisecond)
		f.DeliverMessage(f.waitForMessage(replies))
		f.requirePending(read)
		slowDecision.Release()
		f.requireCounters(read, 1)
	})
}

// Rule: a restore point is a prefix of the strict serial order.
//
// Shard 1 passes it late. A client commits on shard 0, and then on shard 1.
func TestRuleRestorePointKeepsTheOrderOfOneClient(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		// The feed's reader would advance the clock of shard 1.
		feedReads, lateAdvance := f.DeferMessages(simcluster.MatchName("feed-read-request")), f.deferAdvance(1)
		point := f.AddClient(0).TakeRestorePoint(feed)
		f.waitForMessage(lateAdvance)
		f.ScheduleAction(30*time.Millisecond, lateAdvance.Release)
		earlier := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("note", 0), nil)), kv.StatusCommitted)
		later := f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(f.NewKey("note", 1), nil)), kv.StatusCommitted)
		feedReads.Release()
		f.AwaitCalls(point)
		f.requireTrue(point.Err == nil && point.Outcome.Timestamp < min(earlier.Timestamp, later.Timestamp),
			"the restore point is at %d with error %v, expected below the commits at %d and %d", point.Outcome.Timestamp, point.Err, earlier.Timestamp, later.Timestamp)
	})
}

// Rule: a restore point has no commit that was invoked after it learned of its advance.
//
// Shard 1 advances late. A client commits there as soon as the advance is reported.
func TestRuleRestorePointHasNoCommitInvokedAfterItsAdvance(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		feedReads, lateAdvance := f.DeferMessages(simcluster.MatchName("feed-read-request")), f.deferAdvance(1)
		point := f.AddClient(0).TakeRestorePoint(feed)
		f.waitForMessage(lateAdvance)
		f.ScheduleAction(30*time.Millisecond, lateAdvance.Release)
		f.waitUntil("the advance is reported", func() bool { return point.AdvancedTimestamp != 0 })
		later := f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(f.NewKey("note", 1), nil)), kv.StatusCommitted)
		feedReads.Release()
		f.AwaitCalls(point)
		f.requireTrue(point.Err == nil && point.Outcome.Timestamp == point.AdvancedTimestamp && point.Outcome.Timestamp < later.Timestamp,
			"the restore point is at %d with error %v, expected the reported %d, below the commit at %d", point.Outcome.Timestamp, point.Err, point.AdvancedTimestamp, later.Timestamp)
	})
}

// A query for all the writers of a very hot row would saturate its leader.
func TestBarrierReadAsksForFewOfManyWriters(t *testing.T) {
	const writerCount, maxQueriedCount = 200, 64
	runOnce(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		decisions, queries := f.DeferMessages(matchDecisions), f.ObserveMessages(simcluster.MatchName("writers"), matchFromShard(1))
		var writers []*call
		for range writerCount {
			writers = append(writers, f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 1)))
		}
		f.AwaitCalls(writers...)
		read := reader.Read(counter)
		f.requirePending(read)
		decisions.Release()
		f.requireCounters(read, writerCount)
		queriedCount := 0
		for _, message := range queries.Messages {
			var query protocol.WritersMessage
			f.requireTrue(query.Decode(message.Payload) == nil, "the query %x is malformed", message.Payload)
			queriedCount += len(query.Attempts)
		}
		f.requireTrue(queriedCount <= maxQueriedCount, "the read asked for %d writers, expected at most %d", queriedCount, maxQueriedCount)
	})
}
