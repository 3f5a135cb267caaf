package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Catalog combines the answers of all shards to a wire.FeedListRequest.
type Catalog struct {
	// Feeds are in order of their names.
	Feeds []Summary
	// Retention has the highest MinIDTime and OutcomeRetention, and the lowest ErasureTime that is set.
	Retention wire.Retention
	// ShardMap has the shards that were asked.
	ShardMap keyspace.Map
	// Format is the highest version of a shard.
	Format format.Version
	// RecoveryEpochs has the recovery epoch of each shard that has accepted a loss of commits.
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch
	// present is a timestamp above which no acknowledged commit is.
	present uint64
}

// Summary combines the states of one feed on all shards. The ID of a complete feed is its start.
type Summary struct {
	kv.FeedStatus
	HasOutcomes bool
	// Acknowledged has an element for each partition. An acknowledgement covers the whole partition,
	// even if it has reached only one of its shards.
	Acknowledged []format.FeedCheckpoint
	// shards are those that have the feed.
	shards []keyspace.ShardID
	// startedCount is the number of shards on which the feed has start.
	start        uint64
	startedCount int
	// isPartitionExpired has an element for each partition.
	isPartitionExpired []bool
}

// DescribeFeeds needs an answer from every shard.
func (c *Client) DescribeFeeds(options exchange.Options, done func(Catalog, error)) {
	c.describeFeeds(c.router.NewScope(options), "", done)
}

// describeFeeds requires only the shards of the partition of cursorText, or all if that is no valid cursor.
func (c *Client) describeFeeds(scope exchange.Scope, cursorText string, done func(Catalog, error)) {
	catalog := Catalog{ShardMap: c.router.GetKeyspace(), RecoveryEpochs: map[keyspace.ShardID]format.RecoveryEpoch{}}
	round := c.newFeedRound("", &wire.FeedListRequest{})
	round.requiredShards, round.endsAtWrongShard = c.listCursorShards(cursorText), true
	round.visit = func(shard keyspace.ShardID, response *wire.FeedResponse) {
		catalog.present, catalog.Format = max(catalog.present, response.List.HighestCommit), max(catalog.Format, response.List.Format)
		catalog.addRetention(response.List.Retention)
		if recoveryEpoch := format.GetRecoveryEpoch(response.List.Epoch.Term); recoveryEpoch > 0 {
			catalog.RecoveryEpochs[shard] = recoveryEpoch
		}
		for _, feed := range response.List.Feeds {
			if catalog.findFeed(feed.Name) == nil {
				catalog.Feeds = append(catalog.Feeds, Summary{
					FeedStatus: kv.FeedStatus{Feed: feed.Feed.Feed, State: kv.FeedIncomplete}, HasOutcomes: feed.HasOutcomes,
					Acknowledged: make([]format.FeedCheckpoint, max(feed.PartitionCount, 1)), start: feed.Start,
					isPartitionExpired: make([]bool, max(feed.PartitionCount, 1)),
				})
			}
			catalog.findFeed(feed.Name).addShard(shard, &feed, len(round.shards))
		}
	}
	c.runFeedRound(scope, round, func(err error) {
		if exchange.IsWrongShard(err) {
			c.describeFeeds(scope, cursorText, done)
			return
		}
		slices.SortFunc(catalog.Feeds, func(a, b Summary) int { return strings.Compare(a.Name, b.Name) })
		done(catalog, err)
	})
}

func (c *Catalog) addRetention(shard wire.Retention) {
	all := &c.Retention
	all.MinIDTime, all.OutcomeRetention = max(all.MinIDTime, shard.MinIDTime), max(all.OutcomeRetention, shard.OutcomeRetention)
	if shard.ErasureTime != 0 {
		all.ErasureTime = min(cmp.Or(all.ErasureTime, shard.ErasureTime), shard.ErasureTime)
	}
}

func (c *Catalog) findFeed(name string) *Summary {
	if index := slices.IndexFunc(c.Feeds, func(summary Summary) bool { return summary.Name == name }); index >= 0 {
		return &c.Feeds[index]
	}
	return nil
}

// IsBackupFeedLost reports whether a loss of commits explains that the backup's feed with name is not found: a shard has begun a
// recovery epoch since earlierRecoveryEpochs, and all other shards still have the feed. A deletion would have removed it from those too.
func (c *Catalog) IsBackupFeedLost(name string, earlierRecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch, shardCount int) (isLost bool) {
	summary := c.findFeed(name)
	for index := range shardCount {
		if shard := keyspace.ShardID(index); c.RecoveryEpochs[shard] > earlierRecoveryEpochs[shard] {
			isLost = true
		} else if summary == nil || !summary.HasOutcomes || !slices.Contains(summary.shards, shard) {
			return false
		}
	}
	return isLost
}

func (f *Summary) addShard(shard keyspace.ShardID, feed *wire.FeedStatus, shardCount int) {
	f.shards = append(f.shards, shard)
	f.ID, f.UnacknowledgedBytes = max(f.ID, feed.RecordingStart), max(f.UnacknowledgedBytes, feed.UnacknowledgedBytes)
	f.Acknowledged[int(shard)%len(f.Acknowledged)].AdvanceTo(feed.Acknowledged)
	if feed.Start == f.start && f.start != 0 {
		f.ID, f.startedCount = max(f.ID, f.start), f.startedCount+1
	}
	if feed.IsExpired {
		f.State, f.isPartitionExpired[int(shard)%len(f.isPartitionExpired)] = kv.FeedExpired, true
	} else if f.State == kv.FeedIncomplete && f.startedCount == shardCount {
		f.State = kv.FeedActive
	}
}

// ListIntactPartitions returns the partitions, counted from 1, that can still be read although feed has expired.
func (c *Catalog) ListIntactPartitions(feed *Summary) (partitions []int) {
	if feed.State != kv.FeedExpired || feed.startedCount < c.ShardMap.GetShardCount() {
		return nil
	}
	for index, isExpired := range feed.isPartitionExpired {
		if !isExpired {
			partitions = append(partitions, index+1)
		}
	}
	return partitions
}

// ListFeeds returns the feeds in order of their names.
func (c *Client) ListFeeds(options exchange.Options, done func([]kv.FeedStatus, error)) {
	c.DescribeFeeds(options, func(catalog Catalog, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var statuses []kv.FeedStatus
		for _, summary := range catalog.Feeds {
			statuses = append(statuses, summary.FeedStatus)
		}
		done(statuses, nil)
	})
}
