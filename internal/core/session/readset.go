package session

import (
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// ReadSet is the client-side state of a transaction that reads: its priority, and what its current
// attempt has fetched. Servers keep nothing that safety depends on, so a transaction can continue
// in any session. The zero value is a new transaction.
type ReadSet struct {
	owner      lock.Owner
	abortCount int
	// wasUnknown is true if an earlier commit request of the transaction may still take effect.
	wasUnknown bool

	// stamps has one element for each distinct key, from its first fetch.
	stamps []lock.ReadStamp
	// highestClock is the highest shard clock that a fetch returned.
	highestClock uint64
	// contendedShard owns the fetched key with the highest score. It is valid if contentionScore is not 0.
	contendedShard  keyspace.ShardID
	contentionScore uint64
	// lockedShards may hold advisory locks or queued fetches of owner.
	lockedShards []keyspace.ShardID
}

// restartAttempt discards the reads after a conflict, and keeps the priority.
func (r *ReadSet) restartAttempt() {
	*r = ReadSet{owner: r.owner, abortCount: min(r.abortCount+1, math.MaxInt32), wasUnknown: r.wasUnknown}
}

// HasReads reports whether the current attempt has fetched a key.
func (r *ReadSet) HasReads() bool { return len(r.stamps) > 0 }

func (r *ReadSet) addLockedShard(shard keyspace.ShardID) {
	if !slices.Contains(r.lockedShards, shard) {
		r.lockedShards = append(r.lockedShards, shard)
	}
}

func (r *ReadSet) addContention(shard keyspace.ShardID, fetched *lock.FetchedRow) {
	if fetched.IsLocked {
		r.addLockedShard(shard)
	}
	if fetched.ContentionScore > r.contentionScore {
		r.contendedShard, r.contentionScore = shard, fetched.ContentionScore
	}
}

// addStamps records the fetch of distinct keys. A key that has changed since an earlier fetch is a conflict.
func (r *ReadSet) addStamps(keys []string, fetched []lock.FetchedRow) error {
	earlierTokens := make(map[string]lock.ReadToken, len(r.stamps))
	for _, stamp := range r.stamps {
		earlierTokens[stamp.Key] = stamp.Token
	}
	for index, key := range keys {
		if token, found := earlierTokens[key]; !found {
			r.stamps = append(r.stamps, lock.ReadStamp{Key: key, Token: fetched[index].Token})
		} else if token != fetched[index].Token {
			return &RefusedError{Reason: kv.RefusalConflict}
		}
	}
	if len(r.stamps) > kv.MaxOperationCount {
		return fmt.Errorf("%w: transaction reads %d keys, the limit is %d", kv.ErrInvalid, len(r.stamps), kv.MaxOperationCount)
	}
	return nil
}
