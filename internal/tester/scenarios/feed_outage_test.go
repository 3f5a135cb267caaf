package scenarios

import (
	"testing"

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
