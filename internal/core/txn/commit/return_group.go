package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// A transaction that returns units to a key with a long queue of choices (lock/return_group.go) ends its attempt. The next one begins at
// a multiple of an interval on the wall clock, and derives its priority from that time. So it holds nothing until then, and all returns
// of a group have the same age. See journal/return-groups.md.

// voteDelaysPerReturnGroup makes the pause of a group, which is about four commits, at most half of the interval.
const voteDelaysPerReturnGroup = 16

// Where commits are slow, the buyers that are left when a group begins would alternate with its returns, one commit at a time. So
// a group with at least minSeniorInterval is older than its start, by groupSeniority. That is a multiple of every interval.
const minSeniorInterval, groupSeniority = lock.MaxReturnInterval / 2, 2 * lock.MaxReturnInterval

// An exchange has both returns and choices. Exchanges wait for each other, so many would make a pause of any length. Each
// has a time slice of half an interval, or at least minTimeSlice, and then waits for the next group.
const minTimeSlice = 250 * time.Millisecond

// The postponed attempts use their leader's admission limits for a whole interval. Beyond half of those, a client's return is refused.
const maxPostponedCount, maxPostponedBytes = 4096, 4 << 20

// postponedAttempt refers to an attempt in phasePostponed, which may have ended since.
type postponedAttempt struct {
	id        protocol.AttemptID
	startTime time.Duration
	byteCount int
}

// checkReturnGroup returns 0 if a built request with timeout left may run now, and otherwise the interval of the groups that it must
// join. A transaction whose reads become stale meanwhile is rerun with advisory locks, and then joins none.
//
// A shard with a longer interval postpones the transaction again. Each such interval is at least twice the last, which bounds the total.
// A key doubles its interval while a buyer from before the last group waits, because the pauses would otherwise fill all its time.
func (s *services) checkReturnGroup(locks *lock.Request, timeout time.Duration) (interval time.Duration) {
	if locks.Policy.HasAdvisoryLocks && !mutation.IsActive("grouped-return-loses-its-advisory-locks") || !locks.HasGroupedReturn() {
		return 0
	}
	interval = s.getGroupInterval(timeout)
	if locks.Owner.IsInGroup(interval) && locks.DelaysOlderChoice(s.GetWallClock().Add(-interval).UnixMicro()) && !mutation.IsActive("return-group-ignores-the-backlog") {
		interval *= 2
	}
	if locks.Owner.IsInGroup(interval) {
		return 0
	}
	return interval
}

func (s *services) getGroupInterval(timeout time.Duration) time.Duration {
	return flow.RoundGroupInterval(voteDelaysPerReturnGroup*s.peers.GetVoteDelay(), min(lock.MaxReturnInterval, timeout/4))
}

// joinReturnGroup postpones the transaction until the next multiple of interval. With keepsAge, its priority is only rounded up to such a multiple.
func (t *transaction) joinReturnGroup(interval time.Duration, keepsAge bool) {
	c := t.coordinator
	if isFull := len(c.postponed) >= maxPostponedCount || c.postponedBytes >= maxPostponedBytes; isFull && !t.isInternal() && !mutation.IsActive("returns-fill-admission") {
		t.refuseRequest(kv.RefusalOverloaded)
		return
	}
	wallClock := time.Duration(c.GetWallClock().UnixNano())
	boundary := wallClock.Truncate(interval) + interval
	priority := boundary
	if keepsAge {
		// Rounding down would let it revoke the advisory locks of older transactions.
		priority = (time.Duration(t.owner.Priority)*time.Microsecond + interval - 1).Truncate(interval)
	} else if interval >= minSeniorInterval && !mutation.IsActive("return-group-follows-its-backlog") {
		priority -= groupSeniority
	}
	t.owner.Priority, t.hasJoinedGroup, t.sliceStartTime = priority.Microseconds(), true, c.Now+boundary-wallClock
	c.Counters.GroupedReturns++
	t.postponeAttempt(boundary - wallClock)
}

func isReturnOperation(operation kv.Operation) bool {
	return operation.Kind == kv.OperationReleaseBits || operation.Kind == kv.OperationAdd && operation.Version.Timestamp != 0
}

// endTimeSlice postpones or refuses a blocked exchange whose time slice is over, and reports whether it has.
func (t *transaction) endTimeSlice() (hasEnded bool) {
	c := t.coordinator
	if !t.hasSelections || t.hasAdvisoryLocks || c.Now-t.sliceStartTime < max(voteDelaysPerReturnGroup*c.peers.GetVoteDelay()/2, minTimeSlice) {
		return false
	}
	if !t.isBlocked() || t.hasIntent() || !t.hasJoinedGroup && !slices.ContainsFunc(t.operations, isReturnOperation) || mutation.IsActive("exchange-prolongs-its-group") {
		return false
	}
	if interval := c.getGroupInterval(t.ticket.GetTimeout()); t.ticket.GetLatestStart()-c.Now > 2*interval {
		t.joinReturnGroup(interval, true)
	} else {
		t.refuseRequest(kv.RefusalOverloaded)
	}
	return true
}

// postponeAttempt replaces the attempt with one that is in phasePostponed for delay.
func (t *transaction) postponeAttempt(delay time.Duration) {
	if t.buildPostponedAttempt() {
		t.scheduleAttempt(delay)
	}
}

// buildPostponedAttempt replaces the attempt with one that is in phasePostponed until scheduleAttempt. It returns false if it has ended the transaction.
func (t *transaction) buildPostponedAttempt() (isSuspended bool) {
	if t.abortAttempt(endRetry); !t.buildAttempt(t.number+1, phasePostponed) {
		return false
	}
	t.beginLongWait(admission.ClassUnitWait)
	t.announceWait()
	return true
}

func (t *transaction) scheduleAttempt(delay time.Duration) {
	c := t.coordinator
	postponed := postponedAttempt{id: t.id, startTime: c.Now + delay, byteCount: int(t.cost.requestBytes)}
	index, _ := slices.BinarySearchFunc(c.postponed, postponed.startTime+1, func(other postponedAttempt, startTime time.Duration) int {
		return cmp.Compare(other.startTime, startTime)
	})
	c.postponed, c.postponedBytes = slices.Insert(c.postponed, index, postponed), c.postponedBytes+postponed.byteCount
}

// startReturnGroups continues the attempts whose group is due.
func (c *coordinator) startReturnGroups() {
	for len(c.postponed) > 0 && c.postponed[0].startTime <= c.Now {
		postponed := pool.TakeFirst(&c.postponed)
		c.postponedBytes -= postponed.byteCount
		if t := c.findTransaction(postponed.id); t != nil {
			t.setPhase(phaseLoading)
			t.loadRows()
			c.locks.DispatchEvents()
		}
	}
}

// GetNextGroupTime returns the time at which AdvanceAttempts starts a return group, or env.Never.
func (m *Manager) GetNextGroupTime() time.Duration {
	if postponed := m.coordinator.postponed; len(postponed) > 0 {
		return postponed[0].startTime
	}
	return env.Never
}
