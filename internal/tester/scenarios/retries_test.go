package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// The last seat is sold, the answer is lost, and the coordinator crashes. No retry may report a failure.
func TestCase01AmbiguousCommitIsNeverReportedAsFailure(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		seat, wallet := f.createStock(1, 1), f.createWallet(2)
		sale := newPurchase(f.NewTransactionID(0), wallet, seat)
		lostAnswers := f.DeferMessages(simcluster.MatchName("commit-response"))
		f.client.Timeout = time.Second
		first := sale.startCommit(f.client)
		f.waitForMessage(lostAnswers)
		lostAnswers.Remove()

		coordinator := f.FindLeader(0)
		coordinator.Crash()
		followers := f.getPeers(coordinator)
		f.DropMessages(simcluster.MatchBetween(getAddresses(followers[0]), getAddresses(followers[1])))
		f.requireStatus(first, kv.StatusUnknown)
		retrier := f.AddClient(0)
		retrier.Timeout, retrier.WasUnknown = 3*time.Second, true
		f.requireStatus(sale.startCommit(retrier), kv.StatusUnknown)

		f.HealFaults()
		outcome := f.requireStatus(sale.startCommit(retrier), kv.StatusCommitted)
		f.requireTrue(outcome.IsDuplicate, "the retry executed the purchase again")
		f.requireCounter(seat, 0)
		f.requireCounter(wallet, initialBalance-price)
	})
}

// A query reaches the shard before the request that it asks about.
func TestCase02QueryThatOvertakesItsTransaction(t *testing.T) {
	overtake := func(f *fixture) (sale *purchase, seat string, delayed *simcluster.Rule) {
		seat = f.createStock(1, 1)
		sale = newPurchase(f.NewTransactionID(0), f.createWallet(2), seat)
		delayed = f.DeferMessages(simcluster.MatchName("commit-request"))
		f.client.Timeout = time.Second
		f.requireStatus(sale.startCommit(f.client), kv.StatusUnknown)
		f.requireStatus(f.client.GetOutcome(sale.id), kv.StatusNotFound)
		return sale, seat, delayed
	}
	t.Run("GetOutcome is not final", func(t *testing.T) {
		runScenario(t, newConfig(3), func(f *fixture) {
			sale, seat, delayed := overtake(f)
			delayed.Release()
			f.RunFor(time.Second)
			f.requireStatus(f.client.GetOutcome(sale.id), kv.StatusCommitted)
			f.requireCounter(seat, 0)
		})
	})
	t.Run("ResolveOutcome is final", func(t *testing.T) {
		runScenario(t, newConfig(3), func(f *fixture) {
			sale, seat, delayed := overtake(f)
			f.requireStatus(f.client.ResolveOutcome(sale.id), kv.StatusAborted)
			f.deliverTo(delayed.Messages[0], f.crashLeader(0))
			f.RunFor(time.Second)
			f.requireStatus(f.client.GetOutcome(sale.id), kv.StatusAborted)
			f.requireCounter(seat, 1)
		})
	})
}

// Two purchases share an ID and an amount, and have no row in common.
func TestCase03ReusedIDWithOtherOperations(t *testing.T) {
	for name, isConcurrent := range map[string]bool{"in sequence": false, "concurrently": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(5), func(f *fixture) {
				id, seats := f.NewTransactionID(0), []string{f.createStock(1, 1), f.createStock(3, 1)}
				sales := []*purchase{newPurchase(id, f.createWallet(2), seats[0]), newPurchase(id, f.createWallet(4), seats[1])}
				calls := []*call{sales[0].startCommit(f.AddClient(0))}
				if !isConcurrent {
					f.AwaitCalls(calls[0])
				}
				calls = append(calls, sales[1].startCommit(f.AddClient(0)))
				f.AwaitCalls(calls...)

				committedIndex, mismatchedIndex := 0, 1
				if calls[0].IsMismatch() {
					committedIndex, mismatchedIndex = 1, 0
				}
				f.requireStatus(calls[committedIndex], kv.StatusCommitted)
				f.requireTrue(calls[mismatchedIndex].IsMismatch(), "the other purchase ended with %+v, expected a mismatch error", calls[mismatchedIndex].Outcome)
				f.requireCounter(seats[committedIndex], 0)
				f.requireCounter(seats[mismatchedIndex], 1)
			})
		})
	}
}
