package feed

import (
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

func (s *ShardFeed) sharesPartitionWith(shard keyspace.ShardID) bool {
	partitionCount := max(s.Feed.PartitionCount, 1)
	return int(s.Shard)%partitionCount == int(shard)%partitionCount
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
	f.continuePartitions(others, false)
}

// InheritFeeds keeps what removed shards knew of this shard's partitions. Otherwise a reader whose cursor is before their
// deleted entries would skip those without an error.
func (f *Log) InheritFeeds(removed []ShardFeed) { f.continuePartitions(removed, true) }

// continuePartitions copies the expiries of others within this shard's partitions, and their checkpoints if copiesCheckpoints.
func (f *Log) continuePartitions(others []ShardFeed, copiesCheckpoints bool) {
	for _, other := range others {
		if feed := f.findFeed(other.Feed.Name); feed != nil && feed.Start != 0 && feed.Start == other.Feed.Start && other.sharesPartitionWith(f.Shard) {
			if feed.IsExpired = feed.IsExpired || other.Feed.IsExpired; copiesCheckpoints {
				feed.Acknowledged.AdvanceTo(other.Feed.Acknowledged)
			}
		}
	}
	f.logFeeds()
}
