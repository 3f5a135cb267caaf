package simulator

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestSeedsPassWithMigrations(t *testing.T) {
	var migratedRowCount, epochCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for seed := range *customRunCount {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				result := runSeed(seed, func(config *Config) {
					config.HasMigrations = true
				})
				epochCount.Add(int64(result.EpochCount))
				if migratedRowCount.Add(int64(result.MigratedRowCount)); result.Err != nil {
					t.Error(result.Err)
				}
			})
		}
	})
	t.Logf("%d runs migrated %d rows, and changed the shard count %d times", *customRunCount, migratedRowCount.Load(), epochCount.Load())
	if runCount := int64(*customRunCount); migratedRowCount.Load() < 5*runCount || epochCount.Load() < runCount/4 {
		t.Error("expected at least 5 rows in a run, and a change in 4 runs")
	}
}
