package scenarios

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// seatSale draws journeys on up to three trains, of which the first are the most popular.
type seatSale struct {
	f              *fixture
	shardCount     int
	coaches, fares [][]string
	wallets        []string
	random         *rand.Rand
	popularity     *rand.Zipf
	// purchases has the operations of the calls of startPurchase, and refunds the inverse of those that have committed.
	purchases map[*call][]kv.Operation
	refunds   [][]kv.Operation
	// readsOrders makes a refund a Transact, as that of package rail is.
	readsOrders bool
}

func (f *fixture) newSeatSale(shardCount, trainCount int, fareValues ...int64) *seatSale {
	s := &seatSale{f: f, shardCount: shardCount, random: rand.New(rand.NewPCG(1, 2)), purchases: map[*call][]kv.Operation{}}
	s.popularity = rand.NewZipf(s.random, 1.01, 1, uint64(trainCount-1))
	for index := range trainCount {
		shard, fares := keyspace.ShardID(index%shardCount), make([]string, len(fareValues))
		tag := f.NewKey("train", shard)
		for tier, value := range fareValues {
			fares[tier] = fmt.Sprintf("fare/{%s}/%d", tag, tier)
			f.commitOperations(shard, kv.PutCounter(fares[tier], value, 0, math.MaxInt64))
		}
		s.coaches, s.fares = append(s.coaches, f.createCoaches(shard, 6, 40)), append(s.fares, fares)
		s.wallets = append(s.wallets, f.createCounter("money/", shard, initialBalance))
	}
	return s
}

func (s *seatSale) drawJourney() (operations []kv.Operation) {
	var trains []uint64
	for partySize, legCount := 1+s.random.IntN(3), 1+s.random.IntN(5)/2; len(trains) < legCount; {
		train, segmentCount := s.popularity.Uint64(), 1+s.random.IntN(8)
		if slices.Contains(trains, train) {
			continue
		}
		trains = append(trains, train)
		operations = append(operations, kv.ClaimBits(s.coaches[train], 8, uint64(1<<segmentCount-1)<<s.random.IntN(9-segmentCount), partySize, 0))
		if len(s.fares[train]) > 0 {
			operations = append(operations, kv.AddFirst(s.fares[train], -int64(partySize)))
		}
	}
	return operations
}

func (s *seatSale) startCommit(operations ...kv.Operation) *call {
	return s.f.startCommit(keyspace.ShardID(s.random.IntN(s.shardCount)), operations...)
}

func (s *seatSale) startPurchase() *call {
	operations := append(s.drawJourney(), kv.Add(s.wallets[s.random.IntN(len(s.wallets))], -price))
	c := s.startCommit(operations...)
	s.purchases[c] = operations
	return c
}

func (s *seatSale) startHold() *call {
	return s.startCommit(append(s.drawJourney(), kv.Hold(300*time.Millisecond))...)
}

// recordPurchase adds the refund of an ended call of startPurchase, if that has committed.
func (s *seatSale) recordPurchase(c *call) {
	if c.Outcome.Status != kv.StatusCommitted {
		return
	}
	refund := s.purchases[c]
	refund[len(refund)-1].Number = price
	for _, selection := range c.Outcome.Selections {
		if operation := &refund[selection.OperationIndex]; operation.Kind == kv.OperationClaimBits {
			*operation = kv.ReleaseBits(selection.Key, 8, operation.GetBits().Mask, selection.Units)
		} else {
			*operation = kv.Add(selection.Key, -operation.Number)
		}
	}
	s.refunds = append(s.refunds, refund)
}

// startRefund starts a purchase instead if none is left to refund.
func (s *seatSale) startRefund() *call {
	if len(s.refunds) == 0 {
		return s.startPurchase()
	}
	index := s.random.IntN(len(s.refunds))
	refund := s.refunds[index]
	if s.refunds = slices.Delete(s.refunds, index, index+1); !s.readsOrders {
		return s.startCommit(refund...)
	}
	id := s.f.NewTransactionID(keyspace.ShardID(s.random.IntN(s.shardCount)))
	return s.f.client.Transact(id, simulator.Transaction{Rounds: [][]string{{"order/" + id}}, Decide: func([]kv.Row) []kv.Operation { return refund }})
}

// Rule: returns to trains with long queues share one pause. A commit takes about 35 ms here. Without return groups, each return pauses all
// the trains, and the queues grow without a bound.
func TestClaimBurstBesideHoldsAndRefundsFormsNoConvoy(t *testing.T) {
	const shardCount, trainCount, burstCount = 4, 8, 2000
	const maxBuyerLatency, maxRefundLatency = 400 * time.Millisecond, 1500 * time.Millisecond
	c := newDefaultConfig(shardCount)
	c.Cluster.SyncLatency, c.Cluster.NetworkLatency, c.Cluster.WakeInterval = 5*time.Millisecond, time.Millisecond, time.Millisecond
	c.Cluster.InvariantInterval = 20 * time.Millisecond
	for name, fareValues := range map[string][]int64{"without fares": nil, "with fares": {50, 50, 1_000_000}, "with fares and reads": {50, 50, 1_000_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnce(t, c, func(f *fixture) {
				sale := f.newSeatSale(shardCount, trainCount, fareValues...)
				f.client.Timeout, sale.readsOrders = waitTimeout, strings.HasSuffix(name, "reads")
				buyers, holds := f.startOpenLoop(500*time.Microsecond, sale.startPurchase), f.startOpenLoop(750*time.Microsecond, sale.startHold)
				buyers.onEnd = sale.recordPurchase
				f.RunFor(200 * time.Millisecond)
				refunds := f.startOpenLoop(1500*time.Microsecond, sale.startRefund)
				f.RunFor(200 * time.Millisecond)
				for range burstCount {
					buyers.addCall(sale.startPurchase())
				}
				f.RunFor(1200 * time.Millisecond)
				for _, l := range []*load{buyers, holds, refunds} {
					l.stopCalls()
					for _, open := range l.open {
						l.maxLatency = max(l.maxLatency, f.GetTime()-open.startTime)
					}
				}
				f.requireTrue(max(buyers.maxLatency, holds.maxLatency) < maxBuyerLatency && refunds.maxLatency < maxRefundLatency,
					"a buyer took %v, a hold %v and a refund %v; expected less than %v, and %v for a refund",
					buyers.maxLatency, holds.maxLatency, refunds.maxLatency, maxBuyerLatency, maxRefundLatency)
			})
		})
	}
}

// queueBuyersOfLastUnit sells the last unit of fares on shard 0, beside a queue that makes them group their returns.
func (f *fixture) queueBuyersOfLastUnit(fares []string) {
	f.t.Helper()
	holder, slowVote := f.prepareOnShard0(false, kv.AddFirst(fares, -1))
	buyers := make([]*call, 20)
	for index := range buyers {
		buyers[index] = f.startCommit(0, kv.AddFirst(fares, -1))
	}
	f.requirePending(buyers[0])
	slowVote.Release()
	f.requireStatus(holder, kv.StatusCommitted)
	f.requireTrue(f.countStatus(buyers, kv.StatusRejected) == len(buyers), "a buyer of a sold-out fare was not rejected")
}

// startGroupedRefund leaves a refund waiting for its return group at coordinator, just after a multiple of interval. Its fares are
// sold out, and on shard 0.
func (f *fixture) startGroupedRefund(coordinator keyspace.ShardID, interval time.Duration) (refund *call, transactionID string, fares []string) {
	f.t.Helper()
	fares = f.createFares(1, 0)
	f.queueBuyersOfLastUnit(fares)
	f.RunFor(interval - (f.GetTime()+simcluster.WallClockOrigin)%interval + time.Millisecond)
	transactionID = f.NewTransactionID(coordinator)
	refund = f.client.Commit(transactionID, kv.Add(fares[0], 1))
	f.waitUntil("the refund waits for its group", func() bool { return simulator.GetEngineStatus(f.FindLeader(coordinator)).Counters.GroupedReturns > 0 })
	return refund, transactionID, fares
}

// Rule: a transaction that waits for its return group holds nothing, and a lookup of its ID waits for it.
func TestFareRuleGroupedReturnDelaysNoBuyer(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		runScenario(t, newConfig(3), func(f *fixture) {
			refund, transactionID, fares := f.startGroupedRefund(coordinator, 8*flow.MinGroupInterval)
			lookup := f.client.GetOutcome(transactionID)
			f.requireStatus(f.startCommit(0, kv.AddFirst(fares, -1)), kv.StatusRejected)
			f.requireTrue(!refund.IsDone, "the refund ended before the buyer")
			f.requireStatus(refund, kv.StatusCommitted)
			f.requireStatus(lookup, kv.StatusCommitted)
			f.requireSelection(f.startCommit(0, kv.AddFirst(fares, -1)), 0, fares[0])
		})
	}
}

func TestFareRuleGroupedReturnCommitsOnceAfterItsCoordinatorCrashes(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		refund, _, fares := f.startGroupedRefund(1, 8*flow.MinGroupInterval)
		f.FindLeader(1).Crash()
		f.requireStatus(refund, kv.StatusCommitted)
		f.requireCounter(fares[0], 1)
	})
}

// Rule: the returns that wait for their group leave their coordinator the capacity to admit other transactions.
func TestFareRuleManyGroupedReturnsDelayNoBystander(t *testing.T) {
	c := newDefaultConfig(3)
	c.Cluster.InvariantInterval, c.Cluster.SyncLatency = 50*time.Millisecond, 30*time.Millisecond
	for name, padding := range map[string]struct{ refundCount, byteCount int }{"count": {9000, 0}, "bytes": {900, 10_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnce(t, c, func(f *fixture) {
				wallet := f.createCounter("money/", 1, 0)
				// The interval follows the delay of these votes.
				for range 100 {
					f.commitOperations(0, kv.Add(wallet, 1))
				}
				f.client.Timeout = waitTimeout
				first, _, fares := f.startGroupedRefund(1, 32*flow.MinGroupInterval)
				refunds := []*call{first}
				for range padding.refundCount {
					refunds = append(refunds, f.startCommit(1, kv.Add(fares[0], 1), kv.Put(f.NewKey("note/", 1), make([]byte, padding.byteCount))))
				}
				f.RunFor(500 * time.Millisecond)
				bystander := f.AddClient(0).Commit(f.NewTransactionID(1), kv.Add(wallet, -1))
				f.RunFor(200 * time.Millisecond)
				f.requireTrue(bystander.IsDone && !first.IsDone, "the bystander has ended: %v, and the first refund: %v; expected only the bystander", bystander.IsDone, first.IsDone)
				committedCount := f.countStatus(refunds, kv.StatusCommitted)
				f.requireTrue(committedCount > padding.refundCount/5, "%d of %d refunds committed", committedCount, len(refunds))
				f.requireCounter(fares[0], int64(committedCount))
			})
		})
	}
}

// Rule: where commits are slow, a group goes before the buyers that wait at its start.
func TestFareRuleSlowReturnGroupPrecedesWaitingBuyers(t *testing.T) {
	c := newDefaultConfig(3)
	c.Cluster.SyncLatency = 30 * time.Millisecond
	runOnce(t, c, func(f *fixture) {
		wallet := f.createCounter("money/", 1, 0)
		// The interval follows the delay of these votes.
		for range 100 {
			f.commitOperations(0, kv.Add(wallet, 1))
		}
		f.client.Timeout = waitTimeout
		const interval = 32 * flow.MinGroupInterval
		refund, _, fares := f.startGroupedRefund(0, interval)
		order, lastFare := f.NewKey("order/", 1), fares[0]+"/last"
		f.commitOperations(0, kv.PutCounter(lastFare, 1, 0, 1))
		_, slowVote := f.prepareOnShard0(false, kv.Put(f.NewKey("note/", 0), nil), kv.Put(order, nil))
		// The buyer keeps the first fare exhausted while it waits for the order's row.
		buyer := f.startCommit(0, kv.AddFirst([]string{fares[0], lastFare}, -1), kv.Put(order, nil))
		f.RunFor(interval)
		f.requireTrue(refund.IsDone && !buyer.IsDone, "the refund has ended: %v, and the buyer: %v; expected only the refund", refund.IsDone, buyer.IsDone)
		slowVote.Release()
		f.requireSelection(buyer, 0, fares[0])
	})
}

// Rule: more expiries than may run at once all join a group in turn.
func TestFareRuleGroupedExpiriesAllEnd(t *testing.T) {
	const holdCount, timeout = 2500, 2 * time.Second
	c := newDefaultConfig(3)
	c.Cluster.InvariantInterval = 50 * time.Millisecond
	runOnce(t, c, func(f *fixture) {
		fares, holds := f.createFares(holdCount+1, 0), make([]*call, holdCount)
		for index := range holds {
			holds[index] = f.startCommit(1, kv.AddFirst(fares, -1), kv.Hold(timeout))
		}
		f.requireTrue(f.countStatus(holds, kv.StatusCommitted) == holdCount, "a hold did not commit")
		f.RunFor(timeout / 2)
		f.queueBuyersOfLastUnit(fares)
		f.waitUntil("all holds have expired", func() bool { return f.getStatus(1).Counters.ExpiredHolds == holdCount })
		f.requireTrue(f.getStatus(1).Counters.GroupedReturns >= holdCount/2, "the counters are %+v, expected grouped returns", f.getStatus(1).Counters)
		f.requireCounter(fares[0], holdCount)
	})
}

// Rule: a grouped Transact validates its reads when its group begins.
func TestFareRuleGroupedTransactSeesALaterWrite(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		runScenario(t, newDefaultConfig(3), func(f *fixture) {
			order := f.createCounter("order/", 2, 1)
			first, _, fares := f.startGroupedRefund(coordinator, 8*flow.MinGroupInterval)
			refund := f.client.Transact(f.NewTransactionID(coordinator), simulator.Transaction{Rounds: [][]string{{order}}, Decide: func(rows []kv.Row) []kv.Operation {
				return []kv.Operation{kv.Add(fares[0], rows[0].Counter)}
			}})
			f.waitUntil("the Transact waits for its group", func() bool { return f.getStatus(coordinator).Counters.GroupedReturns > 1 })
			f.commitOperations(2, kv.Add(order, 1))
			f.requireTrue(f.countStatus([]*call{first, refund}, kv.StatusCommitted) == 2, "the outcomes are %+v and %+v", first.Outcome, refund.Outcome)
			f.requireCounter(fares[0], 1+2)
		})
	}
}

// Rule: a Transact with advisory locks joins no group, because it would keep its rows from the others, and then wait for its own locks.
func TestFareRuleLockingTransactIsNotGrouped(t *testing.T) {
	c := newDefaultConfig(3)
	c.Transaction.Concurrency = env.ConcurrencyLocking
	for coordinator := range keyspace.ShardID(2) {
		runScenario(t, c, func(f *fixture) {
			first, _, fares := f.startGroupedRefund(coordinator, 8*flow.MinGroupInterval)
			f.requireStatus(f.client.Transact(f.NewTransactionID(coordinator), simulator.Transaction{
				Rounds: [][]string{{f.NewKey("order/", 2)}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(fares[0], 1)} },
			}), kv.StatusCommitted)
			f.requireStatus(first, kv.StatusCommitted)
			var groupedCount uint64
			for shard := range keyspace.ShardID(3) {
				groupedCount += f.getStatus(shard).Counters.GroupedReturns
			}
			f.requireTrue(groupedCount == 1, "%d returns have waited for a group, expected only the first", groupedCount)
		})
	}
}
