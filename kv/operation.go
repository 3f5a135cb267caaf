// Package kv defines Puckett's data model: rows, operations, outcomes and their limits.
package kv

import (
	"fmt"
	"math"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// Operation is one step of a transaction. Build it with Put, PutCounter, SetCounter, SetBounds,
// SetMin, SetMax, Add, AddOrCreate, AddFirst, ClaimBits, ClaimUnits, ReleaseBits, Delete, CheckExists, CheckAbsent, CheckVersion,
// PutWithSelections, Hold, PutHeld, ExtendHold, ConfirmHold or ReleaseHold.
type Operation struct {
	Kind OperationKind
	// Create makes an addition to an absent row start from a counter of 0 bounded by Min and Max.
	Create bool
	// KeepsMin and KeepsMax make a put_counter or set_bounds keep that bound of an existing counter,
	// instead of setting it to Min or Max.
	KeepsMin, KeepsMax bool
	// IsUpdate marks a put or put_counter whose transaction has read the row or checked its version. It continues a
	// row of the same kind, whereas any other put replaces it. Only the store sets it.
	IsUpdate bool
	// IsHeld marks the put of PutHeld.
	IsHeld bool
	// StoresSelections marks the put of PutWithSelections. A held put may have it too.
	StoresSelections bool
	// Key is the first key of a claim_bits or add_first, and the transaction ID of the hold for an operation that extends or ends one.
	Key string
	// Value is that of a put. Other operations encode their rarer arguments here, so that the struct stays small and a node
	// decodes it without allocation. ListKeys, GetBits and GetResultBounds return those.
	Value []byte
	// Number is the value of a put_counter, the delta of an addition, or the timeout of a hold in nanoseconds.
	Number   int64
	Min, Max int64
	// Version is that of a check_version. In a reversal, which only the store builds, it has the hold's timestamp.
	Version Version
}

// IsReversal reports whether the operation is an add, release_bits or delete that fails if its row is newer than its hold.
func (o *Operation) IsReversal() bool {
	return o.Version.Timestamp != 0 && o.Kind.HasField(FieldReversal)
}

// IsBlind reports whether the result of the operation is independent of the existing row.
func (o *Operation) IsBlind() bool {
	keepsBound := (o.KeepsMin || o.KeepsMax) && !mutation.IsActive("put-that-keeps-bounds-is-blind")
	return o.Kind.GetAccess() == AccessReplace && !keepsBound && !o.IsUpdate && !o.IsHeld && o.Version.Timestamp == 0
}

// HasBounds reports whether the operation uses Min and Max, which it may also keep.
func (o *Operation) HasBounds() bool {
	return o.Kind.HasField(FieldBounds) || o.Create && o.Kind.HasField(FieldCreate)
}

// Put stores value as a bytes row, replacing any existing row. Earlier holds release no bits of the new row, unless the
// transaction has read the row or checked its version.
func Put(key string, value []byte) Operation {
	return Operation{Kind: OperationPut, Key: key, Value: value}
}

// PutCounter stores a counter, replacing any existing row. The transaction is rejected if value
// is outside [minimum, maximum]. Pass math.MaxInt64 for a counter without an upper bound. Earlier holds
// return nothing to the counter, unless the transaction has read the row or checked its version.
func PutCounter(key string, value, minimum, maximum int64) Operation {
	return Operation{Kind: OperationPutCounter, Key: key, Number: value, Min: minimum, Max: maximum}
}

// SetCounter is PutCounter with the bounds of the existing counter. If the row is not a counter,
// the bounds are 0 and math.MaxInt64.
func SetCounter(key string, value int64) Operation {
	return Operation{Kind: OperationPutCounter, KeepsMin: true, KeepsMax: true, Key: key, Number: value, Max: math.MaxInt64}
}

// SetBounds changes the bounds and the version of a counter, and keeps its value. The transaction is
// rejected if the row is not a counter or its value is outside [minimum, maximum].
func SetBounds(key string, minimum, maximum int64) Operation {
	return Operation{Kind: OperationSetBounds, Key: key, Min: minimum, Max: maximum}
}

// SetMin is SetBounds with the counter's current maximum.
func SetMin(key string, minimum int64) Operation {
	return Operation{Kind: OperationSetBounds, KeepsMax: true, Key: key, Min: minimum}
}

// SetMax is SetBounds with the counter's current minimum. math.MaxInt64 removes the upper bound.
func SetMax(key string, maximum int64) Operation {
	return Operation{Kind: OperationSetBounds, KeepsMin: true, Key: key, Max: maximum}
}

// Add adds delta to an existing counter. The transaction is rejected if the row is not a counter
// or the result is outside the counter's bounds.
func Add(key string, delta int64) Operation {
	return Operation{Kind: OperationAdd, Key: key, Number: delta}
}

// AddOrCreate is Add, except that an absent row counts as a counter of 0 in [minimum, maximum].
func AddOrCreate(key string, delta, minimum, maximum int64) Operation {
	return Operation{Kind: OperationAdd, Create: true, Key: key, Number: delta, Min: minimum, Max: maximum}
}

// Delete removes a row. Deleting an absent row succeeds.
func Delete(key string) Operation { return Operation{Kind: OperationDelete, Key: key} }

// CheckExists rejects the transaction if the row is absent.
func CheckExists(key string) Operation { return Operation{Kind: OperationCheckExists, Key: key} }

// CheckAbsent rejects the transaction if the row exists.
func CheckAbsent(key string) Operation { return Operation{Kind: OperationCheckAbsent, Key: key} }

// CheckVersion rejects the transaction unless the row exists at version. It sees the earlier
// operations of its transaction, so it fails after a put to the same key. All fields of version
// must come from a read in the same cluster.
func CheckVersion(key string, version Version) Operation {
	return Operation{Kind: OperationCheckVersion, Key: key, Version: version}
}

func getEnumName(value uint8, names ...string) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("invalid(%d)", value)
}
