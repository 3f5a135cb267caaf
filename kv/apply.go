package kv

// Apply executes operation on the row as part of a transaction that commits at timestamp. If a
// guard fails it returns the reason and leaves the row unchanged. A bytes row shares
// operation.Value.
func (r *Row) Apply(operation *Operation, timestamp uint64) FailureReason {
	//exhaustive:enforce
	switch operation.Kind {
	case OperationPut:
		*r = Row{Kind: RowBytes, Value: operation.Value, Version: Version{Timestamp: timestamp}}
	case OperationPutCounter:
		return r.createCounter(operation, timestamp)
	case OperationAdd:
		return r.addDelta(operation, timestamp)
	case OperationDelete:
		*r = Row{}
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

func (r *Row) createCounter(operation *Operation, timestamp uint64) FailureReason {
	sum, reason := AddWithinBounds(0, operation.Number, operation.Min, operation.Max)
	if reason == FailureNone {
		*r = Row{Kind: RowCounter, Counter: sum, Min: operation.Min, Max: operation.Max, Version: Version{Timestamp: timestamp}}
	}
	return reason
}

func (r *Row) addDelta(operation *Operation, timestamp uint64) FailureReason {
	switch {
	case r.Kind == RowBytes:
		return FailureNotCounter
	case r.Kind == RowAbsent && operation.Create:
		return r.createCounter(operation, timestamp)
	case r.Kind == RowAbsent:
		return FailureRowAbsent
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
	case delta > 0 && sum < value:
		return value, FailureAboveMaximum
	case delta < 0 && sum > value, sum < minimum:
		return value, FailureBelowMinimum
	case sum > maximum:
		return value, FailureAboveMaximum
	}
	return sum, FailureNone
}
