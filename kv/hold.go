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
	// MaxHoldAdditionCount limits the add, add_first, claim_bits and held put operations of a transaction that is a hold.
	MaxHoldAdditionCount = 256
	// MaxHoldKeyBytes limits the sum of the sizes of the keys and units of those operations.
	MaxHoldKeyBytes = 64 << 10
	// MaxReleaseCount limits the holds that one transaction releases.
	MaxReleaseCount = 16
	// MaxExtensionCount limits the holds that one transaction extends. An extension rewrites its hold with
	// up to MaxHoldKeyBytes, and a shard must log those of one transaction at once.
	MaxExtensionCount = 512
)

// Hold makes its transaction a hold. The transaction commits as usual, and the store reverses it after timeout, unless
// ConfirmHold or ReleaseHold comes first. The reversal follows the order of the operations. It has the negated sum of the additions
// to each key, unless that is 0, a release_bits for each claim_bits, and a delete for each PutHeld. Other operations are permanent.
func Hold(timeout time.Duration) Operation {
	return Operation{Kind: OperationHold, Number: int64(timeout)}
}

// PutHeld is a put in a hold, whose release or expiry deletes the row. The transaction is rejected with FailureRowExists unless
// the row is absent, and may have no other write of key. The reversal fails unless the row still has the version of the hold.
func PutHeld(key string, value []byte) Operation {
	return Operation{Kind: OperationPut, IsHeld: true, Key: key, Value: value}
}

// IsReversible reports whether the end of a hold reverses the operation.
func (o *Operation) IsReversible() bool {
	return o.Kind == OperationAdd || o.Kind.HasSelection() || o.IsHeld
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
	// FailedReversals has the operations that remain in effect although the hold has expired.
	FailedReversals []FailedReversal
}

// FailedReversal is a change that the expiry of a hold could not make.
type FailedReversal struct {
	Key string
	// Delta is the negated sum of the hold's additions to Key. It is 0 if Operation is set.
	Delta int64
	// Operation is the release_bits or delete that failed, and nil for an addition.
	Operation *Operation
	Reason    FailureReason
	// Timestamp is a logical time at which the change failed for Reason.
	Timestamp uint64
}

// Format implements fmt.Formatter. It prints the fields of Operation, where the default format has its address.
func (f FailedReversal) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "{Key:%q Delta:%d Operation:%+v Reason:%v Timestamp:%d}", f.Key, f.Delta, f.Operation, f.Reason, f.Timestamp)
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
	return validateReversibleOperations(operations)
}

// maxUnitBytes bounds the encoded size of one unit.
const maxUnitBytes = 3

// validateReversibleOperations checks the operations of a transaction that is a hold.
func validateReversibleOperations(operations []Operation) error {
	count, keyBytes := 0, 0
	for index := range operations {
		operation := &operations[index]
		if operation.Kind == OperationReleaseBits {
			return fmt.Errorf("%w: a hold cannot reverse the release_bits at operations[%d]; move it to the confirmation", ErrInvalid, index)
		}
		if !operation.IsReversible() {
			continue
		}
		count, keyBytes = count+1, keyBytes+len(operation.Key)
		if operation.Kind.HasSelection() {
			keyBytes += len(operation.Value)
		}
		if operation.Kind == OperationClaimBits {
			keyBytes += min(max(operation.GetBits().Count, 0), MaxUnitCount) * maxUnitBytes
		}
	}
	if count == 0 || count > MaxHoldAdditionCount {
		return fmt.Errorf("%w: the hold has %d add operations, expected 1 to %d; add_first, claim_bits and a held put count as such", ErrInvalid, count, MaxHoldAdditionCount)
	}
	if keyBytes > MaxHoldKeyBytes {
		return fmt.Errorf("%w: the keys of the hold's add operations have %d bytes, the limit is %d", ErrInvalid, keyBytes, MaxHoldKeyBytes)
	}
	return nil
}

// validateHeldPuts checks a transaction with heldCount operations that have IsHeld.
func validateHeldPuts(operations []Operation, heldCount int) error {
	hasHold, heldIndexes := countOperations(operations, OperationHold) > 0, make(map[string]int, min(heldCount, MaxHoldAdditionCount))
	for index := range operations {
		if operation := &operations[index]; operation.IsHeld {
			if operation.Kind != OperationPut || !hasHold {
				return fmt.Errorf("operations[%d]: %w: held applies only to a put in a transaction with a hold operation", index, ErrInvalid)
			}
			heldIndexes[operation.Key] = index
		}
	}
	for index := range operations {
		operation := &operations[index]
		if heldIndex, isHeld := heldIndexes[operation.Key]; isHeld && index != heldIndex && operation.Kind.IsWrite() && !operation.Kind.IsHoldKind() {
			return fmt.Errorf("operations[%d]: %w: %v writes key %q, which has the held put at operations[%d]", index, ErrInvalid, operation.Kind, operation.Key, heldIndex)
		}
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
