package rail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// ErrOrderNotFound reports an order ID under which no purchase has committed.
var ErrOrderNotFound = errors.New("order not found")

// Service runs ticketing transactions. Each write takes a transaction ID that commits at most
// once, and returns an outcome whose Status the caller must check. It is safe for concurrent use.
type Service struct {
	Client *client.Client
	// Mode applies to Purchase, Transfer and Restock.
	Mode Mode
	// OrderBytes is the size to which orders are padded.
	OrderBytes int
}

// Purchase buys order, and stores it with transactionID as its order ID. It is rejected with
// kv.FailureBelowMinimum and the row's key if a leg is sold out or the wallet cannot pay, and with kv.FailureNoCandidate
// if a SeatLeg is. Order.Assign with the outcome's Selections gives the seats.
//
// The store adds that choice to the order's row, but not to the debit. So a fare with a price needs Hold and Confirm.
func (s Service) Purchase(ctx context.Context, transactionID string, order Order) (kv.Outcome, error) {
	if err := order.Validate(); err != nil {
		return kv.Outcome{}, err
	}
	for index := range order.SeatLegs {
		if order.SeatLegs[index].hasPricedFare() {
			return kv.Outcome{}, fmt.Errorf("seat_legs[%d]: %w: a fare has a price, which only Hold and Confirm can charge", index, kv.ErrInvalid)
		}
	}
	return s.commitInMode(ctx, transactionID, new(Builder).BuildPurchase(transactionID, &order, s.OrderBytes))
}

// TopUp credits amount cents to an existing wallet.
func (s Service) TopUp(ctx context.Context, transactionID, walletKey string, amount int64) (kv.Outcome, error) {
	if err := cmp.Or(validateKey(walletKey, WalletPrefix), validatePositive("amount", amount)); err != nil {
		return kv.Outcome{}, err
	}
	return s.Client.Commit(ctx, transactionID, new(Builder).BuildTopUp(walletKey, amount)...)
}

// OpenWallet creates a wallet with a balance of 0. It is rejected if the wallet exists.
func (s Service) OpenWallet(ctx context.Context, transactionID, walletKey string) (kv.Outcome, error) {
	if err := validateKey(walletKey, WalletPrefix); err != nil {
		return kv.Outcome{}, err
	}
	return s.Client.Commit(ctx, transactionID, kv.CheckAbsent(walletKey), kv.PutCounter(walletKey, 0, 0, math.MaxInt64))
}

// Transfer moves amount cents between two existing wallets.
func (s Service) Transfer(ctx context.Context, transactionID, sourceKey, destinationKey string, amount int64) (kv.Outcome, error) {
	err := cmp.Or(validateKey(sourceKey, WalletPrefix), validateKey(destinationKey, WalletPrefix), validatePositive("amount", amount))
	if err != nil {
		return kv.Outcome{}, err
	}
	if sourceKey == destinationKey {
		return kv.Outcome{}, fmt.Errorf("%w: source and destination are both %q", kv.ErrInvalid, sourceKey)
	}
	return s.commitInMode(ctx, transactionID, new(Builder).BuildTransfer(sourceKey, destinationKey, amount))
}

// Restock adds seats to existing stock rows.
func (s Service) Restock(ctx context.Context, transactionID string, legs ...Leg) (kv.Outcome, error) {
	if err := validateLegs(legs); err != nil {
		return kv.Outcome{}, err
	}
	return s.commitInMode(ctx, transactionID, new(Builder).BuildRestock(legs))
}

func (s Service) commitInMode(ctx context.Context, transactionID string, operations []kv.Operation) (outcome kv.Outcome, err error) {
	if s.Mode == ModeDelta {
		outcome, err = s.Client.Commit(ctx, transactionID, operations...)
	} else {
		outcome, err = s.commitAfterReads(ctx, transactionID, operations)
	}
	// To the cluster, a plain commit and a read-then-write transaction are never the same request.
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
		hash, fingerprint := identifyOperations(operations)
		if recorded := mismatch.Outcome; !recorded.IsInteractive && recorded.RequestHash == hash || format.IsRerun(&recorded, format.HashFingerprint(fingerprint)) {
			recorded.IsDuplicate = true
			return recorded, nil
		}
	}
	return outcome, err
}

// identifyOperations returns what an outcome records of operations, in ModeDelta and in the other modes. The hash is that
// of the stored format, so both are the same after an upgrade.
func identifyOperations(operations []kv.Operation) (requestHash uint64, fingerprint string) {
	requestHash, _ = format.HashRequest(nil, operations, nil)
	return requestHash, strconv.FormatUint(requestHash, 16)
}

func (s Service) commitAfterReads(ctx context.Context, transactionID string, operations []kv.Operation) (kv.Outcome, error) {
	keys := AppendReadKeys(nil, operations, s.Mode)
	_, fingerprint := identifyOperations(operations)
	return s.Client.Transact(ctx, transactionID, func(txn *client.Txn) error {
		txn.SetFingerprint(fingerprint)
		rows, err := txn.GetMany(keys...)
		if err == nil {
			txn.Write(ApplyMode(operations, s.Mode, rows)...)
		}
		return err
	})
}

// GetAvailability returns the range of unsold seats of each stock row. It never waits for a lock.
// Lowest seats are certainly available, and undecided purchases hold the rest up to Highest.
func (s Service) GetAvailability(ctx context.Context, stockKeys ...string) ([]kv.Bounds, error) {
	return s.Client.GetBounds(ctx, stockKeys...)
}
