package lock

import (
	"slices"
	"time"
)

// A delta that brings units passes the waiters for units, but a steady stream of such deltas keeps
// every rejection uncertain. Once units have been awaited for drainDelay, a drain stops that stream.
// The holders then finish, and all waiters are granted or rejected together. A drain ignores age, so
// it is limited to maxDrainTime. See journal/escrow-drain.md.
const (
	drainDelay   = 120 * time.Millisecond
	maxDrainTime = 400 * time.Millisecond
)

// drain is the state of that mechanism for one key.
type drain struct {
	isDraining bool
	// drainsDecreases is the direction of the waiters for units.
	drainsDecreases bool
	// phaseStart is when the last drain began or ended.
	phaseStart time.Duration
}

func (d *drain) isStoppedByDrain(c *claim) bool {
	return d.isDraining && c.mode == ModeDelta && c.isDecrease != d.drainsDecreases
}

func (t *Table) advanceDrain(queue *waitQueue, now time.Duration) {
	switch {
	case queue.isDraining && (queue.unitWaiterCount == 0 || now-queue.phaseStart >= maxDrainTime):
		queue.drain = drain{phaseStart: now}
		t.markChanged(queue.entry)
	case !queue.isDraining && queue.unitWaiterCount > 0 && now-queue.phaseStart >= drainDelay:
		deltas := queue.waiters[ModeDelta]
		oldest := deltas[slices.IndexFunc(deltas, func(c *claim) bool { return c.needsUnits })]
		if now-oldest.request.waitingSince >= drainDelay {
			queue.drain = drain{isDraining: true, drainsDecreases: oldest.isDecrease, phaseStart: now}
		}
	}
}
