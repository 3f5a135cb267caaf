package kv

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Limits of holds.
const (
	MinHoldTimeout = time.Millisecond
	MaxHoldTimeout = 30 * 24 * time.Hour
	// MaxHoldAdditionCount limits the add operations of a transaction that is a hold.
	MaxHoldAdditionCount = 256
	// MaxHoldKeyBytes limits the sum of the key sizes of those operations.
	MaxHoldKeyBytes = 64 << 10
	// MaxReleaseCount limits the holds that one transaction releases.
	MaxReleaseCount = 16
	// MaxExtensionCount limits the holds that one transaction extends. An extension rewrites its hold with
	// up to MaxHoldKeyBytes, and a shard must log those of one transaction at once.
	MaxExtensionCount = 512
)

// Hold makes its transaction a hold. The transaction commits as usual, and the store reverses its add
// operations after timeout, unless ConfirmHold or ReleaseHold comes first. Its other operations are permanent.
func Hold(timeout time.Duration) Operation {
	return Operation{Kind: OperationHold, Number: int64(timeout)}
}

// ExtendHold restarts the timeout of the hold with this transaction ID: it then expires after timeout, counted
// from this commit. The transaction is rejected unless the hold is active.
func ExtendHold(transactionID string, timeout time.Duration) Operation {
	return Operation{Kind: OperationExtendHold, Key: transactionID, Number: int64(timeout)}
}

// ConfirmHold makes the additions of the hold with this transaction ID permanent. The transaction is
// rejected unless the hold is active.
func ConfirmHold(transactionID string) Operation {
	return Operation{Kind: OperationConfirmHold, Key: transactionID}
}

// ReleaseHold reverses the additions of the hold with this transaction ID. Later operations of its
// transaction see the result. The transaction is rejected unless the hold is active and every reversal succeeds.
func ReleaseHold(transactionID string) Operation {
	return Operation{Kind: OperationReleaseHold, Key: transactionID}
}

// expiryIDPrefix begins with whitespace, which ValidateUnusedTransactionID forbids to clients.
const expiryIDPrefix = " expiry:"

// GetExpiryID returns the ID under which a change feed has the expiry of a hold. It has no outcome.
func GetExpiryID(holdID string) string { return expiryIDPrefix + holdID }

// ParseExpiryID is the inverse of GetExpiryID. It returns any other ID unchanged, with false.
func ParseExpiryID(transactionID string) (holdID string, isExpiry bool) {
	return strings.CutPrefix(transactionID, expiryIDPrefix)
}

// HoldState is the state of a committed hold.
type HoldState uint8

// The hold states. The numeric values are part of the stored format.
const (
	HoldActive HoldState = iota + 1
	HoldConfirmed
	HoldReleased
	HoldExpired
	// HoldEnding is not stored. It means that an extension, confirmation, release or expiry is undecided, so that the
	// hold may be active or not.
	HoldEnding
)

// String returns the name of the state in the API.
func (s HoldState) String() string {
	return getEnumName(uint8(s), "", "active", "confirmed", "released", "expired", "ending")
}

// IsFinal reports whether the hold has ended.
func (s HoldState) IsFinal() bool { return s >= HoldConfirmed && s <= HoldExpired }

// GetFailureReason returns the rejection of an operation on a hold in this state, which must be final.
func (s HoldState) GetFailureReason() FailureReason {
	return FailureHoldConfirmed + FailureReason(s-HoldConfirmed)
}

// HoldStatus describes a committed hold.
type HoldStatus struct {
	State HoldState
	// Deadline is the end of the timeout, on the wall clocks of the shard that committed or extended the hold. It is
	// zero for a hold that is confirmed or released.
	Deadline time.Time
	// ExpiryTime is set for HoldExpired.
	ExpiryTime time.Time
	// EndTimestamp is the Outcome.Timestamp of the transaction that ended the hold.
	EndTimestamp uint64
	// FailedReversals has the additions that remain in effect although the hold has expired.
	FailedReversals []FailedReversal
}

// FailedReversal is an addition that the expiry of a hold could not make.
type FailedReversal struct {
	Key string
	// Delta is the negated sum of the hold's additions to Key.
	Delta  int64
	Reason FailureReason
	// Timestamp is a logical time at which the addition failed for Reason.
	Timestamp uint64
}

// IsHoldReason reports whether the Key of a failure with this reason is the ID of a hold.
func (r FailureReason) IsHoldReason() bool {
	return r >= FailureHoldNotFound && r <= FailureHoldExpired
}

// EndsHold reports whether operations confirm or release a hold, or set the time of its end with ExtendHold.
func EndsHold(operations []Operation) bool {
	for index := range operations {
		if operations[index].Kind.namesHold() {
			return true
		}
	}
	return false
}

// applyHoldOperation stores operation.Value, which the store has derived and which starts with a HoldState.
// A hold's end row is written once.
func (r *Row) applyHoldOperation(operation *Operation, timestamp uint64) FailureReason {
	if operation.Kind != OperationHold && len(r.Value) > 0 {
		return HoldState(r.Value[0]).GetFailureReason()
	}
	*r = Row{Kind: RowBytes, Value: operation.Value, Version: Version{Timestamp: timestamp}}
	return FailureNone
}

// extendHold replaces the deadline and the timeout in the row of an active hold with those in operation.Value.
func (r *Row) extendHold(operation *Operation) FailureReason {
	if len(r.Value) == 0 || len(operation.Value) == 0 {
		return FailureHoldNotFound
	}
	r.Value = slices.Concat(r.Value[:1], operation.Value[1:findReversalOffset(operation.Value)], r.Value[findReversalOffset(r.Value):])
	r.Value[0] = r.Value[0]&^clockDeadlineFlag | operation.Value[0]&clockDeadlineFlag
	return FailureNone
}

// clockDeadlineFlag, in the state of an encoded active hold, says that a second deadline follows the timeout.
const clockDeadlineFlag = 0x40

// findReversalOffset skips the state, deadlines and timeout of an encoded active hold.
func findReversalOffset(value []byte) int {
	offset, fieldCount := 1, 2
	if value[0]&clockDeadlineFlag != 0 {
		fieldCount++
	}
	for range fieldCount {
		_, byteCount := binary.Uvarint(value[offset:])
		offset += max(byteCount, 0)
	}
	return offset
}

// validateHoldOperation checks operations[index], which is of a hold kind.
func validateHoldOperation(operations []Operation, index int) error {
	operation := &operations[index]
	switch timeout := time.Duration(operation.Number); {
	case operation.Kind == OperationExpireHold || len(operation.Value) > 0:
		return fmt.Errorf("%w: only the store sends expire_hold, or a hold operation with a value", ErrInvalid)
	case operation.Kind == OperationReleaseHold && countOperations(operations[:index], OperationReleaseHold) == MaxReleaseCount:
		return fmt.Errorf("%w: the limit is %d release_hold operations", ErrInvalid, MaxReleaseCount)
	case operation.Kind == OperationExtendHold && countOperations(operations[:index], OperationExtendHold) == MaxExtensionCount:
		return fmt.Errorf("%w: the limit is %d extend_hold operations", ErrInvalid, MaxExtensionCount)
	case operation.Kind.HasTimeout() && (timeout < MinHoldTimeout || timeout > MaxHoldTimeout):
		return fmt.Errorf("%w: %v timeout is %v, expected %v to %v", ErrInvalid, operation.Kind, timeout, MinHoldTimeout, MaxHoldTimeout)
	case operation.Kind != OperationHold:
		return ValidateTransactionID(operation.Key)
	case operation.Key != "" || countOperations(operations, OperationHold) > 1:
		return fmt.Errorf("%w: a transaction has at most one hold operation, which has no key", ErrInvalid)
	}
	if count := countOperations(operations, OperationAdd); count == 0 || count > MaxHoldAdditionCount {
		return fmt.Errorf("%w: the hold has %d add operations, expected 1 to %d", ErrInvalid, count, MaxHoldAdditionCount)
	}
	keyBytes := 0
	for index := range operations {
		if operations[index].Kind == OperationAdd {
			keyBytes += len(operations[index].Key)
		}
	}
	if keyBytes > MaxHoldKeyBytes {
		return fmt.Errorf("%w: the keys of the hold's add operations have %d bytes, the limit is %d", ErrInvalid, keyBytes, MaxHoldKeyBytes)
	}
	return nil
}

// validateDistinctHolds refuses a second operation on one hold. Its rejection would name a state that the hold never had.
func validateDistinctHolds(operations []Operation) error {
	isNamed := map[string]bool{}
	for index := range operations {
		if operation := &operations[index]; operation.Kind.namesHold() {
			if isNamed[operation.Key] {
				return fmt.Errorf("operations[%d]: %w: hold %q is extended or ended twice", index, ErrInvalid, operation.Key)
			}
			isNamed[operation.Key] = true
		}
	}
	return nil
}

func countOperations(operations []Operation, kind OperationKind) (count int) {
	for index := range operations {
		if operations[index].Kind == kind {
			count++
		}
	}
	return count
}
