package rail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// ErrHoldNotFound reports an ID under which no call of Service.Hold has committed.
var ErrHoldNotFound = errors.New("hold not found")

// Hold takes the seats of order for timeout, and stores the order as the cart of holdID, which is its
// transaction ID. It is rejected with kv.FailureBelowMinimum and the row's key if a leg is sold out, and with
// kv.FailureNoCandidate if a SeatLeg is. Order.Assign with the outcome's Selections gives the seats and the price.
func (s Service) Hold(ctx context.Context, holdID string, order Order, timeout time.Duration) (kv.Outcome, error) {
	if err := order.Validate(); err != nil {
		return kv.Outcome{}, err
	}
	cart := kv.Put(FormatCartKey(holdID), appendOrder(nil, &order, 0))
	cart.StoresSelections = !order.IsAssigned()
	return s.Client.Commit(ctx, holdID, new(Builder).BuildOrderHold(&order, timeout, cart)...)
}

// GetCart returns the order that Hold stored, with its seats and fares assigned, whether or not the hold has ended, or ErrHoldNotFound.
func (s Service) GetCart(ctx context.Context, holdID string) (Order, error) {
	if err := kv.ValidateTransactionID(holdID); err != nil {
		return Order{}, err
	}
	result, err := s.Client.Read(ctx, FormatCartKey(holdID))
	switch {
	case err != nil:
		return Order{}, err
	case !result.Rows[0].Exists():
		return Order{}, cmp.Or(kv.ValidateUnusedTransactionID(holdID), fmt.Errorf("%w: %q", ErrHoldNotFound, holdID))
	}
	return ParseOrder(result.Rows[0].Value)
}

// Confirm buys the cart of a hold, and stores it with transactionID as its order ID. It is rejected with
// kv.FailureHoldExpired, kv.FailureHoldReleased or kv.FailureHoldConfirmed if the hold has ended, and with
// kv.FailureBelowMinimum if the wallet cannot pay, which leaves the hold active.
func (s Service) Confirm(ctx context.Context, transactionID, holdID string) (kv.Outcome, error) {
	order, err := s.GetCart(ctx, holdID)
	if err != nil {
		return s.confirmWithoutCart(ctx, transactionID, holdID, err)
	}
	outcome, err := s.commitConfirmation(ctx, transactionID, holdID, &order)
	if outcome.Status != kv.StatusRejected || outcome.Failure.Reason.IsHoldReason() {
		return outcome, err
	}
	return s.preferHoldFailure(ctx, holdID, outcome)
}

func (s Service) commitConfirmation(ctx context.Context, transactionID, holdID string, order *Order) (kv.Outcome, error) {
	return s.Client.Commit(ctx, transactionID, new(Builder).BuildConfirmation(transactionID, holdID, order, s.OrderBytes)...)
}

// confirmWithoutCart returns cartErr only if transactionID has no outcome. The cart may have been deleted after a confirmation.
func (s Service) confirmWithoutCart(ctx context.Context, transactionID, holdID string, cartErr error) (kv.Outcome, error) {
	// Unlike GetOutcome, Transact honors client.CallOptions.WasUnknown. No transaction commits with this fingerprint.
	outcome, err := s.Client.Transact(ctx, transactionID, func(txn *client.Txn) error {
		txn.SetFingerprint("confirm without a cart")
		return cartErr
	})
	mismatch, isRecorded := errors.AsType[*client.MismatchError](err)
	if !isRecorded {
		return outcome, err
	}
	if recorded := mismatch.Outcome; recorded.Status == kv.StatusRejected {
		return s.preferHoldFailure(ctx, holdID, recorded)
	}
	// The stored order yields the operations of the first request, so the cluster can tell a retry from a reused ID.
	state, err := s.GetOrder(ctx, transactionID)
	switch {
	case errors.Is(err, ErrOrderNotFound):
		return s.confirmWithoutOrder(ctx, holdID, mismatch)
	case err != nil:
		return kv.Outcome{Status: kv.StatusUnknown}, err
	}
	return s.commitConfirmation(ctx, transactionID, holdID, &state.Order)
}

// confirmWithoutOrder answers for an ID whose order is absent, or has been deleted. Its commit counts as the
// confirmation if the hold is confirmed, since no row is left that could show otherwise.
func (s Service) confirmWithoutOrder(ctx context.Context, holdID string, mismatch *client.MismatchError) (kv.Outcome, error) {
	lookup, err := s.Client.GetOutcome(ctx, holdID)
	switch recorded := mismatch.Outcome; {
	case err != nil:
		return kv.Outcome{Status: kv.StatusUnknown}, err
	case recorded.Status == kv.StatusCommitted && lookup.Hold != nil && lookup.Hold.State == kv.HoldConfirmed:
		recorded.IsDuplicate = true
		return recorded, nil
	}
	return kv.Outcome{}, mismatch
}

var holdEndReasons = map[kv.HoldState]kv.FailureReason{
	kv.HoldConfirmed: kv.FailureHoldConfirmed, kv.HoldReleased: kv.FailureHoldReleased, kv.HoldExpired: kv.FailureHoldExpired,
}

// preferHoldFailure replaces the failure of a rejected confirmation if the hold has ended. The cluster names any one
// failure, and "insufficient funds" would hide that another payment has bought the cart.
func (s Service) preferHoldFailure(ctx context.Context, holdID string, rejection kv.Outcome) (kv.Outcome, error) {
	lookup, err := s.Client.GetOutcome(ctx, holdID)
	switch {
	case errors.Is(err, client.ErrIDExpired):
	case err != nil || lookup.Hold != nil && lookup.Hold.State == kv.HoldEnding:
		return kv.Outcome{Status: kv.StatusUnknown}, err
	case lookup.Hold != nil && lookup.Hold.State.IsFinal():
		rejection.Failure = kv.Failure{Reason: holdEndReasons[lookup.Hold.State], Key: holdID}
	}
	return rejection, nil
}

// Extend makes a hold expire after timeout from now, under the same ID. It is rejected if the hold has ended.
func (s Service) Extend(ctx context.Context, transactionID, holdID string, timeout time.Duration) (kv.Outcome, error) {
	return s.Client.Commit(ctx, transactionID, kv.ExtendHold(holdID, timeout))
}

// Release returns the seats of a hold before its timeout. It is rejected if the hold has ended.
func (s Service) Release(ctx context.Context, transactionID, holdID string) (kv.Outcome, error) {
	return s.Client.Commit(ctx, transactionID, new(Builder).BuildRelease(holdID)...)
}
