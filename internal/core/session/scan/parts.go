package scan

import "github.com/puckett-rail/puckett/internal/core/keyspace"

// allShards is the initial shard of a scan of all slots.
const allShards = -1

// scanPart is the share of one shard in a page. Each slot is in one part, and its shard verifies that it owns it.
type scanPart struct {
	shard keyspace.ShardID
	// slots is wire.ScanRequest.Slots.
	slots *keyspace.SlotSet
}

// divideScan returns at least one part. Together they have the keys with prefix that initialShard had in the initial map.
func divideScan(shardMap keyspace.Map, initialShard int, prefix string) (parts []scanPart) {
	initialMap := shardMap.GetInitialMap()
	if _, hasTag := keyspace.GetTag(prefix); hasTag && (initialShard == allShards || int(initialMap.GetShard(prefix)) == initialShard) {
		return []scanPart{getSlotPart(shardMap, keyspace.GetSlot(prefix))}
	}
	var slots *keyspace.SlotSet
	switch {
	case shardMap.IsInitial() && initialShard == allShards:
		for shard := range keyspace.ShardID(shardMap.GetShardCount()) {
			parts = append(parts, scanPart{shard: shard})
		}
		return parts
	case shardMap.IsInitial():
		return []scanPart{{shard: keyspace.ShardID(initialShard)}}
	case initialShard == allShards:
		slots = keyspace.NewInitialMap(1).GetShardSlots(0)
	default:
		slots = initialMap.GetShardSlots(keyspace.ShardID(initialShard))
	}
	for shard, shardSlots := range shardMap.DivideSlots(slots) {
		if shardSlots != nil {
			parts = append(parts, scanPart{keyspace.ShardID(shard), shardSlots})
		}
	}
	return parts
}

func getSlotPart(shardMap keyspace.Map, slot keyspace.Slot) scanPart {
	if shardMap.IsInitial() {
		return scanPart{shard: shardMap.GetSlotShard(slot)}
	}
	return scanPart{shardMap.GetSlotShard(slot), keyspace.NewSlotSet(slot)}
}
