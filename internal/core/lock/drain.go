package lock

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// A delta that brings units passes the waiters for units, but a steady stream of such deltas keeps
// every rejection uncertain. A drain stops that stream.
// The holders then finish, and all waiters are granted or rejected together. See journal/escrow-drain.md.
const (
	// A drain begins once the oldest waiter has waited for the commit time over drainDelayDivisor.
	drainDelayDivisor = 4
	// A stopped delta may hold a row with a drain of its own, so two drains can wait for each other. After
	// lenientCommitCount commit times a drain is strict, and wounds such holders regardless of age.
	lenientCommitCount = 4
	// A drain ignores age, so it ends after maxDrainCommitCount commit times.
	maxDrainCommitCount = 16
	minCommitTime       = 8 * time.Millisecond
)

// SetCommitTime reports how long a transaction usually holds its locks. It scales the phases of drains.
func (t *Table) SetCommitTime(commitTime time.Duration) { t.commitTime = commitTime }

// drain is the state of that mechanism for one key.
type drain struct {
	isDraining, isStrict bool
	// drainsDecreases is the direction of the waiters for units.
	drainsDecreases bool
	// phaseStart is when the last drain began or ended.
	phaseStart time.Duration
}

func (c *claim) isStoppedByDrain() bool {
	queue := c.entry.queue
	return queue != nil && queue.isDraining && c.mode == ModeDelta && c.isDecrease != queue.drainsDecreases && !c.passesDrain()
}

// isBehindLastingWaiter reports whether a drain is strict, and an older waiter for units in one direction has lasted through it.
func (c *claim) isBehindLastingWaiter(isDecrease bool) bool {
	queue, waiter := c.entry.queue, c.findPrecedingWaiter(isDecrease)
	return queue.isStrict && waiter != nil && waiter.waitingSince <= queue.phaseStart && !mutation.IsActive("strict-drain-passes-younger-choices")
}

// prolongsStrictDrain reports whether the holder c is wounded at any age. The drain of another key may have stopped
// its transaction, and may itself wait for a delta that this drain has stopped. See journal/full-release.md.
func (c *claim) prolongsStrictDrain() bool {
	queue := c.entry.queue
	return queue.isStrict && c.mode == ModeDelta && c.isDecrease != queue.drainsDecreases
}

func (t *Table) advanceDrain(queue *waitQueue, now time.Duration) {
	commitTime := max(t.commitTime, minCommitTime)
	drainDelay := commitTime / drainDelayDivisor
	switch {
	case queue.isDraining && (queue.unitWaiterCount == 0 || now-queue.phaseStart >= maxDrainCommitCount*commitTime):
		queue.drain = drain{phaseStart: now}
		t.markChanged(queue.entry)
	case queue.isDraining:
		queue.isStrict = now-queue.phaseStart >= lenientCommitCount*commitTime
	case queue.unitWaiterCount > 0 && now-queue.phaseStart >= drainDelay:
		if oldest := queue.getOldestUnitWaiter(); now-oldest.request.waitingSince >= drainDelay {
			queue.drain = drain{isDraining: true, drainsDecreases: oldest.isDecrease, phaseStart: now}
		}
	}
}

// NeedsUnits reports whether a waiting request waits for the units of some key.
func (r *Request) NeedsUnits() bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.needsUnits })
}

// FindAwaitedUnits returns the key and direction of a delta that waits for units, or an empty key. That of a choice is its first.
func (r *Request) FindAwaitedUnits() (key string, isDecrease bool) {
	for index := range r.claims {
		if c := &r.claims[index]; c.needsUnits && c.isCandidate {
			return r.findFirstCandidate(c).Key, c.isDecrease
		} else if c.needsUnits {
			return c.entry.Key, c.isDecrease
		}
	}
	return "", false
}

func (q *waitQueue) getOldestUnitWaiter() *claim {
	deltas := q.waiters[ModeDelta]
	return deltas[slices.IndexFunc(deltas, func(c *claim) bool { return c.needsUnits })]
}
