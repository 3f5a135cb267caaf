package format1

import (
	"math/rand/v2"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func TestLoweredShardCountIsRefusedWithAnyRowCount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for actualCount := 2; actualCount <= 12; actualCount++ {
		for editedCount := 1; editedCount < actualCount; editedCount++ {
			for rowCount := range 20 {
				lastShard := keyspace.ShardID(editedCount - 1)
				if slots := drawSlots(random, lastShard, actualCount, rowCount); checkUsedSlots(slots, lastShard, editedCount) == nil {
					t.Errorf("shard count %d was accepted for slots %v of %d shards", editedCount, slots, actualCount)
				}
			}
		}
		if err := checkUsedSlots([]keyspace.Slot{keyspace.SlotCount - 1}, keyspace.ShardID(actualCount-1), actualCount); err != nil {
			t.Errorf("a row in the last slot does not confirm shard count %d: %v", actualCount, err)
		}
	}
}
