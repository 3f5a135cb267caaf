package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The vote of a failed guard needs no log entry of its shard, so only the coordinator's round delays a rejection.
func TestRejectionTakesOneRound(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		soldOut := f.createCounter("seats/", 1, 0)
		f.RunFor(50 * time.Millisecond)
		expectedBatchCount := simulator.GetEngineStatus(f.FindLeader(1)).Counters.Batches
		f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(soldOut, -1)), kv.StatusRejected)
		batchCount := simulator.GetEngineStatus(f.FindLeader(1)).Counters.Batches
		f.requireTrue(batchCount == expectedBatchCount, "the participant has logged %d batches, expected %d", batchCount, expectedBatchCount)
	})
}

// Rule: a failed vote reveals no decision that a crash of its leader would undo.
func TestRuleOneRoundRejectionWaitsForAnOwnDecision(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		stock, firstClient := f.createCounter("seats/", 1, 1), f.AddClient(0)
		appends := f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(1).Address))
		firstClient.Commit(f.NewTransactionID(1), kv.Add(stock, -1))
		f.waitUntil("the seat is sold", func() bool {
			return simulator.GetEngineStatus(f.FindLeader(1)).Counters.Committed == 2 && len(appends.Messages) > 0
		})
		firstClient.Kill(true)
		buyer := f.client.Commit(f.NewTransactionID(0), kv.Add(stock, -1))
		f.RunFor(20 * time.Millisecond)
		f.crashLeader(1)
		f.requireStatus(buyer, kv.StatusCommitted)
	})
}

// Rule: a deposed participant, which has missed a restock, cannot reject a buyer.
func TestRuleOneRoundRejectionNeedsTheCurrentLeader(t *testing.T) {
	runScenario(t, newDualLeaderConfig(2), func(f *fixture) {
		stock := f.createCounter("seats/", 1, 0)
		f.RunFor(50 * time.Millisecond)
		deposed, successor := f.deposeLeader(1)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(1), kv.Add(stock, 1)), kv.StatusCommitted)
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(1))
		buyer := f.client.Commit(f.NewTransactionID(0), kv.Add(stock, -1))
		f.deliverTo(f.waitForMessage(prepares), deposed)
		f.RunFor(20 * time.Millisecond)
		prepares.Release()
		f.HealFaults()
		f.requireStatus(buyer, kv.StatusCommitted)
	})
}
