package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// epochDuration is three wake intervals of newEpochConfig.
const epochDuration = 30 * time.Millisecond

// newEpochConfig has epochs that are much longer than a replication.
func newEpochConfig(shardCount int) config {
	return config{Cluster: simcluster.Config{
		ShardCount: shardCount, WakeInterval: epochDuration / 3, NetworkLatency: 200 * time.Microsecond, SyncLatency: 500 * time.Microsecond,
	}}
}

func TestEpochHasOneEntry(t *testing.T) {
	const duration, epochCount = 100 * epochDuration, 100
	runScenario(t, newEpochConfig(3), func(f *fixture) {
		l := f.startPurchases(3, hotRate)
		f.RunFor(time.Second)
		var initialCounts [3]uint64
		for shard := range initialCounts {
			initialCounts[shard] = f.FindLeader(keyspace.ShardID(shard)).GetStatus().ProposalCount
		}
		_, maxLatency := l.measureCommits(duration)
		l.stopCalls()
		for shard, initialCount := range initialCounts {
			entryCount := f.FindLeader(keyspace.ShardID(shard)).GetStatus().ProposalCount - initialCount
			f.requireTrue(entryCount >= epochCount*8/10 && entryCount <= epochCount+5, "shard %d has %d entries in %d epochs", shard, entryCount, epochCount)
		}
		f.requireTrue(maxLatency <= 3*epochDuration, "a purchase took %v, expected at most three epochs of %v", maxLatency, epochDuration)
	})
}

func TestEpochsOfStalledShardDelayNoOtherShard(t *testing.T) {
	runScenario(t, newEpochConfig(4), func(f *fixture) {
		stalledLoad, l := f.startPurchases(4, moderateRate), f.startPurchases(3, hotRate)
		f.RunFor(time.Second)
		setSyncDelay := func(delay time.Duration) {
			for _, node := range f.GetGroup(3) {
				node.SetSyncDelay(delay)
			}
		}
		setSyncDelay(10 * epochDuration)
		_, maxLatency := l.measureCommits(time.Second)
		setSyncDelay(0)
		l.stopCalls()
		stalledLoad.stopCalls()
		f.requireTrue(maxLatency <= 3*epochDuration, "a purchase without shard 3 took %v, expected at most three epochs of %v", maxLatency, epochDuration)
	})
}

// A transaction on one shard causes no write of the relay, which would start the next epoch.
func TestEpochEndsWithoutWriteOfRelay(t *testing.T) {
	runScenario(t, newEpochConfig(2), func(f *fixture) {
		stock, wallet := f.createStock(0, 1000), f.createWallet(1)
		for range 10 {
			f.RunFor(time.Second)
			f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, stock).startCommit(f.client), kv.StatusCommitted)
			for range 3 {
				startTime := f.GetTime()
				f.createStock(0, 1)
				elapsed := f.GetTime() - startTime
				f.requireTrue(elapsed <= 2*epochDuration, "a transaction on one shard took %v, expected at most two epochs of %v", elapsed, epochDuration)
			}
		}
	})
}
