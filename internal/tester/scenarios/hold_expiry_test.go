package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func TestExpiryFindsTheFailedReversalsOfAllShardsInOneAttempt(t *testing.T) {
	const shardCount = 4
	runScenario(t, newConfig(shardCount), func(base *fixture) {
		f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 1, 2)}}
		operations, changes := []kv.Operation{kv.Hold(holdTimeout), kv.Add(f.keys[0], -2)}, []kv.Operation{}
		for index := range kv.MaxHoldAdditionCount - 1 {
			key := f.NewKey("seats/", keyspace.ShardID(index%shardCount))
			operations = append(operations, kv.AddOrCreate(key, 1, 0, 1))
			changes = append(changes, []kv.Operation{kv.Delete(key), kv.SetCounter(key, 1), kv.Add(key, -1)}[index%3])
		}
		f.deadline = f.GetTime() + holdTimeout
		f.requireStatus(f.client.Commit(f.holdID, operations...), kv.StatusCommitted)
		f.commitOperations(0, changes...)
		prepareCount := 0
		f.DelayMessages(20*time.Millisecond, simcluster.MatchName("prepare"), func(*simcluster.Message) bool {
			prepareCount++
			return true
		})
		f.requireTimelyExpiry()
		failedCount := len(f.requireState(kv.HoldExpired).FailedReversals)
		f.requireTrue(failedCount == len(changes), "%d reversals failed, expected %d", failedCount, len(changes))
		// One attempt finds the failures of the three other shards, and the next prepares the remaining row.
		f.requireTrue(prepareCount == shardCount, "the expiry sent %d prepares, expected %d", prepareCount, shardCount)
	})
}

func TestExpiriesThatWaitForASlowShardDelayNoClient(t *testing.T) {
	const holdCount, voteDelay = 6000, 300 * time.Millisecond
	runOnce(t, newConfig(2), func(f *fixture) {
		key, localKey := f.createCounter("seats/", 1, holdCount), f.createCounter("seats/", 0, 0)
		f.commitHolds(key, holdCount)
		votes := f.DelayMessages(voteDelay, simcluster.MatchName("vote"))
		f.RunFor(2 * voteDelay)
		for _, addition := range []struct {
			key        string
			maxLatency time.Duration
		}{{localKey, voteDelay / 3}, {key, 2 * voteDelay}} {
			start := f.GetTime()
			f.commitOperations(0, kv.Add(addition.key, 1))
			f.requireTrue(f.GetTime()-start < addition.maxLatency, "the addition to %s took %v, expected less than %v", addition.key, f.GetTime()-start, addition.maxLatency)
		}
		f.requireTrue(simulator.GetEngineStatus(f.FindLeader(0)).OverdueHoldCount > holdCount/3, "the backlog ended before the additions")
		votes.Remove()
		f.waitUntil("all holds have expired", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).ActiveHoldCount == 0 })
	})
}

func TestExpiryFindsTheFailedReversalsOfOneCoachInOneAttempt(t *testing.T) {
	const claimCount = kv.MaxSelectionCount
	for name, test := range map[string]struct {
		buildChange func(coach string) kv.Operation
		failedCount int
	}{
		"replaced": {func(coach string) kv.Operation { return kv.Put(coach, make([]byte, claimCount)) }, claimCount},
		"deleted":  {kv.Delete, claimCount},
		"released": {func(coach string) kv.Operation { return releaseSeatBits(coach, 1, 2, 5, 30) }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(3), func(base *fixture) {
				f := &holdFixture{fixture: base, holdID: base.NewTransactionID(0), keys: []string{base.createCounter("seats/", 2, 2)}}
				coaches := f.createCoaches(1, 1, claimCount)
				operations := append(slices.Repeat([]kv.Operation{claimAdjacentSeats(coaches, 1)}, claimCount), kv.Add(f.keys[0], -2), kv.Hold(holdTimeout))
				f.deadline = f.GetTime() + holdTimeout
				f.requireStatus(f.client.Commit(f.holdID, operations...), kv.StatusCommitted)
				f.commitOperations(1, test.buildChange(coaches[0]))
				prepareCount := 0
				f.DelayMessages(20*time.Millisecond, simcluster.MatchName("prepare"), matchToShard(1), func(*simcluster.Message) bool {
					prepareCount++
					return true
				})
				f.requireTimelyExpiry()
				failedCount := len(f.requireState(kv.HoldExpired).FailedReversals)
				f.requireTrue(failedCount == test.failedCount, "%d reversals failed, expected %d", failedCount, test.failedCount)
				f.requireTrue(prepareCount <= 2, "the expiry sent %d prepares for the coach, expected at most 2", prepareCount)
			})
		})
	}
}
