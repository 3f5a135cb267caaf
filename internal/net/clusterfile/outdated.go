package clusterfile

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// ErrOutdated means that the log of a shard has a change of the shard count that a cluster file lacks.
var ErrOutdated = errors.New("the cluster file is outdated")

func newOutdatedError(logged keyspace.Map) error {
	return fmt.Errorf("%w: the shard count has changed to %d since it was written; copy the one with which that was done", ErrOutdated, logged.GetShardCount())
}

// CheckFollowsLog fails with ErrOutdated if logged, the map in the log of a shard, has a change of the shard count that
// neither s, which may be nil, nor its unfinished goal explains. logged may be stale, or the zero value.
func (s *Sharding) CheckFollowsLog(logged keyspace.Map) error {
	var isCurrent bool
	switch epoch, shardCount := logged.GetEpoch(), logged.GetShardCount(); {
	case epoch == 0:
		isCurrent = true
	case s == nil:
	case epoch < s.SlotMap.GetEpoch():
		isCurrent = true
	case epoch == s.SlotMap.GetEpoch():
		isCurrent = shardCount == s.SlotMap.GetShardCount()
	case s.Goal == nil || epoch > s.SlotMap.GetEpoch()+1:
	case s.GroupCount > s.SlotMap.GetShardCount():
		// The next epoch of this file admits all its added groups.
		isCurrent = shardCount == s.GroupCount
	default:
		isCurrent = shardCount < s.GroupCount
	}
	if !isCurrent {
		return newOutdatedError(logged)
	}
	return nil
}

// CheckListsAllShards is the part of Sharding.CheckFollowsLog that an observer needs. It fails only if logged is later
// than stored, and has a shard beyond the groupCount known groups.
func CheckListsAllShards(stored keyspace.Map, groupCount int, logged keyspace.Map) error {
	if logged.GetEpoch() > stored.GetEpoch() && logged.GetShardCount() > groupCount {
		return newOutdatedError(logged)
	}
	return nil
}
