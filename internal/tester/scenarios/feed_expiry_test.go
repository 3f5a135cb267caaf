package scenarios

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func (f *fixture) getFeedStatus(shard keyspace.ShardID) txn.FeedStatus {
	return simulator.GetEngineStatus(f.FindLeader(shard)).Feeds[0]
}

// createExpiredFeed returns a feed that has exceeded its MaxBytes only on shard 0.
func (f *fixture) createExpiredFeed() *simulator.Feed {
	const maxBytes = 4 << 10
	feed := f.CreateFeed(kv.Feed{Name: "all", MaxBytes: maxBytes}, false, nil)
	f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
	for range 4 {
		f.commitOperations(0, kv.Put(f.NewKey("order/", 0), make([]byte, maxBytes)))
	}
	f.waitUntil("the feed has expired on shard 0", func() bool { return f.getFeedStatus(0).IsExpired })
	return feed
}

func TestKnownIssueExpiredFeedRecordsOnOtherShards(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		feed := f.createExpiredFeed()
		feed.Drain()
		f.requireTrue(feed.IsExpired, "the consumer reached the present, expected kv.ErrFeedExpired")
		f.commitOperations(1, kv.Put(f.NewKey("order/", 1), []byte("value")))
		f.RunFor(waitTimeout)
		var violation error
		if byteCount := f.getFeedStatus(1).UnacknowledgedBytes; byteCount > 0 {
			violation = fmt.Errorf("shard 1 retains %d bytes that no consumer can read, expected 0", byteCount)
		}
		knownbug.ExpectFailure(t, "An expired feed keeps recording on other shards", violation)
	})
}
