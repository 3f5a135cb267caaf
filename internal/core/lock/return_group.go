package lock

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
)

// A return is a delta that brings the units that choices take: a release_bits, or an addition against the direction of an add_first. While it
// is undecided, every choice that could use its units waits, and keeps its units on other shards. So each return pauses all busy trains, and
// a few hundred a second leave no time for the choices. The candidates of a long queue therefore accept returns only in groups, which
// share one pause on all shards. See journal/return-groups.md.
const (
	// defaultGroupingWaiterCount is the number of choices in a key's backlogs from which their candidates group returns.
	defaultGroupingWaiterCount = 16
	// groupingReviewCount is the number of DecayIntervals for which that lasts. It exceeds MaxReturnInterval.
	groupingReviewCount = 20
	// MaxReturnInterval is the longest time between two return groups, unless buyers from before the last one still wait.
	MaxReturnInterval = 64 * flow.MinGroupInterval
)

// SetGroupingWaiterCount replaces defaultGroupingWaiterCount, unless waiterCount is 0.
func (t *Table) SetGroupingWaiterCount(waiterCount int) {
	t.groupingWaiterCount = cmp.Or(waiterCount, t.groupingWaiterCount)
}

// returnGrouping is the state of that mechanism for one key.
type returnGrouping struct {
	// remainingReviewCount is 0 unless the key groups returns.
	remainingReviewCount uint8
	// groupsDecreases is the direction of the returns.
	groupsDecreases bool
}

// groupReturns follows the entry of r into a backlog.
func (t *Table) groupReturns(r *Request) {
	s := r.selector
	waiters := s.backlog.entry.backlogs
	waiterCount := len(waiters.deciding.queued) + len(waiters.preparing.queued) + waiters.countParked()
	if waiterCount < t.groupingWaiterCount || !r.NeedsUnits() || mutation.IsActive("returns-form-no-groups") {
		return
	}
	for index := range s.choices {
		ch := &s.choices[index]
		for _, option := range s.listCandidates(ch) {
			// Only the keys with a contention score are reviewed.
			if entry := r.claims[option.claimIndex].entry; entry.contentionScore > 0 {
				entry.returnGrouping = returnGrouping{remainingReviewCount: groupingReviewCount, groupsDecreases: ch.operation.Number > 0}
			}
		}
	}
}

func (g *returnGrouping) reviewGrouping() {
	g.remainingReviewCount = max(g.remainingReviewCount, 1) - 1
}

func (g *returnGrouping) groupsDirection(isDecrease bool) bool {
	return g.remainingReviewCount > 0 && g.groupsDecreases == isDecrease
}

// IsInGroup reports whether the priority is a boundary of the groups with interval.
func (o Owner) IsInGroup(interval time.Duration) bool { return o.Priority%interval.Microseconds() == 0 }

// passesDrain reports whether c is a return of a group. A group ends by itself, and a drain would divide its pause into several.
func (c *claim) passesDrain() bool {
	return c.entry.groupsDirection(c.isDecrease) && !c.isCandidate && c.request.Owner.IsInGroup(flow.MinGroupInterval) && !c.entry.queue.isStrict &&
		!mutation.IsActive("drain-divides-return-group")
}

// HasGroupedReturn reports whether the built request returns units to a key that accepts them only in groups.
func (r *Request) HasGroupedReturn() bool {
	for index := range r.claims {
		if c := &r.claims[index]; c.entry.groupsDirection(c.isDecrease) && c.mode == ModeDelta && !c.isCandidate && (c.hasBits || c.delta != 0) {
			return true
		}
	}
	return false
}

// DelaysOlderChoice reports whether a key of the built request has a queued choice of no group that is older than priority.
func (r *Request) DelaysOlderChoice(priority int64) bool {
	isOlder := func(waiter *Request) bool {
		return waiter.Owner.Priority < priority && !waiter.Owner.IsInGroup(flow.MinGroupInterval)
	}
	for index := range r.claims {
		if queue := r.claims[index].entry.queue; queue != nil &&
			slices.ContainsFunc(queue.waiters[ModeDelta], func(c *claim) bool { return c.isCandidate && isOlder(c.request) }) {
			return true
		}
	}
	return false
}
