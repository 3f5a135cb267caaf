package rail_test

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// requireCommits runs callCount calls at once, of which expectedCount must commit and the rest be rejected.
func requireCommits(t *testing.T, name string, callCount int, expectedCount int64, call func(transactionID string) (kv.Outcome, error)) {
	t.Helper()
	var calls sync.WaitGroup
	var committedCount atomic.Int64
	for index := range callCount {
		calls.Go(func() {
			if outcome, err := call(fmt.Sprintf("%s-%s-%d", t.Name(), name, index)); outcome.Status == kv.StatusCommitted {
				committedCount.Add(1)
			} else if outcome.Status != kv.StatusRejected {
				t.Errorf("%s %d: outcome %+v, error %v", name, index, outcome, err)
			}
		})
	}
	if calls.Wait(); committedCount.Load() != expectedCount {
		t.Fatalf("%s: %d of %d calls committed, expected %d", name, committedCount.Load(), callCount, expectedCount)
	}
}

func TestSellOutAndDoubleRefundInEveryMode(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	for _, mode := range []rail.Mode{rail.ModeDelta, rail.ModeReadThenDelta, rail.ModeReadModifyWrite} {
		t.Run(mode.String(), func(t *testing.T) {
			ctx, s := t.Context(), rail.Service{Client: c, Mode: mode}
			stock, wallet, route := rail.FormatStockKey(int(mode), 0), rail.FormatWalletKey(int(mode)), rail.FormatRouteKey(int(mode))
			clienttest.Commit(t, c, kv.PutCounter(stock, 0, 0, math.MaxInt64), kv.PutCounter(route, 0, 0, math.MaxInt64))
			order := rail.Order{WalletKey: wallet, Amount: 100, RouteKey: route, Legs: []rail.Leg{{StockKey: stock, SeatCount: 2}}}
			orderID, otherWallet := t.Name()+"-order-0", wallet+"-other"

			requireCommits(t, "open", 2, 1, func(id string) (kv.Outcome, error) { return s.OpenWallet(ctx, id, wallet) })
			requireCommits(t, "open-other", 1, 1, func(id string) (kv.Outcome, error) { return s.OpenWallet(ctx, id, otherWallet) })
			requireCommits(t, "top-up", 2, 2, func(id string) (kv.Outcome, error) { return s.TopUp(ctx, id, otherWallet, 5000) })
			requireCommits(t, "transfer", 3, 2, func(id string) (kv.Outcome, error) { return s.Transfer(ctx, id, otherWallet, wallet, 5000) })
			requireCommits(t, "restock", 10, 10, func(id string) (kv.Outcome, error) { return s.Restock(ctx, id, order.Legs...) })
			requireCommits(t, "order", 1, 1, func(id string) (kv.Outcome, error) { return s.Purchase(ctx, id, order) })
			requireCommits(t, "purchase", 30, 9, func(id string) (kv.Outcome, error) { return s.Purchase(ctx, id, order) })
			requireCommits(t, "partial", 2, 1, func(id string) (kv.Outcome, error) { return s.RefundPartially(ctx, id, orderID, 60) })
			requireCommits(t, "refund", 2, 1, func(id string) (kv.Outcome, error) { return s.Refund(ctx, id, orderID) })
			requireCommits(t, "late-partial", 1, 0, func(id string) (kv.Outcome, error) { return s.RefundPartially(ctx, id, orderID, 1) })

			clienttest.RequireCounter(t, c, stock, 2)
			clienttest.RequireCounter(t, c, route, 18)
			clienttest.RequireCounter(t, c, wallet, 10000-9*100)
			if state, err := s.GetOrder(ctx, orderID); err != nil || !state.IsCancelled || state.RefundedAmount != 100 {
				t.Errorf("order %+v, error %v; expected a cancelled order with 100 refunded", state, err)
			}
			if _, err := s.Refund(ctx, t.Name()+"-absent", "absent"); !errors.Is(err, rail.ErrOrderNotFound) {
				t.Errorf("error %v, expected ErrOrderNotFound", err)
			}
		})
	}
}
