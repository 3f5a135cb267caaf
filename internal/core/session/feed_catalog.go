package session

import (
	"cmp"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// FeedCatalog combines the answers of all shards to wire.MethodFeedList.
type FeedCatalog struct {
	// Feeds are in order of their names.
	Feeds []FeedSummary
	// Retention has the highest MinIDTime and OutcomeRetention, and the lowest ErasureTime that is set.
	Retention wire.Retention
	// present is a timestamp above which no acknowledged commit is.
	present uint64
}

// FeedSummary combines the states of one feed on all shards. The ID of a complete feed is its start.
type FeedSummary struct {
	kv.FeedStatus
	HasOutcomes bool
	// Acknowledged has an element for each partition. An acknowledgement covers the whole partition,
	// even if it has reached only one of its shards.
	Acknowledged []format.FeedCheckpoint
	// startedCount is the number of shards on which the feed has start.
	start        uint64
	startedCount int
}

// DescribeFeeds needs an answer from every shard.
func (s *Session) DescribeFeeds(options Options, done func(FeedCatalog, error)) {
	s.describeFeeds(s.newScope(options), done)
}

func (s *Session) describeFeeds(scope callScope, done func(FeedCatalog, error)) {
	var catalog FeedCatalog
	round := s.newFeedRound(wire.MethodFeedList, wire.FeedRequest{})
	round.visit = func(shard keyspace.ShardID, response *wire.FeedResponse) {
		catalog.present = max(catalog.present, response.Timestamp)
		catalog.addRetention(response.Retention)
		for _, feed := range response.Feeds {
			if catalog.findFeed(feed.Name) == nil {
				catalog.Feeds = append(catalog.Feeds, FeedSummary{
					FeedStatus: kv.FeedStatus{Feed: feed.Feed.Feed, State: kv.FeedIncomplete}, HasOutcomes: feed.HasOutcomes,
					Acknowledged: make([]format.FeedCheckpoint, max(feed.PartitionCount, 1)), start: feed.Start,
				})
			}
			catalog.findFeed(feed.Name).addShard(shard, &feed, len(s.routes))
		}
	}
	s.runFeedRound(scope, round, func(err error) {
		slices.SortFunc(catalog.Feeds, func(a, b FeedSummary) int { return strings.Compare(a.Name, b.Name) })
		done(catalog, err)
	})
}

func (c *FeedCatalog) addRetention(shard wire.Retention) {
	all := &c.Retention
	all.MinIDTime, all.OutcomeRetention = max(all.MinIDTime, shard.MinIDTime), max(all.OutcomeRetention, shard.OutcomeRetention)
	if shard.ErasureTime != 0 {
		all.ErasureTime = min(cmp.Or(all.ErasureTime, shard.ErasureTime), shard.ErasureTime)
	}
}

func (c *FeedCatalog) findFeed(name string) *FeedSummary {
	if index := slices.IndexFunc(c.Feeds, func(summary FeedSummary) bool { return summary.Name == name }); index >= 0 {
		return &c.Feeds[index]
	}
	return nil
}

func (f *FeedSummary) addShard(shard keyspace.ShardID, feed *wire.FeedStatus, shardCount int) {
	f.ID, f.UnacknowledgedBytes = max(f.ID, feed.RecordingStart), max(f.UnacknowledgedBytes, feed.UnacknowledgedBytes)
	f.Acknowledged[int(shard)%len(f.Acknowledged)].AdvanceTo(feed.Acknowledged)
	if feed.Start == f.start && f.start != 0 {
		f.ID, f.startedCount = max(f.ID, f.start), f.startedCount+1
	}
	if feed.IsExpired {
		f.State = kv.FeedExpired
	} else if f.State == kv.FeedIncomplete && f.startedCount == shardCount {
		f.State = kv.FeedActive
	}
}

// ListFeeds returns the feeds in order of their names.
func (s *Session) ListFeeds(options Options, done func([]kv.FeedStatus, error)) {
	s.DescribeFeeds(options, func(catalog FeedCatalog, err error) {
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
