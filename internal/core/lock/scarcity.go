package lock

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// A counter is scarce once a delta has had to wait for its units. A request with a Deferral is then deferred: it
// reserves none of them and delays no other delta, so a transaction that fails on another shard costs the
// counter's other buyers nothing. So is a request with a shared or exclusive lock on a contended key. See journal/scarce-units.md.
type scarcity struct {
	isScarce bool
	// isScarceForDecreases is the direction of the deltas that are deferred.
	isScarceForDecreases bool
	// reviewCount applies to a bytes row.
	reviewCount uint8
	// requestedUnits sums those deltas since the last review, up to the maximum of its type.
	requestedUnits uint64
}

// scarceBitReviewCount is the number of DecayIntervals for which a bytes row stays scarce. Its free units depend on the mask.
const scarceBitReviewCount = 5

// UnitHandler is the Handler of a request that stays in a queue with a Deferral.
type UnitHandler interface {
	// HandleFreeUnits reports that the request no longer needs units. It must not call the table.
	HandleFreeUnits()
}

// reportFreeUnits follows a verdict of Waiting.
func (r *Request) reportFreeUnits() {
	if handler, hasHandler := r.Handler.(UnitHandler); hasHandler && r.AwaitsVotes() && !r.NeedsUnits() {
		handler.HandleFreeUnits()
	}
}

func (c *claim) markScarce() {
	if !c.takesScarceUnits() {
		c.entry.beginScarcity(c.isDecrease)
	}
}

// beginScarcity needs a contention score, because only the keys with one are reviewed.
func (e *Entry) beginScarcity(isDecrease bool) {
	if e.contentionScore > 0 {
		e.scarcity = scarcity{isScarce: true, isScarceForDecreases: isDecrease, requestedUnits: math.MaxUint64}
	}
}

func (c *claim) takesScarceUnits() bool {
	return c.entry.isScarce && c.mode == ModeDelta && c.isDecrease == c.entry.isScarceForDecreases && (c.hasWrite || c.needsUnits)
}

func (c *claim) countRequestedUnits() {
	if c.takesScarceUnits() {
		c.entry.requestedUnits += min(GetMagnitude(c.delta), math.MaxUint64-c.entry.requestedUnits)
	}
}

// reviewScarcity ends the scarcity of a counter that has units for all requests since the last review.
func (t *Table) reviewScarcity(e *Entry) {
	if e.row.Kind == kv.RowBytes {
		e.reviewCount++
		e.isScarce = e.isScarce && e.reviewCount <= scarceBitReviewCount
		return
	}
	e.isScarce = e.isScarce && e.requestedUnits > t.getHeadroom(e, e.isScarceForDecreases)
	e.requestedUnits = 0
}

// IsDeferred reports whether the request cannot be granted before ResumeRequest.
func (r *Request) IsDeferred() bool {
	return r.state == stateDeferred || r.AwaitsVotes() && r.TakesScarceUnits() && !r.HasFailed()
}

// defersContendedLocks is false for a transaction with reads, which has had its turn and must validate them at once.
func (r *Request) defersContendedLocks() bool {
	if r.Policy.Deferral < DeferContendedLocks || r.keepsLocksOnFailure() || r.HasFailed() {
		return false
	}
	for index := range r.claims {
		if c := &r.claims[index]; c.entry.contentionScore > 0 && c.mode != ModeDelta {
			return true
		}
	}
	return r.Policy.Deferral == DeferAllLocks
}

// TakesScarceUnits reports whether the request needs or holds the units of a scarce counter.
func (r *Request) TakesScarceUnits() bool {
	for index := range r.claims {
		if r.claims[index].takesScarceUnits() {
			return true
		}
	}
	return false
}

// ResumeRequest ends the Deferral of a waiting request, and returns its verdict as AcquireLocks does. If
// isRejected, its transaction has failed elsewhere and has no reads, so it needs only its outcome row.
func (t *Table) ResumeRequest(r *Request, isRejected bool, now time.Duration) Verdict {
	if r.EndDeferral(); r.state == stateParked {
		t.unparkRequest(r)
	} else if r.state != stateDeferred {
		if mutation.IsActive("resumed-request-skips-its-guards") {
			t.dequeueRequest(r)
			t.grantLocks(r)
			return Granted
		}
		return t.evaluateWaiter(r)
	}
	for index := range r.claims {
		c := &r.claims[index]
		isUnneeded := isRejected && c.entry.Key != r.OutcomeKey
		if mutation.IsActive("resumed-request-drops-its-contended-keys") {
			isUnneeded = c.entry.contentionScore > 0
		}
		if isUnneeded {
			c.mode = ModeNone
		}
	}
	r.state = stateIdle
	return t.AcquireLocks(r, now)
}
