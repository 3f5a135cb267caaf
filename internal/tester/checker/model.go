package checker

import (
	"cmp"
	"math"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// This file is the sequential model of one row. It is written from the documented behaviour, and
// deliberately does not call kv.Row.Apply.
//
// The version timestamp of an initial row is 0, which means unknown. The first observation fixes it,
// and checkLoadVersion bounds it. After an accepted loss, a write may raise the high 32 bits of a delta count. The first observation
// after each write fixes those.

// discrepancy is a way in which a step can contradict the model.
type discrepancy struct {
	property    Property
	explanation string
}

var (
	wrongRead       = &discrepancy{PropertySerializability, "a read differs from the row in the serial order"}
	wrongBounds     = &discrepancy{PropertySerializability, "the bounds exclude the row in the serial order"}
	inexactBounds   = &discrepancy{PropertyLockRelease, "the bounds are not exact although the cluster is idle"}
	ignoredGuard    = &discrepancy{PropertySerializability, "a transaction committed although its guard fails in the serial order"}
	exceededBound   = &discrepancy{PropertyCounterBounds, "a transaction committed although it takes the counter outside its bounds or result bounds"}
	falseRejection  = &discrepancy{PropertyTrueRejections, "a transaction was rejected although its guard holds in the serial order"}
	wrongRejection  = &discrepancy{PropertyTrueRejections, "a transaction was rejected for a reason other than the true one"}
	wrongFinalRow   = &discrepancy{PropertyAtomicity, "the final row differs from the result of the committed transactions"}
	rewrittenRow    = &discrepancy{PropertyAtomicity, "the version is later than the load, although no transaction replaced the row"}
	wrongBackupRow  = &discrepancy{PropertyBackups, "the backup differs from the row at its timestamp"}
	impossibleScan  = &discrepancy{PropertyScans, "a scan shows a state that the row could not have had while it ran"}
	ambiguousRecord = &discrepancy{PropertyAtomicity, "the row was listed twice with different contents"}
)

// applyToKey executes on row the part of the step that concerns key. For a transaction that is every item
// with key, and otherwise only item.
func (s step) applyToKey(key string, item int, row *history.Row) *discrepancy {
	switch s.Kind {
	case history.KindRead:
		if !matchRead(row, s.Entries[item].Row, s.OmitsVersions) {
			return wrongRead
		}
		return nil
	case history.KindBounds:
		return checkBounds(row, &s.Bounds[item].Bounds, s.IsIdle)
	default:
	}
	isRead := false
	for index := range s.request.Reads {
		if read := &s.request.Reads[index]; read.Key == key {
			if isRead = true; !matchRead(row, read.Row, true) {
				return wrongRead
			}
		}
	}
	if s.Outcome.Status == kv.StatusRejected {
		return s.checkRejection(key, *row, isRead)
	}
	_, reason := s.applyOperations(row, key, s.request.Operations, isRead)
	switch reason {
	case kv.FailureNone:
		return nil
	case kv.FailureBelowMinimum, kv.FailureAboveMaximum:
		return exceededBound
	case kv.FailureHoldNotFound, kv.FailureHoldConfirmed, kv.FailureHoldReleased, kv.FailureHoldExpired:
		return repeatedHoldEnd
	case kv.FailureCounterReplaced, kv.FailureRowReplaced:
		return foreignReversal
	case kv.FailureNoCandidate:
		return repeatedClaim
	case kv.FailureBitsNotSet:
		return repeatedRelease
	case kv.FailureUnitOutOfRange:
		return missingUnit
	case failureFittingCandidate:
		return skippedCandidate
	case failureUnknownContent:
		return unknownContent
	default:
		return ignoredGuard
	}
}

// checkRejection checks the part of a rejection that concerns key.
func (s step) checkRejection(key string, row history.Row, isRead bool) *discrepancy {
	for index := range s.listReversingOperations() {
		if s.request.Operations[index].Key == key && row.Value != history.GetHoldValue(kv.HoldActive) {
			return secondReversal
		}
	}
	if failedIndex := s.findFailedOperation(key); failedIndex >= 0 {
		return s.checkFailure(key, row, failedIndex, isRead)
	}
	return nil
}

func isValidFailure(failure *kv.Failure, request *history.Request) bool {
	return findFailure(failure, request).end > 0
}

// applyOperations executes those operations that name key, up to the first that fails. isObserved says that the
// transaction has read the row. The version check of a commit is evidence for the unknown version of an initial row.
func (s step) applyOperations(row *history.Row, key string, operations []history.Operation, isObserved bool) (int, kv.FailureReason) {
	isWritten, isCommitted := false, s.Outcome.Status == kv.StatusCommitted
	for index := range operations {
		operation := &operations[index]
		if operation.Key != key {
			continue
		}
		if operation.Kind == kv.OperationCheckVersion && row.Kind != kv.RowAbsent {
			if isCommitted && row.Version.Timestamp == 0 {
				row.Version.Timestamp = operation.Version.Timestamp
			}
			if isObserved = true; isWritten || row.Version != operation.Version {
				return index, kv.FailureVersionMismatch
			}
		}
		if reason := applyOperation(row, operation, s.Outcome.Timestamp, isObserved); reason != kv.FailureNone {
			return index, reason
		}
		isWritten = isWritten || operation.Kind.IsWrite() && !operation.IsSkipped
	}
	return len(operations), kv.FailureNone
}

func applyOperation(row *history.Row, operation *history.Operation, timestamp uint64, isObserved bool) kv.FailureReason {
	exists, created := row.Kind != kv.RowAbsent, kv.Version{Timestamp: timestamp}
	switch kind := operation.Kind; {
	case kind.IsHoldKind():
		return applyHoldOperation(row, kind, created)
	case operation.IsSkipped:
		return checkSkippedCounter(*row, operation.Number)
	case kind == kv.OperationPut:
		return storeBytes(row, operation, created, isObserved)
	case kind == kv.OperationDelete:
		return deleteRow(row, operation)
	case kind == kv.OperationPutCounter:
		return replaceCounter(row, operation, operation.Number, created, isObserved)
	case operation.Create && !exists:
		return cmp.Or(replaceCounter(row, operation, operation.Number, created, isObserved), checkResultBounds(row, operation))
	case kind == kv.OperationCheckAbsent:
		if exists {
			return kv.FailureRowExists
		}
	case !exists:
		return kv.FailureRowAbsent
	case isBitOperation(kind):
		return applyBitOperation(row, operation)
	case kind.IsWrite() && row.Kind != kv.RowCounter:
		return kv.FailureNotCounter
	case operation.IsReversal && row.CreationTimestamp > operation.Version.Timestamp:
		return kv.FailureCounterReplaced
	case kind == kv.OperationAdd:
		return cmp.Or(addDelta(row, operation.Number), checkResultBounds(row, operation))
	case kind == kv.OperationAddFirst && addDelta(row, operation.Number) != kv.FailureNone:
		return kv.FailureNoCandidate
	case kind == kv.OperationSetBounds:
		return replaceCounter(row, operation, row.Counter, created, true)
	}
	return kv.FailureNone
}

// storeBytes executes a put. With isUpdate, the result is the same bytes row to earlier holds.
func storeBytes(row *history.Row, operation *history.Operation, version kv.Version, isUpdate bool) kv.FailureReason {
	if operation.IsHeld && row.Kind != kv.RowAbsent {
		return kv.FailureRowExists
	}
	stored := history.Row{Kind: kv.RowBytes, Value: operation.Value, Version: version, CreationTimestamp: version.Timestamp}
	if row.Kind == kv.RowBytes && isUpdate {
		stored.CreationTimestamp = row.CreationTimestamp
	}
	*row = stored
	return kv.FailureNone
}

func deleteRow(row *history.Row, operation *history.Operation) kv.FailureReason {
	switch {
	case operation.IsReversal && row.Kind == kv.RowAbsent:
		return kv.FailureRowAbsent
	case operation.IsReversal && row.Version != operation.Version:
		return kv.FailureRowReplaced
	}
	*row = history.Row{}
	return kv.FailureNone
}

// checkSkippedCounter requires that the search of an add_first continues after row.
func checkSkippedCounter(row history.Row, delta int64) kv.FailureReason {
	if row.Kind != kv.RowCounter || addDelta(&row, delta) == kv.FailureNone {
		return failureFittingCandidate
	}
	return kv.FailureNone
}

// checkResultBounds takes the row after an addition.
func checkResultBounds(row *history.Row, addition *history.Operation) kv.FailureReason {
	switch {
	case addition.HasResultBounds && row.Counter < addition.ResultMin:
		return kv.FailureBelowMinimum
	case addition.HasResultBounds && row.Counter > addition.ResultMax:
		return kv.FailureAboveMaximum
	}
	return kv.FailureNone
}

// replaceCounter stores value with the bounds that operation sets, or keeps from an existing counter.
// With isUpdate, the result is the same counter to earlier holds.
func replaceCounter(row *history.Row, operation *history.Operation, value int64, version kv.Version, isUpdate bool) kv.FailureReason {
	counter := history.Row{Kind: kv.RowCounter, Counter: value, Min: operation.Min, Max: operation.Max, Version: version, CreationTimestamp: version.Timestamp}
	if row.Kind == kv.RowCounter && isUpdate {
		counter.CreationTimestamp = row.CreationTimestamp
	}
	if row.Kind == kv.RowCounter && operation.KeepsMin {
		counter.Min = row.Min
	}
	if row.Kind == kv.RowCounter && operation.KeepsMax {
		counter.Max = row.Max
	}
	return storeCounter(row, counter)
}

func addDelta(row *history.Row, delta int64) kv.FailureReason {
	switch {
	case delta > 0 && row.Counter > math.MaxInt64-delta:
		return kv.FailureAboveMaximum
	case delta < 0 && row.Counter < math.MinInt64-delta:
		return kv.FailureBelowMinimum
	}
	sum := *row
	sum.Counter += delta
	sum.Version.DeltaCount++
	return storeCounter(row, sum)
}

func storeCounter(row *history.Row, counter history.Row) kv.FailureReason {
	switch {
	case counter.Counter < counter.Min:
		return kv.FailureBelowMinimum
	case counter.Counter > counter.Max:
		return kv.FailureAboveMaximum
	}
	*row = counter
	row.IsUnobserved = true
	return kv.FailureNone
}

// matchRow reports whether observed equals row, and learns the unknown parts of its version from it.
func matchRow(row *history.Row, observed history.Row) bool {
	expected := *row
	if expected.Version.Timestamp == 0 {
		expected.Version.Timestamp = observed.Version.Timestamp
	}
	if expected.IsUnobserved && observed.Version.DeltaCount > expected.Version.DeltaCount {
		expected.Version.DeltaCount += (observed.Version.DeltaCount - expected.Version.DeltaCount) &^ math.MaxUint32
	}
	expected.IsUnobserved = false
	if observed.CreationTimestamp = expected.CreationTimestamp; expected != observed {
		return false
	}
	*row = expected
	return true
}

// matchRead is matchRow, except that with mayOmitVersion it accepts a zero version. A Transact can
// read a row before its writer has a timestamp.
func matchRead(row *history.Row, observed history.Row, mayOmitVersion bool) bool {
	if mayOmitVersion && observed.Version == (kv.Version{}) {
		copied := *row
		observed.Version = row.Version
		return matchRow(&copied, observed)
	}
	return matchRow(row, observed)
}

func checkBounds(row *history.Row, bounds *kv.Bounds, isIdle bool) *discrepancy {
	isCovered, isExact := bounds.MayBeMissing, !bounds.MayBeCounter
	if row.Kind == kv.RowCounter {
		isCovered = bounds.MayBeCounter && bounds.Lowest <= row.Counter && row.Counter <= bounds.Highest
		isExact = !bounds.MayBeMissing && bounds.Lowest == bounds.Highest
	}
	switch {
	case !isCovered:
		return wrongBounds
	case isIdle && !isExact:
		return inexactBounds
	}
	return nil
}
