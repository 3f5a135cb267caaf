package lock

import (
	"encoding/binary"

	"github.com/puckett-rail/puckett/kv"
)

// RowTraits are the rules for one class of keys. The zero value is that of a client's key.
type RowTraits struct {
	// IsControlRow is true if the row's value or existence determines the other steps of the transactions that name it. A
	// check_absent on it fails with its value, and a request with FailureKeepsLocks keeps it locked after any failure.
	IsControlRow bool
	// ResidentBytes is the length of the prefix of a large value that every load keeps.
	ResidentBytes int
}

// RowClassifier returns the traits of key. The table calls it only for failures, large values and check_absent.
type RowClassifier func(key string) RowTraits

// needsValue reports whether step reads the whole value of its row: an extension rewrites it, and a lookup returns it.
func (t *Table) needsValue(step *Step) bool {
	return step.Kind == kv.OperationExtendHold || step.Kind == kv.OperationCheckAbsent && t.getTraits(step.Key).IsControlRow
}

// attachControlRow replaces the key of a failure that an existing control row has caused with that row.
func (t *Table) attachControlRow(failure *kv.Failure, row *kv.Row) {
	if failure.Reason == kv.FailureRowExists && t.getTraits(failure.Key).IsControlRow {
		failure.Key = string(binary.AppendUvarint(nil, row.Version.Timestamp)) + string(row.Value)
	}
}

// DecodeControlRow returns the timestamp and value of the control row that caused a failure with kv.FailureRowExists.
func DecodeControlRow(failure *kv.Failure) (timestamp uint64, value []byte) {
	encoded := []byte(failure.Key)
	timestamp, byteCount := binary.Uvarint(encoded)
	return timestamp, encoded[byteCount:]
}
