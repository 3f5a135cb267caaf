package checker

import (
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var (
	repeatedHoldEnd = &discrepancy{PropertyHolds, "a transaction ended a hold that is not active in the serial order"}
	unendedHold     = &discrepancy{PropertyHolds, "the hold was never confirmed, released or expired"}
	wrongHoldEnd    = &discrepancy{PropertyHolds, "the hold's last state differs from the result of the committed transactions"}
)

// holdEnds lists the operations that end a hold, with the state that each leaves and the rejection that it causes.
var holdEnds = []struct {
	kind   kv.OperationKind
	state  kv.HoldState
	reason kv.FailureReason
}{
	{kv.OperationConfirmHold, kv.HoldConfirmed, kv.FailureHoldConfirmed},
	{kv.OperationReleaseHold, kv.HoldReleased, kv.FailureHoldReleased},
	{kv.OperationExpireHold, kv.HoldExpired, kv.FailureHoldExpired},
}

// applyHoldOperation is the sequential model of the row that stands for a hold.
func applyHoldOperation(row *history.Row, kind kv.OperationKind, version kv.Version) kv.FailureReason {
	if kind != kv.OperationHold && row.Kind == kv.RowAbsent {
		return kv.FailureHoldNotFound
	}
	state := kv.HoldActive
	for _, end := range holdEnds {
		if row.Value == history.GetHoldValue(end.state) {
			return end.reason
		}
		if kind == end.kind {
			state = end.state
		}
	}
	*row = history.Row{Kind: kv.RowBytes, Value: history.GetHoldValue(state), Version: version}
	return kv.FailureNone
}

// checkHoldEnd compares the replayed hold with its last recorded state, which is optional for one that a client ended.
func (w *worker) checkHoldEnd(observed history.Row) {
	r, found := &w.replay, wrongHoldEnd
	w.checkedCounts[PropertyHolds]++
	switch {
	case r.hasFailed:
		return
	case r.row.Value == history.GetHoldValue(kv.HoldActive) && observed.Kind == kv.RowAbsent:
		found = unendedHold
	case observed.Kind == kv.RowAbsent, observed == r.row:
		return
	}
	w.reportKey(found, history.Interval{Invoked: endOfTime, Completed: endOfTime}, func() []string {
		return []string{"expected row: " + describeRow(r.row), "recorded row: " + describeRow(observed)}
	})
}

// findFailedOperation returns the index in request of the operation that failure names, or -1. The
// additions of a reversal have the operation index of their release.
func findFailedOperation(failure *kv.Failure, request *history.Request) int {
	operationIndex := -1
	for index := range request.Operations {
		operation := &request.Operations[index]
		if !operation.IsReversal {
			operationIndex++
		}
		if operationIndex == failure.OperationIndex && operation.Key == failure.Key {
			return index
		}
	}
	return -1
}
