package monitor

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// ShardState classifies a shard.
type ShardState string

// The shard states, from the best to the worst.
const (
	ShardHealthy ShardState = "healthy"
	// ShardJoining has been added by a growth, and ShardLeaving is being removed by a shrink. Neither has slots, so no call needs it.
	ShardJoining ShardState = "joining"
	ShardLeaving ShardState = "leaving"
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

// classifyMembership marks the shards that no call needs, and counts the unavailable ones among the others.
func (o *Overview) classifyMembership(topology *Topology) {
	epoch, memberCount := topology.findLatestMembership()
	sharding := topology.config.GetSharding()
	isShrinking := epoch > topology.config.GetKeyspace().GetEpoch() || sharding.GetGoal() != nil && sharding.NewGroups == nil
	for index := range o.Shards {
		shard := &o.Shards[index]
		if memberCount > 0 && index >= memberCount && shard.State != ShardLeaving {
			if shard.State, shard.Reason = ShardJoining, ""; isShrinking {
				shard.State = ShardLeaving
			}
		}
		if shard.State == ShardUnavailable {
			o.UnavailableShardCount++
		}
	}
}

// addRole adds what report, from the leader of shard, says about a resharding.
func (o *Overview) addRole(shard *Shard, report *txn.ShardReport, sharding *clusterfile.Sharding) {
	switch report.Role {
	case protocol.RoleJoining:
		shard.State = ShardJoining
	case protocol.RoleRetired:
		shard.State = ShardLeaving
	default:
	}
	// Only the host of the command has the goal. A shard that has never exported slots is waiting for its first.
	wasCancelled := sharding != nil && sharding.WasCancelled
	isToBeRemoved := report.Role == protocol.RoleRetired || report.LastID != 0 && !wasCancelled
	if goal := sharding.GetGoal(); goal != nil {
		isToBeRemoved = goal.ShardCount > 0 && int(shard.ID) >= goal.ShardCount
	}
	if isToBeRemoved && report.RemovalObstacle != "" {
		o.Warnings = append(o.Warnings, fmt.Sprintf("shard %d has no slots, but a shrink cannot remove it yet: %s", shard.ID, report.RemovalObstacle))
	}
}

// isServingSlots is false for the states that the traffic and other shards do not change.
func (s ShardState) isServingSlots() bool {
	return s != ShardUnavailable && s != ShardJoining && s != ShardLeaving
}

// classifyShards sets the states that depend on other shards or on the traffic.
func (o *Overview) classifyShards() {
	reportCounts := map[keyspace.ShardID]int{}
	for index := range o.Shards {
		for _, unreachable := range o.Shards[index].UnreachableShards {
			reportCounts[unreachable]++
		}
	}
	isIsolated := func(id keyspace.ShardID) bool {
		return int(id) >= len(o.Shards) || !o.Shards[id].State.isServingSlots() || 2*reportCounts[id] >= o.ServingShardCount
	}
	for index := range o.Shards {
		shard := &o.Shards[index]
		traffic, unreachable := &shard.Traffic, slices.DeleteFunc(slices.Clone(shard.UnreachableShards), isIsolated)
		switch {
		case !shard.State.isServingSlots():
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
