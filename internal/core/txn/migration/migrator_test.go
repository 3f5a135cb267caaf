package migration

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

func TestGrowthOfALargeClusterSeparatesNoHotSlots(t *testing.T) {
	shards, err := keyspace.NewInitialMap(48).WithShardCount(60)
	if err != nil {
		t.Fatal(err)
	}
	ownedSlots := slices.Collect(shards.GetShardSlots(0).IterateSlots())
	for _, c := range []struct {
		slotCount int
		target    keyspace.ShardID
		expected  bool
	}{{1, 1, true}, {10, 1, true}, {16, 1, false}, {1, 59, false}} {
		migration := protocol.Migration{Target: c.target, Slots: keyspace.NewSlotSet(ownedSlots[:c.slotCount]...)}
		if actual := separatesHotSlots(shards, &migration); actual != c.expected {
			t.Errorf("case %+v: separatesHotSlots is %t", c, actual)
		}
	}
}
