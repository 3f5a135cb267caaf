package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// getShardCount returns that of the source cluster at Point, which may differ from that of the full copy.
func (b *Backup) getShardCount() int { return cmp.Or(b.State.ShardCount, len(b.Manifest.Shards)) }

// findFeedShardCount returns a divisor that maps each source shard to a restored one in the same partition of every feed.
func (b *Backup) findFeedShardCount(feeds []FeedState, shardCount int) (int, error) {
	keepsPartitions := func(divisor int) bool {
		return divisor >= b.getShardCount() || !slices.ContainsFunc(feeds, func(feed FeedState) bool { return divisor%len(feed.Acknowledged) != 0 })
	}
	for divisor := shardCount; divisor > 0; divisor-- {
		if keepsPartitions(divisor) {
			return divisor, nil
		}
	}
	minShardCount := shardCount
	for !keepsPartitions(minShardCount) {
		minShardCount++
	}
	return 0, fmt.Errorf("the partitions of the feeds need at least %d shards, not %d; %s", minShardCount, shardCount, feedErrorHint)
}

const feedErrorHint = "restore with more --shards, or --without-feeds"

// feedRestoration turns the entries that the feeds have not acknowledged into rows of the restored shards.
type feedRestoration struct {
	*restoration
	batch   *changeBatch
	entries []byte
}

// restoreFeeds completes states, and adds the rows of the feeds to the replay.
func (r *restoration) restoreFeeds(ctx context.Context, feeds []FeedState) error {
	lowestAcknowledged := uint64(math.MaxUint64)
	for shard := range r.states {
		for _, feed := range feeds {
			shardFeed := feed.getShardFeed(shard)
			if r.states[shard].Feeds = append(r.states[shard].Feeds, shardFeed); !shardFeed.IsExpired {
				lowestAcknowledged = min(lowestAcknowledged, shardFeed.Acknowledged.Timestamp)
			}
		}
	}
	if lowestAcknowledged >= r.Point.Timestamp {
		return nil
	}
	f := feedRestoration{restoration: r, batch: r.replay.runs.addBatch()}
	isInCopy := func(entry *format.FeedEntry) bool { return entry.Timestamp <= r.Manifest.Timestamp }
	if err := r.chain[0].visitBacklog(ctx, r.Manifest, func(next *frame) error { return f.addFrame(ctx, next, isInCopy) }); err != nil {
		return err
	}
	if err := r.visitLogFrames(ctx, lowestAcknowledged, func(next *frame) error { return f.addFrame(ctx, next, r.isChange) }); err != nil {
		return err
	}
	for shard := range keyspace.ShardID(len(r.states)) {
		if err := r.states[shard].FinishFeeds(f.getRowWriter(shard)); err != nil {
			return fmt.Errorf("%w; %s", err, feedErrorHint)
		}
	}
	return r.replay.runs.writeBatch(f.batch)
}

func (f *feedRestoration) getRowWriter(shard keyspace.ShardID) func(key string, value []byte) {
	return func(key string, value []byte) { f.batch.addChange(shard, key, value) }
}

func (f *feedRestoration) addFrame(ctx context.Context, next *frame, isSelected func(*format.FeedEntry) bool) error {
	err := next.visitEntries(&f.entries, func(entry *format.FeedEntry) error {
		if shard := entry.Shard % keyspace.ShardID(f.feedShardCount); isSelected(entry) && int(entry.Shard) < f.getShardCount() {
			f.states[shard].AddFeedEntry(*entry, f.getRowWriter(shard))
		}
		return nil
	})
	if err == nil && f.batch.byteCount >= cmp.Or(f.sortBytes, defaultSortBytes) {
		err, f.batch = f.replay.runs.writeBatch(f.batch), f.replay.runs.addBatch()
	}
	return cmp.Or(err, ctx.Err())
}
