package format

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// MaxStepCount limits the operations of a transaction after the expansion of its hold operations. The end of a
// hold has three steps. A release also has its reversal and, in a transaction with reads, a check of its end row.
const MaxStepCount = 3*kv.MaxOperationCount + kv.MaxReleaseCount*(kv.MaxHoldAdditionCount+1)

// ActiveHold is the content of the row of a hold that has not ended.
type ActiveHold struct {
	Deadline time.Time
	// ClockDeadline is the deadline on the hold clock of the row's shard. The encoding rounds it up by less than a millisecond. It
	// is zero in a feed, in a restored row, and in a row from before Version5.
	ClockDeadline time.Time
	Timeout       time.Duration
	// Reversal is the result of BuildReversal. A stored row has no choices in it.
	Reversal []kv.Operation
	// IsUnguarded is true for a hold of Version2, whose counters cannot tell set_bounds from a replacement.
	IsUnguarded bool
}

// GuardReversal makes each operation fail on a row that is newer than timestamp, that of the hold's active row.
func (h *ActiveHold) GuardReversal(timestamp uint64) {
	if h.IsUnguarded != mutation.IsActive("reversal-credits-replaced-counter") {
		return
	}
	for index := range h.Reversal {
		h.Reversal[index].Version.Timestamp = timestamp
	}
}

// The flags in the state of an active hold. guardedFlag is the inverse of IsUnguarded. With clockDeadlineFlag, which package kv
// reads too, the milliseconds from Deadline to ClockDeadline follow the timeout.
const guardedFlag, clockDeadlineFlag = 0x80, 0x40

func appendTime(buffer []byte, moment time.Time) []byte {
	return codec.AppendInt(buffer, moment.UnixMicro())
}

func readTime(r *codec.Reader) time.Time { return time.UnixMicro(r.ReadInt()).UTC() }

// AppendActiveHold appends the value of the row with keyspace.ActiveHoldPrefix. Without a reversal it is the
// value of an extension, from which kv.Row.Apply copies the deadlines and the timeout.
func AppendActiveHold(buffer []byte, hold *ActiveHold) []byte {
	buffer = appendActiveHoldHeader(buffer, hold)
	// codec.AppendList would move the reversal to the heap.
	buffer = codec.AppendCount(buffer, len(hold.Reversal))
	for index := range hold.Reversal {
		buffer = AppendOperation(buffer, &hold.Reversal[index])
	}
	return buffer
}

func appendActiveHoldHeader(buffer []byte, hold *ActiveHold) []byte {
	state := byte(kv.HoldActive) | encodeFlag(guardedFlag, !hold.IsUnguarded) | encodeFlag(clockDeadlineFlag, !hold.ClockDeadline.IsZero())
	buffer = codec.AppendInt(appendTime(append(buffer, state), hold.Deadline), int64(hold.Timeout))
	if hold.ClockDeadline.IsZero() {
		return buffer
	}
	difference := hold.ClockDeadline.Sub(hold.Deadline)
	milliseconds := difference.Milliseconds()
	if difference%time.Millisecond > 0 {
		milliseconds++
	}
	return codec.AppendInt(buffer, milliseconds)
}

// readActiveHoldHeader reads all but the reversal.
func readActiveHoldHeader(r *codec.Reader) ActiveHold {
	state, hold := kv.HoldState(r.ReadUint8()), ActiveHold{Deadline: readTime(r), Timeout: time.Duration(r.ReadInt())}
	if state&clockDeadlineFlag != 0 {
		hold.ClockDeadline = hold.Deadline.Add(time.Duration(r.ReadInt()) * time.Millisecond)
	}
	if hold.IsUnguarded = state&guardedFlag == 0; state&^(guardedFlag|clockDeadlineFlag) != kv.HoldActive || hold.Timeout < kv.MinHoldTimeout || hold.Timeout > kv.MaxHoldTimeout {
		r.Fail()
	}
	return hold
}

// DecodeHoldStatus is DecodeHoldRow for a row that may lack the reversal of an active hold.
func DecodeHoldStatus(key string, row *kv.Row) (*kv.HoldStatus, error) {
	if !strings.HasPrefix(key, keyspace.ActiveHoldPrefix) {
		return DecodeHoldRow(key, row)
	}
	r := codec.NewReader(row.Value)
	status := &kv.HoldStatus{State: kv.HoldActive, Deadline: readActiveHoldHeader(&r).Deadline}
	r.ReadRest()
	return status, r.Finish()
}

// DecodeActiveHold is the inverse of AppendActiveHold. The keys share the memory of value.
func DecodeActiveHold(value []byte) (ActiveHold, error) {
	r := codec.NewReader(value)
	hold := readActiveHoldHeader(&r)
	hold.Reversal = make([]kv.Operation, r.ReadBounded(kv.MaxHoldAdditionCount))
	for index := range hold.Reversal {
		readReversal(&r, &hold.Reversal[index])
	}
	return hold, r.Finish()
}

// AppendHoldStatus appends status without its EndTimestamp. For a final state, that is the value of the
// row with keyspace.EndedHoldPrefix.
func AppendHoldStatus(buffer []byte, status *kv.HoldStatus) []byte {
	if buffer = append(buffer, byte(status.State)); status.State == kv.HoldConfirmed || status.State == kv.HoldReleased {
		return buffer
	}
	if buffer = appendTime(buffer, status.Deadline); status.State != kv.HoldExpired {
		return buffer
	}
	return codec.AppendList(appendTime(buffer, status.ExpiryTime), status.FailedReversals, func(buffer []byte, failed *kv.FailedReversal) []byte {
		buffer = codec.AppendUint(append(codec.AppendInt(codec.AppendBytes(buffer, failed.Key), failed.Delta), byte(failed.Reason)), failed.Timestamp)
		if failed.Operation == nil {
			return buffer
		}
		return codec.AppendBytes(append(buffer, byte(failed.Operation.Kind)), failed.Operation.Value)
	})
}

// readFailedReversal relies on the delta of an addition, which is never 0. Any other operation needs Version5.
func readFailedReversal(r *codec.Reader) kv.FailedReversal {
	failed := kv.FailedReversal{Key: strings.Clone(r.ReadString()), Delta: r.ReadInt(), Reason: kv.FailureReason(r.ReadUint8()), Timestamp: r.ReadUint()}
	if failed.Delta == 0 {
		failed.Operation = &kv.Operation{Kind: kv.OperationKind(r.ReadUint8()), Key: failed.Key, Value: append([]byte(nil), r.ReadBytes()...)}
		if !isValidReversal(failed.Operation) {
			r.Fail()
		}
	}
	return failed
}

// ReadHoldStatus reads what AppendHoldStatus wrote. The result does not share the input.
func ReadHoldStatus(r *codec.Reader) *kv.HoldStatus {
	status := &kv.HoldStatus{State: kv.HoldState(r.ReadUint8())}
	switch status.State {
	case kv.HoldConfirmed, kv.HoldReleased:
	case kv.HoldActive, kv.HoldEnding:
		status.Deadline = readTime(r)
	case kv.HoldExpired:
		status.Deadline, status.ExpiryTime = readTime(r), readTime(r)
		for range r.ReadBounded(kv.MaxHoldAdditionCount) {
			status.FailedReversals = append(status.FailedReversals, readFailedReversal(r))
		}
	default:
		r.Fail()
	}
	return status
}

// DecodeHoldRow returns the status that the existing row of a hold key records.
func DecodeHoldRow(key string, row *kv.Row) (*kv.HoldStatus, error) {
	if strings.HasPrefix(key, keyspace.ActiveHoldPrefix) {
		hold, err := DecodeActiveHold(row.Value)
		return &kv.HoldStatus{State: kv.HoldActive, Deadline: hold.Deadline}, err
	}
	r := codec.NewReader(row.Value)
	status := ReadHoldStatus(&r)
	if status.EndTimestamp = row.Version.Timestamp; !status.State.IsFinal() || !strings.HasPrefix(key, keyspace.EndedHoldPrefix) {
		r.Fail()
	}
	return status, r.Finish()
}

// ConvertToClientOperations converts the operations of an expanded transaction, in place, to the form that
// package kv documents. It removes those that only maintain the rows of a hold.
func ConvertToClientOperations(operations []kv.Operation) []kv.Operation {
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Kind == kv.OperationHold:
			*operation = kv.Hold(time.Duration(operation.Number))
		case operation.Kind.IsHoldKind():
			*operation = kv.Operation{Kind: operation.Kind, Key: keyspace.GetHoldID(operation.Key), Number: operation.Number}
		case operation.IsUpdate || operation.IsReversal():
			operation.IsUpdate, operation.Version = false, kv.Version{}
		}
	}
	return slices.DeleteFunc(operations, func(operation kv.Operation) bool { return keyspace.GetKeyClass(operation.Key) == keyspace.HoldKey })
}

// ValidateHoldID refuses operations[index] if it extends or ends the hold of its own transaction.
func ValidateHoldID(transactionID string, operations []kv.Operation, index int) error {
	if operation := &operations[index]; operation.Kind.IsHoldKind() && operation.Kind != kv.OperationHold && operation.Key == transactionID {
		return fmt.Errorf("operations[%d]: %w: %v names its own transaction_id %q; the request that extends or ends a hold needs another ID than the hold",
			index, kv.ErrInvalid, operation.Kind, transactionID)
	}
	return nil
}
