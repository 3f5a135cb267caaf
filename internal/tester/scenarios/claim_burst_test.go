package scenarios

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// A burst of journeys on up to three trains sells them out, while expiring holds keep returning seats.
func TestBurstOfJourneysOnTrainsThatSellOutIsAnswered(t *testing.T) {
	const shardCount, trainCount, burstCount, maxLatency = 4, 6, 4000, 300 * time.Millisecond
	t.Parallel()
	runOnce(t, newDefaultConfig(shardCount), func(f *fixture) {
		var coaches, fares [][]string
		for index := range trainCount {
			coaches = append(coaches, f.createCoaches(keyspace.ShardID(index%shardCount), 6, 40))
			fares = append(fares, f.createFares(30, 30, 1_000_000))
		}
		random := rand.New(rand.NewPCG(1, 2))
		startJourney := func(isHold bool) *call {
			operations := []kv.Operation{kv.Hold(300 * time.Millisecond)}
			partySize := 1 + random.IntN(3)
			for _, train := range random.Perm(trainCount)[:1+random.IntN(5)/2] {
				mask := uint64(1<<(1+random.IntN(8))-1) << random.IntN(4) & 0xff
				operations = append(operations, kv.ClaimBits(coaches[train], 8, mask, partySize, 0), kv.AddFirst(fares[train], -int64(partySize)))
			}
			if !isHold {
				operations = operations[1:]
			}
			return f.startCommit(keyspace.ShardID(random.IntN(shardCount)), operations...)
		}
		f.client.Timeout = waitTimeout
		holds := f.startOpenLoop(500*time.Microsecond, func() *call { return startJourney(true) })
		f.RunFor(200 * time.Millisecond)
		startTime, calls := f.GetTime(), make([]*call, burstCount)
		for index := range calls {
			calls[index] = startJourney(false)
		}
		answeredCount := f.countStatus(calls, kv.StatusCommitted) + f.countStatus(calls, kv.StatusRejected)
		duration := f.GetTime() - startTime
		holds.stopCalls()
		f.requireTrue(answeredCount == burstCount && max(duration, holds.maxLatency) < maxLatency,
			"%d of %d were answered in %v, and a hold took %v; expected all within %v", answeredCount, burstCount, duration, holds.maxLatency, maxLatency)
	})
}
