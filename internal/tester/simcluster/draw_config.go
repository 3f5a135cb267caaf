package simcluster

import (
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
)

// DrawOne returns one of choices at random.
func DrawOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// DrawConfig returns the latencies and replica options that seed selects. The limits are often
// tiny, so that a short run truncates logs, fills stores and sends state transfers of many chunks.
func DrawConfig(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 1))
	config := Config{
		Seed:                 seed,
		NetworkLatency:       DrawOne(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		SyncLatency:          DrawOne(random, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		CheckpointLatency:    DrawOne(random, time.Millisecond, 20*time.Millisecond, 100*time.Millisecond),
		MaxStepDelay:         DrawOne(random, 0, 200*time.Microsecond, 3*time.Millisecond),
		CheckpointWriteCount: DrawOne(random, 20, 100, 10_000),
		WakeInterval:         DrawOne(random, 0, 0, 2*time.Millisecond),
		Options: replica.Options{
			ExclusionTimeout:      DrawOne(random, 0, 500*time.Millisecond, 500*time.Millisecond, time.Second),
			MaxProposalsInFlight:  DrawOne(random, 1, 1, 2, 8),
			ThreeEagerSyncs:       random.IntN(4) == 0,
			CheckpointInterval:    DrawOne(random, 0, 200*time.Millisecond, 2*time.Second),
			RetainedLogBytes:      DrawOne(random, 0, 1, 2000),
			CachedLogBytes:        DrawOne(random, 0, 1, 2000),
			MessageBytes:          DrawOne(random, 0, 300, 2000),
			CatchUpBytesPerSecond: DrawOne(random, 0, 1, 100_000),
		},
		WarmupDuration:  DrawOne(random, 0, 0, 150*time.Millisecond),
		ReadLatency:     DrawOne(random, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond),
		UncachedPercent: DrawOne(random, 0, 0, 30, 100),
		MaxPageRowCount: DrawOne(random, 0, 0, 3),
		// Most runs lack that evidence, because an unnoticed rollback is the harder case.
		KeepsWriteRecords: random.IntN(4) == 0,
	}
	// The replicas compare their rows several times in such a run, and any difference fails it.
	if random.IntN(4) == 0 {
		config.Options.ScrubInterval, config.Options.ScrubBytesPerSecond = 500*time.Millisecond, DrawOne(random, 0, 8000)
	}
	// One cluster in eight is spread over regions.
	if random.IntN(8) == 0 {
		for index := range config.ZoneDelays {
			config.ZoneDelays[index] = DrawOne(random, 5*time.Millisecond, 15*time.Millisecond)
		}
		config.ClientZone = random.IntN(keyspace.ReplicaCount)
		config.Options.LeaderZone, config.Options.MaxProposalsInFlight = replica.ZoneSettings[config.ClientZone], 8
	}
	return config
}
