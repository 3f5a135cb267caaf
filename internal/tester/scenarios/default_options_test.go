package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The coordinator's leader crashes as shard 2 is cut off. Its successor aborts without that shard.
func TestDefaultOptionsStrandNoUnitsOfAHealthyShard(t *testing.T) {
	runIntentScenario(t, newDefaultConfig(3), func(f *intentFixture) {
		votes := f.DropMessages(simcluster.MatchName("vote"))
		f.client.Commit(f.transactionID, kv.Add(f.keys[0], -1), kv.Add(f.keys[1], -5), kv.Add(f.keys[2], -1))
		f.waitUntil("shard 1 has prepared", func() bool { return simulator.GetEngineStatus(f.FindLeader(1)).PreparedCount == 1 })
		f.RunFor(40 * time.Millisecond)
		f.IsolateNodes(getAddresses(f.GetGroup(2)...)...)
		f.crashLeader(0)
		votes.Remove()
		f.RunFor(5 * time.Second)
		f.commitOperations(1, kv.Add(f.keys[1], -5))
	})
}

func TestDefaultOptionsCommitNoAdditionWithoutItsShard(t *testing.T) {
	t.Parallel()
	c := newDefaultConfig(3)
	c.Cluster.SyncLatency = 5 * time.Millisecond
	runOnce(t, c, func(f *fixture) {
		counter, number := f.createCounter("counter/", 0, 1<<30), 0
		additions := f.startOpenLoop(100*time.Microsecond, func() *call {
			number++
			return f.client.Commit(f.NewTransactionID(keyspace.ShardID(1+number%2)), kv.Add(counter, -1))
		})
		f.RunFor(600 * time.Millisecond)
		additions.stopCalls()
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1)), kv.StatusRefused)
	})
}
