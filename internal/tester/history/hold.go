package history

import (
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
// and a release is followed by its reversal. Those additions come from the hold's request, not from the store.

// GetHoldKey returns the key of the row that stands for a hold.
func GetHoldKey(holdID string) string { return keyspace.ActiveHoldPrefix + holdID }

// IsHoldKey reports whether key is a result of GetHoldKey.
func IsHoldKey(key string) bool { return strings.HasPrefix(key, keyspace.HoldPrefix) }

// GetHoldValue returns the value of the row of a hold in state.
func GetHoldValue(state kv.HoldState) Value { return digestValue([]byte{byte(state)}) }

func newHoldRow(state kv.HoldState, timestamp uint64) kv.Row {
	return kv.Row{Kind: kv.RowBytes, Value: []byte{byte(state)}, Version: kv.Version{Timestamp: timestamp}}
}

// listReversal returns one addition for each key that the hold changed.
func (r *Recorder) listReversal(holdID string) (reversal []kv.Operation) {
	for _, operation := range r.GetHoldOperations(holdID) {
		if operation.Kind != kv.OperationAdd {
			continue
		}
		if index := slices.IndexFunc(reversal, func(other kv.Operation) bool { return other.Key == operation.Key }); index >= 0 {
			reversal[index].Number -= operation.Number
		} else {
			reversal = append(reversal, kv.Add(operation.Key, -operation.Number))
		}
	}
	return slices.DeleteFunc(reversal, func(addition kv.Operation) bool { return addition.Number == 0 })
}

func appendRequestedOperation(buffer []byte, transactionID string, operation *kv.Operation) []byte {
	if operation.Kind.IsHoldKind() {
		operation = &kv.Operation{Kind: operation.Kind, Key: GetHoldKey(cmp.Or(operation.Key, transactionID)), Number: operation.Number}
	}
	return appendOperation(buffer, transactionID, operation, 0)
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
			buffer = appendOperation(buffer, transactionID, &operations[index], reversalFlag)
		} else if buffer = appendRequestedOperation(buffer, transactionID, &operations[index]); operations[index].Kind == kv.OperationReleaseHold {
			for _, addition := range r.listReversal(operations[index].Key) {
				buffer = appendOperation(buffer, transactionID, &addition, reversalFlag)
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
	for _, addition := range r.listReversal(holdID) {
		index := slices.IndexFunc(hold.FailedReversals, func(failed kv.FailedReversal) bool {
			return failed.Key == addition.Key && failed.Delta == addition.Number
		})
		if index < 0 {
			expiry.Operations = append(expiry.Operations, addition)
			continue
		}
		failed := &hold.FailedReversals[index]
		r.RecordCommit(&Commit{
			Interval: expiry.Interval, TransactionID: fmt.Sprint(expiry.TransactionID, " reversal ", index), Operations: []kv.Operation{expiry.Operations[0], addition},
			Outcome: kv.Outcome{Status: kv.StatusRejected, Timestamp: failed.Timestamp, Failure: kv.Failure{Reason: failed.Reason, Key: failed.Key}},
		})
	}
	r.RecordCommit(&expiry)
}
