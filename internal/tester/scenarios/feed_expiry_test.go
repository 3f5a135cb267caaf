package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func (f *fixture) getFeedStatus(shard keyspace.ShardID) txn.FeedStatus {
	return simulator.GetEngineStatus(f.FindLeader(shard)).Feeds[0]
}

const expiringFeedBytes = 4 << 10

func (f *fixture) exceedFeedLimitOnShard0() {
	for range 4 {
		f.commitOperations(0, kv.Put(f.NewKey("order/", 0), make([]byte, expiringFeedBytes)))
	}
	f.waitUntil("the feed has expired on shard 0", func() bool { return f.getFeedStatus(0).IsExpired })
}

// Shards 0 and 2 form the first partition. The first notices are lost, and both their leaders fail.
func TestExpiredFeedStopsRecordingOnlyInItsPartition(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all", PartitionCount: 2, MaxBytes: expiringFeedBytes}, false, nil)
		f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		commitOnOtherShards := func() {
			f.commitOperations(1, kv.Put(f.NewKey("order/", 1), []byte("value")))
			f.commitOperations(2, kv.Put(f.NewKey("order/", 2), []byte("value")))
		}
		commitOnOtherShards()
		notices := f.DropMessages(simcluster.MatchName("feed-expiry"))
		f.exceedFeedLimitOnShard0()
		f.FindLeader(0).Crash()
		f.FindLeader(2).Crash()
		notices.Remove()
		f.RunFor(waitTimeout)
		commitOnOtherShards()
		status := simulator.GetEngineStatus(f.FindLeader(2))
		f.requireTrue(status.Feeds[0].IsExpired && status.FeedChunkCount == 0, "shard 2 has %+v and %d chunks, expected an expired feed and none", status.Feeds, status.FeedChunkCount)

		notices = f.ObserveMessages(simcluster.MatchName("feed-expiry"))
		for consumer := feed.Consumers[1]; !consumer.HasReachedPresent(); {
			f.AwaitStep(consumer.Poll)
			f.requireTrue(consumer.Err == nil, "the second partition has error %v, expected none", consumer.Err)
		}
		f.RunFor(waitTimeout)
		f.requireTrue(len(notices.Messages) == 0, "%d notices follow their acknowledgement, expected none", len(notices.Messages))
	})
}

func TestExpiredFeedNotifiesItsPartitionAfterALateStart(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		starts := f.DeferMessages(simcluster.MatchName("feed-start-request"))
		f.client.CreateFeed(kv.Feed{Name: "all", MaxBytes: expiringFeedBytes}, time.Second, func(error) {})
		f.waitForMessage(starts)
		// Only the commits above RecordingStart count toward the limit.
		f.advanceClock(0, 1<<21)
		f.exceedFeedLimitOnShard0()
		starts.Release()
		f.waitUntil("the feed has expired on shard 1", func() bool { return f.getFeedStatus(1).IsExpired })
		f.RunFor(time.Second)
		queries := f.ObserveMessages(simcluster.MatchName("feed-expiry"))
		f.RunFor(3 * time.Second)
		f.requireTrue(len(queries.Messages) == 0, "%d queries follow the start, expected none", len(queries.Messages))
	})
}

// Rule: a notice of an expiry applies only to the feed that has expired.
func TestRuleDelayedExpiryKeepsALaterFeed(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		f.awaitFeedCall(true, func(done func(error)) {
			f.client.CreateFeed(kv.Feed{Name: "all", MaxBytes: expiringFeedBytes}, time.Second, done)
		})
		notices := f.DeferMessages(simcluster.MatchName("feed-expiry"))
		f.exceedFeedLimitOnShard0()
		f.waitForMessage(notices)
		f.awaitFeedCall(true, func(done func(error)) { f.client.DeleteFeed("all", time.Second, done) })
		f.createFeed()
		notices.Release()
		f.createCounter("counter/", 1, 5)
	})
}

// expireUnstartedFeed expires a feed on shard 0, which the last round of the creation has not reached.
func (f *fixture) expireUnstartedFeed(isStartLost func(*simcluster.Message) bool) {
	starts := f.DropMessages(simcluster.MatchName("feed-start-request"), isStartLost)
	f.advanceClock(1, 1<<30)
	f.awaitFeedCall(false, func(done func(error)) {
		f.client.CreateFeed(kv.Feed{Name: "all", MaxBytes: expiringFeedBytes}, time.Second, done)
	})
	starts.Remove()
	f.advanceClock(0, 1<<21)
	f.exceedFeedLimitOnShard0()
}

func TestExpiredFeedNotifiesItsPartitionWithoutAStart(t *testing.T) {
	for name, isStartLost := range map[string]func(*simcluster.Message) bool{"on one shard": matchToShard(0), "on any shard": func(*simcluster.Message) bool { return true }} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(2), func(f *fixture) {
				f.expireUnstartedFeed(isStartLost)
				f.waitUntil("the feed has expired on shard 1", func() bool { return f.getFeedStatus(1).IsExpired })
				f.RunFor(time.Second)
				answers := f.ObserveMessages(matchFromShard(1), simcluster.MatchName("feed-expiry-acknowledge"))
				f.RunFor(3 * time.Second)
				f.requireTrue(len(answers.Messages) == 0, "%d answers follow the expiry, expected none", len(answers.Messages))
			})
		})
	}
}

// The answer has the RecordingStart of shard 1, which is also the start that the first notice names. That notice is lost.
func TestExpiredFeedTakesNoAnswerForAnAcknowledgement(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		answers := f.DeferMessages(simcluster.MatchName("feed-expiry-acknowledge"))
		f.expireUnstartedFeed(matchToShard(0))
		f.waitForMessage(answers)
		notices := f.DropMessages(simcluster.MatchName("feed-expiry"))
		f.awaitFeedCall(false, func(done func(error)) {
			f.client.CreateFeed(kv.Feed{Name: "all", MaxBytes: expiringFeedBytes}, time.Second, done)
		})
		f.waitUntil("the feed has started on shard 0", func() bool { return f.getFeedStatus(0).IsStarted })
		f.RunFor(100 * time.Millisecond)
		answers.Release()
		f.RunFor(100 * time.Millisecond)
		notices.Remove()
		f.waitUntil("the feed has expired on shard 1", func() bool { return f.getFeedStatus(1).IsExpired })
	})
}

// Rule: a leader that has missed the deletion of its expired feed does not expire a later one.
func TestRuleDelayedExpiryQueryKeepsALaterFeed(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		queries := f.DeferMessages(simcluster.MatchName("feed-expiry"))
		f.expireUnstartedFeed(matchToShard(0))
		f.waitForMessage(queries)
		deposed, _ := f.deposeLeader(0)
		deposed.Pause()
		f.awaitFeedCall(true, func(done func(error)) { f.client.DeleteFeed("all", waitTimeout, done) })
		f.createFeed()
		queries.Release()
		f.RunFor(100 * time.Millisecond)
		deposed.Resume()
		f.RunFor(2 * time.Second)
		f.createCounter("counter/", 1, 5)
	})
}
