package rail_test

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// raceForCart sends each step of a checkout twice, all at once, and returns the number of confirmations that committed.
func raceForCart(t *testing.T, s rail.Service, order rail.Order, timeout time.Duration) (confirmedCount int64) {
	ctx, holdID := t.Context(), client.NewTransactionID()
	if outcome, err := s.Hold(ctx, holdID, order, timeout); outcome.Status != kv.StatusCommitted {
		t.Fatalf("hold: outcome %+v, error %v", outcome, err)
	}
	confirmCart := func(id string) (kv.Outcome, error) { return s.Confirm(ctx, id, holdID) }
	var calls sync.WaitGroup
	for label, runStep := range map[string]func(id string) (kv.Outcome, error){
		"card-1": confirmCart, "card-2": confirmCart,
		"release":  func(id string) (kv.Outcome, error) { return s.Release(ctx, id, holdID) },
		"extend":   func(id string) (kv.Outcome, error) { return s.Extend(ctx, id, holdID, timeout) },
		"purchase": func(id string) (kv.Outcome, error) { return s.Purchase(ctx, id, order) },
	} {
		for range 2 {
			calls.Go(func() {
				outcome, err := runStep(client.DeriveTransactionID(holdID, label))
				if outcome.Status != kv.StatusCommitted && !outcome.Failure.Reason.IsHoldReason() {
					t.Errorf("%s: outcome %+v, error %v", label, outcome, err)
				}
			})
		}
	}
	calls.Wait()
	for _, label := range []string{"card-1", "card-2"} {
		if _, err := s.GetOrder(ctx, client.DeriveTransactionID(holdID, label)); err == nil {
			confirmedCount++
		}
	}
	outcome, err := s.Client.GetOutcome(ctx, holdID)
	if err != nil || !outcome.Hold.State.IsFinal() || confirmedCount > 1 || (outcome.Hold.State == kv.HoldConfirmed) != (confirmedCount == 1) {
		t.Fatalf("the cart has %d orders, and its hold is %+v with error %v", confirmedCount, outcome.Hold, err)
	}
	return confirmedCount
}

// The purchases overwrite the counters while the holds are active.
func TestRacingAndRepeatedCheckoutStepsConserveTotals(t *testing.T) {
	const cartCount, seatCount, balance = 24, 1000, 100_000
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("s/1/0", seatCount, 0, seatCount), kv.PutCounter("w/a", balance, 0, math.MaxInt64))
	order := rail.Order{WalletKey: "w/a", Amount: 100, Legs: []rail.Leg{{StockKey: "s/1/0", SeatCount: 2}}}
	orderCount := int64(cartCount)
	for index := range cartCount {
		orderCount += raceForCart(t, rail.Service{Client: c, Mode: rail.ModeReadModifyWrite}, order, time.Duration(1+index)*time.Millisecond)
	}
	clienttest.RequireCounter(t, c, "s/1/0", seatCount-2*orderCount)
	clienttest.RequireCounter(t, c, "w/a", balance-100*orderCount)
}
