package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// The abort of an attempt reaches the stock shard first, and its prepare reaches the next leader.
func TestCase04PrepareAfterAbort(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		seats, wallet := f.createStock(1, 2), f.createWallet(2)
		delayed := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(1))
		aborts := f.ObserveMessages(simcluster.MatchName("abort"), matchToShard(1))
		shortTimeoutClient := f.AddClient(0)
		shortTimeoutClient.Timeout = 500 * time.Millisecond
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(shortTimeoutClient), kv.StatusRefused)
		f.waitForMessage(aborts)
		delayed.Remove()
		f.requireBounds(seats, 2, 2)

		successor := f.crashLeader(1)
		f.deliverTo(delayed.Messages[0], successor)
		f.waitUntil("the late prepare takes a lock", func() bool { return simulator.GetEngineStatus(successor).LockCount == 1 })
		f.waitUntil("the late prepare is aborted", func() bool { return simulator.GetEngineStatus(successor).LockCount == 0 })
		for _, expected := range []kv.Status{kv.StatusCommitted, kv.StatusCommitted, kv.StatusRejected} {
			f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.client), expected)
		}
		f.requireCounter(wallet, initialBalance-2*price)
	})
}

// A replica receives an outcome row, a prepare record and a decision record only from a state transfer, and
// then leads.
func TestCase05StateTransferCarriesTransactionState(t *testing.T) {
	c := newConfig(3)
	c.Cluster.Options.CheckpointInterval, c.Cluster.Options.RetainedLogBytes = 100*time.Millisecond, 1
	runScenario(t, c, func(f *fixture) {
		seats, remoteSeats, wallet := f.createStock(1, 10), f.createStock(2, 10), f.createWallet(1)
		leader := f.FindLeader(1)
		follower, other := f.getPeers(leader)[0], f.getPeers(leader)[1]
		follower.Crash()
		finished := newPurchase(f.NewTransactionID(1), wallet, seats)
		original := f.requireStatus(finished.startCommit(f.client), kv.StatusCommitted)
		lostDecisions := f.DropMessages(matchDecisions)
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.client), kv.StatusCommitted)
		f.requireStatus(newPurchase(f.NewTransactionID(1), wallet, remoteSeats).startCommit(f.client), kv.StatusCommitted)
		lastIndex := leader.GetStatus().LastIndex
		for leader.GetStatus().FirstIndex <= lastIndex {
			f.commitOperations(1, kv.Put(f.NewKey("filler/", 1), nil))
			f.RunFor(20 * time.Millisecond)
		}

		follower.Start()
		f.waitUntil("the follower has caught up from a state transfer", func() bool {
			status := follower.GetStatus()
			return status.StateTransferInstallCount > 0 && status.AppliedIndex == leader.GetStatus().LastIndex
		})
		f.DropMessages(simcluster.MatchFrom(other.Address), simcluster.MatchName("MsgPreVote", "MsgVote"))
		f.requireTrue(f.crashLeader(1) == follower, "node %v did not become leader", follower.Address)

		repeated := f.requireStatus(finished.startCommit(f.client), kv.StatusCommitted)
		f.requireTrue(repeated.IsDuplicate && repeated.Timestamp == original.Timestamp, "the retry returned %+v, expected a duplicate of %+v", repeated, original)
		f.requireBounds(seats, 8, 9)
		lostDecisions.Remove()
		f.requireCounter(seats, 8)
		f.requireCounter(remoteSeats, 9)
		f.requireCounter(wallet, initialBalance-3*price)
	})
}

// The stock shard's leader crashes after the commit of the last seat, before it receives the decision.
func TestCase06NewLeaderRestoresReservationFirst(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		seat, wallet, competingWallet := f.createStock(1, 1), f.createWallet(2), f.createWallet(2)
		lostDecisions := f.DropMessages(matchDecisions, matchToShard(1))
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, seat).startCommit(f.client), kv.StatusCommitted)

		var competingCalls []*call
		for index := range 100 {
			f.ScheduleAction(time.Duration(index)*4*time.Millisecond, func() {
				competingCalls = append(competingCalls, newPurchase(f.NewTransactionID(keyspace.ShardID(index%3)), competingWallet, seat).startCommit(f.client))
			})
		}
		f.RunFor(10 * time.Millisecond)
		f.crashLeader(1)
		f.RunFor(time.Second)
		lostDecisions.Remove()
		rejectedCount := f.countStatus(competingCalls, kv.StatusRejected)
		f.requireTrue(rejectedCount == 100, "%d of 100 competing purchases were rejected", rejectedCount)
		f.requireCounter(seat, 0)
		f.requireCounter(competingWallet, initialBalance)
	})
}
