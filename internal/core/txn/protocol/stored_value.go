package protocol

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// AppendStoredValue encodes row. In the lock table, the row of a system key or an outcome key is a
// bytes row whose value is the stored value.
func AppendStoredValue(buffer []byte, key string, row *kv.Row) []byte {
	if keyspace.GetKeyClass(key) >= keyspace.SystemKey {
		return append(buffer, row.Value...)
	}
	return format.AppendRow(buffer, row)
}

// DecodeStoredValue returns a row that shares the memory of value.
func DecodeStoredValue(key string, value []byte) (row kv.Row, err error) {
	//exhaustive:enforce
	switch keyspace.GetKeyClass(key) {
	case keyspace.ClientKey, keyspace.HoldKey:
		return format.DecodeRow(value)
	case keyspace.OutcomeKey:
		_, err = format.DecodeOutcome(value)
	case keyspace.SystemKey:
	}
	return kv.Row{Kind: kv.RowBytes, Value: value}, err
}

// MustDecodeStoredValue is DecodeStoredValue for a value of this shard's store or log.
func MustDecodeStoredValue(key string, value []byte) kv.Row {
	row, err := DecodeStoredValue(key, value)
	if err != nil {
		panic(fmt.Sprintf("stored value %x of key %q: %v", value, key, err))
	}
	return row
}

// GetOutcome decodes an outcome row, which was validated when it was loaded or written.
func GetOutcome(row *kv.Row) kv.Outcome {
	outcome, _ := format.DecodeOutcome(row.Value)
	return outcome
}

// DecodeFoundValue is MustDecodeStoredValue for a row that may be absent.
func DecodeFoundValue(key string, value []byte, found bool) kv.Row {
	if !found {
		return kv.Row{}
	}
	return MustDecodeStoredValue(key, value)
}
