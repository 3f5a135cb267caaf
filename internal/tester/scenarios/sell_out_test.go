package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// The oldest buyer gets the last seat of one row, and then waits for the last seat of another. The buyers
// behind it on the first row must not wait for that.
func TestBlockedBuyerYieldsItsLastSeat(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		first, second, wallet := f.createStock(0, 1), f.createStock(1, 1), f.createWallet(2)
		buy := func(coordinator keyspace.ShardID, keys ...string) *call {
			return newPurchase(f.NewTransactionID(coordinator), wallet, keys...).startCommit(f.client)
		}
		slowVote := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1), matchToShard(2))
		slowBuyer := buy(2, second)
		f.waitForMessage(slowVote)
		journeyBuyer, singleBuyer := buy(0, first, second), buy(0, first)
		f.RunFor(30 * time.Millisecond)
		f.requireTrue(singleBuyer.IsDone, "the buyer of the first row waits for the second row")
		slowVote.Release()
		f.requireStatus(singleBuyer, kv.StatusCommitted)
		f.requireStatus(slowBuyer, kv.StatusCommitted)
		f.requireStatus(journeyBuyer, kv.StatusRejected)
	})
}

// More buyers wait for the last seat than a leader admits to a lock queue. Its other rows stay available.
func TestWaitersForSoldOutRowDelayNoOtherRow(t *testing.T) {
	const buyerCount = 1500
	runOnce(t, newConfig(2), func(f *fixture) {
		stock, other := f.createStock(0, 1), f.createCounter("counter/", 0, 0)
		slowDecision := f.DeferMessages(matchDecisions, matchFromShard(1))
		f.requireStatus(newPurchase(f.NewTransactionID(1), f.createWallet(1), stock).startCommit(f.client), kv.StatusCommitted)
		var buyers []*call
		for range buyerCount {
			buyers = append(buyers, f.client.Commit(f.NewTransactionID(0), kv.Add(stock, -1)))
		}
		otherPurchase := f.client.Commit(f.NewTransactionID(0), kv.Add(other, 1))
		f.RunFor(40 * time.Millisecond)
		waiterCount := simulator.GetEngineStatus(f.FindLeader(0)).WaiterCount
		f.requireTrue(otherPurchase.IsDone && waiterCount == buyerCount, "with %d of %d buyers in the lock queue, the purchase of another row has the outcome %+v", waiterCount, buyerCount, otherPurchase.Outcome)
		slowDecision.Release()
		rejectedCount := f.countStatus(buyers, kv.StatusRejected)
		f.requireTrue(rejectedCount == buyerCount, "%d of %d buyers were rejected", rejectedCount, buyerCount)
	})
}

// A buyer waits for a reserved seat. Its verdict then needs no further vote, whichever it is.
func TestWaiterForUnitsNeedsNoVoteAfterItsVerdict(t *testing.T) {
	for name, expected := range map[string]kv.Status{"seat is sold": kv.StatusRejected, "seat is freed": kv.StatusCommitted} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				stock, wallet, firstWallet := f.createStock(0, 1), f.createWallet(1), f.createWallet(1)
				if expected == kv.StatusCommitted {
					firstWallet = f.createCounter(rail.WalletPrefix, 1, 0)
				}
				slowVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(0), matchToShard(2))
				slowAborts := f.DeferMessages(simcluster.MatchName("abort"), matchFromShard(2))
				newPurchase(f.NewTransactionID(2), firstWallet, stock).startCommit(f.client)
				f.waitForMessage(slowVotes)
				buyer := newPurchase(f.NewTransactionID(0), wallet, stock).startCommit(f.client)
				f.RunFor(20 * time.Millisecond)
				f.requireTrue(!buyer.IsDone, "the buyer ended with %+v while the seat was reserved", buyer.Outcome)

				latePrepares := f.ObserveMessages(simcluster.MatchName("prepare"), matchFromShard(0))
				slowVotes.Release()
				slowAborts.Release()
				f.requireStatus(buyer, expected)
				f.requireTrue(len(latePrepares.Messages) == 0, "%d prepares followed the buyer's verdict, expected none", len(latePrepares.Messages))
			})
		})
	}
}

// A buyer moves to the shard of a reserved seat while its first attempt can still commit, so a refusal there proves nothing.
func TestRedirectBeforeWithdrawalLeavesOutcomeUnknown(t *testing.T) {
	for name, expected := range map[string]kv.Status{"durable withdrawal": kv.StatusRefused, "delayed withdrawal": kv.StatusUnknown} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, withIntents(newConfig(3)), seedCount, func(f *fixture) {
				const seatCount = 32
				stock := f.createCounter("seats/", 1, seatCount)
				slowDecisions := f.DeferMessages(matchDecisions, matchFromShard(2))
				for range seatCount {
					f.client.Commit(f.NewTransactionID(2), kv.Add(stock, -1))
				}
				f.RunFor(20 * time.Millisecond)
				redirectVote := f.DeferMessages(simcluster.MatchName("vote"), matchToShard(0))
				f.client.Timeout = 100 * time.Millisecond
				buyer := f.client.Commit(f.NewTransactionID(0), kv.Add(stock, -1))
				f.RunFor(10 * time.Millisecond)

				withdrawal := f.DeferMessages(matchFromShard(0), matchToShard(0))
				if expected == kv.StatusRefused {
					withdrawal.Release()
				}
				pinnedPrepares := f.ObserveMessages(simcluster.MatchName("prepare"), matchFromShard(1))
				redirectVote.Release()
				f.RunFor(10 * time.Millisecond)
				f.requireTrue(len(pinnedPrepares.Messages) > 0, "the buyer has not moved to the shard of the seat")
				f.requireStatus(buyer, expected)
				if expected == kv.StatusUnknown {
					withdrawal.Release()
				}
				slowDecisions.Release()
			})
		})
	}
}

// A rejection needs the vote of each shard with a read, also of one whose deferral arrives after the failure.
func TestLateDeferralDelaysNoRejection(t *testing.T) {
	runScenario(t, newConfig(4), func(f *fixture) {
		payment := kv.Add(f.createCounter("money/", 3, 0), -1)
		operations := []kv.Operation{kv.Add(f.createCounter("seats/", 1, 1), -1), kv.Add(f.createCounter("seats/", 2, 1), -1), payment}
		// Two failing buyers of each seat make its counter scarce.
		slowVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(3))
		var bots []*call
		for _, seat := range []kv.Operation{operations[0], operations[0], operations[1], operations[1]} {
			bots = append(bots, f.client.Commit(f.NewTransactionID(0), seat, payment))
		}
		f.RunFor(10 * time.Millisecond)
		slowVotes.Release()
		f.AwaitCalls(bots...)

		lateVote := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1))
		buyer := f.client.Transact(f.NewTransactionID(0), simulator.Transaction{
			Rounds: [][]string{{f.NewKey("row/", 1)}}, Decide: func([]kv.Row) []kv.Operation { return operations },
		})
		f.RunFor(20 * time.Millisecond)
		deferralCount := simulator.GetEngineStatus(f.FindLeader(0)).Counters.DeferredPrepares
		f.requireTrue(deferralCount > 0 && !buyer.IsDone, "%d deferrals and the outcome %+v, expected one and a pending buyer", deferralCount, buyer.Outcome)
		lateVote.Release()
		f.RunFor(30 * time.Millisecond)
		f.requireTrue(buyer.IsDone, "the buyer has no outcome 30 ms after the late deferral")
		f.requireStatus(buyer, kv.StatusRejected)
	})
}

// A buyer waits for an undecided addition. A stream of expiries would keep its rejection uncertain, so they wait for it.
func TestExpiryWaitsForTheDrainOfItsRow(t *testing.T) {
	runHoldScenario(t, func(f *holdFixture) {
		const margin = 30 * time.Millisecond
		stock := f.keys[0]
		f.RunFor(f.deadline - margin - f.GetTime())
		slowDecision := f.DeferMessages(matchDecisions, matchFromShard(2))
		f.client.Commit(f.NewTransactionID(2), kv.Add(stock, 1))
		f.waitForMessage(slowDecision)
		buyers := []*call{f.client.Commit(f.NewTransactionID(1), kv.Add(stock, -1)), f.client.Commit(f.NewTransactionID(1), kv.Add(stock, -1))}
		expiryPrepare := f.ObserveMessages(simcluster.MatchName("prepare"), matchFromShard(0), matchToShard(1))
		f.waitForMessage(expiryPrepare)
		f.RunFor(5 * time.Millisecond)
		f.requireBounds(stock, 0, 1)
		slowDecision.Release()
		committedCount := f.countStatus(buyers, kv.StatusCommitted)
		f.requireTrue(committedCount == 1, "%d buyers committed, expected only the buyer of the added seat", committedCount)
		f.RunFor(maxExpiryDelay)
		f.requireBounds(stock, 2, 2)
	})
}

// A buyer of two legs waits for the seat of its coordinator's row. It must not reserve the other row's seat meanwhile.
func TestWaiterForOwnUnitsReservesNoScarceUnitElsewhere(t *testing.T) {
	runScenario(t, newConfig(4), func(f *fixture) {
		first, second, emptyWallet := f.createCounter("seats/", 0, 1), f.createCounter("seats/", 1, 1), f.createCounter("money/", 3, 0)
		startBot := func(key string) *call {
			return f.client.Commit(f.NewTransactionID(2), kv.Add(key, -1), kv.Add(emptyWallet, -1))
		}
		// Two failing buyers of the second seat make its counter scarce, and another keeps the first seat reserved.
		slowVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(3))
		slowAborts := f.DeferMessages(simcluster.MatchName("abort"), matchToShard(0))
		bots := []*call{startBot(first), startBot(second), startBot(second)}
		f.RunFor(10 * time.Millisecond)
		slowVotes.Release()
		f.AwaitCalls(bots...)

		buyer := f.client.Commit(f.NewTransactionID(0), kv.Add(first, -1), kv.Add(second, -1))
		f.RunFor(10 * time.Millisecond)
		f.requireBounds(second, 1, 1)
		f.requireTrue(!buyer.IsDone, "the buyer ended with %+v while the first seat was reserved", buyer.Outcome)
		slowAborts.Release()
		f.RunFor(30 * time.Millisecond)
		f.requireTrue(buyer.IsDone, "the buyer has no outcome 30 ms after the first seat was freed")
		f.requireStatus(buyer, kv.StatusCommitted)
	})
}
