package transact

import (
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
