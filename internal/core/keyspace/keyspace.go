// Package keyspace maps keys and transaction IDs to slots and shards. The mapping is part of the
// stored format.
package keyspace

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/kv"
)

const (
	// SlotCount is the number of hash slots, and so the highest shard count.
	SlotCount = 4096
	// ReplicaCount is the number of replicas of each shard.
	ReplicaCount = 3
)

// The prefixes of the keys that are not client keys. They do not occur in UTF-8, so no client can
// name such a key, and they sort after all client keys.
const (
	// HoldPrefix starts the keys of holds. Each is ActiveHoldPrefix or EndedHoldPrefix and the hold's
	// transaction ID, and has the slot of that ID. Their values are encoded like those of client keys.
	HoldPrefix       = "\xfd"
	ActiveHoldPrefix = HoldPrefix + "a"
	EndedHoldPrefix  = HoldPrefix + "e"
	// SystemPrefix starts the keys of a shard's own state. They belong to no slot, and are in no backup.
	SystemPrefix = "\xfe"
	// OutcomePrefix, followed by a transaction ID, is the key of an outcome row.
	OutcomePrefix = "\xff"
	// ImportIDPrefix starts the transaction IDs of an import's batches, the only ones that a scan can list.
	ImportIDPrefix = "{bulk"
)

// KeyClass is a range of stored keys, and decides the encoding of their values.
type KeyClass uint8

// The key classes, in key order.
const (
	ClientKey KeyClass = iota
	HoldKey
	SystemKey
	OutcomeKey
)

// GetKeyClass returns the class of a stored key.
func GetKeyClass(key string) KeyClass {
	switch {
	case key == "" || key[0] < HoldPrefix[0]:
		return ClientKey
	case key[0] == OutcomePrefix[0]:
		return OutcomeKey
	case key[0] == SystemPrefix[0]:
		return SystemKey
	default:
		return HoldKey
	}
}

// GetHoldID returns the transaction ID in a key of the class HoldKey.
func GetHoldID(key string) string { return key[min(len(ActiveHoldPrefix), len(key)):] }

// DescribeKey returns a copy of a client key, or text that names the hold of a key of the class HoldKey.
func DescribeKey(key string) string {
	if GetKeyClass(key) == HoldKey {
		return "hold " + GetHoldID(key)
	}
	return strings.Clone(key)
}

// ShardID is a shard number, from 0.
type ShardID uint16

// Slot is a hash slot, below SlotCount.
type Slot uint16

// GetTag is kv.GetHashTag.
func GetTag(key string) (tag string, found bool) { return kv.GetHashTag(key) }

// GetSlot returns the slot of a client key or of the stored key of an outcome row or a hold. A system key has none, and
// the result for it is meaningless.
func GetSlot(key string) Slot {
	if transactionID, isOutcome := strings.CutPrefix(key, OutcomePrefix); isOutcome {
		return GetTransactionSlot(transactionID)
	}
	if GetKeyClass(key) == HoldKey {
		return GetTransactionSlot(GetHoldID(key))
	}
	if tag, found := GetTag(key); found {
		key = tag
	}
	return hashText(key)
}

// GetTransactionSlot returns the slot of a key whose tag is transactionID.
func GetTransactionSlot(transactionID string) Slot {
	if end := strings.IndexByte(transactionID, '}'); end > 0 {
		transactionID = transactionID[:end]
	}
	return hashText(transactionID)
}

func hashText(text string) Slot { return Slot(xxhash.Sum64String(text) % SlotCount) }

// GetPreferredLeader returns the replica that leads shard while all three are healthy. Replica r
// of every shard is in zone r, so leaders spread evenly over the zones.
func GetPreferredLeader(shard ShardID) int { return int(shard) % ReplicaCount }
