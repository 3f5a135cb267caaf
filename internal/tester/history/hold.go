package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// In a history a hold is one row, whose value is its state. Each hold operation has the key of that row,
// and a release is followed by its reversal. Those operations come from the hold's request, not from the store.

// GetHoldKey returns the key of the row that stands for a hold.
func GetHoldKey(holdID string) string { return keyspace.ActiveHoldPrefix + holdID }

// IsHoldKey reports whether key is a result of GetHoldKey.
func IsHoldKey(key string) bool { return strings.HasPrefix(key, keyspace.HoldPrefix) }

// GetHoldValue returns the value of the row of a hold in state.
func GetHoldValue(state kv.HoldState) Value {
	return Value{Length: 1, Content: Content([]byte{byte(state)})}
}

func newHoldRow(state kv.HoldState, timestamp uint64) kv.Row {
	return kv.Row{Kind: kv.RowBytes, Value: []byte{byte(state)}, Version: kv.Version{Timestamp: timestamp}}
}

// listReversal returns one addition for each counter that the hold changed, and the inverse of each claim and held put.
func (r *Recorder) listReversal(holdID string) (reversal []kv.Operation) {
	for _, operation := range r.GetHoldOperations(holdID) {
		switch {
		case operation.IsHeld:
			reversal = append(reversal, kv.Delete(operation.Key))
		case operation.Kind == kv.OperationClaimBits:
			// A hold that has not committed has no units.
			if bits := operation.GetBits(); bits.HasUnits() {
				reversal = append(reversal, kv.ReleaseBits(operation.Key, bits.UnitBits, bits.Mask, bits.GetUnits()))
			}
		case operation.Kind == kv.OperationAdd:
			isSameCounter := func(other kv.Operation) bool { return other.Kind == kv.OperationAdd && other.Key == operation.Key }
			if index := slices.IndexFunc(reversal, isSameCounter); index >= 0 {
				reversal[index].Number -= operation.Number
			} else {
				reversal = append(reversal, kv.Add(operation.Key, -operation.Number))
			}
		}
	}
	return slices.DeleteFunc(reversal, func(operation kv.Operation) bool { return operation.Kind == kv.OperationAdd && operation.Number == 0 })
}

// isFailureOf reports whether failed names an operation of a reversal.
func isFailureOf(failed *kv.FailedReversal, operation *kv.Operation) bool {
	if failed.Key != operation.Key || failed.Delta != operation.Number {
		return false
	}
	return operation.Kind == kv.OperationAdd || failed.Operation != nil && failed.Operation.Kind == operation.Kind && bytes.Equal(failed.Operation.Value, operation.Value)
}

func (r *Recorder) appendRequestedOperation(buffer []byte, transactionID string, operation *kv.Operation) []byte {
	if operation.Kind.IsHoldKind() {
		operation = &kv.Operation{Kind: operation.Kind, Key: GetHoldKey(cmp.Or(operation.Key, transactionID)), Number: operation.Number}
	}
	return r.history.appendOperation(buffer, transactionID, operation, 0)
}

func (r *Recorder) appendOperations(buffer []byte, transactionID string, operations []kv.Operation) []byte {
	count := len(operations)
	for index := range operations {
		if operations[index].Kind == kv.OperationReleaseHold {
			count += len(r.listReversal(operations[index].Key))
		}
	}
	buffer = codec.AppendCount(buffer, count)
	for index := range operations {
		if index > 0 && operations[0].Kind == kv.OperationExpireHold {
			buffer = r.history.appendOperation(buffer, transactionID, &operations[index], reversalFlag)
		} else if buffer = r.appendRequestedOperation(buffer, transactionID, &operations[index]); operations[index].Kind == kv.OperationReleaseHold {
			for _, reversed := range r.listReversal(operations[index].Key) {
				buffer = r.history.appendOperation(buffer, transactionID, &reversed, reversalFlag)
			}
		}
	}
	return buffer
}

// RecordHoldState records the state that a call of GetOutcome returned for a hold, as a read of its row.
func (r *Recorder) RecordHoldState(call *OutcomeQuery) {
	if hold := call.Outcome.Hold; hold.State != kv.HoldEnding {
		row := newHoldRow(hold.State, max(hold.EndTimestamp, call.Outcome.Timestamp))
		r.RecordRead(&Read{Interval: call.Interval, Keys: []string{GetHoldKey(call.TransactionID)}, Rows: []kv.Row{row}, Timestamp: row.Version.Timestamp + 1})
	}
}

// RecordExpiredHoldLookup records that outcome retention has deleted a hold whose end the history may lack.
func (r *Recorder) RecordExpiredHoldLookup() {
	r.history.mutex.Lock()
	defer r.history.mutex.Unlock()
	r.history.Metadata.HasExpiredHoldLookup = true
}

// RecordHoldEnd records, once for each hold, the call of GetOutcome that found it ended. A hold that a recorded
// call has confirmed or released needs none. No client calls an expiry, so it is recorded from the answer, as a
// transaction that was invoked at earliestExpiry, and each failed reversal as a rejected one. inflow is
// the Commit.Inflow of the expiry.
func (r *Recorder) RecordHoldEnd(call *OutcomeQuery, earliestExpiry time.Duration, inflow Assets) {
	holdID, hold := call.TransactionID, call.Outcome.Hold
	r.RecordFinalRow(GetHoldKey(holdID), newHoldRow(hold.State, hold.EndTimestamp))
	if hold.State != kv.HoldExpired {
		return
	}
	expiry := Commit{
		Interval: Interval{Invoked: earliestExpiry, Completed: call.Completed}, TransactionID: kv.GetExpiryID(holdID), Inflow: inflow,
		Operations: []kv.Operation{{Kind: kv.OperationExpireHold, Key: holdID}}, Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: hold.EndTimestamp},
	}
	for _, reversed := range r.listReversal(holdID) {
		index := slices.IndexFunc(hold.FailedReversals, func(failed kv.FailedReversal) bool { return isFailureOf(&failed, &reversed) })
		if index < 0 {
			expiry.Operations = append(expiry.Operations, reversed)
			continue
		}
		failed := &hold.FailedReversals[index]
		r.RecordCommit(&Commit{
			Interval: expiry.Interval, TransactionID: fmt.Sprint(expiry.TransactionID, " reversal ", index), Operations: []kv.Operation{expiry.Operations[0], reversed},
			Outcome: kv.Outcome{Status: kv.StatusRejected, Timestamp: failed.Timestamp, Failure: kv.Failure{Reason: failed.Reason, Key: failed.Key}},
		})
	}
	r.RecordCommit(&expiry)
}
