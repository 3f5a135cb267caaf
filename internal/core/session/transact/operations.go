package transact

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// usualAdditionCount is the number of a hold's keys that ValidateOperations checks without an allocation.
const usualAdditionCount = 8

// ValidateOperations is kv.ValidateOperations that also checks the reversal of a hold, as a shard does.
func ValidateOperations(operations []kv.Operation) error {
	err := kv.ValidateOperations(operations)
	if err == nil && slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind == kv.OperationHold }) {
		var reversal [usualAdditionCount]kv.Operation
		_, err = format.BuildReversal(reversal[:0], operations)
	}
	return err
}

// validateReadAfterChoice refuses a read of keys that would have to show the result of operation, which only the commit can know.
func validateReadAfterChoice(operation *kv.Operation, keys []string) error {
	if operation.StoresSelections && slices.Contains(keys, operation.Key) {
		return fmt.Errorf("%w: key %q is read after a put with_selections, which only the commit completes", kv.ErrInvalid, operation.Key)
	}
	if !operation.Kind.HasField(kv.FieldBits | kv.FieldCandidates) {
		return nil
	}
	candidates := operation.GetKeys()
	switch index := slices.IndexFunc(candidates, func(key string) bool { return slices.Contains(keys, key) }); {
	case index < 0:
		return nil
	case len(candidates) > 1:
		return fmt.Errorf("%w: key %q is read after a %v that may choose it; read it before that write", kv.ErrInvalid, candidates[index], operation.Kind)
	default:
		// kv.Row.Apply requires valid arguments.
		return kv.ValidateOperations([]kv.Operation{{Kind: operation.Kind, Key: operation.Key, Value: operation.Value, Number: operation.Number}})
	}
}
