package simulator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// The faults of Run seldom keep an attempt in doubt on one shard while it can still gain its locks on another.
func TestSeedsPassWithPartitionsBetweenShards(t *testing.T) {
	runCustomSeeds(t, func(config Config, random *rand.Rand) error {
		const partitionCount = 4
		config.Cluster.ShardCount, config.Transaction.CommitRounds = 3, simcluster.DrawOne(random, 1, 2, 2)
		// A call on several shards propagates their clocks, which can conceal a wrong order. So most runs have none in the background.
		writeKind := simcluster.DrawOne[callKind](random, (*workload).commitPurchase, (*workload).commitLocalDelta, (*workload).commitLocalDelta, (*workload).commitLocalDelta)
		r := newCustomRun(NewScenario(config), random, writeKind, (*workload).readCounter)
		r.workload.keyCount, r.workload.stockScale = 5, 100
		r.AwaitReadiness()
		r.expectAnswers(r.workload.loadRows(r.AddClient(0)))
		r.repeatUntilHealing(100*time.Millisecond, func() { r.startCall(simcluster.DrawOne(random, r.activeClients...)) })
		for range partitionCount {
			r.runShardPartition()
		}
		r.isHealing = true
		r.recoverFromFaults()
		r.RunFor(settlingTime)
		return r.checkHistory()
	})
}

// runShardPartition starts purchases while one shard's prepares do not reach a second, and then separates it from
// the third. The two faults end in random order.
func (r *run) runShardPartition() {
	shards := r.random.Perm(r.shards.GetShardCount())
	matchLink := func(from, to int) simcluster.Filter {
		return func(m *simcluster.Message) bool {
			return !m.From.IsClient() && !m.To.IsClient() && m.From.GetShard() == keyspace.ShardID(from) && m.To.GetShard() == keyspace.ShardID(to)
		}
	}
	prepares := r.DeferMessages(matchLink(shards[0], shards[1]), simcluster.MatchName("prepare"))
	client := r.addSkewedClient()
	client.Timeout = recoveryTimeout
	for range 1 + r.random.IntN(3) {
		stock, wallet := r.workload.drawShardKey(stockPrefix, shards[2]), r.workload.drawShardKey(walletPrefix, shards[1])
		operations := []kv.Operation{kv.Add(stock, -1), kv.Add(wallet, -1), kv.Add(r.workload.drawKey(walletPrefix), 1)}
		client.Transact(r.NewKey("purchase", keyspace.ShardID(shards[0])), Transaction{
			Rounds: [][]string{{stock}}, Decide: func([]kv.Row) []kv.Operation { return operations },
		})
	}
	r.RunFor(r.drawDuration(100 * time.Millisecond))
	isOutbound, isInbound := matchLink(shards[0], shards[2]), matchLink(shards[2], shards[0])
	partition := r.DropMessages(func(m *simcluster.Message) bool { return isOutbound(m) || isInbound(m) })
	r.RunFor(r.drawDuration(4 * time.Second))
	undoActions := []func(){prepares.Release, partition.Remove}
	for _, index := range r.random.Perm(len(undoActions)) {
		undoActions[index]()
		r.RunFor(settlingTime + r.drawDuration(settlingTime))
	}
}

// drawShardKey is drawKey, but prefers the keys of shard.
func (w *workload) drawShardKey(prefix string, shard int) string {
	keys := slices.DeleteFunc(w.listKeys(prefix), func(key string) bool { return int(w.scenario.shards.GetShard(key)) != shard })
	if len(keys) == 0 {
		return w.drawKey(prefix)
	}
	return simcluster.DrawOne(w.random, keys...)
}

// readCounter reads one row, and so advances no clock of another shard.
func (w *workload) readCounter(client *Client) *Call {
	return client.Read(w.drawKey(walletPrefix, stockPrefix))
}
