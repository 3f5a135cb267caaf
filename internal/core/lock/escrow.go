package lock

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// evaluateEscrow runs a delta claim on the lowest and the highest outcome of the counter's
// undecided deltas. It returns a failure only if both fail at the same step, and makes the claim
// wait for units if they disagree: reserved units never cause a rejection.
func (t *Table) evaluateEscrow(c *claim) kv.Failure {
	lowest, highest := c.entry.row, c.entry.row
	lowest.Counter, highest.Counter = t.getCheckedRange(c.entry)
	var failure kv.Failure
	var isCertain bool
	switch {
	case c.isMixed:
		failure, isCertain = c.evaluateMixedDelta(&lowest, &highest)
	case c.isDecrease:
		failure, isCertain = c.evaluateDelta(&lowest, &highest)
	default:
		failure, isCertain = c.evaluateDelta(&highest, &lowest)
	}
	if isCertain && failure.Reason == kv.FailureNone && t.lacksHeadroom(c) {
		t.setNeedsUnits(c, true)
		return failure
	}
	if isCertain || mutation.IsActive("sold-out-for-reserved-units") {
		return failure
	}
	t.setNeedsUnits(c, true)
	c.markScarce()
	return kv.Failure{}
}

// getOutcomeRange returns the lowest and the highest value of a counter over all outcomes of its undecided deltas.
func (e *Entry) getOutcomeRange() (lowest, highest int64) {
	return e.row.Counter + e.pendingDecrease - e.transientDecrease, e.row.Counter + e.pendingIncrease - e.transientIncrease
}

// SetChecksIntermediateValues makes guards and conditions apply to the intermediate values of undecided mixed deltas too. That is
// necessary while a leader without format.FeatureOutcomeRanges can restore the holders.
func (t *Table) SetChecksIntermediateValues(isChecked bool) { t.checksIntermediateValues = isChecked }

// getCheckedRange returns the values of a counter on which guards and conditions must hold.
func (t *Table) getCheckedRange(e *Entry) (lowest, highest int64) {
	if t.checksIntermediateValues && !mutation.IsActive("outcome-ranges-precede-their-format") || mutation.IsActive("outcomes-include-intermediate-values") {
		return e.row.Counter + e.pendingDecrease, e.row.Counter + e.pendingIncrease
	}
	return e.getOutcomeRange()
}

// evaluateDelta returns the failure of additions of one sign on the row worst, and whether best has the same result.
func (c *claim) evaluateDelta(worst, best *kv.Row) (failure kv.Failure, isCertain bool) {
	failure = c.applySteps(worst, kv.UndecidedTimestamp)
	return failure, failure.Reason == kv.FailureNone || failure == c.applySteps(best, kv.UndecidedTimestamp)
}

func (t *Table) setNeedsUnits(c *claim, needsUnits bool) {
	if c.needsUnits == needsUnits {
		return
	}
	c.needsUnits = needsUnits
	if c.request.state != stateWaiting {
		return
	}
	if needsUnits {
		c.entry.queue.unitWaiterCount++
	} else {
		c.entry.queue.unitWaiterCount--
	}
}

// isBehindUnitWaiter reports whether c would take the units that an older delta waits for, or is
// stopped by a drain.
func (c *claim) isBehindUnitWaiter() bool {
	queue := c.entry.queue
	if c.mode != ModeDelta || queue == nil {
		return false
	}
	if c.hasBits {
		return c.isBehindBitWaiter()
	}
	if c.isCandidate {
		return c.isBehindCounterWaiter()
	}
	if isStopped := c.isStoppedByDrain(); isStopped || queue.unitWaiterCount == 0 || c.delta == 0 && !c.isMixed {
		return isStopped
	}
	return c.findPrecedingWaiter(c.isDecrease) != nil
}

// isBehindCounterWaiter is isBehindUnitWaiter for a candidate of an add_first. A waiter for its units can use a later candidate
// instead, so like a bit operation it passes that waiter until a drain is strict.
func (c *claim) isBehindCounterWaiter() bool {
	if !c.hasWrite && c.request.Policy.DecidesAtOnce {
		// Its condition on the skipped key ends at once, and so delays no return.
		return false
	}
	if c.isStoppedByDrain() || c.hasWrite && c.isBehindLastingWaiter(c.isDecrease) {
		return true
	}
	// A drain could not stop it in time, because that of a return group's first returns has the opposite direction.
	return c.hasCondition && c.entry.groupsDirection(!c.isDecrease) && c.findPrecedingWaiter(!c.isDecrease) != nil &&
		!mutation.IsActive("skipped-fare-overtakes-return-group")
}

// GetBounds returns the range of key over all outcomes of its undecided writers. It does not set
// the timestamp. It also returns the Entry.DecisionBatch of key, or 0.
func (t *Table) GetBounds(key string) (bounds kv.Bounds, decisionBatch uint64) {
	entry, _ := t.findEntry(key)
	if entry == nil {
		includeRow(&bounds, t.rows.GetRow(key))
		return bounds, 0
	}
	row := *t.GetRow(entry)
	includeRow(&bounds, row)
	if row.Kind == kv.RowCounter {
		bounds.Lowest, bounds.Highest = entry.getOutcomeRange()
	}
	if entry.getHolderMode() == ModeExclusive {
		for _, holder := range entry.holders {
			if !holder.request.HasFailed() {
				holder.applySteps(&row, kv.UndecidedTimestamp)
				includeRow(&bounds, row)
			}
		}
	}
	return bounds, entry.DecisionBatch
}

func includeRow(bounds *kv.Bounds, row kv.Row) {
	switch {
	case row.Kind != kv.RowCounter:
		bounds.MayBeMissing = true
	case bounds.MayBeCounter:
		bounds.Lowest, bounds.Highest = min(bounds.Lowest, row.Counter), max(bounds.Highest, row.Counter)
	default:
		bounds.MayBeCounter, bounds.Lowest, bounds.Highest = true, row.Counter, row.Counter
	}
}
