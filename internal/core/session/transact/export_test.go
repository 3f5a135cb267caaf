package transact

import (
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

const LockQueuePeriod = lockQueuePeriod

func (r *ReadSet) GetAttempt() (owner lock.Owner, abortCount int) { return r.owner, r.abortCount }

func NewContendedReadSet(shard keyspace.ShardID, key string) *ReadSet {
	return &ReadSet{contentionScore: 1, contendedShard: shard, stamps: []lock.ReadStamp{{Key: key}}}
}
