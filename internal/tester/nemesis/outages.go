package nemesis

import (
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// ListOutages returns the periods in which some shards were not reachable. Unlike IsReachable it counts a slowed
// node as down, because a workload can slow a majority by more than the time limit of a resolution.
func (t *Timeline) ListOutages() []history.Outage {
	return t.listOutages((*connectivity).isReachable)
}

// ListAPIOutages returns the periods in which some shards were not reachable through any of apiNodes.
func (t *Timeline) ListAPIOutages(apiNodes []wire.Address) []history.Outage {
	return t.listOutages(func(c *connectivity, shards []keyspace.ShardID) bool {
		return slices.ContainsFunc(apiNodes, func(node wire.Address) bool { return c.canForward(node, shards) })
	})
}

func (t *Timeline) listOutages(isReachable func(*connectivity, []keyspace.ShardID) bool) (outages []history.Outage) {
	epochs := *t.epochs.Load()
	for index, period := range epochs {
		c := computeConnectivity(t.shardCount, period.injections, workload.FaultSlowDisk, workload.FaultSlowCPU, workload.FaultDelay)
		shardSets := listUnreachableSets(t.shardCount, func(shards []keyspace.ShardID) bool { return isReachable(c, shards) })
		outage := history.Outage{Start: period.start, End: math.MaxInt64, ShardSets: shardSets}
		if index+1 < len(epochs) {
			outage.End = epochs[index+1].start
		}
		if len(outage.ShardSets) > 0 {
			outages = append(outages, outage)
		}
	}
	return outages
}

// listUnreachableSets returns the history.Outage.ShardSets. It calls isReachable with one or two shards.
func listUnreachableSets(shardCount int, isReachable func([]keyspace.ShardID) bool) (sets [][]keyspace.ShardID) {
	var available []keyspace.ShardID
	for shard := range keyspace.ShardID(shardCount) {
		if !isReachable([]keyspace.ShardID{shard}) {
			sets = append(sets, []keyspace.ShardID{shard})
			continue
		}
		for _, other := range available {
			if !isReachable([]keyspace.ShardID{other, shard}) {
				sets = append(sets, []keyspace.ShardID{other, shard})
			}
		}
		available = append(available, shard)
	}
	return sets
}

// WasKilled reports whether any injection has ended the process of node.
func (t *Timeline) WasKilled(node wire.Address) bool {
	return slices.ContainsFunc(*t.epochs.Load(), func(period epoch) bool {
		return slices.ContainsFunc(period.injections, func(active *injection) bool { return active.Kind.IsKill() && active.targets[node] != nil })
	})
}
