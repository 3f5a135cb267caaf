package rail

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/kv"
)

// Mode selects how a purchase, transfer or restock changes its counters. The effect is the same in
// every mode. The modes that read model applications whose logic depends on the current values.
type Mode uint8

// The modes.
const (
	// ModeDelta sends one request of guarded additions, which run concurrently on a hot row.
	ModeDelta Mode = iota
	// ModeReadThenDelta reads the stock rows (a transfer: the wallets) and then adds.
	ModeReadThenDelta
	// ModeReadModifyWrite reads stock rows and wallets, and puts their new values.
	ModeReadModifyWrite
)

var modeNames = []string{"delta", "read_then_delta", "read_modify_write"}

// String returns the name that UnmarshalText accepts.
func (m Mode) String() string {
	if int(m) >= len(modeNames) {
		return fmt.Sprintf("invalid(%d)", m)
	}
	return modeNames[m]
}

// UnmarshalText selects the mode with the given name, as from a flag or a configuration file.
func (m *Mode) UnmarshalText(name []byte) error {
	index := slices.Index(modeNames, string(name))
	if index < 0 {
		return fmt.Errorf("mode is %q, expected one of %s", name, strings.Join(modeNames, ", "))
	}
	*m = Mode(index)
	return nil
}

func isStockOperation(operation kv.Operation) bool {
	return strings.HasPrefix(operation.Key, StockPrefix)
}

func isStockOrWalletOperation(operation kv.Operation) bool {
	return isStockOperation(operation) || strings.HasPrefix(operation.Key, WalletPrefix)
}

// AppendReadKeys appends the keys that mode reads before operations, which come from a Builder.
func AppendReadKeys(keys []string, operations []kv.Operation, mode Mode) []string {
	isRead := isStockOrWalletOperation
	if mode == ModeReadThenDelta && slices.ContainsFunc(operations, isStockOperation) {
		isRead = isStockOperation
	}
	for _, operation := range operations {
		if mode != ModeDelta && isRead(operation) {
			keys = append(keys, operation.Key)
		}
	}
	return keys
}

// ApplyMode returns the operations to commit, given the rows of the keys from AppendReadKeys. It
// does not modify operations. A put outside the counter's bounds is kept, so that the store records
// the rejection. So is an addition that overflows or whose row is not a counter.
func ApplyMode(operations []kv.Operation, mode Mode, rows []kv.Row) []kv.Operation {
	if mode != ModeReadModifyWrite {
		return operations
	}
	operations = slices.Clone(operations)
	for index, operation := range operations {
		if !isStockOrWalletOperation(operation) {
			continue
		}
		row := rows[0]
		rows = rows[1:]
		sum, failure := kv.AddWithinBounds(row.Counter, operation.Number, math.MinInt64, math.MaxInt64)
		if row.Kind == kv.RowCounter && failure == kv.FailureNone {
			operations[index] = kv.PutCounter(operation.Key, sum, row.Min, row.Max)
		}
	}
	return operations
}
