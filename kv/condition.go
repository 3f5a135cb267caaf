package kv

import (
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// WithResultMin returns an addition that is also rejected, with FailureBelowMinimum, if the counter is below minimum after it.
// That holds for a delta of either sign or 0. The row's bounds do not change, and their failure takes precedence. The reversal
// of a hold has no such condition.
func (o Operation) WithResultMin(minimum int64) Operation {
	_, maximum := o.GetResultBounds()
	o.Value = AppendResultBounds(nil, minimum, maximum)
	return o
}

// WithResultMax is WithResultMin for a maximum, and FailureAboveMaximum.
func (o Operation) WithResultMax(maximum int64) Operation {
	minimum, _ := o.GetResultBounds()
	o.Value = AppendResultBounds(nil, minimum, maximum)
	return o
}

// AppendResultBounds appends the Value of an addition with these result bounds to buffer. That is empty if they exclude nothing.
func AppendResultBounds(buffer []byte, minimum, maximum int64) []byte {
	if minimum == math.MinInt64 && maximum == math.MaxInt64 {
		return buffer
	}
	return codec.AppendInt(codec.AppendInt(buffer, minimum), maximum)
}

// HasResultBounds reports whether the operation is an addition with result_min or result_max.
func (o *Operation) HasResultBounds() bool { return o.Kind == OperationAdd && len(o.Value) > 0 }

// GetResultBounds returns result_min or math.MinInt64, and result_max or math.MaxInt64.
func (o *Operation) GetResultBounds() (minimum, maximum int64) {
	if !o.HasResultBounds() {
		return math.MinInt64, math.MaxInt64
	}
	r := codec.NewReader(o.Value)
	return r.ReadInt(), r.ReadInt()
}

// applyConditionalAddition is addDelta for an operation with result bounds.
func (r *Row) applyConditionalAddition(operation *Operation, timestamp uint64) FailureReason {
	result := *r
	reason := result.addDelta(operation, timestamp)
	if reason == FailureNone {
		minimum, maximum := operation.GetResultBounds()
		if _, reason = AddWithinBounds(0, result.Counter, minimum, maximum); reason == FailureNone {
			*r = result
		}
	}
	return reason
}

func validateResultBounds(operation *Operation) error {
	r := codec.NewReader(operation.Value)
	switch minimum, maximum := r.ReadInt(), r.ReadInt(); {
	case r.Finish() != nil:
		return newMalformedError(operation)
	case minimum > maximum:
		return fmt.Errorf("%w: result_min %d is greater than result_max %d", ErrInvalid, minimum, maximum)
	default:
		return nil
	}
}
