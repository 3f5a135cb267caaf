package transact

import (
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// Encode returns the read set as an opaque token of the cluster with clusterID. A forged token can
// affect only fairness and the transaction that uses it, so the token is not signed.
func (r *ReadSet) Encode(clusterID uint64) []byte {
	token := codec.AppendFlags(codec.AppendCount(format.AppendOwner(nil, r.owner), r.abortCount), r.wasUnknown)
	token = codec.AppendUint(codec.AppendUint(token, r.highestClock), r.contentionScore)
	token = appendShard(token, &r.contendedShard)
	token = codec.AppendList(token, r.lockedShards, appendShard)
	token = codec.AppendList(token, r.stamps, format.AppendReadStamp)
	token = codec.AppendList(token, r.sentHashes, func(token []byte, hash *uint64) []byte { return codec.AppendFixed(token, *hash) })
	return codec.AppendFixed(codec.AppendFixed(token, clusterID), r.fingerprint)
}

func appendShard(token []byte, shard *keyspace.ShardID) []byte {
	return codec.AppendUint(token, uint64(*shard))
}

// DecodeReadSet decodes the result of Encode, and shares token. An empty token is a new transaction.
//
// The reads of a token from another cluster are stale. Such a token is not an
// error: its commit may be the retry of one that has an outcome, and must then be a duplicate.
// Shards from shardCount on are omitted: they have been removed, or this client has yet to learn of them, and their locks expire.
func DecodeReadSet(token []byte, clusterID uint64, shardCount int) (*ReadSet, error) {
	reads := &ReadSet{}
	if len(token) == 0 {
		return reads, nil
	}
	r := codec.NewReader(token)
	reads.owner, reads.abortCount = format.ReadOwner(&r), r.ReadBounded(math.MaxInt32)
	r.ReadFlags(&reads.wasUnknown)
	reads.highestClock, reads.contentionScore = r.ReadUint(), r.ReadUint()
	reads.contendedShard = keyspace.ShardID(r.ReadBounded(keyspace.SlotCount - 1))
	for range r.ReadBounded(keyspace.SlotCount) {
		if shard := r.ReadBounded(keyspace.SlotCount - 1); shard < shardCount {
			reads.addLockedShard(keyspace.ShardID(shard))
		}
	}
	for range r.ReadBounded(kv.MaxOperationCount) {
		stamp := format.ReadReadStamp(&r)
		if kv.ValidateKey(stamp.Key) != nil {
			r.Fail()
			break
		}
		reads.stamps = append(reads.stamps, stamp)
	}
	for range r.ReadBounded(maxSentHashCount) {
		reads.sentHashes = append(reads.sentHashes, r.ReadFixed())
	}
	isOwnToken := r.ReadFixed() == clusterID
	reads.fingerprint = r.ReadFixed()
	if !isOwnToken {
		reads.invalidateReads()
	} else if int(reads.contendedShard) >= shardCount {
		reads.contendedShard, reads.contentionScore = 0, 0
	}
	reads.lastShard = reads.contendedShard
	if r.Finish() != nil {
		return nil, fmt.Errorf("%w: transaction token of %d bytes is malformed", kv.ErrInvalid, len(token))
	}
	return reads, nil
}

// invalidateReads makes every read fail validation, and discards all state that refers to shards.
func (r *ReadSet) invalidateReads() {
	for index := range r.stamps {
		r.stamps[index].Token.Term |= format.ForeignTermFlag
	}
	r.highestClock, r.contendedShard, r.contentionScore, r.lockedShards = 0, 0, 0, nil
}
