package commit

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// On the shard of their ID, the lock of the outcome row orders the copies of a request before they select anything. At another
// coordinator each would pass over the seats of the other, and either could commit. So there a later copy waits, once, for the end of the
// earlier one. It holds nothing meanwhile, and so is in no deadlock. A request with reads may hold advisory locks: see resent_commit.go.

// maxWaitingCopyCount limits the copies that wait for one transaction, so that a flood of them does not fill the admission limits.
const maxWaitingCopyCount = 8

// copyState relates a transaction to the others with its ID.
type copyState struct {
	// outcomeKeyHash and waitingCopies are valid while isRegistered, which says that the transaction is in coordinator.selectingTransactions.
	outcomeKeyHash          uint64
	waitingCopies           []protocol.AttemptID
	isRegistered, hasWaited bool
}

// awaitEarlierCopy reports whether it has suspended the transaction until the end of another with its ID.
func (t *transaction) awaitEarlierCopy() (isSuspended bool) {
	c, state := t.coordinator, &t.copies
	if !t.hasSelections || t.outcomeShard == c.Shard || state.isRegistered || t.hasReads() || mutation.IsActive("redirected-copies-run-at-once") {
		return false
	}
	// The low bits of a key's hash select its shard.
	hash := bits.ReverseBytes64(xxhash.Sum64String(t.outcomeKey))
	earlier := c.selectingTransactions.Find(hash, func(other *transaction) bool { return other.outcomeKey == t.outcomeKey })
	if earlier == nil {
		state.outcomeKeyHash, state.isRegistered = hash, true
		c.selectingTransactions.Insert(hash, t)
		return false
	}
	if state.hasWaited || len(earlier.copies.waitingCopies) >= maxWaitingCopyCount {
		return false
	}
	if state.hasWaited = true; t.buildPostponedAttempt() {
		earlier.copies.waitingCopies = append(earlier.copies.waitingCopies, t.id)
	}
	return true
}

// resumeWaitingCopies follows every end of a transaction.
func (t *transaction) resumeWaitingCopies() {
	c, state := t.coordinator, t.copies
	if t.copies = (copyState{}); !state.isRegistered {
		return
	}
	c.selectingTransactions.Remove(state.outcomeKeyHash, t)
	for _, id := range state.waitingCopies {
		if waiting := c.findTransaction(id); waiting != nil {
			waiting.scheduleAttempt(0)
		}
	}
}
