package rail_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

func TestAssignedSeatsAreSoldHeldAndRefunded(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	ctx, s := t.Context(), rail.Service{Client: c}
	coaches, wallet := []string{rail.FormatCoachKey(1, 0, 0), rail.FormatCoachKey(1, 0, 1)}, rail.FormatWalletKey(1)
	fares := []rail.Fare{{Key: rail.FormatFareKey(1, 0, 0), Price: 10}, {Key: rail.FormatFareKey(1, 0, 1), Price: 50}}
	clienttest.Commit(t, c, kv.PutCounter(wallet, 10000, 0, math.MaxInt64), kv.PutCounter(fares[0].Key, 1, 0, 9), kv.PutCounter(fares[1].Key, 9, 0, 9))
	for _, key := range coaches {
		requireCommits(t, "open-"+key, 2, 1, func(id string) (kv.Outcome, error) { return s.OpenCoach(ctx, id, key, 5, 10) })
	}
	initialTotals, err := s.ComputeTotals(ctx)
	if err != nil || initialTotals.SeatCount != 2*5*16+10 {
		t.Fatalf("initial totals are %+v with error %v", initialTotals, err)
	}
	requireTotals := func() {
		t.Helper()
		if totals, err := s.ComputeTotals(ctx); err != nil || totals.SeatCount != initialTotals.SeatCount || totals.Money != initialTotals.Money {
			t.Fatalf("totals are %+v with error %v, expected %+v", totals, err, initialTotals)
		}
	}
	leg := rail.SeatLeg{CoachKeys: coaches, SegmentCount: 10, FromStop: 3, ToStop: 7, SeatCount: 2}
	order, orderID := rail.Order{WalletKey: wallet, Amount: 100, SeatLegs: []rail.SeatLeg{leg}}, t.Name()+"-first-0"
	requireCommits(t, "first", 1, 1, func(id string) (kv.Outcome, error) { return s.Purchase(ctx, id, order) })
	if state, err := s.GetOrder(ctx, orderID); err != nil || !slices.Equal(state.SeatLegs[0].Seats, []int{0, 1}) {
		t.Fatalf("order is %+v with error %v, expected seats 0 and 1", state, err)
	}
	// The row must suffice, because outcome_retention deletes the outcome.
	if result, err := c.Read(ctx, rail.FormatOrderKey(orderID)); err != nil {
		t.Fatal(err)
	} else if stored, err := rail.ParseOrder(result.Rows[0].Value); err != nil || !slices.Equal(stored.SeatLegs[0].Seats, []int{0, 1}) {
		t.Fatalf("the order's row is %q with error %v, expected seats 0 and 1", result.Rows[0].Value, err)
	}
	requireCommits(t, "rush", 10, 3, func(id string) (kv.Outcome, error) { return s.Purchase(ctx, id, order) })
	requireCommits(t, "refund", 2, 1, func(id string) (kv.Outcome, error) { return s.Refund(ctx, id, orderID) })
	requireTotals()

	order.SeatLegs[0].Fares = fares
	requireCommits(t, "hold", 1, 1, func(id string) (kv.Outcome, error) { return s.Hold(ctx, id, order, time.Hour) })
	holdID := t.Name() + "-hold-0"
	if cart, err := s.GetCart(ctx, holdID); err != nil || cart.Amount != 200 || !slices.Equal(cart.SeatLegs[0].Seats, []int{0, 1}) {
		t.Fatalf("cart is %+v with error %v, expected the refunded seats at the second fare", cart, err)
	}
	requireTotals()
	for range 2 {
		requireCommits(t, "confirm", 1, 1, func(id string) (kv.Outcome, error) { return s.Confirm(ctx, id, holdID) })
	}
	clienttest.RequireCounter(t, c, wallet, 10000-3*100-200)
	requireCommits(t, "second-refund", 2, 1, func(id string) (kv.Outcome, error) { return s.Refund(ctx, id, t.Name()+"-confirm-0") })
	clienttest.RequireCounter(t, c, fares[1].Key, 9)
	requireTotals()
	if result, err := c.Read(ctx, coaches[0]); err != nil || !slices.Equal(leg.ListFreeSeats(result.Rows[0].Value), []int{0, 1, 4}) {
		t.Errorf("first coach is %+v with error %v, expected the free seats 0, 1 and 4", result.Rows, err)
	}
}
