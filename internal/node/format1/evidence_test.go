package format1

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func drawSlots(random *rand.Rand, shard keyspace.ShardID, shardCount, rowCount int) (slots []keyspace.Slot) {
	for len(slots) < rowCount {
		if slot := keyspace.Slot(random.IntN(keyspace.SlotCount)); keyspace.NewInitialMap(shardCount).GetSlotShard(slot) == shard {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

func TestRowsOfLastShardDecideTheShardCount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for actualCount := 1; actualCount <= 64; actualCount++ {
		for shard := range keyspace.ShardID(actualCount) {
			slots := drawSlots(random, shard, actualCount, random.IntN(30))
			// The right count is refused exactly if no row of the last shard excludes a cluster with one more.
			isAmbiguous := int(shard) == actualCount-1 && !slices.ContainsFunc(slots, func(slot keyspace.Slot) bool {
				return keyspace.NewInitialMap(actualCount+1).GetSlotShard(slot) != shard
			})
			if err := checkUsedSlots(slots, shard, actualCount); (err != nil) != isAmbiguous {
				t.Errorf("the right shard count %d has error %v for slots %v, expected a refusal: %v", actualCount, err, slots, isAmbiguous)
			}
		}
		for editedCount := 1; editedCount < actualCount; editedCount++ {
			lastShard := keyspace.ShardID(editedCount - 1)
			if slots := drawSlots(random, lastShard, actualCount, 25); checkUsedSlots(slots, lastShard, editedCount) == nil {
				t.Errorf("shard count %d was accepted for slots %v of %d shards", editedCount, slots, actualCount)
			}
		}
	}
}
