package format

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// ReadPlainAddition is ReadOperation for a result of kv.Add, which most operations are. It reads nothing of any other.
func ReadPlainAddition(r *codec.Reader) (key string, delta int64, isPlainAddition bool) {
	if rest := r.PeekRest(); len(rest) == 0 || rest[0] != uint8(kv.OperationAdd) {
		return "", 0, false
	}
	r.ReadUint8()
	return r.ReadString(), r.ReadInt(), true
}

// isPlainAddition reports whether operation is encoded without any flag, and with its delta alone.
func isPlainAddition(operation *kv.Operation) bool {
	hasFlag := operation.Create || operation.KeepsMin || operation.KeepsMax || operation.IsUpdate || operation.IsHeld || operation.StoresSelections
	return operation.Kind == kv.OperationAdd && !hasFlag && len(operation.Value) == 0 && operation.Version.Timestamp == 0
}
