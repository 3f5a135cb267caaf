package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// startRewrite reads the stock rows and the wallet, and puts their new values.
func (p *purchase) startRewrite(client *simulator.Client) *call {
	keys := rail.AppendReadKeys(nil, p.operations, rail.ModeReadModifyWrite)
	return client.Transact(p.id, simulator.Transaction{Rounds: [][]string{keys}, Decide: func(rows []kv.Row) []kv.Operation {
		return rail.ApplyMode(p.operations, rail.ModeReadModifyWrite, rows)
	}})
}

// 1,000 buyers rewrite one row. Each needs the result of the one before it, which takes a round trip
// to the client. Neither a decision, which takes about ten of those, nor the leader's pause may add to it.
func TestStormTakesOneRoundTripPerBuyer(t *testing.T) {
	const shardCount, buyerCount, roundTrip = 4, 1000, time.Millisecond
	for name, variant := range map[string]struct {
		pace        time.Duration
		killsLeader bool
		timeLimit   time.Duration
	}{
		"unpaced":       {timeLimit: 1500 * time.Millisecond},
		"paced":         {pace: 2 * time.Millisecond, timeLimit: 1500 * time.Millisecond},
		"leader killed": {pace: 2 * time.Millisecond, killsLeader: true, timeLimit: 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConfig(shardCount)
			// The mean latency is a quarter above the typical one.
			c.Cluster.NetworkLatency, c.Cluster.SyncLatency, c.Cluster.WakeInterval = roundTrip*2/5, 2*time.Millisecond, variant.pace
			runScenario(t, c, func(f *fixture) {
				stock := f.createStock(0, buyerCount)
				var purchases []*purchase
				for index := range buyerCount {
					wallet := f.createWallet(keyspace.ShardID(index / shardCount % shardCount))
					purchases = append(purchases, newPurchase(f.NewTransactionID(keyspace.ShardID(index%shardCount)), wallet, stock))
				}
				clients, startTime := []*simulator.Client{f.client, f.AddClient(0), f.AddClient(0)}, f.GetTime()
				var calls []*call
				for index, p := range purchases {
					calls = append(calls, p.startRewrite(clients[index%len(clients)]))
				}
				if variant.killsLeader {
					f.RunFor(500 * time.Millisecond)
					f.FindLeader(0).Crash()
				}
				committedCount := f.countStatus(calls, kv.StatusCommitted)
				elapsed := f.GetTime() - startTime
				f.requireTrue(committedCount == buyerCount && elapsed <= variant.timeLimit,
					"%d of %d buyers committed in %v of simulated time, the limit is %v", committedCount, buyerCount, elapsed, variant.timeLimit)
			})
		})
	}
}
