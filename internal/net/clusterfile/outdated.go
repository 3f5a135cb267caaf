package clusterfile

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// ErrOutdated means that the log of a shard has a change of the shard count that a cluster file lacks.
var ErrOutdated = errors.New("the cluster file is outdated")

// ErrSupersedesMember is the ErrOutdated of a file that repeats a cancelled growth, which another copy has finished. Its empty groups
// have a higher generation than the members, so no node may use its locations.
var ErrSupersedesMember = fmt.Errorf("%w: it adds a shard that another copy has already added; copy that one", ErrOutdated)

// NewOutdatedError returns the ErrOutdated of a file that lacks the change to shardCount shards.
func NewOutdatedError(shardCount int) error {
	return fmt.Errorf("%w: the shard count has changed to %d since it was written; copy the one with which that was done", ErrOutdated, shardCount)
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
		return NewOutdatedError(logged.GetShardCount())
	}
	return nil
}

// CheckListsAllShards is the part of Sharding.CheckFollowsLog that an observer needs. It fails only if the logged epoch is later
// than stored, and its shardCount exceeds the groupCount known groups.
func CheckListsAllShards(stored keyspace.Map, groupCount int, epoch keyspace.MembershipEpoch, shardCount int) error {
	if epoch > stored.GetEpoch() && shardCount > groupCount {
		return NewOutdatedError(shardCount)
	}
	return nil
}
