package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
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

func TestKnownIssueResumedFeedWaitsForALeaderlessShardOfAnotherPartition(t *testing.T) {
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
		var violation error
		if openTime = measureOpenTime(); openTime > maxOpenTime {
			violation = fmt.Errorf("OpenFeed of the healthy partition took %v, expected at most %v", openTime, maxOpenTime)
		}
		knownbug.ExpectFailure(t, "A resumed Go subscription waits for another partition's shard", violation)
		f.pollToPresent(healthy)
		f.HealFaults()
	})
}
