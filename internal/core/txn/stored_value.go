package txn

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// maxStoredTimestamp leaves a clock that starts at a stored timestamp room to advance.
const maxStoredTimestamp = 1 << 63

// appendStoredValue encodes row. In the lock table, the row of a system key or an outcome key is a
// bytes row whose value is the stored value.
func appendStoredValue(buffer []byte, key string, row *kv.Row) []byte {
	if keyspace.GetKeyClass(key) >= keyspace.SystemKey {
		return append(buffer, row.Value...)
	}
	return format.AppendRow(buffer, row)
}

// decodeStoredValue returns a row that shares the memory of value.
func decodeStoredValue(key string, value []byte) (row kv.Row, err error) {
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

// ValidateStoredRow checks a row of a backup, and returns the timestamp of its version or outcome.
// The clock of the shard that receives the row must not be below that timestamp.
func ValidateStoredRow(key string, value []byte) (timestamp uint64, err error) {
	row, err := decodeStoredValue(key, value)
	if err != nil || strings.HasPrefix(key, feedBlockPrefix) {
		return 0, err
	}
	if transactionID, isOutcome := strings.CutPrefix(key, keyspace.OutcomePrefix); isOutcome {
		timestamp, err = getOutcome(&row).Timestamp, kv.ValidateTransactionID(transactionID)
	} else if keyspace.GetKeyClass(key) == keyspace.HoldKey {
		_, err = format.DecodeHoldRow(key, &row)
		timestamp, err = row.Version.Timestamp, cmp.Or(err, kv.ValidateTransactionID(keyspace.GetHoldID(key)))
	} else {
		timestamp, err = row.Version.Timestamp, cmp.Or(kv.ValidateKey(key), validateRow(&row))
	}
	if err == nil && timestamp > maxStoredTimestamp {
		err = fmt.Errorf("timestamp is %d, the limit is %d", timestamp, uint64(maxStoredTimestamp))
	}
	return timestamp, err
}

func validateRow(row *kv.Row) error {
	switch {
	case len(row.Value) > kv.MaxValueBytes:
		return fmt.Errorf("value has %d bytes, the limit is %d", len(row.Value), kv.MaxValueBytes)
	case row.Version.Timestamp == 0:
		return errors.New("version timestamp is 0, expected at least 1")
	case row.Counter < row.Min || row.Counter > row.Max:
		return fmt.Errorf("counter %d is outside its bounds [%d, %d]", row.Counter, row.Min, row.Max)
	}
	return nil
}
