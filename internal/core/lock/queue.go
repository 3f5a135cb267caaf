package lock

import (
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
)

const (
	// WoundGrace is the time after which a waiter wounds younger prepared holders. It is short
	// because a wound aborts only a transaction that is itself waiting.
	WoundGrace = 2 * time.Millisecond
	// revokeGrace is the time after which a waiter revokes younger advisory locks. It covers the
	// round trip in which a client turns such a lock into a commit.
	revokeGrace = 8 * time.Millisecond
	// maxSkippedWaiterCount is the number of waiters that stay blocked after which DispatchEvents leaves
	// the rest of a queue to DispatchLongQueues. Otherwise each release would cost a pass over all waiters.
	maxSkippedWaiterCount = 8
)

// waitQueue holds the waiters of one entry.
type waitQueue struct {
	entry *Entry
	// waiters has one list per mode, oldest first.
	waiters [ModeNone][]*claim
	// precedingWaiters has the waiters with precedesIncreases, and those with precedesDecreases, oldest first.
	precedingWaiters [2][]*claim
	// tableIndex is the position in Table.queues.
	tableIndex      int
	waiterCount     int
	unitWaiterCount int
	bypassCount     int
	// changeNumber is Table.changeNumber at the last change that can affect a waiter's verdict.
	changeNumber uint64
	isChanged    bool
	// isIncomplete is true if a change has reached only the first waiters.
	isIncomplete bool
	drain
}

func findByAge(waiters []*claim, c *claim) int {
	index, _ := slices.BinarySearchFunc(waiters, c, func(a, b *claim) int { return compareAge(a.request, b.request) })
	return index
}

func (q *waitQueue) insertWaiter(c *claim) {
	q.waiters[c.mode] = slices.Insert(q.waiters[c.mode], findByAge(q.waiters[c.mode], c), c)
	q.countWaiter(c, 1)
}

func (q *waitQueue) removeWaiter(c *claim) {
	if index := findByAge(q.waiters[c.mode], c); index == 0 {
		pool.TakeFirst(&q.waiters[c.mode])
	} else {
		q.waiters[c.mode] = slices.Delete(q.waiters[c.mode], index, index+1)
	}
	q.countWaiter(c, -1)
}

func (q *waitQueue) countWaiter(c *claim, change int) {
	q.waiterCount += change
	if c.needsUnits {
		q.unitWaiterCount += change
	}
	if c.bypassesQueue {
		q.bypassCount += change
	}
}

func (q *waitQueue) hasOlderConflict(c *claim) bool {
	for mode, waiters := range q.waiters {
		if len(waiters) > 0 && !Mode(mode).isCompatible(c.mode) && waiters[0].request.isOlderThan(c.request) {
			return true
		}
	}
	return false
}

// mayResolveOutOfOrder reports whether a waiter behind a blocked one of its mode can get a verdict.
// A delta needs no lock to be rejected, only a certain value.
func (q *waitQueue) mayResolveOutOfOrder(mode Mode) bool {
	return q.bypassCount > 0 || mode == ModeDelta && (q.unitWaiterCount > 0 || q.entry.countHolders() == 0)
}

func (t *Table) enqueueRequest(r *Request) {
	r.state, r.evaluatedChangeNumber = stateWaiting, 0
	t.waiterCount++
	// A wait for another copy of the same transaction ID says nothing about the demand for its keys.
	isCopy := r.OutcomeKey != "" && len(r.GetOutcomeEntry().holders) > 0 && !mutation.IsActive("copies-contend-for-their-keys")
	for index := range r.claims {
		c := &r.claims[index]
		if c.mode == ModeNone {
			continue
		}
		if c.entry.queue == nil {
			c.entry.queue = &waitQueue{entry: c.entry, tableIndex: len(t.queues)}
			t.queues = append(t.queues, c.entry.queue)
		}
		if c.mode != ModeDelta && c.entry.countHolders() > 0 && !r.isAdvisory() && !isCopy {
			t.addContention(c.entry, waitWeight)
		}
		c.bypassesQueue = c.hasAdvisoryLock()
		if c.entry.queue.insertWaiter(c); len(c.entry.queue.waiters[c.mode]) == 1 && (c.needsUnits || c.conflictsWithHolders()) {
			for _, holder := range c.entry.holders {
				holder.request.reportWaiter()
			}
		}
	}
	r.updatePrecedence()
}

func (r *Request) reportWaiter() {
	if !r.hasWaiter {
		r.hasWaiter = true
		r.Handler.HandleWaiter()
	}
}

// AnticipateWaiters calls Handler.HandleWaiter if a key of the holder r has a queue, or is a scarce counter.
func (r *Request) AnticipateWaiters() {
	for index := range r.claims {
		if entry := r.claims[index].entry; entry.queue != nil || entry.isScarce {
			r.reportWaiter()
		}
	}
}

func (t *Table) dequeueRequest(r *Request) {
	r.state = stateIdle
	r.updatePrecedence()
	if t.waiterCount--; r.HasChoices() {
		t.leaveBacklog(r)
	}
	for index := range r.claims {
		c := &r.claims[index]
		if c.mode == ModeNone {
			continue
		}
		queue := c.entry.queue
		queue.removeWaiter(c)
		if queue.waiterCount == 0 {
			last := t.queues[len(t.queues)-1]
			t.queues[queue.tableIndex], last.tableIndex = last, queue.tableIndex
			pool.TakeLast(&t.queues)
			c.entry.queue = nil
		} else if t.mayHaveBlockedOthers(queue, c) {
			t.markQueueChanged(queue)
		}
	}
}

// mayHaveBlockedOthers reports whether the removal of c can change a verdict. Most deltas leave the
// queue of a sold-out row without such an effect, and each would otherwise cause a pass over all waiters.
func (t *Table) mayHaveBlockedOthers(q *waitQueue, c *claim) bool {
	return c.mode != ModeDelta || len(q.waiters[ModeDelta]) < q.waiterCount || c.needsUnits && t.getHeadroom(c.entry, c.isDecrease) > 0 || c.hasBits && q.isStrict
}

// changeMode makes the claim shared or exclusive.
func (t *Table) changeMode(c *claim, mode Mode) {
	if c.request.state != stateWaiting {
		c.mode = mode
		return
	}
	c.entry.queue.removeWaiter(c)
	c.mode, c.needsUnits = mode, false
	c.entry.queue.insertWaiter(c)
}

func (t *Table) markChanged(entry *Entry) {
	if entry.queue != nil {
		t.markQueueChanged(entry.queue)
	}
}

// invalidateVerdicts makes the next pass over queue evaluate its waiters again.
func (t *Table) invalidateVerdicts(queue *waitQueue) {
	t.changeNumber++
	queue.changeNumber = t.changeNumber
}

func (t *Table) markQueueChanged(queue *waitQueue) {
	t.invalidateVerdicts(queue)
	if !queue.isChanged {
		queue.isChanged = true
		t.changedQueues = append(t.changedQueues, queue)
	}
}

// DispatchEvents delivers the verdicts that earlier calls made possible. The table's user calls it after
// each event, so that a released lock goes to the next waiter and never to a new arrival.
func (t *Table) DispatchEvents() {
	for {
		t.dispatchSuccessors()
		if t.dispatchParked(); len(t.successors) > 0 {
			continue
		}
		if len(t.changedQueues) == 0 {
			if len(t.loadedRequests) == 0 {
				return
			}
			t.dispatchLoaded()
			continue
		}
		queue := pool.TakeLast(&t.changedQueues)
		queue.isChanged = false
		for mode := range queue.waiters {
			t.dispatchWaiters(queue, Mode(mode), maxSkippedWaiterCount)
		}
	}
}

// DispatchLongQueues is DispatchEvents for all the waiters of long queues. The table's user calls it
// after each batch of events, and at least every WoundGrace while HasWaiters is true.
func (t *Table) DispatchLongQueues() {
	t.unparkedCount = 0
	t.DispatchEvents()
	queues := t.incompleteQueues
	t.incompleteQueues = nil
	for _, queue := range queues {
		queue.isIncomplete = false
		for mode := range queue.waiters {
			t.dispatchWaiters(queue, Mode(mode), math.MaxInt)
		}
		t.DispatchEvents()
	}
}

func (t *Table) markIncomplete(queue *waitQueue) {
	if !queue.isIncomplete {
		queue.isIncomplete, t.incompleteQueues = true, append(t.incompleteQueues, queue)
	}
}

// dispatchWaiters evaluates the waiters of one mode, oldest first. A handler may remove any waiter,
// so each verdict schedules another pass, which reaches the waiters that the index has skipped.
func (t *Table) dispatchWaiters(queue *waitQueue, mode Mode, maxSkippedCount int) {
	for index := 0; index < len(queue.waiters[mode]); {
		if index == maxSkippedCount {
			t.markIncomplete(queue)
			return
		}
		c := queue.waiters[mode][index]
		r := c.request
		verdict := Waiting
		// One evaluation covers the earlier changes of all the request's keys. Repeating it for each would be quadratic.
		if r.evaluatedChangeNumber < queue.changeNumber {
			if maxSkippedCount != math.MaxInt && r.awaitsBatch() {
				t.markIncomplete(queue)
				index++
				continue
			}
			verdict = t.evaluateWaiter(r)
		}
		if verdict == Waiting {
			if r.reportFreeUnits(); r.state != stateWaiting {
				t.dispatchParked()
				t.markQueueChanged(queue)
				continue
			}
			if c.mode == mode && c.isBlockedByOrder && !queue.mayResolveOutOfOrder(mode) {
				return
			}
			if c.mode == mode {
				index++
			}
			continue
		}
		t.markQueueChanged(queue)
		r.Handler.HandleVerdict(verdict)
		t.dispatchSuccessors()
		t.dispatchParked()
	}
}

// evaluateWaiter takes r out of its queues, unless the verdict is Waiting.
func (t *Table) evaluateWaiter(r *Request) Verdict {
	awaited := r.findAwaitedCandidate()
	verdict := t.evaluateRequest(r)
	if r.evaluatedChangeNumber = t.changeNumber; verdict != Waiting {
		t.dequeueRequest(r)
	} else if r.updatePrecedence(); r.HasChoices() {
		t.continueChoiceWait(r, awaited)
	}
	if verdict == Granted {
		t.grantLocks(r)
		for index := range r.claims {
			if c := &r.claims[index]; c.mode != ModeNone {
				t.markChanged(c.entry)
			}
		}
	}
	return verdict
}

// HasWaiters reports whether any request is queued, in which case WoundHolders is due every WoundGrace.
func (t *Table) HasWaiters() bool { return t.waiterCount > 0 }

// WoundHolders wounds the younger holders that block the oldest waiter of each mode and key, and
// any advisory holder that blocks it after its RevocationTime. It reports whether Reservation.IsWounded has become true for any.
func (t *Table) WoundHolders(now time.Duration) (hasWoundedReservations bool) {
	for _, queue := range t.queues {
		t.advanceDrain(queue, now)
		for _, waiters := range queue.waiters {
			if len(waiters) == 0 {
				continue
			}
			waitTime := now - waiters[0].request.waitingSince
			if waitTime >= WoundGrace {
				t.collectVictims(waiters[0], queue.entry.getWoundableHolders(), now, true)
				hasWoundedReservations = waiters[0].woundReservations() || hasWoundedReservations
			}
			t.collectVictims(waiters[0], queue.entry.advisoryHolders, now, waitTime >= waiters[0].request.getRevokeGrace())
		}
	}
	for _, victim := range t.scratch {
		if victim.isInState(stateHolding) {
			victim.request.Handler.HandleWound()
		}
	}
	t.scratch = pool.ResetSlice(t.scratch)
	return hasWoundedReservations
}

// getRevokeGrace is short for a rerun on several shards. It blocks the queues of its other keys while it
// waits, and is in a deadlock if the younger holder asks for one of them next. See journal/hot-keys.md.
func (r *Request) getRevokeGrace() time.Duration {
	if r.Policy.Rerun == RerunOnSeveralShards {
		return WoundGrace
	}
	return revokeGrace
}

func (t *Table) collectVictims(waiter *claim, holders []*claim, now time.Duration, includesYounger bool) {
	if len(holders) == 0 || holders[0].mode.isCompatible(waiter.mode) && !waiter.needsUnits && !waiter.entry.queue.isDraining {
		return
	}
	for _, holder := range holders {
		r := holder.request
		isOwnAdvisoryLock := r.isAdvisory() && r.Owner == waiter.request.Owner
		isExpired := r.RevocationTime != 0 && now >= r.RevocationTime
		if !r.isWounded && !isOwnAdvisoryLock && (isExpired || includesYounger && waiter.request.isOlderThan(r) || holder.prolongsStrictDrain()) {
			r.isWounded = true
			t.scratch = append(t.scratch, r.getReference())
		}
	}
}
