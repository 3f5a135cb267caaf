package kv

import "github.com/puckett-rail/puckett/internal/base/mutation"

// Apply executes operation on the row as part of a transaction that commits at timestamp. If a
// guard fails it returns the reason and leaves the row unchanged. A bytes row shares
// operation.Value. A claim_bits or add_first has this row as its only candidate.
func (r *Row) Apply(operation *Operation, timestamp uint64) FailureReason {
	//exhaustive:enforce
	switch operation.Kind {
	case OperationPut:
		return r.storeBytes(operation, timestamp)
	case OperationPutCounter:
		return r.storeCounter(operation, operation.Number, timestamp)
	case OperationSetBounds:
		if reason := r.checkCounter(); reason != FailureNone {
			return reason
		}
		if mutation.IsActive("set-bounds-keeps-version") {
			timestamp = r.Version.Timestamp
		}
		return r.storeCounter(operation, r.Counter, timestamp)
	case OperationAdd:
		if len(operation.Value) > 0 {
			return r.applyConditionalAddition(operation, timestamp)
		}
		return r.addDelta(operation, timestamp)
	case OperationAddFirst:
		reason := r.addDelta(operation, timestamp)
		if reason == FailureBelowMinimum || reason == FailureAboveMaximum {
			return FailureNoCandidate
		}
		return reason
	case OperationClaimBits, OperationReleaseBits:
		return r.applyBits(operation)
	case OperationDelete:
		return r.deleteRow(operation)
	case OperationHold, OperationConfirmHold, OperationReleaseHold, OperationExpireHold:
		return r.applyHoldOperation(operation, timestamp)
	case OperationExtendHold:
		return r.extendHold(operation)
	case OperationCheckAbsent:
		if r.Kind != RowAbsent {
			return FailureRowExists
		}
	case OperationCheckExists, OperationCheckVersion:
		if r.Kind == RowAbsent {
			return FailureRowAbsent
		}
		if operation.Kind == OperationCheckVersion && r.Version != operation.Version {
			return FailureVersionMismatch
		}
	}
	return FailureNone
}

func (r *Row) storeBytes(operation *Operation, timestamp uint64) FailureReason {
	if operation.IsHeld && r.Exists() && !mutation.IsActive("held-put-overwrites-row") {
		return FailureRowExists
	}
	row := Row{Kind: RowBytes, Value: operation.Value, Version: Version{Timestamp: timestamp}}
	if operation.IsUpdate && r.HasHadBitOperation() {
		row.CreationTimestamp = r.getCreationTimestamp()
	}
	*r = row
	return FailureNone
}

// deleteRow reverses a held put only at the version that the hold wrote.
func (r *Row) deleteRow(operation *Operation) FailureReason {
	switch {
	case !operation.IsReversal():
	case !r.Exists():
		return FailureRowAbsent
	// A row that a client has fetched also has a ClusterID.
	case (r.Version.Timestamp != operation.Version.Timestamp || r.Version.DeltaCount != 0) && !mutation.IsActive("reversal-deletes-replaced-row"):
		return FailureRowReplaced
	}
	*r = Row{}
	return FailureNone
}

// storeCounter replaces the row with a counter of value, with the bounds that operation sets or keeps.
func (r *Row) storeCounter(operation *Operation, value int64, timestamp uint64) FailureReason {
	counter := Row{Kind: RowCounter, Counter: value, Min: operation.Min, Max: operation.Max, Version: Version{Timestamp: timestamp}}
	if operation.KeepsMin && r.Kind == RowCounter {
		counter.Min = r.Min
	}
	if operation.KeepsMax && r.Kind == RowCounter {
		counter.Max = r.Max
	}
	if (operation.IsUpdate || operation.Kind == OperationSetBounds) && r.Kind == RowCounter {
		counter.CreationTimestamp = r.getCreationTimestamp()
	}
	if operation.Kind == OperationAdd && value != 0 {
		counter.CreationTimestamp = timestamp
	}
	_, reason := AddWithinBounds(0, value, counter.Min, counter.Max)
	if reason == FailureNone {
		*r = counter
	}
	return reason
}

// checkCounter returns the failure of an operation that needs an existing counter.
func (r *Row) checkCounter() FailureReason {
	//exhaustive:enforce
	switch r.Kind {
	case RowCounter:
		return FailureNone
	case RowAbsent:
		return FailureRowAbsent
	case RowBytes:
	}
	return FailureNotCounter
}

func (r *Row) addDelta(operation *Operation, timestamp uint64) FailureReason {
	if r.Kind == RowAbsent && operation.Create {
		return r.storeCounter(operation, operation.Number, timestamp)
	}
	if reason := r.checkCounter(); reason != FailureNone {
		return reason
	}
	if operation.IsReversal() && r.getCreationTimestamp() > operation.Version.Timestamp {
		return FailureCounterReplaced
	}
	sum, reason := AddWithinBounds(r.Counter, operation.Number, r.Min, r.Max)
	if reason == FailureNone {
		r.Counter = sum
		r.Version.DeltaCount++
	}
	return reason
}

// AddWithinBounds returns value+delta, or the bound of [minimum, maximum] that the sum violates.
// Overflow violates a bound.
func AddWithinBounds(value, delta, minimum, maximum int64) (int64, FailureReason) {
	sum := value + delta
	switch {
	case delta > 0 && sum < value && !mutation.IsActive("addition-wraps-around"):
		return value, FailureAboveMaximum
	case delta < 0 && sum > value, sum < minimum:
		return value, FailureBelowMinimum
	case sum > maximum:
		return value, FailureAboveMaximum
	}
	return sum, FailureNone
}
