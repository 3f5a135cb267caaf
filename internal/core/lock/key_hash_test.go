package lock

import (
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func TestKeysOfOneShardSpreadOverTheTable(t *testing.T) {
	const keyCount = deleteBucketCount
	table, shards := newFixture(0, 0), keyspace.NewInitialMap(48)
	buckets := map[uint64]bool{}
	for number, insertedCount := 0, 0; insertedCount < keyCount; number++ {
		if key := "wallet/" + strconv.Itoa(number); shards.GetShard(key) == 0 {
			_, hash := table.findEntry(key)
			buckets[hash%deleteBucketCount] = true
			insertedCount++
		}
	}
	// Uniform hashes occupy 63% of the buckets.
	if len(buckets) < keyCount/2 {
		t.Errorf("%d keys of shard 0 occupy %d of %d buckets, expected at least half", keyCount, len(buckets), deleteBucketCount)
	}
}
