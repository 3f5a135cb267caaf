package txn

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// maxStoredTimestamp leaves a clock that starts at a stored timestamp headroom to advance.
const maxStoredTimestamp = 1 << 63

// ValidateStoredRow checks a row of a backup, and returns the timestamp of its version or outcome.
// The clock of the shard that receives the row must not be below that timestamp.
func ValidateStoredRow(key string, value []byte) (timestamp uint64, err error) {
	row, err := protocol.DecodeStoredValue(key, value)
	if err != nil || strings.HasPrefix(key, feed.ChunkPrefix) {
		return 0, err
	}
	if transactionID, isOutcome := strings.CutPrefix(key, keyspace.OutcomePrefix); isOutcome {
		timestamp, err = protocol.GetOutcome(&row).Timestamp, kv.ValidateTransactionID(transactionID)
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
