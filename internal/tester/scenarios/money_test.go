package scenarios

import (
	"errors"
	"math"
	"testing"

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
					f.requireStatus(sale.start(f.client), kv.StatusCommitted)
					calls := []*call{refund.start(f.AddClient(0), f.NewTransactionID(1), sale), refund.start(f.AddClient(0), f.NewTransactionID(2), sale)}
					committedCount := f.countStatus(calls, kv.StatusCommitted)
					f.require(committedCount == 1, "%d of 2 refunds committed", committedCount)
					f.requireCounter(wallet, ampleBalance-price+refund.expectedAmount)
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
				counter, witness := f.createCounter("counter/", 0, math.MaxInt64-10), f.createCounter("counter/", 2, 0)
				startAdditions := func(additions ...kv.Operation) *call {
					return f.client.Commit(f.NewTransactionID(coordinator), append(additions, kv.Add(witness, 1))...)
				}
				calls := []*call{startAdditions(kv.Add(counter, 6)), startAdditions(kv.Add(counter, 6))}
				committedCount, rejectedCount := f.countStatus(calls, kv.StatusCommitted), f.countStatus(calls, kv.StatusRejected)
				f.require(committedCount == 1 && rejectedCount == 1, "%d additions committed and %d were rejected, expected 1 and 1", committedCount, rejectedCount)

				negative := f.NewKey("counter/", 0)
				f.commit(0, kv.PutCounter(negative, -1, math.MinInt64, math.MaxInt64))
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
				f.requireCounter(witness, 1)
			})
		})
	}
	t.Run("negative quantity", func(t *testing.T) {
		order := rail.Order{WalletKey: rail.FormatWalletKey(0), Amount: price, Legs: []rail.Leg{{StockKey: rail.FormatStockKey(0, 0), SeatCount: -1}}}
		if err := order.Validate(); !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("validation of %+v returned %v, expected %v", order, err, kv.ErrInvalid)
		}
	})
}
