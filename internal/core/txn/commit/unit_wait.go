package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/kv"
)

// An attempt takes the units of a scarce counter last, in up to three steps:
//
//  1. Every shard evaluates its guards. One without a scarce counter prepares, and one with such a counter defers.
//  2. Once no guard has failed and the coordinator's own counters have free units, the deferring participants prepare.
//  3. With all votes in, the coordinator takes its own scarce units and decides at once, so they are never reserved.
//
// An attempt that fails in step 1 has thus kept no unit from another. One without reads takes its shared and
// exclusive locks on contended keys in the same way. See journal/scarce-units.md.

// deferralStep says whether participants may answer with protocol.VoteDeferred.
type deferralStep uint8

const (
	// deferralOff is steps 2 and 3, and all of an attempt with at most one guard.
	deferralOff deferralStep = iota
	// deferralAllowed is step 1 until a participant defers, and deferralUsed the rest of it.
	deferralAllowed
	deferralUsed
)

// waitForUnits prepares the other shards while the coordinator's own request stays in its queue, where it can
// be rejected at any time.
func (t *transaction) waitForUnits() {
	if t.locks.NeedsUnits() {
		t.beginLongWait(admission.ClassUnitWait)
	}
	if t.setPhase(phaseDeferred); t.sendPrepares() {
		t.decideIfReady()
	}
}

// hasTakenUnitsEarly reports whether a first attempt holds units of its coordinator's shard that have become scarce
// since. It must not keep them through a wait on another shard, and its next attempt takes them last.
func (t *transaction) hasTakenUnitsEarly() bool {
	return t.number == 1 && t.locks.IsHolding() && t.locks.TakesScarceUnits()
}

// countOpenGuards returns the number of participants with guards whose result is unknown.
func (t *transaction) countOpenGuards() (count int) {
	for index := range t.voters {
		if p := &t.voters[index]; p.hasGuards && p.state < voterDeferred {
			count++
		}
	}
	return count
}

// deferVoter handles a protocol.VoteDeferred. After step 1 it answers the first prepare, and a failure
// may have ended that step before the participant received another.
func (t *transaction) deferVoter(p *voter) {
	if t.deferral != deferralOff {
		t.coordinator.Counters.DeferredPrepares++
		t.setVoterState(p, voterDeferred)
		if mutation.IsActive("deferred-vote-is-final") {
			t.setVoterState(p, voterFinished)
		}
		if t.deferral = deferralUsed; p.shard == t.outcomeShard {
			t.announceWait()
		}
		t.decideIfReady()
	} else {
		t.sendPrepare(p)
	}
}

// awaitsOwnUnits reports whether only the coordinator's own counters delay step 2. Units that the attempt reserved on
// other shards meanwhile would make their buyers wait too, and so chain the queues of all sold-out rows.
func (t *transaction) awaitsOwnUnits() bool {
	return t.deferral == deferralUsed && t.failure.Reason == kv.FailureNone && t.countOpenGuards() == 0 && t.locks.IsWaiting() && t.locks.NeedsUnits()
}

// resumeDeferredVoters begins step 2 if it is due. After a failure it asks only for the votes that the rejection needs.
func (t *transaction) resumeDeferredVoters() {
	if t.failure.Reason == kv.FailureNone && (t.countOpenGuards() > 0 || t.askPostponedVoters()) || t.awaitsOwnUnits() {
		return
	}
	t.deferral = deferralOff
	for index := range t.voters {
		switch p := &t.voters[index]; {
		case p.state != voterDeferred:
		case t.needsVote(p) && mutation.IsActive("resumed-prepare-omits-steps"):
			failure := t.failure
			t.failure.Reason = kv.FailureRowExists
			t.setVoterState(p, voterAsked)
			t.sendPrepare(p)
			t.failure = failure
		case t.needsVote(p):
			t.setVoterState(p, voterAsked)
			t.sendPrepare(p)
		default:
			t.setVoterState(p, voterFinished)
		}
	}
}

// HandleFreeUnits implements lock.UnitHandler.
func (t *transaction) HandleFreeUnits() {
	if t.deferral == deferralUsed {
		t.resumeDeferredVoters()
	}
}

// resumeOwnRequest begins step 3 if it is due. It may end the attempt.
func (t *transaction) resumeOwnRequest() {
	if t.pendingVoteCount > 0 && (!t.isRejectedWithoutLocks() || t.outcomeShard != t.coordinator.Shard) {
		return
	}
	t.locks.Policy.DecidesAtOnce = t.pendingVoteCount == 0
	if verdict := t.coordinator.locks.ResumeRequest(&t.locks, t.isRejectedWithoutLocks(), t.coordinator.Now); verdict != lock.Waiting {
		t.HandleVerdict(verdict)
	} else if t.beginLongWait(admission.ClassUnitWait); t.isWounded {
		t.HandleWound()
	}
}
