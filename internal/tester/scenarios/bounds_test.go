package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Bounds need no log entry, and a silent follower delays only the first of them.
func TestBoundsNeedOneFollowerAndNoLogEntry(t *testing.T) {
	for pausedIndex := range 2 {
		runOnce(t, newConfig(1), func(f *fixture) {
			counter, leader := f.createCounter("counter/", 0, 5), f.FindLeader(0)
			f.RunFor(50 * time.Millisecond)
			f.getPeers(leader)[pausedIndex].Pause()
			expectedBatchCount := simulator.GetEngineStatus(leader).Counters.Batches
			f.requireBounds(counter, 5, 5)
			checks := f.ObserveMessages(simcluster.MatchName("leadership-check"))
			f.requireBounds(counter, 5, 5)
			batchCount := simulator.GetEngineStatus(leader).Counters.Batches
			f.requireTrue(batchCount == expectedBatchCount && len(checks.Messages) == 1,
				"%d batches and %d checks, expected %d and 1", batchCount, len(checks.Messages), expectedBatchCount)
		})
	}
}

// Rule: bounds reveal no decision that a crash of the leader would undo.
func TestRuleBoundsWaitForAnOwnDecision(t *testing.T) {
	runScenario(t, newConfig(1), func(f *fixture) {
		counter, leader := f.createCounter("counter/", 0, 5), f.FindLeader(0)
		appends := f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(leader.Address))
		buyer := f.AddClient(0)
		buyer.Commit(f.NewTransactionID(0), kv.Add(counter, -1))
		f.waitForMessage(appends)
		buyer.Kill(true)
		read := f.client.GetBounds(counter)
		f.RunFor(20 * time.Millisecond)
		f.crashLeader(0)
		f.AwaitCalls(read)
		f.requireTrue(read.Err == nil && read.Bounds[0].Highest == 5, "bounds are %+v with error %v, expected the highest value 5", read.Bounds, read.Err)
	})
}

// Rule: the next leader orders its writes after the bounds that an earlier one has answered.
func TestRuleNextLeaderStartsAboveTheTimestampsOfBounds(t *testing.T) {
	for _, minTimestamp := range []uint64{0, 1 << 30} {
		runScenario(t, newConfig(2), func(f *fixture) {
			counter, reader := f.createCounter("counter/", 0, 5), f.AddClient(0)
			f.advanceClock(1, minTimestamp)
			reader.MinTimestamp = minTimestamp
			read := reader.GetBounds(slices.Repeat([]string{counter}, 8)...)
			f.AwaitCalls(read)
			f.crashLeader(0)
			timestamp := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(counter, -1)), kv.StatusCommitted).Timestamp
			f.requireTrue(timestamp > read.Bounds[7].Timestamp, "the commit is at %d, expected a timestamp above %d", timestamp, read.Bounds[7].Timestamp)
		})
	}
}

// Rule: only a follower of the same term confirms a check, and only for the responses that preceded that check.
//
// A deposed leader has missed a commit. Its checks still reach the followers, and an old confirmation arrives late.
func TestRuleDeposedLeaderPassesNoLeadershipCheck(t *testing.T) {
	c := newDualLeaderConfig(1)
	c.Cluster.Options.MaxProposalsInFlight = 1
	runScenario(t, c, func(f *fixture) {
		counter, leader := f.createCounter("counter/", 0, 5), f.FindLeader(0)
		reader := f.addClientOf(leader)
		f.RunFor(50 * time.Millisecond)
		confirmations := f.DeferMessages(simcluster.MatchName("leadership-confirmation"), simcluster.MatchTo(leader.Address))
		checks := f.ObserveMessages(simcluster.MatchName("leadership-check"), simcluster.MatchFrom(leader.Address))
		earlier := reader.GetBounds(counter)
		oldConfirmation := f.waitForMessage(confirmations)
		_, successor := f.deposeLeader(0)
		f.requireStatus(f.addClientOf(successor).Commit(f.NewTransactionID(0), kv.Add(counter, -1)), kv.StatusCommitted)

		later := reader.GetBounds(counter)
		f.RunFor(10 * time.Millisecond)
		f.deliverTo(oldConfirmation, leader)
		f.AwaitCalls(earlier)
		f.deliverTo(checks.Messages[len(checks.Messages)-1], successor)
		f.RunFor(10 * time.Millisecond)
		f.deliverTo(confirmations.Messages[len(confirmations.Messages)-1], leader)
		f.RunFor(10 * time.Millisecond)
		f.HealFaults()
		f.AwaitCalls(later)
		f.requireTrue(later.Err == nil && later.Bounds[0].Highest == 4, "bounds are %+v with error %v, expected the highest value 4", later.Bounds, later.Err)
	})
}
