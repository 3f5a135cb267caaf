package feed

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// ShardFeed is the state of a feed on one shard.
type ShardFeed struct {
	Shard keyspace.ShardID `json:"shard"`
	Feed  format.Feed      `json:"feed"`
}

func sharePartition(feed *format.Feed, first, second keyspace.ShardID) bool {
	partitionCount := max(feed.PartitionCount, 1)
	return int(first)%partitionCount == int(second)%partitionCount
}

// ListFeeds returns the applied feeds of shard.
func (s *Store) ListFeeds(shard keyspace.ShardID) (feeds []ShardFeed) {
	for _, feed := range s.feeds {
		feeds = append(feeds, ShardFeed{Shard: shard, Feed: feed})
	}
	return feeds
}

// ListLaggingFeeds returns the names of the feeds that keep chunks.
func (s *Store) ListLaggingFeeds() (names []string) {
	for index := range s.feeds {
		if feed := &s.feeds[index]; !feed.IsExpired && s.findSegment(feed.Acknowledged.Timestamp) < len(s.segments) {
			names = append(names, feed.Name)
		}
	}
	return names
}

// CountPartitions returns the highest partition count of the feeds, including those of the open batch.
func (f *Log) CountPartitions() (partitionCount int) {
	for index := range f.feeds {
		partitionCount = max(partitionCount, f.feeds[index].PartitionCount)
	}
	return partitionCount
}

// JoinFeeds makes a shard that has decided nothing record the started feeds of the other shards. The creation of any other feed
// has yet to succeed, and then includes this shard.
func (f *Log) JoinFeeds(others []ShardFeed) {
	for index := range others {
		other := &others[index].Feed
		// Acknowledged must not exceed that of the other shards, since a reader takes the highest for the whole partition.
		joined := format.Feed{
			Feed: other.Feed, HasOutcomes: other.HasOutcomes, RecordingStart: other.Start, Start: other.Start,
			Acknowledged: format.FeedCheckpoint{Timestamp: other.Start}, AcknowledgeTime: other.AcknowledgeTime,
		}
		switch feed := f.findFeed(other.Name); {
		case other.Start == 0 || mutation.IsActive("activation-omits-feeds"):
		case feed == nil:
			f.feeds = append(f.feeds, joined)
		case feed.Start < other.Start:
			*feed = joined
		}
	}
	// A deletion that has not reached every shard can leave more names than a shard may have.
	f.feeds = f.feeds[:min(len(f.feeds), kv.MaxFeedCount)]
	for _, other := range others {
		if feed := f.findFeed(other.Feed.Name); feed != nil && feed.Start != 0 && feed.Start == other.Feed.Start && sharePartition(feed, other.Shard, f.Shard) {
			feed.IsExpired = feed.IsExpired || other.Feed.IsExpired
		}
	}
	f.logFeeds()
}

// Removal describes the shards from FirstShard up to EndShard, which leave the cluster.
type Removal struct {
	FirstShard, EndShard keyspace.ShardID
	// Clock is at least the timestamp of each of their decisions.
	Clock uint64
	Feeds []ShardFeed
}

// InheritFeeds keeps what removed shards knew of this shard's partitions. Otherwise a reader would skip, without an error, the
// entries that they have deleted, and the transactions that they have not recorded.
func (f *Log) InheritFeeds(removal Removal) {
	for index := range f.feeds {
		for shard := removal.FirstShard; shard < removal.EndShard; shard++ {
			if feed := &f.feeds[index]; sharePartition(feed, shard, f.Shard) {
				inheritFeed(feed, removal.findFeed(shard, feed), removal.Clock)
			}
		}
	}
	f.logFeeds()
}

// findFeed returns the state of feed on shard. It returns nil if that has no feed with the name, or an earlier or later one.
func (r *Removal) findFeed(shard keyspace.ShardID, feed *format.Feed) *format.Feed {
	index := slices.IndexFunc(r.Feeds, func(other ShardFeed) bool { return other.Shard == shard && other.Feed.Name == feed.Name })
	if index < 0 {
		return nil
	}
	removed := &r.Feeds[index].Feed
	if start := max(feed.Start, removed.Start); !feed.HasSameDefinition(removed) || start != 0 && (!mayHaveStart(feed, start) || !mayHaveStart(removed, start)) {
		return nil
	}
	return removed
}

// mayHaveStart reports whether feed has start, or still awaits it from the last round of its creation.
func mayHaveStart(feed *format.Feed, start uint64) bool {
	return feed.Start == start || feed.Start == 0 && feed.RecordingStart <= start
}

// inheritFeed continues removed, which is nil if a shard with removedClock has not recorded feed.
func inheritFeed(feed, removed *format.Feed, removedClock uint64) {
	switch {
	case removed != nil:
		feed.IsExpired = feed.IsExpired || removed.IsExpired
		if feed.Acknowledged.AdvanceTo(removed.Acknowledged); feed.Start == 0 {
			feed.RecordingStart = max(feed.RecordingStart, getMinStart(removed))
		}
	case mutation.IsActive("removal-completes-feed"):
	case feed.Start == 0:
		// The creation has yet to succeed, so the feed can still start after that shard's decisions.
		feed.RecordingStart = max(feed.RecordingStart, removedClock)
	default:
		// A feed with a higher start was created after the shard's report.
		feed.IsExpired = feed.IsExpired || feed.Start <= removedClock
	}
}
