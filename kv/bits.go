package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	mathbits "math/bits"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// Limits of claim_bits and release_bits.
const (
	// MaxBitRowBytes is the size of the largest row that they accept. A larger one rejects them with FailureRowTooLarge.
	MaxBitRowBytes = 16 << 10
	// MaxUnitCount limits the units of one operation.
	MaxUnitCount = 256
	// MaxBitReleaseCount limits the release_bits operations of a transaction.
	MaxBitReleaseCount = 256
)

// ClaimBits sets mask in count consecutive units of one row of keys, in which all bits of mask are clear. A bytes row is an array
// of little-endian units of unitBits bits, which is 8, 16, 32 or 64. Bytes after the last whole unit are ignored. Unless groupSize
// is 0, the units do not cross a multiple of it. Several keys must have the same hash tag. Outcome.Selections has the choice.
//
// The search takes the keys in order and the lowest units first. It rejects the transaction at a row that is absent, a counter or
// too large, and with FailureNoCandidate and the first key if nothing fits. It sees the earlier operations of its transaction.
//
// That order is a preference: the store passes over units and rows that undecided transactions use. So a commit may have any
// selection whose bits were clear at its position in the serial order. A rejection is always one that the exact search gives.
//
// The transaction may have no other operations on keys than claim_bits and release_bits. Each adds 1 to the row's Version.DeltaCount.
func ClaimBits(keys []string, unitBits int, mask uint64, count, groupSize int) Operation {
	return newCandidateOperation(OperationClaimBits, appendBitsHeader(nil, unitBits, mask, count, groupSize, 0), keys)
}

// ClaimUnits is the claim_bits operation that sets mask in exactly these distinct units of key. It is rejected with
// FailureUnitOutOfRange if the row lacks one of them, and otherwise with FailureNoCandidate if one has a bit of mask.
func ClaimUnits(key string, unitBits int, mask uint64, units []int) Operation {
	return Operation{Kind: OperationClaimBits, Key: key, Value: AppendExactBits(nil, unitBits, mask, units)}
}

// ReleaseBits clears mask in these distinct units of key. It is rejected with FailureUnitOutOfRange if the row lacks one of them, and
// otherwise with FailureBitsNotSet unless each has all bits of mask. Bits have no owner, so guard it with the rows of the order
// that has them. It is invalid in a hold.
func ReleaseBits(key string, unitBits int, mask uint64, units []int) Operation {
	return Operation{Kind: OperationReleaseBits, Key: key, Value: AppendExactBits(nil, unitBits, mask, units)}
}

func appendBitsHeader(buffer []byte, unitBits int, mask uint64, count, groupSize, unitCount int) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, int64(unitBits)), mask)
	return codec.AppendCount(codec.AppendInt(codec.AppendInt(buffer, int64(count)), int64(groupSize)), unitCount)
}

// AppendExactBits appends the Value of ClaimUnits or ReleaseBits to buffer.
func AppendExactBits(buffer []byte, unitBits int, mask uint64, units []int) []byte {
	buffer = appendBitsHeader(buffer, unitBits, mask, 0, 0, len(units))
	for _, unit := range units {
		buffer = codec.AppendInt(buffer, int64(unit))
	}
	return buffer
}

// Bits has the arguments of a claim_bits or release_bits operation, except for its keys.
type Bits struct {
	UnitBits int
	Mask     uint64
	// Count and GroupSize are 0 in an operation with exact units.
	Count, GroupSize int
	// units are varints in the memory of the operation.
	units []byte
}

// GetBits decodes the arguments of a claim_bits or release_bits operation.
func (o *Operation) GetBits() Bits {
	r := codec.NewReader(o.Value)
	return readBits(&r)
}

func readBits(r *codec.Reader) Bits {
	bits := Bits{UnitBits: int(r.ReadInt()), Mask: r.ReadUint(), Count: int(r.ReadInt()), GroupSize: int(r.ReadInt())}
	unitCount, units := r.ReadCount(), r.PeekRest()
	for range unitCount {
		r.ReadInt()
	}
	bits.units = units[:len(units)-r.CountRemainingBytes()]
	return bits
}

// HasUnits reports whether the operation names exact units.
func (b *Bits) HasUnits() bool { return len(b.units) > 0 }

// ListUnits yields the exact units in the order of the request.
func (b *Bits) ListUnits() iter.Seq[int] {
	return func(yield func(int) bool) {
		for r := codec.NewReader(b.units); r.HasMore() && yield(int(r.ReadInt())); {
		}
	}
}

// GetUnits returns the exact units, or nil.
func (b *Bits) GetUnits() []int { return slices.Collect(b.ListUnits()) }

// getSizeLog returns the binary logarithm of the bytes of a unit.
func (b *Bits) getSizeLog() int { return mathbits.TrailingZeros(uint(b.UnitBits)>>3) & 3 }

// CountUnits returns the number of whole units in value.
func (b *Bits) CountUnits(value []byte) int { return len(value) >> b.getSizeLog() }

// GetMaskedUnit returns the bits of Mask that are set in a unit of value.
func (b *Bits) GetMaskedUnit(value []byte, unit int) uint64 {
	return loadWord(value[unit<<b.getSizeLog():]) & b.Mask
}

// ToggleUnits inverts Mask in the exact units of value. That both applies and undoes an operation that succeeds.
func (b *Bits) ToggleUnits(value []byte) { b.changeUnits(value, 0, b.Mask) }

// SetUnits sets or clears Mask in the exact units of value.
func (b *Bits) SetUnits(value []byte, isSet bool) {
	if isSet {
		b.changeUnits(value, b.Mask, b.Mask)
	} else {
		b.changeUnits(value, b.Mask, 0)
	}
}

// changeUnits clears clearMask in each exact unit of value, and then inverts toggleMask.
func (b *Bits) changeUnits(value []byte, clearMask, toggleMask uint64) {
	for unit := range b.ListUnits() {
		unitBytes := value[unit<<b.getSizeLog():]
		if len(unitBytes) >= 8 {
			binary.LittleEndian.PutUint64(unitBytes, binary.LittleEndian.Uint64(unitBytes)&^clearMask^toggleMask)
			continue
		}
		for index := range unitBytes {
			unitBytes[index] = unitBytes[index]&^byte(clearMask>>(8*index)) ^ byte(toggleMask>>(8*index))
		}
	}
}

// CheckUnits returns the failure on value of an operation of kind with the exact units.
func (b *Bits) CheckUnits(kind OperationKind, value []byte) (reason FailureReason) {
	expected, mismatch := uint64(0), FailureNoCandidate
	if kind == OperationReleaseBits {
		expected, mismatch = b.Mask, FailureBitsNotSet
	}
	unitCount := b.CountUnits(value)
	for unit := range b.ListUnits() {
		if unit >= unitCount {
			return FailureUnitOutOfRange
		}
		if b.GetMaskedUnit(value, unit) != expected {
			reason = mismatch
		}
	}
	return reason
}

// FindFreeUnits returns the first of the lowest Count consecutive units of one group of value that have no bit of Mask.
func (b *Bits) FindFreeUnits(value []byte) (firstUnit int, found bool) {
	sizeLog := b.getSizeLog()
	unitCount, wordUnitCount, lowBits := len(value)>>sizeLog, 8>>sizeLog, lowBitsBySizeLog[sizeLog]
	masks, highBits := lowBits*b.Mask, lowBits<<(b.UnitBits-1)
	for wordStart := 0; wordStart < unitCount; wordStart += wordUnitCount {
		set := loadWord(value[wordStart<<sizeLog:]) & masks
		// The subtraction borrows from the highest bit of a unit that is 0, so this skips a word without free units.
		if (set-lowBits)&^set&highBits == 0 {
			firstUnit = wordStart + wordUnitCount
			continue
		}
		for unit := wordStart; unit < min(wordStart+wordUnitCount, unitCount); unit, set = unit+1, set>>(b.UnitBits&63) {
			if set&b.Mask != 0 {
				firstUnit = unit + 1
			} else if unit+1-firstUnit >= b.Count && (b.GroupSize == 0 || unit%b.GroupSize+1 >= b.Count || mutation.IsActive("claim-crosses-a-group")) {
				return unit + 1 - b.Count, true
			}
		}
	}
	return 0, false
}

// lowBitsBySizeLog has the lowest bit of each unit of a word.
var lowBitsBySizeLog = [...]uint64{0x0101010101010101, 0x0001000100010001, 0x0000000100000001, 1}

// loadWord returns the first 8 bytes of value, or all of a shorter one, as a little-endian number.
func loadWord(value []byte) (word uint64) {
	if len(value) >= 8 {
		return binary.LittleEndian.Uint64(value)
	}
	for index, part := range value {
		word |= uint64(part) << (8 * index)
	}
	return word
}

// CheckBitRow returns the failure of a claim_bits or release_bits that does not depend on the bits of the row.
func (r *Row) CheckBitRow(operation *Operation) FailureReason {
	switch {
	case r.Kind == RowAbsent:
		return FailureRowAbsent
	case r.Kind != RowBytes:
		return FailureNotBytes
	case operation.IsReversal() && r.getCreationTimestamp() > operation.Version.Timestamp:
		return FailureRowReplaced
	case len(r.Value) > MaxBitRowBytes:
		return FailureRowTooLarge
	default:
		return FailureNone
	}
}

// applyBits copies the value, which other copies of the row share.
func (r *Row) applyBits(operation *Operation) FailureReason {
	if reason := r.CheckBitRow(operation); reason != FailureNone {
		return reason
	}
	bits := operation.GetBits()
	if !bits.HasUnits() {
		firstUnit, found := bits.FindFreeUnits(r.Value)
		if !found {
			return FailureNoCandidate
		}
		for unit := range bits.Count {
			bits.units = codec.AppendInt(slices.Clip(bits.units), int64(firstUnit+unit))
		}
	}
	reason := bits.CheckUnits(operation.Kind, r.Value)
	if reason == FailureNone {
		if !mutation.IsActive("bit-operation-changes-shared-value") {
			r.Value = bytes.Clone(r.Value)
		}
		bits.ToggleUnits(r.Value)
		r.Version.DeltaCount++
	}
	return reason
}

// validateBits checks the arguments of a claim_bits or release_bits.
func validateBits(operation *Operation) error {
	r := codec.NewReader(operation.Value)
	switch bits := readBits(&r); {
	case r.HasFailed():
		return newMalformedError(operation)
	case bits.UnitBits != 8 && bits.UnitBits != 16 && bits.UnitBits != 32 && bits.UnitBits != 64:
		return fmt.Errorf("%w: unit_bits is %d, expected 8, 16, 32 or 64", ErrInvalid, bits.UnitBits)
	case bits.Mask == 0 || bits.Mask>>bits.UnitBits != 0:
		return fmt.Errorf("%w: mask is %#x, expected 1 to %#x for unit_bits %d", ErrInvalid, bits.Mask, uint64(1)<<bits.UnitBits-1, bits.UnitBits)
	case bits.HasUnits() && (r.HasMore() || bits.Count != 0 || bits.GroupSize != 0):
		return fmt.Errorf("%w: %v with units takes one key, and neither count nor group_size", ErrInvalid, operation.Kind)
	case bits.HasUnits():
		return validateUnits(&bits)
	case operation.Kind == OperationReleaseBits:
		return fmt.Errorf("%w: release_bits has no units, expected 1 to %d", ErrInvalid, MaxUnitCount)
	case bits.Count < 1 || bits.Count > MaxUnitCount:
		return fmt.Errorf("%w: claim_bits has count %d and no units, expected a count of 1 to %d", ErrInvalid, bits.Count, MaxUnitCount)
	case bits.GroupSize != 0 && (bits.GroupSize < bits.Count || bits.GroupSize > MaxBitRowBytes):
		return fmt.Errorf("%w: group_size is %d, expected 0 for none, or from the count %d to %d", ErrInvalid, bits.GroupSize, bits.Count, MaxBitRowBytes)
	default:
		return nil
	}
}

func validateUnits(bits *Bits) error {
	var buffer [usualUnitCount]int
	units := slices.AppendSeq(buffer[:0], bits.ListUnits())
	if len(units) > MaxUnitCount {
		return fmt.Errorf("%w: %d units, the limit is %d", ErrInvalid, len(units), MaxUnitCount)
	}
	slices.Sort(units)
	for index, unit := range units {
		if maxUnit := MaxBitRowBytes*8/bits.UnitBits - 1; unit < 0 || unit > maxUnit {
			return fmt.Errorf("%w: unit is %d, expected 0 to %d for unit_bits %d", ErrInvalid, unit, maxUnit, bits.UnitBits)
		}
		if index > 0 && unit == units[index-1] {
			return fmt.Errorf("%w: unit %d is listed twice", ErrInvalid, unit)
		}
	}
	return nil
}

// usualUnitCount is the size up to which a list of units stays on the stack.
const usualUnitCount = 16

func newMalformedError(operation *Operation) error {
	return fmt.Errorf("%w: the Value of %v is not the encoding of its arguments; build the operation with a function of package kv", ErrInvalid, operation.Kind)
}
