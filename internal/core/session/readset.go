package session

import (
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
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

// Encode returns the read set as an opaque token. A forged token can affect only fairness and the
// transaction that uses it, so the token is not signed.
func (r *ReadSet) Encode() []byte {
	token := codec.AppendFlags(codec.AppendCount(format.AppendOwner(nil, r.owner), r.abortCount), r.wasUnknown)
	token = codec.AppendUint(codec.AppendUint(token, r.highestClock), r.contentionScore)
	token = appendShard(token, &r.contendedShard)
	token = codec.AppendList(token, r.lockedShards, appendShard)
	return codec.AppendList(token, r.stamps, format.AppendReadStamp)
}

func appendShard(token []byte, shard *keyspace.ShardID) []byte {
	return codec.AppendUint(token, uint64(*shard))
}

// DecodeReadSet decodes the result of Encode, and shares token. An empty token is a new transaction.
func DecodeReadSet(token []byte, shardCount int) (*ReadSet, error) {
	reads := &ReadSet{}
	if len(token) == 0 {
		return reads, nil
	}
	r := codec.NewReader(token)
	reads.owner, reads.abortCount = format.ReadOwner(&r), r.ReadBounded(math.MaxInt32)
	r.ReadFlags(&reads.wasUnknown)
	reads.highestClock, reads.contentionScore = r.ReadUint(), r.ReadUint()
	reads.contendedShard = keyspace.ShardID(r.ReadBounded(shardCount - 1))
	for range r.ReadBounded(shardCount) {
		reads.addLockedShard(keyspace.ShardID(r.ReadBounded(shardCount - 1)))
	}
	for range r.ReadBounded(kv.MaxOperationCount) {
		stamp := format.ReadReadStamp(&r)
		if kv.ValidateKey(stamp.Key) != nil {
			r.Fail()
			break
		}
		reads.stamps = append(reads.stamps, stamp)
	}
	if r.Finish() != nil {
		return nil, fmt.Errorf("%w: transaction token of %d bytes is malformed or from another cluster", kv.ErrInvalid, len(token))
	}
	return reads, nil
}
