package format

import (
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// BuildReversal returns the operations that undo the reversible ones among operations, as kv.Hold describes. It uses the memory of
// reversal, which must be empty. A claim_bits or add_first stays in the result without its keys, until ResolveHold has its selection.
func BuildReversal(reversal, operations []kv.Operation) ([]kv.Operation, error) {
	var deletedKeys []string
	hasSelection, hasCounterChoice := false, false
	for operationIndex := range operations {
		operation := &operations[operationIndex]
		index := findAddition(reversal, operation.Key)
		switch kind := operation.Kind; {
		case index < 0:
		case kind == kv.OperationDelete:
			deletedKeys = append(deletedKeys, operation.Key)
		case kind == kv.OperationPutCounter, kind == kv.OperationAdd && slices.Contains(deletedKeys, operation.Key):
			return nil, fmt.Errorf("operations[%d]: %w: the hold replaces counter %q after an addition, whose reversal would change the new counter",
				operationIndex, kv.ErrInvalid, operation.Key)
		}
		switch {
		case operation.Kind == kv.OperationAdd:
			var fits bool
			if reversal, fits = subtractAddition(reversal, index, operation.Key, operation.Number); !fits {
				return nil, fmt.Errorf("%w: the reversal of the hold's additions to key %q overflows 64 bits", kv.ErrInvalid, operation.Key)
			}
		case operation.Kind == kv.OperationAddFirst:
			reversal, hasSelection, hasCounterChoice = append(reversal, kv.Operation{Kind: operation.Kind, Number: operation.Number}), true, true
		case operation.Kind == kv.OperationClaimBits:
			bits := operation.GetBits()
			reversal, hasSelection = append(reversal, kv.Operation{Kind: operation.Kind, Value: kv.AppendExactBits(nil, bits.UnitBits, bits.Mask, nil)}), true
		case operation.IsHeld && !mutation.IsActive("held-put-is-permanent"):
			reversal = append(reversal, kv.Delete(operation.Key))
		}
	}
	if hasCounterChoice && !fitsAnySum(reversal) {
		return nil, fmt.Errorf("%w: the reversal of the hold's add_first operations could overflow 64 bits", kv.ErrInvalid)
	}
	if hasSelection {
		return reversal, nil
	}
	return removeEmptyAdditions(reversal), nil
}

func findAddition(reversal []kv.Operation, key string) int {
	return slices.IndexFunc(reversal, func(other kv.Operation) bool { return other.Kind == kv.OperationAdd && other.Key == key })
}

// subtractAddition subtracts delta from reversal[index], or with a negative index from a new addition to key.
func subtractAddition(reversal []kv.Operation, index int, key string, delta int64) (_ []kv.Operation, fits bool) {
	if index < 0 {
		index, reversal = len(reversal), append(reversal, kv.Add(key, 0))
	}
	sum, reason := kv.AddWithinBounds(-reversal[index].Number, delta, -math.MaxInt64, math.MaxInt64)
	if mutation.IsActive("reversal-ignores-repeated-keys") {
		sum = delta
	}
	reversal[index].Number = -sum
	return reversal, reason == kv.FailureNone
}

// fitsAnySum reports whether the sum of the magnitudes of all numbers in reversal fits in 64 bits with a sign.
func fitsAnySum(reversal []kv.Operation) bool {
	remaining := int64(math.MaxInt64)
	for index := range reversal {
		number := reversal[index].Number
		if remaining -= max(number, -number); number == math.MinInt64 || remaining < 0 {
			return false
		}
	}
	return true
}

func removeEmptyAdditions(reversal []kv.Operation) []kv.Operation {
	return slices.DeleteFunc(reversal, func(operation kv.Operation) bool { return operation.Kind == kv.OperationAdd && operation.Number == 0 })
}

// usualReversalCount is the size up to which a resolved reversal is built on the stack.
const usualReversalCount = 8

// ResolveHold replaces the Value of an expanded hold operation with a copy whose reversal has the selections of encodedOutcome, the
// outcome of its commit. It ignores other operations, and an outcome without selections.
func ResolveHold(operation *kv.Operation, encodedOutcome []byte) {
	if operation.Kind != kv.OperationHold || len(encodedOutcome) == 0 || encodedOutcome[0]&selectionsFlag == 0 {
		return
	}
	outcome, err := DecodeOutcome(encodedOutcome)
	r := codec.NewReader(operation.Value)
	var buffer [usualReversalCount]kv.Operation
	hold, selections := readActiveHoldHeader(&r), outcome.Selections
	hold.Reversal = buffer[:0]
	for range r.ReadBounded(kv.MaxHoldAdditionCount) {
		var reversal kv.Operation
		if ReadOperation(&r, &reversal); reversal.Kind.HasSelection() {
			reversal, selections = reversal.Resolve(&selections[0]), selections[1:]
		} else {
			reversal.Number = -reversal.Number
		}
		switch reversal.Kind {
		case kv.OperationAdd:
			hold.Reversal, _ = subtractAddition(hold.Reversal, findAddition(hold.Reversal, reversal.Key), reversal.Key, reversal.Number)
		case kv.OperationClaimBits:
			if bits := reversal.GetBits(); mutation.IsActive("reversal-frees-other-units") {
				reversal = kv.ClaimUnits(reversal.Key, bits.UnitBits, bits.Mask, []int{0})
			}
			reversal.Kind = kv.OperationReleaseBits
			fallthrough
		default:
			hold.Reversal = append(hold.Reversal, reversal)
		}
	}
	if err != nil || r.Finish() != nil || len(selections) > 0 {
		panic(fmt.Sprintf("active hold %x does not match the selections of outcome %x", operation.Value, encodedOutcome))
	}
	hold.Reversal = removeEmptyAdditions(hold.Reversal)
	operation.Value = AppendActiveHold(make([]byte, 0, len(operation.Value)+len(encodedOutcome)), &hold)
}

// readReversal reads one operation of a resolved reversal.
func readReversal(r *codec.Reader, operation *kv.Operation) {
	if ReadOperation(r, operation); !isValidReversal(operation) {
		r.Fail()
	}
}

func isValidReversal(operation *kv.Operation) bool {
	if operation.Kind == kv.OperationReleaseBits {
		return kv.ValidateOperations([]kv.Operation{*operation}) == nil
	}
	return operation.Kind.HasField(kv.FieldReversal) && kv.ValidateKey(operation.Key) == nil
}
