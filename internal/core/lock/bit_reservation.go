package lock

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/kv"
)

// reservedBitOperation is a claim_bits or release_bits with exact units. It shares the entry's reserved bits with the claims of requests.
type reservedBitOperation struct {
	kind kv.OperationKind
	// value is the operation's. valueBuffer is its memory if it fits.
	value       []byte
	valueBuffer [16]byte
	// arguments is the decoded value.
	arguments kv.Bits
}

// newBitReservation copies value, which has exact units.
func (t *Table) newBitReservation(entry *Entry, kind kv.OperationKind, value []byte) Reservation {
	operation := t.bitOperationPool.Get()
	operation.kind, operation.value = kind, append(operation.valueBuffer[:0], value...)
	operation.arguments = (&kv.Operation{Value: operation.value}).GetBits()
	return Reservation{entry: entry, bits: operation}
}

// GetExactBits returns the Value of the reserved bit operation, which is valid until the reservation ends.
func (r *Reservation) GetExactBits() []byte { return r.bits.value }

// ReserveBits is ReserveAddition for a claim_bits or release_bits. It selects units that are free in every outcome, and needs
// in memory only the candidates up to the chosen one. It subtracts the cost of its rows and units from costLimit, and fails once that is negative.
func (t *Table) ReserveBits(operation *kv.Operation, costLimit *int) (reservation Reservation, isReserved bool) {
	bits, keys := operation.GetBits(), operation.GetKeyList()
	*costLimit -= cost.GetUnitBytes(bits.Count)
	for suffix := range keys.ListSuffixes() {
		t.keyScratch = t.keyScratch[:0]
		entry := t.PinKey(appendKey(&t.keyScratch, keys.Prefix, suffix))
		if entry.needsBits = true; !entry.hasFullRow() {
			t.loadCachedRow(entry)
		}
		*costLimit -= cost.GetRowBytes(len(entry.row.Value))
		isUsable := *costLimit >= 0 && entry.hasFullRow() && entry.row.CheckBitRow(operation) == kv.FailureNone && !entry.hasOtherModeThanDelta()
		if mutation.IsActive("member-releases-on-replaced-row") {
			isUsable = isUsable || entry.row.CheckBitRow(operation) == kv.FailureRowReplaced
		}
		firstUnit, fits := 0, false
		if isUsable {
			firstUnit, fits = t.findReservableUnits(entry, operation.Kind, &bits)
		}
		if fits && entry.allowsReservation(operation.Kind == kv.OperationClaimBits) {
			value := operation.Value
			if !bits.HasUnits() {
				t.ownValue = appendConsecutiveUnits(t.ownValue[:0], &t.unitScratch, &bits, firstUnit)
				value = t.ownValue
			}
			reservation = t.newBitReservation(entry, operation.Kind, value)
			t.grantReservation(&reservation)
			return reservation, true
		}
		if t.UnpinEntry(entry); fits || !isUsable {
			break
		}
	}
	return reservation, false
}

// findReservableUnits reports whether an operation of kind succeeds in every outcome, and returns its first unit unless bits has exact ones.
func (t *Table) findReservableUnits(entry *Entry, kind kv.OperationKind, bits *kv.Bits) (firstUnit int, fits bool) {
	if !bits.HasUnits() {
		return t.findFreeUnits(bits, entry, entry.row.Value, mutation.IsActive("member-selects-reserved-bits"))
	}
	reason, isCertain := checkReservedUnits(kind, bits, entry.row.Value, entry.getReservedBits())
	return 0, reason == kv.FailureNone && (isCertain || mutation.IsActive("member-changes-reserved-bits"))
}

// BuildBitReservation is BuildAddition for an operation of kind, whose Value has exact units.
func (t *Table) BuildBitReservation(key string, kind kv.OperationKind, value []byte) Reservation {
	reservation := t.newBitReservation(t.PinKey(key), kind, value)
	reservation.entry.needsBits = true
	return reservation
}

// applyTo copies the value of row, which other copies of the row share.
func (o *reservedBitOperation) applyTo(row *kv.Row) {
	if reason := row.Apply(&kv.Operation{Kind: o.kind, Value: o.value}, kv.UndecidedTimestamp); reason != kv.FailureNone {
		panic("commit: reserved " + o.kind.String() + " failed with " + reason.String())
	}
}

func (o *reservedBitOperation) copyOperation() kv.Operation {
	return kv.Operation{Kind: o.kind, Value: bytes.Clone(o.value)}
}
