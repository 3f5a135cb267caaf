package simulator

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestSeedsPassWithMigrations(t *testing.T) {
	var copiedRowCount atomic.Uint64
	t.Run("seeds", func(t *testing.T) {
		for seed := range *customRunCount {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				result := runSeed(seed, func(config *Config) {
					config.Cluster.HasMigrations, config.Cluster.ShardCount = true, max(config.Cluster.ShardCount, 2)
				})
				if copiedRowCount.Add(result.CopiedRowCount); result.Err != nil {
					t.Error(result.Err)
				}
			})
		}
	})
	if copiedRowCount.Load() < 5**customRunCount {
		t.Errorf("%d runs compared %d copied rows, expected at least 5 in a run", *customRunCount, copiedRowCount.Load())
	}
}
