package cluster

import (
	"cmp"
	"context"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// FollowShrink records a shrink that the logs have and the cluster file lacks. The only copy that has it may be lost, and an earlier
// one lists all remaining nodes. It returns the saved file, or nil if the file lacks something else. s keeps its earlier configuration.
func (s *Supervisor) FollowShrink(ctx context.Context) (*clusterfile.Config, error) {
	s.RefreshPlacement(ctx)
	topology, reported := s.QueryTopology(ctx), s.GetLatestGroups()
	if followed, err := applyShrink(s.GetConfig(), topology, reported); followed == nil {
		return nil, err
	}
	unlock, err := s.lockForResize()
	if err != nil {
		return nil, err
	}
	defer unlock()
	return s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		if followed, err := applyShrink(current, topology, reported); followed != nil || err != nil {
			return followed, err
		}
		// Another command has changed the file since the poll.
		return current, nil
	})
}

// applyShrink returns nil unless the logs have fewer shards than config, which has their current instances. A shrink that neither the
// shards nor reported confirm as finished becomes the goal of the result. reported are the latest groups of the nodes, or nil.
func applyShrink(config *clusterfile.Config, topology *monitor.Topology, reported *clusterfile.Groups) (*clusterfile.Config, error) {
	stored, shardCount := config.GetKeyspace(), topology.GetShardCount()
	isFinishedElsewhere := topology.IsRemovalFinished(reported)
	if topology.GetEpoch() <= stored.GetEpoch() && !isFinishedElsewhere || shardCount >= config.ShardCount {
		return nil, nil
	}
	merged, isConfirmed := topology.MergeMemberMaps()
	if !isConfirmed && isFinishedElsewhere {
		merged = reported.SlotMap
	}
	document := catalog.NewDocument(config)
	if document.Sharding != nil {
		document.Sharding.Goal = nil
	}
	if err := document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: shardCount}); err != nil {
		return nil, err
	}
	sharding := document.Sharding
	// The changes in between may have added and removed groups that config has never had.
	latest := cmp.Or(config.GetGroups(), &clusterfile.Groups{SlotMap: stored, NextGeneration: sharding.NextGeneration})
	if reported.IsAfter(latest) {
		latest = reported
	}
	// RemoveGroups adds 1, now or at the end of the goal.
	sharding.NextGeneration = max(sharding.NextGeneration, latest.ComputeNextGeneration(topology.GetSlotMap())-1)
	if isFinishedElsewhere || isConfirmed && !topology.IsAnyRemovedGroupNeeded() {
		document.RemoveGroups(shardCount)
		sharding.SlotMap, sharding.Goal = merged, nil
		// A group without a leader has not confirmed that nothing needs its files.
		isSilent := func(shard keyspace.ShardID) bool {
			return int(shard) >= shardCount && int(shard) < config.ShardCount && !topology.HasLeader(shard)
		}
		sharding.RemovedNodes = slices.DeleteFunc(sharding.RemovedNodes, func(node clusterfile.RemovedNode) bool { return isSilent(node.Address.GetShard()) })
	} else if topology.GetEpoch() > stored.GetEpoch()+1 || config.ShardCount > stored.GetShardCount() {
		if !topology.HasMemberInstances() {
			return nil, nil
		}
		// The goal explains only one epoch after that of the file, and no growth.
		sharding.SlotMap, sharding.NewGroups = topology.GetSlotMap(), nil
	}
	return document.BuildUnmanagedConfig(config, config.GetResize())
}
