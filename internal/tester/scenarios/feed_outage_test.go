package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// pollToPresent requires that consumer reaches its present without an error.
func (f *fixture) pollToPresent(consumer *simulator.Consumer) {
	const maxPollCount = 20
	for pollCount := 0; !consumer.HasReachedPresent(); pollCount++ {
		f.AwaitStep(consumer.Poll)
		f.requireTrue(consumer.Err == nil && pollCount < maxPollCount, "poll %d has the error %v, expected the present within %d polls", pollCount, consumer.Err, maxPollCount)
	}
}

func TestFeedResumesAtItsCursorDuringAnOutageOfAnotherPartition(t *testing.T) {
	runScenario(t, newConfig(4), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all", PartitionCount: 2}, false, nil)
		f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		healthy, affected := feed.Consumers[0], feed.Consumers[1]
		for _, consumer := range feed.Consumers {
			f.pollToPresent(consumer)
			consumer.Restart(true)
		}
		// The timestamp comes from shard 1, which has the highest clock.
		f.advanceClock(1, healthy.Checkpoint.Timestamp+1<<17)
		committed := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("order/", 1), nil)), kv.StatusCommitted)
		f.IsolateNodes(getAddresses(f.GetGroup(1)...)...)

		f.pollToPresent(healthy)
		f.requireTrue(healthy.Checkpoint.Timestamp >= committed.Timestamp, "the consumer is at %d, expected at least %d", healthy.Checkpoint.Timestamp, committed.Timestamp)
		// Shard 3 answers for the second partition, but shard 1 may have later commits.
		f.AwaitStep(affected.Poll)
		f.requireTrue(affected.Err != nil, "the partition of the isolated shard has a reader, expected a refusal")
		f.HealFaults()
	})
}

func TestResumedFeedDoesNotWaitForALeaderlessShardOfAnotherPartition(t *testing.T) {
	// maxOpenTime is half of the timeout of Consumer.Poll, in simulated time.
	const maxOpenTime = 500 * time.Millisecond
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all", PartitionCount: 2}, false, nil)
		f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		f.commitOperations(0, kv.Put(f.NewKey("order/", 0), nil))
		healthy := feed.Consumers[0]
		f.pollToPresent(healthy)
		measureOpenTime := func() time.Duration {
			healthy.Restart(true)
			startTime := f.GetTime()
			f.AwaitStep(healthy.Poll)
			f.requireTrue(healthy.Err == nil, "OpenFeed returned %v, expected a reader", healthy.Err)
			return f.GetTime() - startTime
		}
		openTime := measureOpenTime()
		f.requireTrue(openTime <= maxOpenTime, "OpenFeed took %v without a fault, expected at most %v", openTime, maxOpenTime)

		// The replicas of shard 1 still answer clients, but cannot elect a leader.
		replicas := getAddresses(f.GetGroup(1)...)
		f.DropMessages(simcluster.MatchBetween(replicas, replicas))
		f.RunFor(5 * time.Second)
		openTime = measureOpenTime()
		f.requireTrue(openTime <= maxOpenTime, "OpenFeed of the healthy partition took %v, expected at most %v", openTime, maxOpenTime)
		f.pollToPresent(healthy)
		f.HealFaults()
	})
}

func TestResumedFeedWaitsForASlowShardToReportADeletion(t *testing.T) {
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		s, options := f.client.GetSession(), session.Options{Timeout: waitTimeout / 2}
		position := session.FeedPosition{Name: "all", Partition: 1}
		requireResult := func(expected error, start func(done func(error))) {
			var actual error
			isDone := false
			start(func(err error) { isDone, actual = true, err })
			f.waitUntil("the call returns", func() bool { return isDone })
			f.requireTrue(errors.Is(actual, expected), "the call returned %v, expected %v", actual, expected)
		}
		openFeed := func(done func(error)) {
			s.OpenFeed(options, position, func(reader *session.FeedReader, err error) {
				if err == nil {
					position.Cursor = reader.GetCursor()
				}
				done(err)
			})
		}
		requireResult(nil, func(done func(error)) { s.CreateFeed(options, kv.Feed{Name: "all", PartitionCount: 2}, false, done) })
		f.commitOperations(0, kv.Put("key", nil))
		requireResult(nil, openFeed)
		requireResult(nil, func(done func(error)) { s.DeleteFeed(options, "all", 0, done) })
		// The round trip exceeds the timeout for the shard of the other partition.
		delay := f.DelayMessages(150 * time.Millisecond)
		requireResult(kv.ErrFeedNotFound, openFeed)
		delay.Remove()
		f.AwaitDelayedMessages()
	})
}

func TestResumedFeedWithStaleShardCountDoesNotWaitForAnotherPartition(t *testing.T) {
	const maxOpenTime = 500 * time.Millisecond
	runOnce(t, newHandoverConfig(2), func(f *fixture) {
		staleClient, staleAcknowledger := f.AddClient(0), f.AddClient(0)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 3}))
		feed := f.CreateFeed(kv.Feed{Name: "all", PartitionCount: 3}, false, nil)
		f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		f.commitOperations(1, kv.Put(f.NewKey("order/", 1), nil))
		position := session.FeedPosition{Name: "all", Partition: 2}
		openFeed := func(s *session.Session) {
			f.AwaitStep(func(done func()) {
				s.OpenFeed(session.Options{Timeout: waitTimeout / 2}, position, func(reader *session.FeedReader, err error) {
					f.requireTrue(err == nil, "OpenFeed returned %v, expected a reader", err)
					position.Cursor = reader.GetCursor()
					done()
				})
			})
		}
		openFeed(f.client.GetSession())
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		startTime := f.GetTime()
		openFeed(staleClient.GetSession())
		f.requireTrue(f.GetTime()-startTime <= maxOpenTime, "OpenFeed took %v, expected at most %v", f.GetTime()-startTime, maxOpenTime)
		startTime = f.GetTime()
		f.AwaitStep(func(done func()) {
			staleAcknowledger.GetSession().AcknowledgeFeed(session.Options{Timeout: waitTimeout / 2}, position.Cursor, false, func(err error) {
				f.requireTrue(err == nil && f.GetTime()-startTime <= maxOpenTime, "AcknowledgeFeed returned %v after %v, expected success within %v", err, f.GetTime()-startTime, maxOpenTime)
				done()
			})
		})
		f.HealFaults()
	})
}
