package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// budgetClaimCount is the number of claims that fill the budget of rows in newRowBudgetConfig.
const budgetClaimCount = 4

func newRowBudgetConfig() config {
	c := newDefaultConfig(2)
	c.Transaction.Concurrency, c.Transaction.AddedRowBytes = txn.ConcurrencyLocking, flow.MaxHoldBytes/budgetClaimCount
	return c
}

// startLockHolder returns a Transact that has the advisory lock of readKey, and the rule that defers its commit request.
func (f *fixture) startLockHolder(readKey string, operations ...kv.Operation) (*call, *simcluster.Rule) {
	client := f.AddClient(0)
	commits := f.DeferMessages(simcluster.MatchFrom(client.Address), simcluster.MatchName("commit-request"))
	holder := client.Transact(f.NewTransactionID(1), simulator.Transaction{
		Rounds: [][]string{{readKey}}, Decide: func([]kv.Row) []kv.Operation { return operations },
	})
	f.waitForMessage(commits)
	return holder, commits
}

// startLockWaiters starts callCount commits at shard 1, and returns once shard lockShard has waiterCount waiters.
func (f *fixture) startLockWaiters(callCount int, lockShard keyspace.ShardID, waiterCount int, operations ...kv.Operation) (calls []*call) {
	for range callCount {
		calls = append(calls, f.client.Commit(f.NewTransactionID(1), operations...))
	}
	f.waitUntil("the claims wait for the lock", func() bool { return simulator.GetEngineStatus(f.FindLeader(lockShard)).WaiterCount == waiterCount })
	return calls
}

// Rule: the holder of a lock passes the budget that its waiters have filled, and the claims that wait for that budget.
func TestClaimRuleLockHolderPassesTheBudgetOfItsWaiters(t *testing.T) {
	for _, callCount := range []int{budgetClaimCount, 3 * budgetClaimCount} {
		t.Run(fmt.Sprint("claims=", callCount), func(t *testing.T) {
			runScenario(t, newRowBudgetConfig(), func(f *fixture) {
				coaches := f.createCoaches(1, 1, 16)
				claim := claimAdjacentSeats(coaches, 1)
				holder, commits := f.startLockHolder(coaches[0], claim)
				waiters := f.startLockWaiters(callCount, 1, budgetClaimCount, claim)
				commits.Release()
				f.requireSelection(holder, 0, coaches[0], 0)
				for _, waiter := range waiters {
					f.requireStatus(waiter, kv.StatusCommitted)
				}
			})
		})
	}
}

// Rule: the holders of locks exceed the budget by at most half. None of these can end, because shard 0 does not vote.
func TestClaimRuleLockHoldersHaveALimitedReserve(t *testing.T) {
	runOnce(t, newRowBudgetConfig(), func(f *fixture) {
		var commitRules []*simcluster.Rule
		for index := range budgetClaimCount {
			coaches := f.createCoaches(1, 1, 16)
			claim := claimAdjacentSeats(coaches, 1)
			_, commits := f.startLockHolder(coaches[0], claim, kv.Put(f.NewKey("order/", 0), nil))
			commitRules = append(commitRules, commits)
			f.startLockWaiters(1, 1, index+1, claim)
		}
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(0))
		for _, commits := range commitRules {
			commits.Release()
		}
		f.RunFor(90 * time.Millisecond)
		prepareCount := len(prepares.Messages)
		f.requireTrue(prepareCount == budgetClaimCount/2, "%d holders have sent a prepare, expected %d", prepareCount, budgetClaimCount/2)
		prepares.Release()
	})
}

// Rule: the holder of a lock on shard 0 is not refused for the charges that its waiters keep on shard 1.
func TestClaimRuleLockHolderPassesTheBudgetOfAnotherShard(t *testing.T) {
	runOnce(t, newRowBudgetConfig(), func(f *fixture) {
		wallet, claim := f.createCounter("money/", 0, initialBalance), claimAdjacentSeats(f.createCoaches(1, 1, 16), 1)
		// An unrelated waiter on shard 1 makes the wait for its budget shorter than a lease.
		noteKey := f.NewKey("note/", 1)
		_, noteCommits := f.startLockHolder(noteKey, kv.Put(noteKey, nil))
		f.startLockWaiters(1, 1, 1, kv.Put(noteKey, nil))
		holder, commits := f.startLockHolder(wallet, claim, kv.Add(wallet, -1))
		f.startLockWaiters(budgetClaimCount, 0, budgetClaimCount, claim, kv.Add(wallet, -1))
		commits.Release()
		f.requireStatus(holder, kv.StatusCommitted)
		noteCommits.Release()
	})
}
