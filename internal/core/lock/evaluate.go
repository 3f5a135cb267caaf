package lock

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// evaluateRequest decides whether r can hold all its locks now. It grants nothing.
func (t *Table) evaluateRequest(r *Request) Verdict {
	r.Failure, r.Failures = kv.Failure{}, nil
	for index := range r.claims {
		r.claims[index].isBlockedByOrder = false
	}
	if r.selector != nil {
		r.selector.beginEvaluation(r.state == stateWaiting ||
			mutation.IsActive("resumed-claim-keeps-failed-searches") && r.OutcomeKey != "" && len(r.GetOutcomeEntry().holders) > 0)
	}
	// A recorded outcome takes precedence over every guard, so the outcome row is settled first.
	if r.OutcomeKey != "" {
		if outcome := &r.claims[0]; len(outcome.entry.holders) > 0 {
			return outcome.waitForHolders()
		} else if t.GetRow(outcome.entry).Exists() && (!mutation.IsActive("ignore-recorded-outcome") || len(r.Steps) == 0) {
			return Duplicate
		}
	}
	if r.isInvalidated {
		return Conflict
	}
	verdict := Granted
	if r.HasChoices() {
		if verdict = t.resolveChoices(r); verdict == Failed && r.OutcomeKey != "" {
			return Granted
		} else if verdict == Failed {
			return Failed
		}
	}
	return t.evaluateClaims(r, verdict)
}

// evaluateClaims combines verdict, which is that of the choices of r, with the verdict of each claim.
func (t *Table) evaluateClaims(r *Request, verdict Verdict) Verdict {
	verdictOnFailure := Granted
	for index := range r.claims {
		c := &r.claims[index]
		if c.isPassedOver() {
			continue
		}
		mode, needsUnits := c.mode, c.needsUnits
		claimVerdict := t.evaluateClaim(c)
		if claimVerdict == Waiting {
			c.markBlocked()
		}
		if r.state == stateWaiting && (c.mode != mode || c.needsUnits != needsUnits) {
			t.invalidateVerdicts(c.entry.queue)
		}
		switch verdict = max(verdict, claimVerdict); {
		case claimVerdict == Failed && r.OutcomeKey != "":
			return Granted
		case claimVerdict == Failed && r.Policy.OnFailure == FailureListsAll && !mutation.IsActive("expiry-learns-one-failure-of-a-shard"):
			verdictOnFailure = Failed
		case claimVerdict >= Conflict:
			return claimVerdict
		case c.mode != ModeDelta:
			// A failed request needs no units. It waits for its other guards, one of which may take precedence.
			verdictOnFailure = max(verdictOnFailure, claimVerdict)
		}
	}
	switch {
	case r.HasFailed():
		return verdictOnFailure
	case verdict == Granted && r.IsDeferred():
		return Waiting
	default:
		return verdict
	}
}

func (t *Table) evaluateClaim(c *claim) Verdict {
	if c.mode == ModeNone {
		return Granted
	}
	entry := c.entry
	if !t.isReadUsable(c) {
		t.addContention(entry, conflictWeight)
		return Conflict
	}
	if r := c.request; r.Purpose == PurposeFetchForDryRun && c.mode == ModeExclusive && entry.rejectsReaders() {
		t.changeMode(c, ModeShared)
		r.Policy.AllowsHandoff = false
	}
	joinsChain := c.canJoinChain()
	if joinsChain {
		t.changeMode(c, ModeExclusive)
	}
	t.setNeedsUnits(c, false)
	if t.evaluateGuards(c, joinsChain) == Failed {
		return Failed
	}
	return c.evaluateWait(joinsChain)
}

// evaluateWait returns Granted unless the claim must wait for holders, for other waiters, or for the units that it needs.
func (c *claim) evaluateWait(joinsChain bool) Verdict {
	entry := c.entry
	if !joinsChain && c.conflictsWithHolders() {
		return c.waitForHolders()
	}
	if c.isBehindOthers() {
		c.isBlockedByOrder = true
		return Waiting
	}
	if c.needsUnits && int(entry.inDoubtCount) == entry.countHolders() {
		return c.waitForHolders()
	}
	if c.needsUnits || c.isBehindUnitWaiter() {
		return Waiting
	}
	return Granted
}

// conflictsWithHolders compares the claim with the prepared locks. Shared ones keep the row stable,
// which is all that a fetch or a failed request needs.
func (c *claim) conflictsWithHolders() bool {
	mode := c.entry.getHolderMode()
	if mode == ModeShared && (c.request.isAdvisory() || c.request.HasFailed()) {
		return false
	}
	return mode != ModeNone && !mode.isCompatible(c.mode)
}

// evaluateGuards runs the claim's steps if their result is already certain. Otherwise the claim
// conflicts with the holders, or needs units, and is evaluated again after they finish.
func (t *Table) evaluateGuards(c *claim, joinsChain bool) Verdict {
	entry, r := c.entry, c.request
	if c.firstStep == noStep {
		return Granted
	}
	var failure kv.Failure
	var row kv.Row
	switch {
	case c.isBlind():
		failure = c.applySteps(&row, kv.UndecidedTimestamp)
	case joinsChain:
		t.GetRow(entry)
		row = entry.getProjectedRow()
		failure = c.applySteps(&row, kv.UndecidedTimestamp)
	case c.mode == ModeDelta && c.hasBits && entry.getHolderMode() != ModeExclusive:
		failure = t.evaluateBitEscrow(c)
	case c.mode == ModeDelta && (entry.getHolderMode() != ModeExclusive || mutation.IsActive("escrow-ignores-prepared-put")) && !c.hasBits && t.GetRow(entry).Kind == kv.RowCounter:
		failure = t.evaluateEscrow(c)
	case !entry.hasWriter(), entry.getHolderMode() == ModeDelta && (c.mode == ModeDelta || c.failsAfterAnyDeltas(t.GetRow(entry))):
		row = *t.GetRow(entry)
		failure = c.applySteps(&row, kv.UndecidedTimestamp)
		if c.mode == ModeDelta && failure.Reason == kv.FailureNone {
			// The addition creates the counter, which does not commute with other creations.
			t.changeMode(c, ModeExclusive)
		}
	}
	if failure.Reason == kv.FailureNone {
		return Granted
	}
	t.attachControlRow(&failure, &row)
	// Rows that were read are evaluated first, but the end of a hold must precede the failure of its reversal.
	if !r.HasFailed() || failure.OperationIndex < r.Failure.OperationIndex {
		r.Failure = failure
	}
	if r.Policy.OnFailure == FailureListsAll {
		t.appendFailures(c, &failure)
	}
	if !r.keepsLocksOnFailure() {
		return Failed
	}
	if c.mode == ModeDelta {
		// The guard must still fail at the decision, so later deltas may not pass.
		t.changeMode(c, ModeExclusive)
	}
	return Granted
}

// failsAfterAnyDeltas reports whether the claim's first step is a check that counter fails, and that no
// addition can make true.
func (c *claim) failsAfterAnyDeltas(counter *kv.Row) bool {
	step := &c.request.Steps[c.firstStep]
	isStale := step.Version.Timestamp != counter.Version.Timestamp || step.Version.DeltaCount < counter.Version.DeltaCount
	return step.Kind == kv.OperationCheckAbsent || step.Kind == kv.OperationCheckVersion && isStale ||
		mutation.IsActive("check-ignores-pending-deltas") && step.Kind == kv.OperationAdd
}

// waitForHolders returns the verdict of a claim that needs the entry's holders to finish.
func (c *claim) waitForHolders() Verdict {
	if c.entry.inDoubtCount == 0 || mutation.IsActive("wait-for-in-doubt-holder") {
		c.isBlockedByOrder = true
		return Waiting
	}
	c.request.Refusal = max(c.request.Refusal, c.entry.getReservationDoubt())
	for _, holder := range c.entry.holders {
		c.request.Refusal = max(c.request.Refusal, holder.request.doubt)
	}
	return InDoubt
}

// isBehindOthers reports whether an advisory holder or an older waiter goes before c. The owner
// of an advisory lock has already waited in the queue.
func (c *claim) isBehindOthers() bool {
	if c.entry.hasAdvisoryConflict(c) {
		return true
	}
	return c.entry.queue != nil && !c.hasAdvisoryLock() && c.entry.queue.hasOlderConflict(c) && !mutation.IsActive("new-arrival-overtakes-waiter")
}

func (c *claim) hasAdvisoryLock() bool {
	return c.entry.countOwnedLocks(c.request.Owner) != advisoryCounts{}
}
