package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// decideIfReady takes the next step of the attempt, unless that needs another vote or verdict.
func (t *transaction) decideIfReady() {
	if t.deferral == deferralUsed {
		t.resumeDeferredVoters()
	}
	switch isReady := t.isReadyToDecide(); {
	case isReady && t.hasIntent():
		t.decideIntent()
	case isReady:
		t.decideAttempt()
	case t.isWounded && t.awaitsOwnUnits():
		t.HandleWound()
	case t.phase == phaseDeferred && t.locks.AwaitsVotes():
		t.resumeOwnRequest()
	}
}

func (t *transaction) isReadyToDecide() bool {
	switch {
	case !t.holdsOutcomeRow():
		return false
	// An internal transaction waits for all votes, so that one attempt finds the failures of every shard.
	case t.isRejectedWithoutLocks() && !t.isInternal():
		return true
	default:
		return t.pendingVoteCount == 0 && (t.hasOwnVerdict() || mutation.IsActive("decide-before-own-units")) && !t.locks.HasPredecessor()
	}
}

// decideAttempt ends an attempt without an intent that has all the votes that it needs.
func (t *transaction) decideAttempt() {
	switch err := kv.ValidateUnusedTransactionID(t.getTransactionID()); {
	case err != nil && !t.isInternal():
		t.answerWithoutDecision(env.NewInvalidResponse(err))
	case t.purpose == lock.PurposeDryRun && t.failure.Reason == kv.FailureNone && !mutation.IsActive("trial-commits"):
		t.repeatAfterDryRun()
	case t.precedesNewLeader():
		t.postponeAttempt(0)
	default:
		if t.phase != phaseDeciding {
			t.setPhase(phaseDeciding)
		}
		if !t.deferDecision(t.takeDecisionTimestamp()) {
			t.applyReview(t.reviewAttempt())
		}
	}
}

// repeatAfterDryRun begins an attempt that can commit. It is queued before any waiter gets the dry run's locks.
func (t *transaction) repeatAfterDryRun() {
	t.coordinator.Counters.PassedDryRuns++
	t.hasPassedDryRun = true
	t.abortAttempt(endRetry)
	t.beginAttempt(t.number + 1)
}

// takeDecisionTimestamp returns the same timestamp throughout an attempt that has all the votes that it needs.
func (t *transaction) takeDecisionTimestamp() uint64 {
	if t.decisionTimestamp == 0 {
		t.decisionTimestamp = t.coordinator.log.TakeTimestamp()
	}
	return t.decisionTimestamp
}

// deferDecision reports whether the attempt, which is ready to be decided at timestamp, must wait for Manager.ResumeDecision.
func (t *transaction) deferDecision(timestamp uint64) bool {
	c := t.coordinator
	// Frequent barrier reads defer most purchases, which the concurrency limit must therefore still count.
	isDeferred, isLongWait := c.features.Barriers.DeferDecision(t.id, timestamp, t.listDecidedWrites())
	if isLongWait {
		c.admission.SuspendTransaction(&t.ticket, admission.ClassLockWait, "")
	}
	return isDeferred
}

// decideOutcome logs the outcome, and answers once that is durable.
func (t *transaction) decideOutcome() {
	c := t.coordinator
	timestamp := t.takeDecisionTimestamp()
	response := wire.Response{IsCongested: t.ticket.IsCongested(), Outcome: kv.Outcome{Timestamp: timestamp, AttemptCount: int(t.number), Failure: t.failure}}
	response.Stages = t.ticket.GetStages(c.Now)
	outcome := &response.Outcome
	switch {
	case t.replyTo.Method == wire.MethodResolve:
		outcome.Status = kv.StatusAborted
	case t.failure.Reason == kv.FailureNone:
		outcome.Status, outcome.Selections, outcome.CommitTime = kv.StatusCommitted, t.listSelections(), c.GetWallClock()
	default:
		outcome.Status = kv.StatusRejected
	}
	switch {
	case t.isInternal():
	case outcome.Status == kv.StatusCommitted:
		c.Counters.Committed++
	case outcome.Status == kv.StatusRejected:
		c.Counters.Rejected++
	}
	if t.replyTo.Method == wire.MethodCommit {
		t.describeRequest(outcome)
	}
	if t.hasSelections {
		t.scoreClaims()
	}
	if t.isRejectedWithoutLocks() {
		outcome.Timestamp = t.failureTimestamp
		for index := range t.voters {
			if p := &t.voters[index]; !t.needsVote(p) {
				t.abortVoter(p, endRetry)
			}
		}
	}
	switch {
	case t.isInternal():
		t.expansion.ObserveDecision()
		c.log.ScheduleBatch(0)
	case mutation.IsActive("answer-before-commit"):
		c.SendResponse(t.replyTo, &response)
	default:
		c.log.RespondAfterBatch(t.replyTo, &response)
	}
	c.admission.ReturnTicketAfterBatch(&t.ticket)
	result := t.recordResult(outcome, timestamp)
	t.decideMembers(&result)
	c.decisions.addDecision(t.id, t.voters, t.findOutcomeReceiver(), &result)
	t.finishDecision(&result)
}

// describeRequest sets the fields of outcome that tell a retry from another request with the same ID.
func (t *transaction) describeRequest(outcome *kv.Outcome) {
	outcome.RequestHash, outcome.IsInteractive, outcome.Fingerprint = t.requestHash, t.isInteractive, t.fingerprint
}

// recordResult adds outcome to the feeds. The result is valid until the next call.
func (t *transaction) recordResult(outcome *kv.Outcome, timestamp uint64) protocol.DecisionResult {
	c := t.coordinator
	c.outcomeScratch = format.AppendOutcome(c.outcomeScratch[:0], outcome)
	result := protocol.DecisionResult{Timestamp: timestamp, IsCommitted: outcome.Status == kv.StatusCommitted, Outcome: c.outcomeScratch}
	if t.isInternal() {
		result.Outcome = nil
	}
	if result.IsCommitted && t.hasTimeouts {
		result.TimeoutStart = t.setHoldDeadlines()
		result.VotingDuration = max(c.GetTime()-t.ticket.GetPrepareTime(), 1)
	}
	if feeds := c.features.Feeds; feeds.IsRecording() {
		if c.operationScratch = c.operationScratch[:0]; result.IsCommitted {
			c.operationScratch = t.appendFeedOperations(c.operationScratch, result.Outcome)
		}
		feeds.AddEntry(t.getTransactionID(), c.operationScratch, result)
	}
	return result
}

// finishDecision adds the coordinator's own writes to the batch that has the decision, and ends the transaction.
func (t *transaction) finishDecision(result *protocol.DecisionResult) {
	c := t.coordinator
	t.finishAttempt(endDecision, result)
	t.releaseMemory()
	c.log.SealIfFull()
}

// answerDuplicate answers with the outcome that an earlier request recorded.
func (t *transaction) answerDuplicate(outcome kv.Outcome) {
	t.coordinator.Counters.Duplicates++
	outcome.IsDuplicate, outcome.AttemptCount = true, int(t.number)
	response := wire.Response{Outcome: outcome}
	switch {
	case t.replyTo.Method != wire.MethodCommit, outcome.Status == kv.StatusAborted, format.IsRepeat(&outcome, t.requestHash, t.fingerprint):
	case t.isInteractive && format.IsRerun(&outcome, t.fingerprint):
		response.Outcome.IsRerun = true
	default:
		response.Code = wire.CodeMismatch
	}
	t.answerWithoutDecision(&response)
}

// answerWithoutDecision ends the request with a response that depends on the state of its outcome row.
func (t *transaction) answerWithoutDecision(response *wire.Response) {
	response.Stages = t.ticket.GetStages(t.coordinator.Now)
	t.coordinator.log.RespondAfterBatch(t.replyTo, response)
	t.abortAttempt(endAbort)
	t.finishRequest()
}
