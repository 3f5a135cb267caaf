package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The journey is in doubt on the stock's shard while it still lacks its wallet. If a purchase passed it there,
// the journey would precede that purchase, and follow a later read of the wallet.
func TestAdditionKeepsItsOrderWithAnInDoubtReader(t *testing.T) {
	runOnce(t, newDefaultConfig(3), func(f *fixture) {
		stock, wallet := f.createCounter("counter/", 1, 100), f.createCounter("counter/", 2, 100)
		f.client.Timeout = 10 * time.Second
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(2))
		journey := f.client.Transact(f.NewTransactionID(0), simulator.Transaction{
			Rounds: [][]string{{stock}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(stock, -1), kv.Add(wallet, -1)} },
		})
		f.RunFor(50 * time.Millisecond)
		partition := f.DropMessages(simcluster.MatchBetween(getAddresses(f.GetGroup(0)...), getAddresses(f.GetGroup(1)...)))
		f.RunFor(3 * time.Second)
		f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Add(stock, -2)), kv.StatusCommitted, kv.StatusRefused)
		f.RunFor(time.Millisecond)
		f.requireCounter(wallet, 100)
		prepares.Release()
		f.requireStatus(journey, kv.StatusCommitted)
		partition.Remove()
	})
}
