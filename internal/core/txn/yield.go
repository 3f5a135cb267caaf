package txn

import "time"

// yieldDelay is the age that a transaction gives up when it yields.
const yieldDelay = time.Second

// yieldUnits marks a blocked attempt as wounded if it holds the last units of a row that others wait
// for, and sends the transaction to the back of that queue. Those waiters could otherwise not be answered
// before the other shard's drain ends, which may wait for a third. A transaction yields once, so age
// still guarantees its progress. See journal/escrow-drain.md.
func (t *transaction) yieldUnits() {
	// The owner of a transaction with reads also identifies its advisory locks.
	if !t.hasYielded && !t.hasReads() && t.locks.HoldsAwaitedUnits() {
		t.hasYielded, t.isWounded = true, true
		t.owner.Priority += yieldDelay.Microseconds()
	}
}
