package rail

import (
	"cmp"
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// OrderState is a stored order and what has been refunded of it.
type OrderState struct {
	Order
	RefundedAmount int64
	IsCancelled    bool
}

func formatStateKeys(orderID string) []string {
	return []string{FormatOrderKey(orderID), FormatRefundKey(orderID), FormatCancellationKey(orderID)}
}

// parseOrderState decodes the rows of formatStateKeys.
func parseOrderState(orderID string, rows []kv.Row) (OrderState, error) {
	if !rows[0].Exists() {
		return OrderState{}, cmp.Or(kv.ValidateUnusedTransactionID(orderID), fmt.Errorf("%w: %q", ErrOrderNotFound, orderID))
	}
	order, err := ParseOrder(rows[0].Value)
	if err != nil {
		return OrderState{}, fmt.Errorf("order %q: %w", orderID, err)
	}
	return OrderState{Order: order, RefundedAmount: rows[1].Counter, IsCancelled: rows[2].Exists()}, nil
}

// GetOrder returns the order that the purchase with ID orderID stored, or ErrOrderNotFound.
func (s Service) GetOrder(ctx context.Context, orderID string) (OrderState, error) {
	if err := kv.ValidateTransactionID(orderID); err != nil {
		return OrderState{}, err
	}
	result, err := s.Client.Read(ctx, formatStateKeys(orderID)...)
	if err != nil {
		return OrderState{}, err
	}
	return parseOrderState(orderID, result.Rows)
}

// Refund cancels an order: it returns the seats, and all the money not yet refunded. Another Refund
// of the order, under any other transactionID, is rejected with kv.FailureRowExists.
// ErrOrderNotFound is final only if the purchase has an outcome: if it may be in flight, call
// client.Client.ResolveOutcome with orderID first.
func (s Service) Refund(ctx context.Context, transactionID, orderID string) (kv.Outcome, error) {
	return s.refundOrder(ctx, transactionID, orderID, "cancel "+orderID, func(state *OrderState) []kv.Operation {
		if state.IsCancelled {
			// The other operations could fail too, and a rejection names any one failure.
			return []kv.Operation{kv.CheckAbsent(FormatCancellationKey(orderID))}
		}
		return new(Builder).BuildRefund(orderID, &state.Order, state.RefundedAmount)
	})
}

// RefundPartially returns amount cents and no seats. It is rejected with kv.FailureAboveMaximum if
// the order's refunds would exceed its amount.
func (s Service) RefundPartially(ctx context.Context, transactionID, orderID string, amount int64) (kv.Outcome, error) {
	if err := validatePositive("amount", amount); err != nil {
		return kv.Outcome{}, err
	}
	return s.refundOrder(ctx, transactionID, orderID, fmt.Sprintf("refund %d %s", amount, orderID), func(state *OrderState) []kv.Operation {
		return new(Builder).BuildPartialRefund(orderID, &state.Order, amount)
	})
}

func (s Service) refundOrder(ctx context.Context, transactionID, orderID, fingerprint string, build func(*OrderState) []kv.Operation) (kv.Outcome, error) {
	if err := cmp.Or(kv.ValidateTransactionID(orderID), kv.ValidateTransactionID(transactionID)); err != nil {
		return kv.Outcome{}, err
	}
	if transactionID == orderID {
		return kv.Outcome{}, fmt.Errorf("%w: the refund needs its own transaction ID, not the order's ID %q", kv.ErrInvalid, orderID)
	}
	return s.Client.Transact(ctx, transactionID, func(txn *client.Txn) error {
		txn.SetFingerprint(fingerprint)
		rows, err := txn.GetMany(formatStateKeys(orderID)...)
		if err != nil {
			return err
		}
		state, err := parseOrderState(orderID, rows)
		if err == nil {
			txn.Write(build(&state)...)
		}
		return err
	})
}
