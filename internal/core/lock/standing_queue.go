package lock

import (
	"math"
	"slices"
	"time"
)

// Exclusive fetches take turns on a key, and every younger delta waits for all of them. If they arrive faster
// than they finish, the table's user removes them from the queue. See journal/scarce-units.md.

// maxFailedTurnCount is the number of consecutive turns without a commit that a key tolerates.
const maxFailedTurnCount = 3

// beginTurn counts the grant of an exclusive advisory lock.
func (e *Entry) beginTurn() { e.turnCount = min(e.turnCount, math.MaxUint8-1) + 1 }

// hasFailingTurns does not count the undecided holders, which may still commit.
func (e *Entry) hasFailingTurns() bool { return int(e.turnCount) > e.countHolders()+maxFailedTurnCount }

// DelaysDeltas reports whether a waiting request is behind another exclusive waiter of a key for which deltas wait too, and
// whether the last turns on such a key have failed. The oldest request of all never is, so it always gets its turn.
func (r *Request) DelaysDeltas() (isDelaying, followsFailures bool) {
	for index := range r.claims {
		c := &r.claims[index]
		if c.mode == ModeExclusive && len(c.entry.queue.waiters[ModeDelta]) > 0 && c.entry.queue.waiters[ModeExclusive][0] != c {
			isDelaying, followsFailures = true, followsFailures || c.entry.hasFailingTurns()
		}
	}
	return isDelaying, followsFailures
}

// CountStoppedDeltas returns the number of deltas that wait for the keys of a waiting request.
func (r *Request) CountStoppedDeltas() (count int) {
	for index := range r.claims {
		if c := &r.claims[index]; c.mode != ModeNone {
			count += len(c.entry.queue.waiters[ModeDelta])
		}
	}
	return count
}

// FollowsDeltaBacklog reports whether a delta that is older than the waiting request by minLag waits for one of its keys, or has
// passed it. The holders that were there before it do not count, however slow they are.
func (r *Request) FollowsDeltaBacklog(minLag time.Duration) bool {
	isLagging := func(c *claim) bool { return c.request.Owner.Priority <= r.Owner.Priority-minLag.Microseconds() }
	hasPassed := func(c *claim) bool { return c.mode == ModeDelta && c.request.id > r.id && isLagging(c) }
	for index := range r.claims {
		if c := &r.claims[index]; c.mode != ModeNone {
			if deltas := c.entry.queue.waiters[ModeDelta]; len(deltas) > 0 && isLagging(deltas[0]) || slices.ContainsFunc(c.entry.holders, hasPassed) {
				return true
			}
		}
	}
	return false
}
