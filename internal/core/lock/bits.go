package lock

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// Bit operations on disjoint bits commute, so they take delta locks. Each holder reserves the bits that it changes, and no
// two holders reserve the same bit. A reserved bit may thus have either value, and every other has that of the row in all
// outcomes. See journal/assigned-seats.md.

// zeroBytes is never written. It is the reserved bits of a row without holders, and stands for a value that is too large for bit operations.
var zeroBytes [kv.MaxBitRowBytes + 1]byte

// escrowExtension is the escrow state that few entries need.
type escrowExtension struct {
	// reservedBits has the length of the row's value while a bit operation holds the entry, and is otherwise all zero.
	reservedBits []byte
	// changingBits are those reservedBits that differ between outcomes. A holder that releases a bit and claims it again does not change it.
	changingBits []byte
	conditions
}

func (e *Entry) getExtension() *escrowExtension {
	if e.extension == nil {
		e.extension = new(escrowExtension)
	}
	return e.extension
}

// getReservedBits requires a row that passes kv.Row.CheckBitRow.
func (e *Entry) getReservedBits() []byte {
	if e.getHolderMode() != ModeDelta || e.extension == nil || len(e.extension.reservedBits) != len(e.row.Value) {
		return zeroBytes[:len(e.row.Value)]
	}
	return e.extension.reservedBits
}

// getChangingBits requires a row that passes kv.Row.CheckBitRow.
func (e *Entry) getChangingBits() []byte {
	if e.getHolderMode() != ModeDelta || e.extension == nil || len(e.extension.changingBits) != len(e.row.Value) || mutation.IsActive("reclaimed-bits-may-be-free") {
		return e.getReservedBits()
	}
	return e.extension.changingBits
}

// setReservedBits reserves or frees the exact units of bits.
func (e *Entry) setReservedBits(bits *kv.Bits, isReserved bool) {
	extension := e.getExtension()
	if len(extension.reservedBits) != len(e.row.Value) {
		extension.reservedBits = append(extension.reservedBits[:0], zeroBytes[:len(e.row.Value)]...)
		extension.changingBits = append(extension.changingBits[:0], extension.reservedBits...)
	}
	e.countFreeing(bits, isReserved)
	bits.SetUnits(extension.reservedBits, isReserved)
	bits.ToggleUnits(extension.changingBits)
}

// reserveBits is Entry.reserveUnits for a claim with bit operations.
func (e *Entry) reserveBits(c *claim, isReserved bool) {
	for step := range c.listSteps() {
		if step.Kind == kv.OperationClaimBits || !mutation.IsActive("release-reserves-no-bits") {
			bits := step.GetBits()
			e.setReservedBits(&bits, isReserved)
		}
	}
}

// evaluateBits runs the exact bit operations of a delta claim on row, a copy of the entry's, from firstStep up to the first that fails
// in every outcome or that needs a reserved bit. The resulting value is valid until the next call.
func (t *Table) evaluateBits(c *claim, firstStep int32, row *kv.Row) (failure kv.Failure, isCertain bool) {
	for index := firstStep; index != noStep; index = c.request.Steps[index].next {
		step := &c.request.Steps[index]
		reason := row.CheckBitRow(&step.Operation)
		if reason != kv.FailureNone {
			return step.newFailure(reason), true
		}
		bits := step.GetBits()
		if reason, isCertain = checkReservedUnits(step.Kind, &bits, row.Value, c.entry.getReservedBits()); reason != kv.FailureNone || !isCertain {
			return step.newFailure(reason), isCertain
		}
		if (step.next != noStep || c.isCandidate) && !mutation.IsActive("bit-operation-ignores-own-changes") {
			t.ownValue = append(t.ownValue[:0], row.Value...)
			row.Value = t.ownValue
			bits.ToggleUnits(row.Value)
		}
	}
	return kv.Failure{}, true
}

// checkReservedUnits is kv.Bits.CheckUnits for all outcomes of the reserved bits. If they differ, it returns no reason.
func checkReservedUnits(kind kv.OperationKind, bits *kv.Bits, value, reserved []byte) (reason kv.FailureReason, isCertain bool) {
	if reason = bits.CheckUnits(kind, value); reason == kv.FailureUnitOutOfRange {
		return reason, true
	}
	expected := uint64(0)
	if kind == kv.OperationReleaseBits {
		expected = bits.Mask
	}
	isCertain = true
	for unit := range bits.ListUnits() {
		reservedMask := bits.GetMaskedUnit(reserved, unit)
		if (bits.GetMaskedUnit(value, unit)^expected)&^reservedMask != 0 {
			return reason, true
		}
		isCertain = isCertain && reservedMask == 0
	}
	return kv.FailureNone, isCertain
}

// evaluateBitEscrow is evaluateEscrow for a claim with exact bit operations.
func (t *Table) evaluateBitEscrow(c *claim) kv.Failure {
	row := *t.GetRow(c.entry)
	failure, isCertain := t.evaluateBits(c, c.firstStep, &row)
	if !isCertain {
		if t.setNeedsUnits(c, true); c.isDecrease {
			c.markScarce()
		}
	}
	return failure
}

// findFreeUnits searches value, a state of the entry's row, as if all reserved bits were set or, with areReservedClear, all changing ones clear.
func (t *Table) findFreeUnits(bits *kv.Bits, entry *Entry, value []byte, areReservedClear bool) (firstUnit int, found bool) {
	if entry.getHolderMode() != ModeDelta {
		return bits.FindFreeUnits(value)
	}
	reserved, keptBits := entry.getReservedBits(), ^uint64(0)
	if areReservedClear {
		reserved, keptBits = entry.getChangingBits(), 0
	}
	t.mergedValue = append(t.mergedValue[:0], value...)
	merged, offset := t.mergedValue, 0
	for ; offset+8 <= len(merged); offset += 8 {
		reservedWord := binary.LittleEndian.Uint64(reserved[offset:])
		binary.LittleEndian.PutUint64(merged[offset:], binary.LittleEndian.Uint64(merged[offset:])&^reservedWord|reservedWord&keptBits)
	}
	for ; offset < len(merged); offset++ {
		merged[offset] = merged[offset]&^reserved[offset] | reserved[offset]&byte(keptBits)
	}
	return bits.FindFreeUnits(merged)
}

// commitBits applies the steps of a delta claim with bit operations to the entry's own copy of the value.
func (c *claim) commitBits(gap *DeltaCountGap) {
	for step := range c.listSteps() {
		bits := step.GetBits()
		c.entry.commitBitOperation(step.Kind, &bits, gap)
	}
}

func (e *Entry) commitBitOperation(kind kv.OperationKind, bits *kv.Bits, gap *DeltaCountGap) {
	if reason := bits.CheckUnits(kind, e.row.Value); reason != kv.FailureNone {
		panic("commit: " + kind.String() + " on locked key " + e.Key + " failed with " + reason.String())
	}
	previous := e.row.Version
	bits.ToggleUnits(e.row.Value)
	e.row.Version.DeltaCount++
	gap.skipCounts(&e.row, previous)
}

// CopyBitOperations returns the bit operations of a write under a delta lock, without their keys. Toggling their units undoes it.
func (w Write) CopyBitOperations() (operations []kv.Operation) {
	if r := w.reservation; r != nil && r.bits != nil && !mutation.IsActive("barrier-read-keeps-later-member-bits") {
		return []kv.Operation{r.bits.copyOperation()}
	}
	if c := w.claim; c != nil && c.mode == ModeDelta && c.hasBits {
		for step := range c.listSteps() {
			operations = append(operations, kv.Operation{Kind: step.Kind, Value: bytes.Clone(step.Value)})
		}
	}
	return operations
}

// ContinuesBitRow reports whether the write ends with a put whose result may have the creation timestamp of the existing row.
func (w Write) ContinuesBitRow() bool {
	return w.GetLastOperation().IsUpdate && (w.claim.hasBits || w.claim.entry.row.HasHadBitOperation())
}

// isBehindBitWaiter is isBehindUnitWaiter for bit operations. Most of them need other bits than a waiter, so they pass it. A
// drain stops the releases, and once it is strict also the operations that are younger than a waiter that has lasted through it.
func (c *claim) isBehindBitWaiter() bool {
	queue := c.entry.queue
	if queue.isDraining && queue.drainsDecreases && !c.isDecrease && !c.passesDrain() && !mutation.IsActive("drain-passes-bit-releases") {
		return true
	}
	return c.isBehindLastingWaiter(true) || c.isBehindLastingWaiter(false)
}

// overlapsReservedBits reports whether a step of c changes a bit that e has reserved.
func (e *Entry) overlapsReservedBits(c *claim) bool {
	for step := range c.listSteps() {
		if e.hasReservedUnit(step.GetBits()) {
			return true
		}
	}
	return false
}

func (e *Entry) hasReservedUnit(bits kv.Bits) bool {
	return e.extension != nil && bits.CheckUnits(kv.OperationClaimBits, e.extension.reservedBits) == kv.FailureNoCandidate
}

func (x *escrowExtension) isEqualTo(other *escrowExtension) bool {
	hasSameBits := bytes.Equal(bytes.TrimRight(x.reservedBits, "\x00"), bytes.TrimRight(other.reservedBits, "\x00"))
	hasSameChanges := bytes.Equal(bytes.TrimRight(x.changingBits, "\x00"), bytes.TrimRight(other.changingBits, "\x00"))
	return hasSameBits && hasSameChanges && slices.Equal(x.floors, other.floors) && slices.Equal(x.ceilings, other.ceilings)
}
