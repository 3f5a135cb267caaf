package txn

import "time"

// A rejection must wait until no unit of its row is reserved. This file keeps reservations of the last
// units short. Neither rule applies to a transaction with reads, whose owner also identifies its
// advisory locks. See journal/escrow-drain.md.
const (
	// yieldDelay is the age that a transaction gives up when it yields.
	yieldDelay = time.Second
	// maxEarlyAttemptCount covers the first attempt and the one after a yield.
	maxEarlyAttemptCount = 2
)

// waitForUnits prepares the other shards during the wait. The verdict then decides the transaction at
// once, so a granted unit is never reserved, and a failed guard on another shard ends the wait.
func (t *transaction) waitForUnits() {
	if t.beginLongWait(classUnitWait); t.attemptCount <= maxEarlyAttemptCount && !t.hasReads() {
		t.sendPrepares()
	}
}

// yieldUnits follows a blocked vote. If the attempt waits for this shard's last units or holds them, it
// is wounded, and the transaction goes to the back of the queues. The other waiters could otherwise not be
// answered before the other shard's drain ends, which may wait for a third. A transaction yields once, so
// age still guarantees its progress.
func (t *transaction) yieldUnits() {
	if !t.hasYielded && !t.hasReads() && (!t.hasOwnVerdict || t.locks.HoldsAwaitedUnits()) {
		t.hasYielded, t.isWounded = true, true
		t.owner.Priority += yieldDelay.Microseconds()
	}
}
