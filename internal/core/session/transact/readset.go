package transact

import (
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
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
	// fingerprint identifies the transaction among the calls with its ID. It is 0 unless the caller has set one.
	fingerprint uint64
	// sentHashes are the request hashes of the transaction's last maxSentHashCount commit requests without a fingerprint, oldest first.
	sentHashes []uint64
	// traceparent is that of the current call, and is not in a token.
	traceparent string
	// lastShard is the one that the transaction waited for last, or that failed it.
	lastShard keyspace.ShardID

	// stamps has one element for each distinct key, from its first fetch.
	stamps []lock.ReadStamp
	// highestClock is the highest shard clock that a fetch returned.
	highestClock uint64
	// isConfirmed is true if the rows of a read-only fetch need no validation, and held at highestClock.
	isConfirmed bool
	// contendedShard owns the fetched key with the highest score. It is valid if contentionScore is not 0.
	contendedShard  keyspace.ShardID
	contentionScore uint64
	// lockedShards may hold advisory locks or queued fetches of owner.
	lockedShards []keyspace.ShardID
	// hasImportedLocks is true if lockedShards came from a token, so that this session may not know their leaders.
	hasImportedLocks bool
}

// resetAttempt discards the state of the current attempt.
func (r *ReadSet) resetAttempt(owner lock.Owner, abortCount int) {
	*r = ReadSet{owner: owner, abortCount: abortCount, wasUnknown: r.wasUnknown, fingerprint: r.fingerprint, sentHashes: r.sentHashes, lastShard: r.lastShard, traceparent: r.traceparent}
}

// restartAttempt discards the reads after a conflict, and keeps the priority.
func (r *ReadSet) restartAttempt() { r.resetAttempt(r.owner, min(r.abortCount+1, math.MaxInt32)) }

// MarkImported records that another session may have taken the current attempt's locks.
func (r *ReadSet) MarkImported() { r.hasImportedLocks = len(r.lockedShards) > 0 }

// HasReads reports whether the current attempt has fetched a key.
func (r *ReadSet) HasReads() bool { return len(r.stamps) > 0 }

// hasHandoff reports whether a fetched row is the result of an undecided writer.
func (r *ReadSet) hasHandoff() bool {
	return slices.ContainsFunc(r.stamps, func(stamp lock.ReadStamp) bool { return stamp.Token.IsHandoff() })
}

// IsRetry reports whether an earlier attempt has ended without a final outcome.
func (r *ReadSet) IsRetry() bool { return r.abortCount > 0 }

// BeginAttemptWithoutReads lets the next step end an attempt that has read nothing. It changes no attempt with reads.
func (r *ReadSet) BeginAttemptWithoutReads() {
	if !r.HasReads() {
		r.abortCount = 0
	}
}

// AbandonStep prepares another attempt after a step that had no result, and returns whether a commit request of the
// transaction may take effect. wasUnknown adds one that r does not record. operations are those of a commit step.
func (r *ReadSet) AbandonStep(wasUnknown bool, operations []kv.Operation) bool {
	if operations != nil {
		requestHash, _ := format.HashRequest(nil, operations, r.stamps)
		r.addSentHash(requestHash)
	}
	r.wasUnknown = r.wasUnknown || wasUnknown
	r.restartAttempt()
	return r.wasUnknown
}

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
	earlierTokens := make(map[string]lock.ReadSetToken, len(r.stamps))
	for _, stamp := range r.stamps {
		earlierTokens[stamp.Key] = stamp.Token
	}
	for index, key := range keys {
		if token, found := earlierTokens[key]; !found {
			r.stamps = append(r.stamps, lock.ReadStamp{Key: key, Token: fetched[index].Token})
		} else if token != fetched[index].Token {
			return &exchange.RefusedError{Reason: kv.RefusalConflict}
		}
	}
	if len(r.stamps) > kv.MaxOperationCount {
		return fmt.Errorf("%w: transaction reads %d keys, the limit is %d", kv.ErrInvalid, len(r.stamps), kv.MaxOperationCount)
	}
	return nil
}
