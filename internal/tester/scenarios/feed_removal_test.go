package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// createFeedWithoutConsumer requires that the creation succeeds exactly if expectsSuccess. The end of the scenario does not read the feed.
func (f *fixture) createFeedWithoutConsumer(expectsSuccess bool, partitionCount int) {
	f.t.Helper()
	f.awaitFeedCall(expectsSuccess, func(done func(error)) {
		f.client.CreateFeed(kv.Feed{Name: "all", PartitionCount: partitionCount}, time.Second, done)
	})
}

// fetchFeedPage opens partition at its acknowledged cursor, or at snapshotTimestamp unless that is 0, and returns the error of its first page.
func (f *fixture) fetchFeedPage(partition int, snapshotTimestamp uint64) (err error) {
	options := session.Options{Timeout: time.Second}
	var reader *session.FeedReader
	f.AwaitStep(func(done func()) {
		f.client.GetSession().OpenFeed(options, session.FeedPosition{Name: "all", Partition: partition}, func(opened *session.FeedReader, openErr error) {
			reader, err = opened, openErr
			done()
		})
		f.client.Wake()
	})
	if err == nil && snapshotTimestamp != 0 {
		err = reader.SkipTo(snapshotTimestamp)
	}
	if err == nil {
		f.AwaitStep(func(done func()) {
			reader.Fetch(options, func(fetchErr error) { err = fetchErr; done() })
			f.client.Wake()
		})
	}
	return err
}

// The last round of a deletion reaches only shard 2, which forms the first partition with shard 0.
func TestRemovalOfAShardWithoutAFeedExpiresItsPartition(t *testing.T) {
	runSeeds(t, newHandoverConfig(3), 2, func(f *fixture) {
		f.createFeedWithoutConsumer(true, 2)
		lists := f.ObserveMessages(simcluster.MatchName("feed-list-request"))
		deletions := f.DropMessages(simcluster.MatchName("feed-delete-request"), func(message *simcluster.Message) bool {
			return len(lists.Messages) > 0 && !matchToShard(2)(message)
		})
		f.awaitFeedCall(false, func(done func(error)) { f.client.DeleteFeed("all", time.Second, done) })
		deletions.Remove()
		f.createCounter("counter/", 2, 10)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 2}))
		err := f.fetchFeedPage(1, 0)
		f.requireTrue(errors.Is(err, kv.ErrFeedExpired), "the first partition has the error %v, expected ErrFeedExpired", err)
		err = f.fetchFeedPage(2, 0)
		f.requireTrue(err == nil, "the second partition has the error %v, expected none", err)
	})
}

func TestRemovalOfAShardThatLostAFeedExpiresIt(t *testing.T) {
	runHandoverLossScenario(t, func(f *fixture, _ string) {
		acceptLoss := f.stopSurvivor(1)
		f.createFeedWithoutConsumer(true, 1)
		acceptLoss()
		f.createCounter("counter/", 1, 10)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 1}))
		err := f.fetchFeedPage(1, 0)
		f.requireTrue(errors.Is(err, kv.ErrFeedExpired), "the feed has the error %v, expected ErrFeedExpired", err)
	})
}

// The creation reaches only shard 0 before the removal, and is repeated after it.
func TestRemovalRaisesTheStartOfAnIncompleteFeed(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		creations := f.DropMessages(simcluster.MatchName("feed-create-request"), matchToShard(1))
		f.createFeedWithoutConsumer(false, 1)
		creations.Remove()
		const snapshotTimestamp = 1 << 30
		f.advanceClock(1, snapshotTimestamp)
		f.createCounter("counter/", 1, 10)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 1}))
		f.createFeedWithoutConsumer(true, 1)
		err := f.fetchFeedPage(1, snapshotTimestamp)
		f.requireTrue(errors.Is(err, kv.ErrInvalid), "a read from before the commit of the removed shard has the error %v, expected ErrInvalid", err)
		err = f.fetchFeedPage(1, 0)
		f.requireTrue(err == nil, "a read from the start has the error %v, expected none", err)
	})
}

// The removed shard has had the highest clock, so the start of the feed is its RecordingStart.
func TestRemovalKeepsTheCreationOfAFeedIdempotent(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		f.advanceClock(1, 1<<30)
		f.createFeed()
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 1}))
		f.createFeedWithoutConsumer(true, 1)
		f.createCounter("counter/", 0, 10)
	})
}
