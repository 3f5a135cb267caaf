package rail_test

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/client"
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

func TestAbsentRejectedAndRepeatedOrdersConserveTotals(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	for _, mode := range []rail.Mode{rail.ModeDelta, rail.ModeReadThenDelta, rail.ModeReadModifyWrite} {
		t.Run(mode.String(), func(t *testing.T) { testOrderStates(t, rail.Service{Client: c, Mode: mode}) })
	}
}

func testOrderStates(t *testing.T, s rail.Service) {
	ctx, prefix := t.Context(), s.Mode.String()+"-"
	stock, wallet := rail.FormatStockKey(int(s.Mode), 0), rail.FormatWalletKey(int(s.Mode))
	clienttest.Commit(t, s.Client, kv.PutCounter(stock, 10, 0, 100), kv.PutCounter(wallet, 1000, 0, math.MaxInt64))
	newOrder := func(amount int64) rail.Order {
		return rail.Order{WalletKey: wallet, Amount: amount, Legs: []rail.Leg{{StockKey: stock, SeatCount: 2}}}
	}
	// expectResult returns a function that compares the results of a call with a pattern.
	expectResult := func(expectedPattern string) func(kv.Outcome, error) {
		return func(outcome kv.Outcome, err error) {
			t.Helper()
			actual := fmt.Sprintf("%v duplicate=%t %v error=%v", outcome.Status, outcome.IsDuplicate, outcome.Failure.Reason, err)
			if !regexp.MustCompile(expectedPattern).MatchString(actual) {
				t.Errorf("result is %q, expected a match of %q", actual, expectedPattern)
			}
		}
	}
	const executed, duplicate, mismatch = "committed duplicate=false", "committed duplicate=true", "already used"
	bought := prefix + "bought"
	expectResult(executed)(s.Purchase(ctx, bought, newOrder(600)))
	expectResult(duplicate)(s.Purchase(ctx, bought, newOrder(600)))
	expectResult(mismatch)(s.Purchase(ctx, bought, newOrder(1)))
	expectResult("below_minimum")(s.Purchase(ctx, prefix+"rejected", newOrder(600)))
	expectResult("aborted")(s.Client.ResolveOutcome(ctx, prefix+"aborted"))
	expectResult("aborted")(s.Purchase(ctx, prefix+"aborted", newOrder(1)))
	for _, orderID := range []string{prefix + "absent", prefix + "rejected", prefix + "aborted"} {
		order := newOrder(600)
		expectResult("order not found")(s.Refund(ctx, "cancel-"+orderID, orderID))
		expectResult("order not found")(s.RefundPartially(ctx, "refund-"+orderID, orderID, 1))
		expectResult("row_absent")(s.Client.Commit(ctx, "built-"+orderID, new(rail.Builder).BuildRefund(orderID, &order, 0)...))
	}
	expectResult("whitespace")(s.Refund(ctx, prefix+"padded", bought+" "))
	expectResult(executed)(s.RefundPartially(ctx, prefix+"partial", bought, 100))
	expectResult(duplicate)(s.RefundPartially(ctx, prefix+"partial", bought, 100))
	expectResult(mismatch)(s.RefundPartially(ctx, prefix+"partial", bought, 200))
	expectResult(mismatch)(s.Refund(ctx, prefix+"partial", bought))
	clienttest.RequireCounter(t, s.Client, wallet, 500)
	expectResult(executed)(s.Refund(ctx, prefix+"cancel", bought))
	expectResult(duplicate)(s.Refund(ctx, prefix+"cancel", bought))
	expectResult(mismatch)(s.Refund(ctx, prefix+"cancel", prefix+"absent"))
	expectResult("row_exists")(s.Refund(ctx, prefix+"second-cancel", bought))
	expectResult(duplicate)(s.Purchase(ctx, bought, newOrder(600)))
	clienttest.RequireCounter(t, s.Client, wallet, 1000)
	clienttest.RequireCounter(t, s.Client, stock, 10)
}

func TestRetryInAnotherModeIsADuplicate(t *testing.T) {
	c, stock := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path), rail.FormatStockKey(0, 0)
	clienttest.Commit(t, c, kv.PutCounter(stock, 0, 0, math.MaxInt64))
	modes := []rail.Mode{rail.ModeDelta, rail.ModeReadThenDelta, rail.ModeReadModifyWrite}
	for _, firstMode := range modes {
		for index, mode := range append([]rail.Mode{firstMode}, modes...) {
			s := rail.Service{Client: c, Mode: mode}
			if outcome, err := s.Restock(t.Context(), firstMode.String(), rail.Leg{StockKey: stock, SeatCount: 100}); outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != (index > 0) {
				t.Errorf("call %d, in %v after %v: outcome %+v and error %v, expected a commit", index, mode, firstMode, outcome, err)
			}
			_, err := s.Restock(t.Context(), firstMode.String(), rail.Leg{StockKey: stock, SeatCount: 101})
			if _, isMismatch := errors.AsType[*client.MismatchError](err); !isMismatch {
				t.Errorf("another count in %v after %v: error %v, expected a mismatch", mode, firstMode, err)
			}
		}
	}
	clienttest.RequireCounter(t, c, stock, 300)
}
