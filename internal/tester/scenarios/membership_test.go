package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func (f *fixture) getReport(shard keyspace.ShardID) *txn.ShardReport {
	f.waitUntil("the shard has a leader", func() bool { return f.FindLeader(shard) != nil })
	return f.FindLeader(shard).GetShardReport()
}

// createGroups stops a growth before any shard has heard of it.
func (f *fixture) createGroups(groupCount int) {
	f.RunFor(100 * time.Millisecond)
	f.StartResharder(reshard.Goal{ShardCount: groupCount}).Stop()
	f.requireTrue(f.GetGroupCount() == groupCount, "%d groups exist, expected %d", f.GetGroupCount(), groupCount)
	f.AwaitReadiness()
}

// requireObstacle requires that the removal of shard 1 waits, for a reason that has text.
func (f *fixture) requireObstacle(resharder *simulator.Resharder, text string) {
	f.t.Helper()
	f.RunFor(2 * time.Second)
	f.requireTrue(strings.Contains(resharder.LastStep.Status, text) && f.getReport(0).Map.GetShardCount() == 2, "the step is %+v, expected a wait for %q", resharder.LastStep, text)
}

// The feed's consumer and one client sleep through all changes. The end of the scenario checks the feed.
func TestMembershipChangesUnderLoad(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		counter, sleeper := f.createCounter("counter/", 1, 1000), f.AddClient(0)
		f.requireCounters(sleeper.Read(counter), 1000)
		consumer, debits := f.createFeed().Consumers[0], f.startDebits(20*time.Millisecond, counter)
		var removedTerm uint64
		for _, shardCount := range []int{3, 2, 3} {
			resharder := f.StartResharder(reshard.Goal{ShardCount: shardCount})
			for endTime := f.GetTime() + waitTimeout; !resharder.LastStep.IsDone; f.RunFor(10 * time.Millisecond) {
				f.requireTrue(f.GetTime() < endTime, "the step is %+v", resharder.LastStep)
				f.AwaitStep(consumer.Poll)
				f.AwaitStep(consumer.Acknowledge)
			}
			resharder.Stop()
			if f.RunFor(200 * time.Millisecond); shardCount == 3 {
				f.requireTrue(f.getReport(2).Term > removedTerm, "shard 2 has term %d, expected one above %d", f.getReport(2).Term, removedTerm)
				removedTerm = f.getReport(2).Term
			}
		}
		expected := 1000 - debits.finishDebits()
		f.requireCounters(sleeper.Read(counter), expected)
	})
}

// A client with the earlier epoch can fix timestamps on a shard until that has logged the new one.
func TestMembershipActivatesAShardAboveAllClocks(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		f.createCounter("counter/", 0, 10)
		f.createGroups(3)
		// The highest member logs the epoch first, so shard 0 is the one that can lag.
		f.advanceClock(0, 1<<30)
		appends, resharder := f.deferAppends(0), f.StartResharder(reshard.Goal{})
		f.RunFor(100 * time.Millisecond)
		f.requireTrue(f.getReport(1).Map.GetEpoch() == 1 && f.getReport(2).Role == protocol.RoleJoining, "shard 2 has the report %+v, expected RoleJoining", f.getReport(2))
		responses := f.ObserveMessages(matchFromShard(2), simcluster.MatchTo(f.client.Address))
		request := wire.Request{ID: 1 << 40, Timeout: time.Second, Epoch: 1, Body: &wire.FeedListRequest{}}
		f.client.Send(f.FindLeader(2).Address, request.Append(nil))
		f.client.Wake()
		var response wire.Response
		err := response.Decode(f.waitForMessage(responses).Payload)
		f.requireTrue(err == nil && response.Code == wire.CodeWrongShard, "the joining shard answers %+v, expected CodeWrongShard", response)
		appends.Release()
		f.reachGoal(resharder)
		f.requireTrue(f.getReport(2).Watermarks.Clock >= 1<<30, "shard 2 has the report %+v, expected the clock of shard 0", f.getReport(2))
	})
}

func TestMembershipKeepsAShardWithAnUndeliveredDecision(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		counter, decisions := f.createCounter("counter/", 0, 10), f.DropMessages(matchDecisions)
		f.commitOperations(1, kv.Add(counter, -1))
		resharder := f.StartResharder(reshard.Goal{ShardCount: 1})
		f.requireObstacle(resharder, "participants")
		responses := f.ObserveMessages(matchFromShard(1), simcluster.MatchTo(f.client.Address))
		request := wire.Request{ID: 1 << 40, Timeout: time.Second, Body: &wire.CommitRequest{TransactionID: "pinned", IsPinned: true, Operations: []kv.Operation{kv.Add(counter, -1)}}}
		f.client.Send(f.FindLeader(1).Address, request.Append(nil))
		f.client.Wake()
		var response wire.Response
		err := response.Decode(f.waitForMessage(responses).Payload)
		f.requireTrue(err == nil && response.Code == wire.CodeWrongShard, "the shard without slots answers %+v, expected CodeWrongShard", response)
		decisions.Remove()
		f.reachGoal(resharder)
		f.requireCounter(counter, 9)
	})
}

// The acknowledgement reaches only the shard that is removed.
func TestMembershipKeepsAShardWithUnreadFeedEntries(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		consumer := f.createFeed().Consumers[0]
		f.createCounter("counter/", 1, 10)
		resharder := f.StartResharder(reshard.Goal{ShardCount: 1})
		f.requireObstacle(resharder, `feeds ["all"]`)
		f.pollToPresent(consumer)
		acknowledgements := f.DropMessages(simcluster.MatchName("feed-acknowledge-request"), matchToShard(0))
		f.AwaitStep(consumer.Acknowledge)
		f.reachGoal(resharder)
		acknowledgements.Remove()
		inherited := f.getReport(0).Feeds[0].Feed.Acknowledged
		f.requireTrue(inherited == consumer.Checkpoint, "shard 0 has the checkpoint %+v, expected %+v", inherited, consumer.Checkpoint)
	})
}

// The obstacle outlasts the cancellation and the return of a slot. The end of the scenario checks the feed.
func TestMembershipCancelsARemovalThatWaits(t *testing.T) {
	for obstacle, addObstacle := range map[string]func(f *fixture) (removeObstacle func()){
		"participants": func(f *fixture) func() {
			counter, decisions := f.createCounter("counter/", 0, 10), f.DropMessages(matchDecisions, matchFromShard(1))
			f.commitOperations(1, kv.Add(counter, -1))
			return decisions.Remove
		},
		"snapshot": func(f *fixture) func() {
			snapshot := f.openSnapshot()
			return func() { f.closeSnapshot(snapshot) }
		},
		"feeds": func(*fixture) func() { return func() {} },
	} {
		t.Run(obstacle, func(t *testing.T) {
			runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
				consumer, counter := f.createFeed().Consumers[0], f.createCounter("counter/", 1, 10)
				removeObstacle, resharder := addObstacle(f), f.StartResharder(reshard.Goal{ShardCount: 1})
				f.requireObstacle(resharder, obstacle)
				resharder.Goal = reshard.Goal{}
				f.RunFor(time.Second)
				f.requireTrue(resharder.LastStep.IsDone, "the cancellation has the step %+v, expected its end", resharder.LastStep)
				resharder.Stop()
				f.handOverKeys(1, counter)
				removeObstacle()
				f.commitOperations(1, kv.Add(counter, -1))
				f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 3}))
				f.pollToPresent(consumer)
				f.requireCounter(counter, 9)
			})
		})
	}
}

func TestMembershipLeavesEachFeedPartitionAShard(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		createWideFeed := func() (creationErr error) {
			f.AwaitStep(func(done func()) {
				f.client.CreateFeed(kv.Feed{Name: "wide", PartitionCount: 2}, time.Second, func(err error) { creationErr = err; done() })
			})
			return creationErr
		}
		f.requireTrue(createWideFeed() == nil, "the creation has failed")
		refused := f.StartResharder(reshard.Goal{ShardCount: 1})
		refused.AwaitGoal()
		f.requireTrue(errors.Is(refused.Err, reshard.ErrInvalidGoal), "the error is %v, expected ErrInvalidGoal", refused.Err)
		f.AwaitStep(func(done func()) { f.client.DeleteFeed("wide", time.Second, func(error) { done() }) })

		resharder := f.StartResharder(reshard.Goal{ShardCount: 1})
		f.waitUntil("shard 1 is told to retire", func() bool { return strings.Contains(resharder.LastStep.Status, "retiring") })
		f.RunFor(time.Millisecond)
		resharder.Stop()
		f.waitUntil("shard 1 has retired", func() bool { return f.getReport(1).Role == protocol.RoleRetired })
		err := createWideFeed()
		f.requireTrue(errors.Is(err, kv.ErrInvalid), "the creation beside a retired shard has the error %v, expected ErrInvalid", err)
		f.AwaitStep(func(done func()) { f.client.DeleteFeed("wide", time.Second, func(error) { done() }) })
		// The retirement has fixed the count, and a snapshot from after it delays the deletion.
		snapshot, cancellation := f.openSnapshot(), f.StartResharder(reshard.Goal{})
		f.requireObstacle(cancellation, "snapshot")
		f.closeSnapshot(snapshot)
		f.reachGoal(cancellation)
		f.requireTrue(f.GetGroupCount() == 1, "%d groups exist, expected the completion of the removal", f.GetGroupCount())
	})
}
