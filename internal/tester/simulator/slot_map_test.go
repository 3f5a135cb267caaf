package simulator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// drawScatteredMap returns a map of shardCount shards, in a later epoch, that gives each slot to a random shard.
func drawScatteredMap(random *rand.Rand, shardCount int) (keyspace.Map, error) {
	shardSlots := make([]keyspace.SlotSet, shardCount)
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		shardSlots[random.IntN(shardCount)].AddSlot(slot)
	}
	slotMap, err := keyspace.NewInitialMap(1).WithShardCount(shardCount)
	for shard := 0; shard < shardCount && err == nil; shard++ {
		slotMap, err = slotMap.WithMigration(keyspace.MigrationID(shard+1), &shardSlots[shard], keyspace.ShardID(shard))
	}
	return slotMap, err
}

// No component may derive a key's shard from the shard count, or assume that a shard's slots are contiguous.
func TestSeedsPassWithAScatteredSlotMap(t *testing.T) {
	for seed := range uint64(42) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			result := runSeed(seed, func(config *Config) {
				var err error
				if config.Cluster.SlotMap, err = drawScatteredMap(rand.New(rand.NewPCG(seed, 0)), config.Cluster.ShardCount); err != nil {
					t.Fatal(err)
				}
			})
			if result.Err != nil || result.CommitCount == 0 {
				t.Errorf("%d commits with error %v, expected commits and no error", result.CommitCount, result.Err)
			}
		})
	}
}
