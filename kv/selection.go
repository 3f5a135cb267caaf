package kv

import "fmt"

// Limits of claim_bits and add_first.
const (
	// MaxSelectionCount limits those operations in one transaction.
	MaxSelectionCount = 32
	// MaxCandidateCount limits the sum of the numbers of their keys.
	MaxCandidateCount = 256
)

// Selection is the choice that the store made for a claim_bits or add_first operation.
type Selection struct {
	// OperationIndex is that of the operation in the request.
	OperationIndex int
	Key            string
	// Units is nil for add_first. It is ascending, or in the order of the request if that named exact units.
	Units []int
}

// AddFirst adds delta, which is not 0, to the first counter of keys whose bounds permit it. Several keys must have the same hash
// tag. Outcome.Selections has the choice. The order is strict: at the transaction's position in the serial order, and after its
// earlier operations, delta does not fit in any earlier key. The search rejects the transaction at a row that is not a counter,
// and with FailureNoCandidate and the first key if nothing fits. Keys after the chosen one do not matter.
//
// The transaction may have no other operations on keys than add_first, and add without create.
func AddFirst(keys []string, delta int64) Operation {
	operation := newCandidateOperation(OperationAddFirst, nil, keys)
	operation.Number = delta
	return operation
}

func newCandidateOperation(kind OperationKind, arguments []byte, keys []string) Operation {
	if len(keys) == 0 {
		return Operation{Kind: kind, Value: arguments}
	}
	return Operation{Kind: kind, Key: keys[0], Value: AppendLaterKeys(arguments, keys)}
}

// Resolve returns the operation as a change feed has it after selection: ClaimUnits for a claim_bits, and Add for an add_first.
func (o *Operation) Resolve(selection *Selection) Operation {
	if o.Kind == OperationAddFirst {
		return Add(selection.Key, o.Number)
	}
	bits := o.GetBits()
	return ClaimUnits(selection.Key, bits.UnitBits, bits.Mask, selection.Units)
}

// usualCandidateCount is the size up to which a list of keys stays on the stack.
const usualCandidateCount = 32

// validateSelections checks the keys of all operations with a selection.
func validateSelections(operations []Operation) error {
	var buffer [usualCandidateCount]string
	selectionCount, candidateCount := 0, 0
	for index := range operations {
		operation := &operations[index]
		if !operation.Kind.HasSelection() {
			continue
		}
		keys := operation.GetKeyList()
		suffixes, r := append(buffer[:0], keys.firstSuffix), &keys.laterSuffixes
		for r.HasMore() && len(suffixes) <= MaxCandidateCount {
			suffixes = append(suffixes, r.ReadString())
		}
		var err error
		switch selectionCount, candidateCount = selectionCount+1, candidateCount+len(suffixes); {
		case r.HasFailed():
			err = newMalformedError(operation)
		case selectionCount > MaxSelectionCount:
			err = fmt.Errorf("%w: the limit is %d claim_bits and add_first operations", ErrInvalid, MaxSelectionCount)
		case candidateCount > MaxCandidateCount:
			err = fmt.Errorf("%w: the limit is %d keys in all claim_bits and add_first operations", ErrInvalid, MaxCandidateCount)
		default:
			if err = validateCandidates(keys.Prefix, suffixes); err == nil {
				err = validateSharedKeys(operations, operation.Kind, keys.Prefix, suffixes)
			}
		}
		if err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	return nil
}

// validateSharedKeys refuses the operations on the keys of an operation of kind that could depend on its choice.
func validateSharedKeys(operations []Operation, kind OperationKind, prefix string, suffixes []string) error {
	for index := range operations {
		other := &operations[index]
		isAddition := other.Kind == OperationAddFirst || other.Kind == OperationAdd && !other.Create
		if other.Kind.IsHoldKind() || kind == OperationAddFirst && isAddition || kind == OperationClaimBits && other.Kind.HasField(FieldBits) {
			continue
		}
		otherKeys := other.GetKeyList()
		if key, isShared := otherKeys.findSharedKey(prefix, suffixes); isShared {
			allowed := "claim_bits and release_bits"
			if kind == OperationAddFirst {
				allowed = "add_first and add without create"
			}
			return fmt.Errorf("%w: key %q of %v also has the %v at operations[%d]; only %s may share it", ErrInvalid, key, kind, other.Kind, index, allowed)
		}
	}
	return nil
}
