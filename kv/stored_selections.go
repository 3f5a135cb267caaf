package kv

import (
	"fmt"
	"slices"
)

// MaxValueBytesWithSelections limits the value of PutWithSelections, so that the row stays within MaxValueBytes with any selections.
const MaxValueBytesWithSelections = 8 << 10

// PutWithSelections is Put, and appends the Outcome.Selections of its own transaction to value. An order row thus keeps its seats
// and fares after the outcome has expired. They follow a line feed, as one line of JSON in the order of the operations:
//
//	[{"key":"coach/{t7}/1","units":[4,5]},{"key":"fare/{t7}/saver"}]
//
// json.Unmarshal decodes that line into a []Selection. The transaction needs a claim_bits or add_first, and may have neither a second such put
// nor another write of key. A feed has a Put of the whole value.
func PutWithSelections(key string, value []byte) Operation {
	return Operation{Kind: OperationPut, StoresSelections: true, Key: key, Value: value}
}

// validateStoredSelections checks operations[index], which has StoresSelections.
func validateStoredSelections(operations []Operation, index int) error {
	put := &operations[index]
	switch {
	case put.Kind != OperationPut || !slices.ContainsFunc(operations, func(other Operation) bool { return other.Kind.HasSelection() }):
		return fmt.Errorf("%w: with_selections applies only to a put in a transaction with a claim_bits or add_first", ErrInvalid)
	case len(put.Value) > MaxValueBytesWithSelections:
		return fmt.Errorf("%w: value has %d bytes, the limit with_selections is %d", ErrInvalid, len(put.Value), MaxValueBytesWithSelections)
	}
	for otherIndex := range operations {
		switch other := &operations[otherIndex]; {
		case otherIndex == index:
		case other.StoresSelections:
			return fmt.Errorf("%w: operations[%d] has with_selections too, the limit is one", ErrInvalid, otherIndex)
		case other.Key == put.Key && other.Kind.IsWrite() && !other.Kind.IsHoldKind():
			return fmt.Errorf("%w: key %q of a put with_selections also has the %v at operations[%d]", ErrInvalid, put.Key, other.Kind, otherIndex)
		}
	}
	return nil
}
