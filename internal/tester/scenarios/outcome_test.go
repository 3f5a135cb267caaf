package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestOutcomeLookupWaitsForTheDecisionOfAnotherCoordinator(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		// The shard of a large value coordinates, like that of a hot key.
		transactionID, decisions := f.NewTransactionID(0), f.DropMessages(matchDecisions)
		f.requireStatus(f.client.Commit(transactionID, kv.Put(f.NewKey("large/", 1), make([]byte, flow.BulkBytes))), kv.StatusCommitted)

		f.client.Timeout = time.Second
		lookup := f.client.GetOutcome(transactionID)
		f.AwaitCalls(lookup)
		_, isRefused := errors.AsType[*session.RefusedError](lookup.Err)
		f.requireTrue(isRefused, "the lookup ended with %+v and error %v, expected a *RefusedError", lookup.Outcome, lookup.Err)

		f.client.Timeout = waitTimeout
		lookup = f.client.GetOutcome(transactionID)
		f.RunFor(100 * time.Millisecond)
		decisions.Remove()
		f.requireStatus(lookup, kv.StatusCommitted)
	})
}

// startBlockedCommit starts a put of valueBytes to a locked row of shard 1, under an ID of idShard. unlock lets it commit.
func (f *fixture) startBlockedCommit(idShard keyspace.ShardID, valueBytes int) (key, transactionID string, commit *call, unlock func()) {
	key, decisions := f.NewKey("row/", 1), f.DeferMessages(matchDecisions, matchFromShard(0))
	f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(key, nil)), kv.StatusCommitted)
	transactionID = f.NewTransactionID(idShard)
	commit = f.client.Commit(transactionID, kv.Put(key, make([]byte, valueBytes)))
	f.RunFor(50 * time.Millisecond)
	f.requireTrue(!commit.IsDone, "the commit did not wait for the lock: %+v", commit.Outcome)
	return key, transactionID, commit, decisions.Release
}

// lookUpBlockedCommit returns the status that GetOutcome reports for a commit that waits for a lock.
func (f *fixture) lookUpBlockedCommit(idShard keyspace.ShardID, valueBytes int) kv.Status {
	_, transactionID, commit, unlock := f.startBlockedCommit(idShard, valueBytes)
	lookup := f.client.GetOutcome(transactionID)
	f.RunFor(50 * time.Millisecond)
	unlock()
	f.requireStatus(commit, kv.StatusCommitted)
	return f.requireStatus(lookup, kv.StatusCommitted, kv.StatusNotFound).Status
}

func TestOutcomeLookupWaitsForAQueuedAttempt(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		status := f.lookUpBlockedCommit(1, 1)
		f.requireTrue(status == kv.StatusCommitted, "the lookup returned %v, expected committed", status)
	})
}

// An attempt takes a contended lock after the other shards' votes, and is in no queue meanwhile.
func TestOutcomeLookupWaitsForAnAttemptThatTakesItsLocksLast(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		wallet := f.createWallet(0)
		key, _, waiter, unlock := f.startBlockedCommit(1, 1)
		unlock()
		f.requireStatus(waiter, kv.StatusCommitted)
		transactionID, votes := f.NewTransactionID(1), f.DeferMessages(simcluster.MatchName("vote"))
		commit := f.client.Commit(transactionID, kv.Put(key, nil), kv.CheckExists(wallet))
		f.waitForMessage(votes)
		lookup := f.client.GetOutcome(transactionID)
		f.RunFor(50 * time.Millisecond)
		votes.Release()
		f.requireStatus(commit, kv.StatusCommitted)
		f.requireStatus(lookup, kv.StatusCommitted)
	})
}

// The shard of a large value coordinates, like that of a hot key. It sends its prepares only once it has its own locks.
func TestOutcomeLookupWaitsForAnAttemptQueuedAtAnotherCoordinator(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		status := f.lookUpBlockedCommit(2, flow.BulkBytes)
		f.requireTrue(status == kv.StatusCommitted, "the lookup returned %v, expected committed", status)
	})
}

func TestOutcomeLookupWaitsForAQueuedAttemptAfterALeaderChange(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		f.client.Timeout = waitTimeout
		_, transactionID, _, unlock := f.startBlockedCommit(2, flow.BulkBytes)
		f.crashLeader(2)
		earlyLookup := f.client.GetOutcome(transactionID)
		f.RunFor(2500 * time.Millisecond)
		f.requireTrue(!earlyLookup.IsDone, "the lookup during the election returned %v, expected a wait", earlyLookup.Outcome.Status)
		lookup := f.client.GetOutcome(transactionID)
		f.RunFor(1500 * time.Millisecond)
		unlock()
		f.requireStatus(lookup, kv.StatusCommitted)
	})
}

func TestOutcomeLookupEndsWithTheRefusalOfAQueuedAttempt(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		f.client.Timeout = 500 * time.Millisecond
		_, transactionID, commit, unlock := f.startBlockedCommit(2, flow.BulkBytes)
		f.requireStatus(commit, kv.StatusRefused)
		f.requireStatus(f.client.GetOutcome(transactionID), kv.StatusNotFound)
		unlock()
	})
}

func TestOutcomeLookupEndsWithoutTheCoordinatorOfAQueuedAttempt(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		_, transactionID, _, unlock := f.startBlockedCommit(2, flow.BulkBytes)
		f.IsolateNodes(getAddresses(f.GetGroup(1)...)...)
		f.requireStatus(f.client.GetOutcome(transactionID), kv.StatusNotFound)
		unlock()
	})
}
