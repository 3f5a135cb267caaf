package monitor

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// ShardState classifies a shard.
type ShardState string

// The shard states, from the best to the worst.
const (
	ShardHealthy ShardState = "healthy"
	// ShardDegraded serves, but a replica is down or not ready, or its leader cannot reach a serving shard.
	ShardDegraded ShardState = "degraded"
	// ShardSlow has a 99th percentile of latency above slowMillis.
	ShardSlow ShardState = "slow"
	// ShardFailing has at least failingPercent of its transactions refused or unknown.
	ShardFailing ShardState = "failing"
	// ShardPartitioned has a leader that most other shards cannot reach.
	ShardPartitioned ShardState = "partitioned"
	// ShardUnavailable has no serving leader.
	ShardUnavailable ShardState = "unavailable"
)

const (
	slowMillis     = 250
	failingPercent = 1
)

// classifyShards sets the states that depend on other shards or on the traffic.
func (o *Overview) classifyShards() {
	reportCounts := map[keyspace.ShardID]int{}
	for index := range o.Shards {
		for _, unreachable := range o.Shards[index].UnreachableShards {
			reportCounts[unreachable]++
		}
	}
	isIsolated := func(id keyspace.ShardID) bool {
		return int(id) >= len(o.Shards) || o.Shards[id].State == ShardUnavailable || 2*reportCounts[id] >= o.ServingShardCount
	}
	for index := range o.Shards {
		shard := &o.Shards[index]
		traffic, unreachable := &shard.Traffic, slices.DeleteFunc(slices.Clone(shard.UnreachableShards), isIsolated)
		switch {
		case shard.State == ShardUnavailable:
		case isIsolated(shard.ID):
			shard.State, shard.Reason = ShardPartitioned, fmt.Sprintf("%d other shards cannot reach its leader", reportCounts[shard.ID])
		case traffic.getFailedPercent() >= failingPercent:
			shard.State, shard.Reason = ShardFailing, fmt.Sprintf("%.0f%% of its transactions are refused or end unknown", traffic.getFailedPercent())
		case traffic.P99Millis > slowMillis:
			shard.State, shard.Reason = ShardSlow, fmt.Sprintf("its transactions take %.0f ms at p50 and %.0f ms at p99", traffic.P50Millis, traffic.P99Millis)
		case len(unreachable) > 0:
			shard.State, shard.Reason = ShardDegraded, fmt.Sprintf("its leader cannot reach shards %d", unreachable)
		}
		shard.IsTailOnly = (shard.State == ShardSlow || shard.State == ShardFailing) && traffic.P50Millis <= slowMillis
	}
}
