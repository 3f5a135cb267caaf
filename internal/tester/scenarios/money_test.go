package scenarios

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// Two refunds of one order run at once, with different IDs and coordinators.
func TestCase15DoubleRefund(t *testing.T) {
	const partialAmount = 60
	refunds := []struct {
		name                         string
		expectedAmount, expectedSeat int64
		start                        func(client *simulator.Client, id string, sale *purchase) *call
	}{
		{"partial, guarded by a bound", partialAmount, 0, func(client *simulator.Client, id string, sale *purchase) *call {
			return client.Commit(id, new(rail.Builder).BuildPartialRefund(sale.id, &sale.order, partialAmount)...)
		}},
		{"partial, guarded by a read", partialAmount, 0, func(client *simulator.Client, id string, sale *purchase) *call {
			key := rail.FormatRefundKey(sale.id)
			return client.Transact(id, simulator.Transaction{Rounds: [][]string{{key}}, Decide: func(rows []kv.Row) []kv.Operation {
				if rows[0].Counter+partialAmount > price {
					return nil
				}
				return []kv.Operation{kv.PutCounter(key, rows[0].Counter+partialAmount, 0, math.MaxInt64), kv.Add(sale.order.WalletKey, partialAmount)}
			}})
		}},
		{"cancellation", price, 1, func(client *simulator.Client, id string, sale *purchase) *call {
			return client.Commit(id, new(rail.Builder).BuildRefund(sale.id, &sale.order, 0)...)
		}},
	}
	for _, mode := range []txn.ConcurrencyMode{txn.ConcurrencyAdaptive, txn.ConcurrencyOptimistic, txn.ConcurrencyLocking} {
		for _, refund := range refunds {
			t.Run(string(mode)+" "+refund.name, func(t *testing.T) {
				c := newConfig(3)
				c.Transaction.Concurrency = mode
				runScenario(t, c, func(f *fixture) {
					seat, wallet := f.createStock(1, 1), f.createWallet(2)
					sale := newPurchase(f.NewTransactionID(0), wallet, seat)
					f.requireStatus(sale.startCommit(f.client), kv.StatusCommitted)
					calls := []*call{refund.start(f.AddClient(0), f.NewTransactionID(1), sale), refund.start(f.AddClient(0), f.NewTransactionID(2), sale)}
					committedCount := f.countStatus(calls, kv.StatusCommitted)
					f.requireTrue(committedCount == 1, "%d of 2 refunds committed", committedCount)
					f.requireCounter(wallet, initialBalance-price+refund.expectedAmount)
					f.requireCounter(seat, refund.expectedSeat)
				})
			})
		}
	}
}

// Additions near the limits of int64, on the coordinator's shard and on a participant's.
func TestCase16DeltaOverflow(t *testing.T) {
	for name, coordinator := range map[string]keyspace.ShardID{"local": 0, "remote": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				counter, remoteCounter := f.createCounter("counter/", 0, math.MaxInt64-10), f.createCounter("counter/", 2, 0)
				startAdditions := func(additions ...kv.Operation) *call {
					return f.client.Commit(f.NewTransactionID(coordinator), append(additions, kv.Add(remoteCounter, 1))...)
				}
				calls := []*call{startAdditions(kv.Add(counter, 6)), startAdditions(kv.Add(counter, 6))}
				committedCount, rejectedCount := f.countStatus(calls, kv.StatusCommitted), f.countStatus(calls, kv.StatusRejected)
				f.requireTrue(committedCount == 1 && rejectedCount == 1, "%d additions committed and %d were rejected, expected 1 and 1", committedCount, rejectedCount)

				negative := f.NewKey("counter/", 0)
				f.commitOperations(0, kv.PutCounter(negative, -1, math.MinInt64, math.MaxInt64))
				for _, additions := range [][]kv.Operation{
					{kv.Add(counter, math.MinInt64)},
					{kv.Add(negative, math.MinInt64)},
					// These sum to 0 modulo 2^64.
					{kv.Add(negative, math.MaxInt64), kv.Add(negative, math.MaxInt64), kv.Add(negative, 2)},
				} {
					f.requireStatus(startAdditions(additions...), kv.StatusRejected)
				}
				f.requireCounter(counter, math.MaxInt64-4)
				f.requireCounter(negative, -1)
				f.requireCounter(remoteCounter, 1)
			})
		})
	}
}

// Both additions are on one shard and arrive together, so that the leader evaluates them for one batch.
func TestCase16OverflowWithinOneBatch(t *testing.T) {
	runScenario(t, newConfig(1), func(f *fixture) {
		counter, leader := f.createCounter("counter/", 0, math.MaxInt64-10), f.FindLeader(0)
		f.RunFor(100 * time.Millisecond)
		initialBatchCount := simulator.GetEngineStatus(leader).Counters.Batches
		leader.Pause()
		calls := []*call{f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 6)), f.client.Commit(f.NewTransactionID(0), kv.Add(counter, 6))}
		f.RunFor(5 * time.Millisecond)
		leader.Resume()
		f.requireStatus(calls[0], kv.StatusCommitted)
		failure := f.requireStatus(calls[1], kv.StatusRejected).Failure
		f.requireTrue(failure.Reason == kv.FailureAboveMaximum, "the second addition failed with %+v, expected %v", failure, kv.FailureAboveMaximum)
		batchCount := simulator.GetEngineStatus(leader).Counters.Batches - initialBatchCount
		f.requireTrue(batchCount == 1, "the additions took %d batches, expected 1", batchCount)
		f.requireCounter(counter, math.MaxInt64-4)
	})
}

// A caller of rail.Builder skips Order.Validate, so the bounds in the store must stop these purchases.
func TestCase16NegativePurchaseIsRejectedByTheStore(t *testing.T) {
	const capacity = 10
	for _, invalid := range []struct{ seatCount, amount int64 }{{-1, price}, {math.MinInt64, price}, {1, math.MinInt64}} {
		t.Run(fmt.Sprintf("%d seats for %d", invalid.seatCount, invalid.amount), func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				stock, wallet, transactionID := f.createStock(1, capacity), f.createWallet(2), f.NewTransactionID(0)
				f.commitOperations(1, kv.PutCounter(stock, capacity, 0, capacity))
				order := rail.Order{WalletKey: wallet, Amount: invalid.amount, Legs: []rail.Leg{{StockKey: stock, SeatCount: invalid.seatCount}}}
				err := order.Validate()
				f.requireTrue(errors.Is(err, kv.ErrInvalid), "validation of %+v returned %v, expected %v", order, err, kv.ErrInvalid)
				f.requireStatus(f.client.Commit(transactionID, new(rail.Builder).BuildPurchase(transactionID, &order, 0)...), kv.StatusRejected)
				f.requireCounter(stock, capacity)
				f.requireCounter(wallet, initialBalance)
				read := f.client.Read(rail.FormatOrderKey(transactionID))
				f.AwaitCalls(read)
				f.requireTrue(read.Err == nil && !read.Rows[0].Exists(), "read of the order returned %+v with error %v, expected no row", read.Rows, read.Err)
			})
		})
	}
}
