package txn

import (
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// In the lock table an outcome row is a bytes row whose value is the encoded outcome.
func isOutcomeKey(key string) bool { return strings.HasPrefix(key, keyspace.OutcomePrefix) }

func appendStoredValue(buffer []byte, key string, row *kv.Row) []byte {
	if isOutcomeKey(key) {
		return append(buffer, row.Value...)
	}
	return format.AppendRow(buffer, row)
}

// decodeStoredValue returns a row that shares the memory of value.
func decodeStoredValue(key string, value []byte) (kv.Row, error) {
	if isOutcomeKey(key) {
		_, err := format.DecodeOutcome(value)
		return kv.Row{Kind: kv.RowBytes, Value: value}, err
	}
	return format.DecodeRow(value)
}

func mustDecodeStoredValue(key string, value []byte) kv.Row {
	row, err := decodeStoredValue(key, value)
	if err != nil {
		panic(fmt.Sprintf("stored value %x of key %q: %v", value, key, err))
	}
	return row
}

// getOutcome decodes an outcome row, which was validated when it was loaded or written.
func getOutcome(row *kv.Row) kv.Outcome {
	outcome, _ := format.DecodeOutcome(row.Value)
	return outcome
}
