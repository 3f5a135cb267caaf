package lock

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
)

// Early hand-off lets the next read-then-write transaction on a row start from the result of the
// previous one before that is decided. This leader decides both, in chain order, and aborts the
// later one if the earlier one does not commit. See journal/hot-keys.md.

// maxChainLength bounds the transactions that one abort can invalidate on a row. A chain grows by one
// for each round trip to a client, and must cover the slowest commit that it contains.
const maxChainLength = 128

// A token with Timestamp 0 describes no committed row. Its Count is even for an absent row, and
// odd for the result of a holder.
func (t *Table) getHandoffToken(entry *Entry, requestID uint64) ReadSetToken {
	return t.newToken(entry, 0, requestID<<1|1)
}

// IsHandoff reports whether the token describes the result of an undecided holder.
func (t ReadSetToken) IsHandoff() bool { return t.Timestamp == 0 && t.Count&1 == 1 }

// isHandoffToken reports whether token describes the result of the entry's last exclusive holder.
func (t *Table) isHandoffToken(entry *Entry, token ReadSetToken) bool {
	return entry.getHolderMode() == ModeExclusive && token == t.getHandoffToken(entry, entry.getLastHolder().request.id)
}

// canJoinChain reports whether c may follow the entry's exclusive holders without waiting for them.
// A claim with a read gets here only if it read the last holder's result.
func (c *claim) canJoinChain() bool {
	r, entry := c.request, c.entry
	if !r.Policy.AllowsHandoff || entry.getHolderMode() != ModeExclusive {
		return false
	}
	// The follower must be younger, so that its wait for the decision obeys the order of all waits.
	last := entry.getLastHolder().request
	if !last.Policy.AllowsHandoff || last.HasFailed() || last.isInvalidated || !last.isOlderThan(r) {
		return false
	}
	if r.isAdvisory() {
		return len(entry.holders) < maxChainLength
	}
	return c.read != nil && !c.checksVersion
}

// notifySuccessors schedules a verdict for the holders that follow c, which is being released.
func (t *Table) notifySuccessors(c *claim, hasCommitted bool) {
	holders := c.entry.holders
	if c.mode != ModeExclusive || c.request.isAdvisory() || len(holders) == 1 {
		return
	}
	for _, successor := range holders[slices.Index(holders, c)+1:] {
		// A request that follows c on many keys is scheduled once, because each verdict visits all its claims.
		if r := successor.request; r.scheduledID != r.id {
			r.scheduledID = r.id
			t.successors = append(t.successors, r.getReference())
		}
		if hasCommitted {
			return
		}
		if !mutation.IsActive("handoff-survives-abort") {
			successor.request.isInvalidated = true
		}
	}
}

func (t *Table) dispatchSuccessors() {
	for len(t.successors) > 0 {
		successor := pool.TakeLast(&t.successors)
		if !successor.isInState(stateHolding) {
			continue
		}
		r := successor.request
		switch r.scheduledID = 0; {
		case r.isInvalidated:
			r.Handler.HandleVerdict(Conflict)
		case !r.HasPredecessor():
			r.Handler.HandleVerdict(Granted)
		}
	}
}

// getWoundableHolders returns only the head of a hand-off chain. A wound would abort each later member,
// which waits for its predecessor, but that wait is in a deadlock only if the head is. Each becomes the
// head in turn.
func (e *Entry) getWoundableHolders() []*claim {
	if e.getHolderMode() == ModeExclusive {
		return e.holders[:1]
	}
	return e.holders
}

// HasQueuedSuccessor reports whether an exclusive request waits for a key that r locks.
func (r *Request) HasQueuedSuccessor() bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool {
		return c.mode == ModeExclusive && c.entry.queue != nil && len(c.entry.queue.waiters[ModeExclusive]) > 0
	})
}
