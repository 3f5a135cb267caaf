package flow

const (
	// MaxHoldBytes is the limit of each size class of a HoldBudget.
	MaxHoldBytes = 24 << 20
	// reserveHoldBytes is the part of a size class beyond MaxHoldBytes. It exceeds the charge with which one transaction can pass that limit.
	reserveHoldBytes = MaxHoldBytes / 2
	// exemptHoldBytes is the charge up to which the limits on the number of transactions suffice.
	exemptHoldBytes = 4 << 10
)

// HoldBudget limits the memory that transactions use for stored holds and other values that they read. A request only names
// those, so the limits on requests do not bound them.
type HoldBudget struct{ smallBytes, bulkBytes int }

func (b *HoldBudget) selectCounter(byteCount int32) *int {
	if byteCount >= BulkBytes {
		return &b.bulkBytes
	}
	return &b.smallBytes
}

// HasCapacity reports whether SetCharge would accept a further transaction of byteCount.
func (b *HoldBudget) HasCapacity(byteCount int) bool {
	return byteCount <= exemptHoldBytes || *b.selectCounter(int32(byteCount)) < MaxHoldBytes
}

// HasReserve is HasCapacity for a transaction that the charged ones may be waiting for.
func (b *HoldBudget) HasReserve(byteCount int) bool {
	return *b.selectCounter(int32(byteCount)) < MaxHoldBytes+reserveHoldBytes
}

// SetCharge replaces the charge of one transaction with byteCount. It returns false if the transaction must be refused,
// because the others of its size class have reached MaxHoldBytes. Every transaction must end with a charge of 0.
func (b *HoldBudget) SetCharge(charge *int32, byteCount int) (isAccepted bool) {
	*b.selectCounter(*charge) -= int(*charge)
	*charge = int32(byteCount)
	counter := b.selectCounter(*charge)
	*counter += byteCount
	return byteCount <= exemptHoldBytes || *counter-byteCount < MaxHoldBytes
}
