package checker

import (
	"encoding/binary"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// This file is the sequential model of claim_bits and release_bits on one row.

// These reasons extend those of the store.
const (
	// failureFittingCandidate is that of a counter which an add_first skipped although it had to stop there.
	failureFittingCandidate kv.FailureReason = 255 - iota
	// failureUnknownContent is that of a bit operation on a row whose value the history has only as a hash.
	failureUnknownContent
)

var (
	repeatedClaim    = &discrepancy{PropertySelections, "a transaction claimed a bit that is already set in the serial order"}
	repeatedRelease  = &discrepancy{PropertySelections, "a transaction released a bit that is clear in the serial order"}
	missingUnit      = &discrepancy{PropertySelections, "a transaction changed a unit that the row lacks"}
	skippedCandidate = &discrepancy{PropertySelections, "an add_first skipped a key at which its search ends in the serial order"}
	unknownContent   = &discrepancy{PropertySelections, "the history has only a hash of the row of a bit operation; see history.Config.KeepsValue"}
)

func isBitOperation(kind kv.OperationKind) bool {
	return kind == kv.OperationClaimBits || kind == kv.OperationReleaseBits
}

// unitArray is the content of a bytes row, as the units of one operation.
type unitArray struct {
	content   history.Content
	unitBytes int
}

func (a unitArray) countUnits() int { return len(a.content) / a.unitBytes }

func (a unitArray) getUnit(unit int) uint64 {
	var padded [8]byte
	copy(padded[:a.unitBytes], a.content[unit*a.unitBytes:])
	return binary.LittleEndian.Uint64(padded[:])
}

// findFreeUnits returns the lowest units that a claim without exact units may take, or nil.
func (a unitArray) findFreeUnits(claim *history.Operation) (units []int) {
	for first := 0; first+int(claim.Count) <= a.countUnits(); first++ {
		end := first
		for end < first+int(claim.Count) && a.getUnit(end)&claim.Mask == 0 {
			end++
		}
		if end-first == int(claim.Count) && isInOneGroup(first, end-1, claim.GroupSize) {
			for unit := first; unit < end; unit++ {
				units = append(units, unit)
			}
			return units
		}
	}
	return nil
}

func isInOneGroup(firstUnit, lastUnit int, groupSize uint16) bool {
	return groupSize == 0 || firstUnit/int(groupSize) == lastUnit/int(groupSize)
}

// applyBitOperation takes an operation with one key, and an existing row.
func applyBitOperation(row *history.Row, operation *history.Operation) kv.FailureReason {
	switch {
	case row.Kind != kv.RowBytes:
		return kv.FailureNotBytes
	case operation.IsReversal && row.CreationTimestamp > operation.Version.Timestamp:
		return kv.FailureRowReplaced
	case row.Value.Length > kv.MaxBitRowBytes:
		return kv.FailureRowTooLarge
	case !row.Value.HasContent():
		return failureUnknownContent
	}
	array := unitArray{content: row.Value.Content, unitBytes: min(max(int(operation.UnitBits)/8, 1), 8)}
	units := make([]int, 0, 8)
	for unit := range operation.Units.List() {
		if units = append(units, unit); unit < 0 || unit >= array.countUnits() {
			return kv.FailureUnitOutOfRange
		}
	}
	if len(units) == 0 {
		if units = array.findFreeUnits(operation); units == nil {
			return kv.FailureNoCandidate
		}
	}
	content := []byte(array.content)
	for _, unit := range units {
		switch setBits := array.getUnit(unit) & operation.Mask; {
		case operation.Kind == kv.OperationClaimBits && setBits != 0:
			return kv.FailureNoCandidate
		case operation.Kind == kv.OperationReleaseBits && setBits != operation.Mask:
			return kv.FailureBitsNotSet
		}
		for index := range array.unitBytes {
			content[unit*array.unitBytes+index] ^= byte(operation.Mask >> (8 * index))
		}
	}
	row.Value.Content, row.IsUnobserved = history.Content(content), true
	row.Version.DeltaCount++
	return kv.FailureNone
}

// bitChange is the difference between two contents of equal length: the offset (2 bytes) and the XOR of each byte that differs.
type bitChange string

const bitChangeStride = 3

func computeBitChange(before, after history.Content) bitChange {
	change := make([]byte, 0, 16*bitChangeStride)
	for offset := range len(before) {
		if difference := before[offset] ^ after[offset]; difference != 0 {
			change = append(change, byte(offset), byte(offset>>8), difference)
		}
	}
	return bitChange(change)
}

// visitBytes visits each byte that differs.
func (c bitChange) visitBytes(visit func(offset int, difference byte)) {
	for index := 0; index < len(c); index += bitChangeStride {
		visit(int(c[index])|int(c[index+1])<<8, c[index+2])
	}
}

// toggleBits both applies and undoes the change.
func (c bitChange) toggleBits(content history.Content) history.Content {
	if c == "" {
		return content
	}
	toggled := []byte(content)
	c.visitBytes(func(offset int, difference byte) { toggled[offset] ^= difference })
	return history.Content(toggled)
}
