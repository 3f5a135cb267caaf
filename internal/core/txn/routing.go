package txn

import (
	"bytes"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A leader that cannot reach a shard asks mapRequestCount others for their maps every mapRequestInterval.
const mapRequestCount, mapRequestInterval = 4, 100 * time.Millisecond

// mapSpreader is a leader's state of the exchange of maps. They are hints, so any of its messages may be lost: a participant
// also returns its map for a key that it has released. The exchange covers a former owner that is unreachable.
type mapSpreader struct {
	// announcedSlots is the last env.Environment.OwnedSlots that needs no announcement.
	announcedSlots  *keyspace.SlotSet
	lastAskedShard  keyspace.ShardID
	nextRequestTime time.Duration
}

// GetShardMap returns the latest map that this replica knows. It is a hint.
func (e *Engine) GetShardMap() keyspace.Map { return e.env.Shards }

// MergeShardMap adds a map that any replica of the cluster has had to the hint.
func (e *Engine) MergeShardMap(other keyspace.Map) { e.env.MergeShards(other) }

func (e *Engine) followShards(observeShardMap func(keyspace.Map)) {
	e.env.ObserveShards = func() {
		if e.peers.UpdateShards(); observeShardMap != nil {
			observeShardMap(e.env.Shards)
		}
	}
}

func (e *Engine) handleShardMap(from wire.Address, payload []byte) {
	r, needsReply := codec.NewReader(payload[1:]), false
	r.ReadFlags(&needsReply)
	encoded := r.ReadRest()
	if e.env.MergeEncodedShards(encoded); needsReply && !bytes.Equal(encoded, e.env.EncodeShards()) {
		sendShardMap(&e.env, from, false)
	}
}

func sendShardMap(e *env.Environment, to wire.Address, needsReply bool) {
	e.SendMessage(to, append(codec.AppendFlags(append(e.Scratch[:0], byte(protocol.KindShardMap)), needsReply), e.EncodeShards()...))
}

// spreadShardMap tells all replicas of the cluster of a change of this shard's slots, and asks for maps while a shard is unreachable.
func (l *leader) spreadShardMap() {
	s := &l.mapSpreader
	if s.announcedSlots != l.OwnedSlots {
		s.announcedSlots = l.OwnedSlots
		for node := range wire.Address(l.Shards.GetShardCount() * keyspace.ReplicaCount) {
			if node.GetShard() != l.Shard {
				sendShardMap(l.Environment, node, false)
			}
		}
	}
	if !l.peers.IsProbing() || l.Now < s.nextRequestTime || !l.log.GetFormatVersion().Supports(format.FeatureMigrations) {
		return
	}
	if len(l.peers.GetUnreachableShards()) == 0 || mutation.IsActive("leader-asks-for-no-map") {
		return
	}
	s.nextRequestTime = l.Now + mapRequestInterval
	for range min(mapRequestCount, l.Shards.GetShardCount()) {
		if s.lastAskedShard = (s.lastAskedShard + 1) % keyspace.ShardID(l.Shards.GetShardCount()); s.lastAskedShard != l.Shard {
			// Any replica answers. The known leader of an idle peer may be dead.
			for replica := range keyspace.ReplicaCount {
				sendShardMap(l.Environment, wire.GetNodeAddress(s.lastAskedShard, replica), true)
			}
		}
	}
}

// hasStaleEpoch reports whether request is part of a call that may omit a shard. Every round of such a call is checked: a
// new shard begins above the clocks that the others had when they learned of it, and knows nothing of later rounds.
func (l *leader) hasStaleEpoch(request *env.Request) bool {
	return request.Epoch < l.Shards.GetEpoch() && request.NeedsEpoch() && !mutation.IsActive("call-on-all-shards-ignores-epoch")
}

// RefuseFrozenRequests follows env.Environment.SetFrozenSlots. It ends what would delay the drain of those slots, and may be repeated.
func (l *leader) RefuseFrozenRequests() {
	l.reader.RefuseFrozenRequests()
	if !mutation.IsActive("barrier-read-survives-freeze") {
		l.barrierReader.RefuseFrozenRows()
	}
	l.commits.RefuseFrozenRequests()
	l.locks.DispatchEvents()
}
