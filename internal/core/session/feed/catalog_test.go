package feed

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

func TestLostBackupFeedDiffersFromDeletedOne(t *testing.T) {
	for name, test := range map[string]struct {
		earlierRecoveryEpoch format.RecoveryEpoch
		shards               []keyspace.ShardID
		hasOutcomes, isLost  bool
	}{
		"lost on shard 0":                        {shards: []keyspace.ShardID{1, 2}, hasOutcomes: true, isLost: true},
		"deleted on shard 2":                     {shards: []keyspace.ShardID{1}, hasOutcomes: true},
		"deleted on shard 0 in the same history": {earlierRecoveryEpoch: 7, shards: []keyspace.ShardID{1, 2}, hasOutcomes: true},
		"replaced by an ordinary feed":           {shards: []keyspace.ShardID{0, 1, 2}},
	} {
		catalog := Catalog{
			RecoveryEpochs: map[keyspace.ShardID]format.RecoveryEpoch{0: 7},
			Feeds:          []Summary{{FeedStatus: kv.FeedStatus{Feed: kv.Feed{Name: "backup"}}, HasOutcomes: test.hasOutcomes, shards: test.shards}},
		}
		if isLost := catalog.IsBackupFeedLost("backup", map[keyspace.ShardID]format.RecoveryEpoch{0: test.earlierRecoveryEpoch}, 3); isLost != test.isLost {
			t.Errorf("%s: IsBackupFeedLost is %v, expected %v", name, isLost, test.isLost)
		}
	}
}
