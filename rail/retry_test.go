package rail_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// repeatCount makes each shard the coordinator of some repetition, with a probability above 0.9999.
const repeatCount = 30

func TestRepeatedSteps(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	s := rail.Service{Client: c, OrderBytes: 200}
	for name, run := range map[string]func(*testing.T, rail.Service, rail.Order){
		"refund": testRepeatedRefund, "ended-hold": testConfirmationOfEndedHold, "deleted-cart": testConfirmationOfDeletedCart,
	} {
		order := rail.Order{WalletKey: "w/" + name, Amount: 100, Legs: []rail.Leg{{StockKey: "s/" + name, SeatCount: 2}}}
		clienttest.Commit(t, c, kv.PutCounter(order.Legs[0].StockKey, 100, 0, 100), kv.PutCounter(order.WalletKey, 100, 0, math.MaxInt64))
		t.Run(name, func(t *testing.T) { run(t, s, order) })
	}
}

// expectResult returns a function that checks the status and the failure reason of a call.
func expectResult(t *testing.T, status kv.Status, reason kv.FailureReason) func(kv.Outcome, error) {
	return func(outcome kv.Outcome, err error) {
		t.Helper()
		if outcome.Status != status || outcome.Failure.Reason != reason || err != nil {
			t.Fatalf("outcome %+v and error %v, expected %v with the reason %v", outcome, err, status, reason)
		}
	}
}

// The seats of a second refund would also exceed the stock's maximum.
func testRepeatedRefund(t *testing.T, s rail.Service, order rail.Order) {
	for range repeatCount {
		orderID := client.NewTransactionID()
		expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Purchase(t.Context(), orderID, order))
		expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Refund(t.Context(), client.NewTransactionID(), orderID))
		expectResult(t, kv.StatusRejected, kv.FailureRowExists)(s.Refund(t.Context(), client.NewTransactionID(), orderID))
	}
}

func testConfirmationOfEndedHold(t *testing.T, s rail.Service, order rail.Order) {
	order.Amount++
	for range repeatCount {
		holdID := client.NewTransactionID()
		expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Hold(t.Context(), holdID, order, time.Hour))
		expectResult(t, kv.StatusRejected, kv.FailureBelowMinimum)(s.Confirm(t.Context(), client.NewTransactionID(), holdID))
		expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Release(t.Context(), client.NewTransactionID(), holdID))
		expectResult(t, kv.StatusRejected, kv.FailureHoldReleased)(s.Confirm(t.Context(), client.NewTransactionID(), holdID))
	}
}

func testConfirmationOfDeletedCart(t *testing.T, s rail.Service, order rail.Order) {
	ctx := t.Context()
	expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Hold(ctx, "cart", order, time.Hour))
	expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Confirm(ctx, "payment", "cart"))
	clienttest.Commit(t, s.Client, kv.Delete(rail.FormatCartKey("cart")))
	expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Confirm(ctx, "payment", "cart"))

	_, err := s.Confirm(ctx, "payment", "another cart")
	if _, isMismatch := errors.AsType[*client.MismatchError](err); !isMismatch {
		t.Errorf("with a reused ID, the error is %v, expected a *MismatchError", err)
	}
	clienttest.Commit(t, s.Client, kv.Delete(rail.FormatOrderKey("payment")))
	expectResult(t, kv.StatusCommitted, kv.FailureNone)(s.Confirm(ctx, "payment", "cart"))
	_, err = s.Confirm(ctx, "payment", "another cart")
	if _, isMismatch := errors.AsType[*client.MismatchError](err); !isMismatch {
		t.Errorf("with a reused ID whose order is deleted, the error is %v, expected a *MismatchError", err)
	}
	if _, err := s.Confirm(ctx, "another payment", "cart"); !errors.Is(err, rail.ErrHoldNotFound) {
		t.Errorf("with an unused ID, the error is %v, expected ErrHoldNotFound", err)
	}
	s.Client = s.Client.WithOptions(client.CallOptions{WasUnknown: true})
	if _, err := s.Confirm(ctx, "another payment", "cart"); !errors.Is(err, rail.ErrHoldNotFound) {
		t.Errorf("with WasUnknown, the error is %v, expected ErrHoldNotFound", err)
	}
	expectResult(t, kv.StatusAborted, kv.FailureNone)(s.Client.GetOutcome(ctx, "another payment"))
}
