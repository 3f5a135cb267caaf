package kv

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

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

// newCandidateOperation puts the first of keys in Key, which decides the shard, and the others in Value after arguments.
func newCandidateOperation(kind OperationKind, arguments []byte, keys []string) Operation {
	if len(keys) == 0 {
		return Operation{Kind: kind, Value: arguments}
	}
	byteCount := 0
	for _, key := range keys[1:] {
		byteCount += len(key) + 1
	}
	operation := Operation{Kind: kind, Key: keys[0], Value: slices.Grow(arguments, byteCount)}
	for _, key := range keys[1:] {
		operation.Value = codec.AppendBytes(operation.Value, key)
	}
	return operation
}

// readLaterKeys returns a reader of the keys that follow Key.
func (o *Operation) readLaterKeys() codec.Reader {
	if !o.Kind.HasSelection() {
		return codec.Reader{}
	}
	r := codec.NewReader(o.Value)
	if o.Kind == OperationClaimBits {
		readBits(&r)
	}
	return r
}

// ListKeys yields Key, and then the other keys of a claim_bits or add_first. Those share the memory of Value.
func (o *Operation) ListKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		r := o.readLaterKeys()
		for key := o.Key; yield(key) && r.HasMore(); {
			key = r.ReadString()
		}
	}
}

// GetKeys returns the keys of ListKeys.
func (o *Operation) GetKeys() []string { return slices.Collect(o.ListKeys()) }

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
		keys, r := append(buffer[:0], operation.Key), operation.readLaterKeys()
		for r.HasMore() && len(keys) <= MaxCandidateCount {
			keys = append(keys, r.ReadString())
		}
		var err error
		switch selectionCount, candidateCount = selectionCount+1, candidateCount+len(keys); {
		case r.HasFailed():
			err = newMalformedError(operation)
		case selectionCount > MaxSelectionCount:
			err = fmt.Errorf("%w: the limit is %d claim_bits and add_first operations", ErrInvalid, MaxSelectionCount)
		case candidateCount > MaxCandidateCount:
			err = fmt.Errorf("%w: the limit is %d keys in all claim_bits and add_first operations", ErrInvalid, MaxCandidateCount)
		default:
			if err = validateCandidates(keys); err == nil {
				err = validateSharedKeys(operations, operation.Kind, keys)
			}
		}
		if err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	return nil
}

// validateCandidates is fast for the usual keys, which have the same text up to the end of their tag, and end with ascending numbers.
func validateCandidates(keys []string) error {
	firstTag, hasFirstTag := GetHashTag(keys[0])
	tagPrefix, isAscending := keys[0][:strings.IndexByte(keys[0], '{')+1], true
	if hasFirstTag {
		tagPrefix = keys[0][:len(tagPrefix)+len(firstTag)+1]
	}
	for index, key := range keys {
		if err := ValidateKey(key); err != nil {
			return fmt.Errorf("keys[%d]: %w", index, err)
		}
		tag, hasTag := firstTag, hasFirstTag
		if !strings.HasPrefix(key, tagPrefix) {
			tag, hasTag = GetHashTag(key)
		}
		isAscending = isAscending && (index == 0 || len(key) > len(keys[index-1]) || len(key) == len(keys[index-1]) && key > keys[index-1])
		switch {
		case !hasTag && len(keys) > 1:
			return fmt.Errorf("%w: keys[%d] %q has no hash tag; several keys must have the same {tag}", ErrInvalid, index, key)
		case tag != firstTag:
			return fmt.Errorf("%w: keys[%d] %q has the hash tag %q, expected %q as in keys[0]", ErrInvalid, index, key, tag, firstTag)
		case !isAscending && slices.Contains(keys[:index], key):
			return fmt.Errorf("%w: key %q is listed twice", ErrInvalid, key)
		}
	}
	return nil
}

// validateSharedKeys refuses the operations on keys, which are those of an operation of kind, that could depend on its choice.
func validateSharedKeys(operations []Operation, kind OperationKind, keys []string) error {
	for index := range operations {
		other := &operations[index]
		isAddition := other.Kind == OperationAddFirst || other.Kind == OperationAdd && !other.Create
		if other.Kind.IsHoldKind() || kind == OperationAddFirst && isAddition || kind == OperationClaimBits && other.Kind.HasField(FieldBits) {
			continue
		}
		for key := range other.ListKeys() {
			if !slices.Contains(keys, key) {
				continue
			}
			allowed := "claim_bits and release_bits"
			if kind == OperationAddFirst {
				allowed = "add_first and add without create"
			}
			return fmt.Errorf("%w: key %q of %v also has the %v at operations[%d]; only %s may share it", ErrInvalid, key, kind, other.Kind, index, allowed)
		}
	}
	return nil
}
