package commit

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// attempt is the state of a transaction's current execution.
type attempt struct {
	attemptPlan
	phase    attemptPhase
	deferral deferralStep
	// isWounded is true once the attempt must abort if it waits for a lock, in any phase.
	isWounded bool
	// pendingVoteCount is the number of participants without a final vote.
	pendingVoteCount int32
	// failure is the first failed guard, and failureTimestamp a moment at which it failed.
	failure          kv.Failure
	failureTimestamp uint64
	// decisionTimestamp is 0 until takeDecisionTimestamp.
	decisionTimestamp uint64
}

// attemptPhase says what an attempt waits for. A purchase passes through Loading, Locking, Preparing, Deciding and Finished.
type attemptPhase uint8

const (
	// phaseFinished holds nothing. It also precedes a transaction's first attempt.
	phaseFinished attemptPhase = iota
	// phasePostponed waits for its return group, for predecessor_claims.go or for redirected_copies.go, and holds nothing. See return_group.go.
	phasePostponed
	// phaseLoading waits for its turn in the costPacer, and for the coordinator's own rows.
	phaseLoading
	// phaseLocking waits for the coordinator's own locks, and holds nothing on other shards.
	phaseLocking
	// phaseDeferred has sent its prepares, and takes the coordinator's own locks last. See unit_wait.go.
	phaseDeferred
	// phasePreparing has the verdict on its own locks, and waits for votes, or for its predecessors in a hand-off chain.
	phasePreparing
	// phaseDeciding has its timestamp. It lasts only while the DecisionGate defers the decision.
	phaseDeciding

	// Only intent.go enters the remaining phases, in which the log has an intent.

	// phaseIntent takes the place of phasePreparing and phaseDeciding.
	phaseIntent
	// phaseSyncingIntent has all its votes, and ignores every event until the intent is durable.
	phaseSyncingIntent
	// phaseWithdrawing ignores every event until the removal of the intent is durable.
	phaseWithdrawing
	attemptPhaseCount
)

// attemptPhases has the name of each phase, and a bit for each that may follow it.
var attemptPhases = [attemptPhaseCount]struct {
	name       string
	successors uint16
}{
	phaseFinished:      {"finished", 1<<phasePostponed | 1<<phaseLoading},
	phasePostponed:     {"postponed", 1<<phaseLoading | 1<<phaseFinished},
	phaseLoading:       {"loading", 1<<phaseLocking | 1<<phaseFinished},
	phaseLocking:       {"locking", 1<<phaseDeferred | 1<<phasePreparing | 1<<phaseFinished},
	phaseDeferred:      {"deferred", 1<<phasePreparing | 1<<phaseDeciding | 1<<phaseFinished},
	phasePreparing:     {"preparing", 1<<phaseDeciding | 1<<phaseIntent | 1<<phaseFinished},
	phaseDeciding:      {"deciding", 1 << phaseFinished},
	phaseIntent:        {"intent", 1<<phaseSyncingIntent | 1<<phaseWithdrawing | 1<<phasePreparing | 1<<phaseFinished},
	phaseSyncingIntent: {"syncing intent", 1 << phaseIntent},
	phaseWithdrawing:   {"withdrawing", 1<<phasePreparing | 1<<phaseDeciding},
}

func (phase attemptPhase) String() string { return attemptPhases[phase].name }

// awaitsOwnVerdict is false in phaseDeciding, although a rejection can get there from phaseDeferred: it needs no own lock.
func (phase attemptPhase) awaitsOwnVerdict() bool {
	return phase >= phasePostponed && phase <= phaseDeferred
}

func (a *attempt) hasSentPrepares() bool { return a.phase >= phaseDeferred }

func (a *attempt) hasOwnVerdict() bool { return a.phase >= phasePreparing }

func (a *attempt) hasIntent() bool { return a.phase >= phaseIntent }

// setPhase is the only function that changes the phase. While the attempt awaits its own verdict, it counts in the
// lock.Entry.PendingAttemptCount of its outcome row, so that a lookup of the ID waits for it although it holds no lock.
func (t *transaction) setPhase(next attemptPhase) {
	if attemptPhases[t.phase].successors>>next&1 == 0 {
		t.panicInPhase("entered phase " + next.String())
	}
	if isPending := next.awaitsOwnVerdict(); isPending != t.phase.awaitsOwnVerdict() && t.locks.OutcomeKey != "" {
		if entry := t.locks.GetOutcomeEntry(); isPending {
			entry.PendingAttemptCount++
		} else if !mutation.IsActive("settled-attempt-stays-pending") {
			entry.PendingAttemptCount--
		}
	}
	t.phase = next
}

func (t *transaction) panicInPhase(action string) {
	panic(fmt.Sprintf("attempt %v in phase %v %s", t.id, t.phase, action))
}

// attemptEnd is the way in which an attempt ends.
type attemptEnd uint8

const (
	// endRetry aborts an attempt whose call goes on, here or at another coordinator.
	endRetry attemptEnd = iota
	// endAbort aborts the last attempt of a call.
	endAbort
	// endDecision applies a result that the open batch has.
	endDecision
)

// abortAttempt logs nothing: an attempt without a decision record is presumed aborted.
func (t *transaction) abortAttempt(end attemptEnd) { t.finishAttempt(end, nil) }

// finishAttempt is the only function that ends an attempt, and returns all that it holds. result is nil unless end is endDecision.
func (t *transaction) finishAttempt(end attemptEnd, result *protocol.DecisionResult) {
	c, event := t.coordinator, locksDenied
	if t.hasOwnVerdict() {
		event = locksReleased
	}
	if end != endDecision {
		if t.hasIntent() {
			t.panicInPhase("aborted without a withdrawal of its intent")
		}
		t.abortVoters(end)
	}
	t.setPhase(phaseFinished)
	if end != endRetry && t.hasReads() {
		c.updateAdvisoryLocks(t.owner, t.purpose, event)
	}
	if end == endDecision {
		c.writer.applyDecision(&t.locks, result, true)
	} else {
		c.locks.ReleaseRequest(&t.locks)
	}
	c.pacer.releaseRows(&t.cost, t.isInternal())
	c.transactions.Remove(t.id.GetHash(), t)
}
