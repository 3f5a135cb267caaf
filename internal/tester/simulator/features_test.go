package simulator

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestUnpinnedSeedsDrawIndependentFeatures(t *testing.T) {
	const seedCount, maxError = 10_000, 0.02
	for _, firstSeed := range []uint64{simcluster.PinnedSeedCount, firstLossSeed + simcluster.PinnedSeedCount} {
		shares := map[[2]string]float64{}
		for offset := range uint64(seedCount) {
			seed := firstSeed + offset
			config, features := drawConfig(seed, rand.New(rand.NewPCG(seed, 2))), drawFeatures(seed)
			selections := map[string]bool{
				"retention": features.hasRetention, "holds": features.hasHolds, "deletions": features.hasDeletions, "seats": features.hasSeats,
				"migrations": config.HasMigrations, "previous build": config.Cluster.StartsOnPreviousBuild, "initial format": config.Cluster.InitialFormat != 0,
				"return groups": config.Transaction.GroupingWaiterCount == 1, "added row bytes": config.Transaction.AddedRowBytes != 0,
			}
			for first, hasFirst := range selections {
				for second, hasSecond := range selections {
					share := 0.0
					if hasFirst && hasSecond {
						share = 1.0 / seedCount
					}
					shares[[2]string{first, second}] += share
				}
			}
		}
		for pair, share := range shares {
			expected := shares[[2]string{pair[0], pair[0]}] * shares[[2]string{pair[1], pair[1]}]
			if pair[0] < pair[1] && (share == 0 || math.Abs(share-expected) > maxError) {
				t.Errorf("%.3f of the seeds from %d have %q, expected %.3f", share, firstSeed, pair, expected)
			}
		}
	}
}

func TestUnpinnedSeedsPass(t *testing.T) {
	const runCount = 150
	totals, failures := RunSeeds(t.Context(), Batch{FirstSeed: simcluster.PinnedSeedCount, RunCount: runCount})
	for _, failure := range failures {
		t.Errorf("repeat with: puckett simulate --seed %d --trace\n%v", failure.Seed, failure.Err)
	}
	if totals.WriteLimitCount < runCount/10 {
		t.Errorf("%d runs had %d write limits, expected at least one in ten runs", runCount, totals.WriteLimitCount)
	}
}
