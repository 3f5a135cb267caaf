package bulk

import (
	"errors"
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// ErrRedefinition is wrapped by the errors of CheckRedefinition.
var ErrRedefinition = errors.New("the write does not fit the existing row")

// CheckRedefinition fails if put would change the kind of the existing row, or if its value is
// outside a bound that it keeps.
func CheckRedefinition(existing *kv.Row, put *kv.Operation) error {
	var conflict string
	switch isCounter := existing.Kind == kv.RowCounter; {
	case isCounter && put.Kind == kv.OperationPut:
		conflict = "is a counter, and would become a bytes row"
	case existing.Kind == kv.RowBytes && put.Kind == kv.OperationPutCounter:
		conflict = "is a bytes row, and would become a counter"
	case isCounter && put.KeepsMin && put.Number < existing.Min:
		conflict = fmt.Sprintf("has min %d, which is above the new value %d", existing.Min, put.Number)
	case isCounter && put.KeepsMax && put.Number > existing.Max:
		conflict = fmt.Sprintf("has max %d, which is below the new value %d", existing.Max, put.Number)
	default:
		return nil
	}
	return fmt.Errorf("%w: key %q %s", ErrRedefinition, put.Key, conflict)
}

// BuildCounterGuard returns an operation that rejects its transaction if key is a bytes row, and has no effect on a
// put_counter after it. A version check would make that put continue the counter, so that holds return their units to it.
func BuildCounterGuard(key string) kv.Operation { return kv.AddOrCreate(key, 0, 0, math.MaxInt64) }

// DeleteBitRow must precede a put that replaces key in a transaction that has read existing, its committed row. After only the
// read, that put would continue the row, so that holds free their bits in the new value.
func DeleteBitRow(txn *client.Txn, key string, existing *kv.Row) {
	if existing.HasHadBitOperation() {
		txn.Delete(key)
	}
}
