package eventloop

import (
	"cmp"
	"slices"
	"sort"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// callTotals sums the call reports that clients have sent to this node, about any shard.
type callTotals struct {
	shardCount int
	// shards is sorted, and has only the shards that were reported.
	shards []wire.ShardCalls
	report wire.CallReport
}

// addReport ignores a malformed payload, and the calls of shards that do not exist.
func (t *callTotals) addReport(payload []byte) {
	if t.report.Decode(payload) != nil {
		return
	}
	for index := range t.report.Shards {
		if calls := &t.report.Shards[index]; int(calls.Shard) < t.shardCount {
			t.getShardStatistics(calls.Shard).AddIncrease(&wire.CallStatistics{}, &calls.CallStatistics)
		}
	}
}

func (t *callTotals) getShardStatistics(shard keyspace.ShardID) *wire.CallStatistics {
	index, found := sort.Find(len(t.shards), func(index int) int { return cmp.Compare(shard, t.shards[index].Shard) })
	if !found {
		t.shards = slices.Insert(t.shards, index, wire.ShardCalls{Shard: shard})
	}
	return &t.shards[index].CallStatistics
}

// GetReportedCalls returns the sums of all call reports since New, in order of shard.
func (l *Loop) GetReportedCalls() []wire.ShardCalls { return slices.Clone(l.calls.shards) }
