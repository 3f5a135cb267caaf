package scenarios

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The preferred leader returns between a fetch and its commit, as after a slow start. Tests on real clusters wait until that is over.
func TestTransactSpansTheReturnOfThePreferredLeader(t *testing.T) {
	for _, concurrentDelta := range []int64{0, 10} {
		t.Run(fmt.Sprint("concurrent delta ", concurrentDelta), func(t *testing.T) {
			runScenario(t, newConfig(2), func(f *fixture) {
				counter, preferred := f.createCounter("counter/", 1, 5), f.FindLeader(1)
				f.crashLeader(1)
				client := f.AddClient(0)
				client.Timeout = 3 * waitTimeout
				commits := f.DeferMessages(simcluster.MatchFrom(client.Address), simcluster.MatchName("commit-request"))
				doubling := client.Transact(f.NewTransactionID(0), simulator.Transaction{
					Rounds: [][]string{{counter}},
					Decide: func(rows []kv.Row) []kv.Operation { return []kv.Operation{kv.Add(counter, rows[0].Counter)} },
				})
				f.waitForMessage(commits)
				preferred.Start()
				f.requireTrue(f.RunUntil(2*waitTimeout, func() bool { return f.FindLeader(1) == preferred }), "node %v has not become the leader again", preferred.Address)
				if concurrentDelta != 0 {
					f.commitOperations(1, kv.Add(counter, concurrentDelta))
				}
				commits.Release()
				f.requireStatus(doubling, kv.StatusCommitted)
				f.requireCounter(counter, 2*(5+concurrentDelta))
			})
		})
	}
}
