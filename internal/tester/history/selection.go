package history

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// The lists of this file stay encoded, so that they are comparable and their decoding allocates nothing.

// Units is a list of units of a bytes row.
type Units string

// OtherKeys is the keys of a claim_bits or add_first after the first. It has the length of their common prefix, and the rest of each.
type OtherKeys string

// Selections is the selections of an outcome.
type Selections string

// Selection is a kv.Selection in comparable form.
type Selection struct {
	OperationIndex int
	Key            string
	Units          Units
}

func newStringReader[T ~string](encoded T) codec.Reader {
	return codec.NewReader(unsafe.Slice(unsafe.StringData(string(encoded)), len(encoded)))
}

// List yields the units in order.
func (u Units) List() iter.Seq[int] {
	return func(yield func(int) bool) {
		for r := newStringReader(u); r.HasMore() && yield(int(r.ReadUint())); {
		}
	}
}

// List yields the selections in order.
func (s Selections) List() iter.Seq[Selection] {
	return func(yield func(Selection) bool) {
		for r := newStringReader(s); r.HasMore() && yield(Selection{OperationIndex: int(r.ReadInt()), Key: r.ReadString(), Units: Units(r.ReadString())}); {
		}
	}
}

// ListKeys yields Key and then OtherKeys. It allocates each of those.
func (o *Operation) ListKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		r := newStringReader(o.OtherKeys)
		for key, prefix := o.Key, o.Key[:r.ReadBounded(len(o.Key))]; yield(key) && r.HasMore(); {
			key = prefix + r.ReadString()
		}
	}
}

// HasKey reports whether ListKeys yields key.
func (o *Operation) HasKey(key string) bool {
	if o.Key == key || o.OtherKeys == "" {
		return o.Key == key
	}
	r := newStringReader(o.OtherKeys)
	for suffix, hasPrefix := strings.CutPrefix(key, o.Key[:r.ReadBounded(len(o.Key))]); hasPrefix && r.HasMore(); {
		if r.ReadString() == suffix {
			return true
		}
	}
	return false
}

// prefixLength inserts the length of buffer[start:] before it.
func prefixLength(buffer []byte, start int) []byte {
	var length [10]byte
	return slices.Insert(buffer, start, codec.AppendCount(length[:0], len(buffer)-start)...)
}

func appendUnits(buffer []byte, units iter.Seq[int]) []byte {
	start := len(buffer)
	for unit := range units {
		buffer = codec.AppendUint(buffer, uint64(unit))
	}
	return prefixLength(buffer, start)
}

func appendSelections(buffer []byte, selections []kv.Selection) []byte {
	start := len(buffer)
	for index := range selections {
		selection := &selections[index]
		buffer = appendUnits(codec.AppendBytes(codec.AppendInt(buffer, int64(selection.OperationIndex)), selection.Key), slices.Values(selection.Units))
	}
	return prefixLength(buffer, start)
}

func appendOtherKeys(buffer []byte, operation *kv.Operation) []byte {
	return codec.AppendBytes(buffer, operation.GetLaterKeys())
}

func appendBits(buffer []byte, operation *kv.Operation) []byte {
	bits := operation.GetBits()
	buffer = codec.AppendUint(append(buffer, byte(bits.UnitBits)), bits.Mask)
	return appendUnits(codec.AppendCount(codec.AppendCount(buffer, bits.Count), bits.GroupSize), bits.ListUnits())
}

func (o *Operation) readBits(r *codec.Reader) {
	o.UnitBits, o.Mask, o.Count, o.GroupSize, o.Units = r.ReadUint8(), r.ReadUint(), uint16(r.ReadUint()), uint16(r.ReadUint()), Units(r.ReadString())
}

// ResolveOperations returns operations with the result of kv.Operation.Resolve for each of selections that names one with a choice.
func ResolveOperations(operations []kv.Operation, selections []kv.Selection) []kv.Operation {
	if len(selections) > 0 {
		operations = slices.Clone(operations)
	}
	for _, selection := range selections {
		if index := selection.OperationIndex; index >= 0 && index < len(operations) && operations[index].Kind.HasSelection() {
			operations[index] = operations[index].Resolve(&selection)
		}
	}
	return operations
}
