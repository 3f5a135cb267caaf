// Package keyspace maps keys and transaction IDs to slots and shards. The mapping is part of the
// stored format.
package keyspace

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// SlotCount is the number of hash slots, and so the highest shard count.
	SlotCount = 4096
	// ReplicaCount is the number of replicas of each shard.
	ReplicaCount = 3
	// OutcomePrefix starts the stored key of every outcome row. It is not valid UTF-8, so no
	// client can name such a key, and it sorts after all client keys.
	OutcomePrefix = "\xff"
)

// ShardID is a shard number, from 0.
type ShardID uint16

// Slot is a hash slot, below SlotCount.
type Slot uint16

// GetTag returns the text between the first '{' of key and the next '}', if it is not empty.
func GetTag(key string) (tag string, found bool) {
	start := strings.IndexByte(key, '{')
	if start < 0 {
		return "", false
	}
	length := strings.IndexByte(key[start+1:], '}')
	if length <= 0 {
		return "", false
	}
	return key[start+1 : start+1+length], true
}

// GetSlot returns the slot of a client key or of an outcome row's stored key.
func GetSlot(key string) Slot {
	if transactionID, isOutcome := strings.CutPrefix(key, OutcomePrefix); isOutcome {
		return getTransactionSlot(transactionID)
	}
	if tag, found := GetTag(key); found {
		key = tag
	}
	return hashText(key)
}

// getTransactionSlot returns the slot of a key whose tag is transactionID.
func getTransactionSlot(transactionID string) Slot {
	if end := strings.IndexByte(transactionID, '}'); end > 0 {
		transactionID = transactionID[:end]
	}
	return hashText(transactionID)
}

func hashText(text string) Slot { return Slot(xxhash.Sum64String(text) % SlotCount) }

// Map assigns contiguous slot ranges to ShardCount shards.
type Map struct{ ShardCount int }

func (m Map) getSlotShard(slot Slot) ShardID { return ShardID(int(slot) * m.ShardCount / SlotCount) }

// GetShard returns the shard that owns key.
func (m Map) GetShard(key string) ShardID { return m.getSlotShard(GetSlot(key)) }

// GetTransactionShard returns the shard that owns the outcome row of transactionID.
func (m Map) GetTransactionShard(transactionID string) ShardID {
	return m.getSlotShard(getTransactionSlot(transactionID))
}

// GetPreferredLeader returns the replica that leads shard while all three are healthy. Replica r
// of every shard is in zone r, so leaders spread evenly over the zones.
func GetPreferredLeader(shard ShardID) int { return int(shard) % ReplicaCount }
