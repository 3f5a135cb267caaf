package rail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// ErrHoldNotFound reports an ID under which no call of Service.Hold has committed.
var ErrHoldNotFound = errors.New("hold not found")

// Hold takes the seats of order for timeout, and stores the order as the cart of holdID, which is its
// transaction ID. It is rejected with kv.FailureBelowMinimum and the row's key if a leg is sold out.
func (s Service) Hold(ctx context.Context, holdID string, order Order, timeout time.Duration) (kv.Outcome, error) {
	if err := order.Validate(); err != nil {
		return kv.Outcome{}, err
	}
	cart := kv.Put(FormatCartKey(holdID), appendOrder(nil, &order, 0))
	return s.Client.Commit(ctx, holdID, append(new(Builder).BuildHold(order.Legs, timeout), cart)...)
}

// GetCart returns the order that Hold stored, whether or not the hold has ended, or ErrHoldNotFound.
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
		return kv.Outcome{}, err
	}
	return s.Client.Commit(ctx, transactionID, new(Builder).BuildConfirmation(transactionID, holdID, &order, s.OrderBytes)...)
}

// Extend makes a hold expire after timeout from now, under the same ID. It is rejected if the hold has ended.
func (s Service) Extend(ctx context.Context, transactionID, holdID string, timeout time.Duration) (kv.Outcome, error) {
	return s.Client.Commit(ctx, transactionID, kv.ExtendHold(holdID, timeout))
}

// Release returns the seats of a hold before its timeout. It is rejected if the hold has ended.
func (s Service) Release(ctx context.Context, transactionID, holdID string) (kv.Outcome, error) {
	return s.Client.Commit(ctx, transactionID, new(Builder).BuildRelease(holdID)...)
}
