package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// decideIfReady takes the next step of the attempt, unless that needs another vote or verdict.
func (t *transaction) decideIfReady() {
	if t.hasDeferredVoter {
		t.resumeDeferredVoters()
	}
	hasOwnVerdict := t.hasOwnVerdict || mutation.IsActive("decide-before-own-units")
	// An internal transaction waits for all votes, so that one attempt finds the failures of every shard.
	switch {
	case t.holdsOutcomeRow && (t.isRejectedWithoutLocks() && !t.isInternal() || hasOwnVerdict && t.pendingVoteCount == 0 && !t.locks.HasPredecessor()):
		t.decideAttempt()
	case t.isWounded && t.awaitsOwnUnits():
		t.HandleWound()
	case !t.hasOwnVerdict && t.locks.AwaitsVotes:
		t.resumeOwnRequest()
	}
}

// decideAttempt ends an attempt that has all the votes that it needs.
func (t *transaction) decideAttempt() {
	if t.intent != nil && t.failure.Reason == kv.FailureNone {
		t.commitIntent()
		return
	}
	if t.intent != nil && t.hasReads() {
		// The participants keep the reads locked until they receive the rejection as a decision.
		t.withdrawIntent((*transaction).decideAttempt)
		return
	}
	switch err := kv.ValidateUnusedTransactionID(t.getTransactionID()); {
	case err != nil && !t.isInternal():
		t.answerWithoutDecision(env.NewInvalidResponse(err))
	case t.locks.IsDryRun && t.failure.Reason == kv.FailureNone && !mutation.IsActive("trial-commits"):
		t.repeatAfterDryRun()
	case t.deferDecision(t.takeDecisionTimestamp()):
	case t.expansion != nil && t.reviewExpansion():
	case t.intent != nil:
		t.rejectIntent()
	default:
		t.decideOutcome()
	}
}

// repeatAfterDryRun begins an attempt that can commit. It is queued before any waiter gets the dry run's locks.
func (t *transaction) repeatAfterDryRun() {
	t.coordinator.Counters.PassedDryRuns++
	t.hasPassedDryRun = true
	t.abortAttempt(false)
	t.beginAttempt()
}

// takeDecisionTimestamp returns the same timestamp throughout an attempt that has all the votes that it needs.
func (t *transaction) takeDecisionTimestamp() uint64 {
	if t.decisionTimestamp == 0 {
		t.decisionTimestamp = t.coordinator.log.TakeTimestamp()
	}
	return t.decisionTimestamp
}

// deferDecision reports whether the attempt, which is ready to be decided at timestamp, must wait for Manager.ResumeDecision.
func (t *transaction) deferDecision(timestamp uint64) (isDeferred bool) {
	c, operations := t.coordinator, t.operations
	if t.failure.Reason != kv.FailureNone {
		operations = nil
	}
	if isDeferred = c.features.Barriers.DeferDecision(t.id, timestamp, operations); isDeferred {
		c.admission.SuspendTransaction(&t.ticket, admission.ClassLockWait, "")
	}
	return isDeferred
}

// decideOutcome logs the outcome, and answers once that is durable.
func (t *transaction) decideOutcome() {
	c := t.coordinator
	timestamp := t.takeDecisionTimestamp()
	response := wire.Response{IsCongested: t.ticket.IsCongested(), Outcome: kv.Outcome{Timestamp: timestamp, AttemptCount: t.attemptCount, Failure: t.failure}}
	outcome := &response.Outcome
	switch {
	case t.replyTo.Method == wire.MethodResolve:
		outcome.Status = kv.StatusAborted
	case t.failure.Reason == kv.FailureNone:
		outcome.Status = kv.StatusCommitted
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
	if t.isRejectedWithoutLocks() {
		outcome.Timestamp = t.failureTimestamp
		for index := range t.voters {
			if p := &t.voters[index]; !t.needsVote(p) {
				t.abortVoter(p, false)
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
	t.logDecision(outcome, timestamp)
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
	if result.IsCommitted && t.hasHoldTimeouts() {
		result.TimeoutStart = t.setHoldDeadlines()
		result.VotingDuration = max(c.GetTime()-t.ticket.GetPrepareTime(), 1)
	}
	if feeds := c.features.Feeds; feeds.IsRecording() {
		if c.operationScratch = c.operationScratch[:0]; result.IsCommitted {
			c.operationScratch = format.AppendOperations(c.operationScratch, t.operations)
		}
		feeds.AddEntry(t.getTransactionID(), c.operationScratch, result)
	}
	return result
}

// logDecision logs outcome together with the coordinator's own writes, and ends the transaction. With an
// intent, outcome is a commit.
func (t *transaction) logDecision(outcome *kv.Outcome, timestamp uint64) {
	c := t.coordinator
	result := t.recordResult(outcome, timestamp)
	c.settleCharges(&t.charges, &result)
	if result.HasCommitRecord = t.intent != nil; result.HasCommitRecord {
		c.decisions.commitIntent(t.id, t.voters, t.intent.recordIndex, timestamp)
	} else {
		c.decisions.addDecision(t.id, t.voters, t.outcomeShard, &result)
	}
	if t.locks.IsHoldLookup {
		c.features.AdvisoryLocks.ReleaseAdvisoryLocks(t.owner)
	}
	c.writer.applyDecision(&t.locks, &result, true)
	c.transactions.Remove(t.id.GetHash(), t)
	t.releaseMemory()
	c.log.SealIfFull()
}

// answerDuplicate answers with the outcome that an earlier request recorded.
func (t *transaction) answerDuplicate(outcome kv.Outcome) {
	t.coordinator.Counters.Duplicates++
	outcome.IsDuplicate, outcome.AttemptCount = true, t.attemptCount
	response := wire.Response{Outcome: outcome}
	switch {
	case t.replyTo.Method != wire.MethodCommit, outcome.Status == kv.StatusAborted, outcome.RequestHash == t.requestHash:
	case t.isInteractive && format.IsRerun(&outcome, t.fingerprint):
		response.Outcome.IsRerun = true
	default:
		response.Code = wire.CodeMismatch
	}
	t.answerWithoutDecision(&response)
}

// answerWithoutDecision ends the request with a response that depends on the state of its outcome row.
func (t *transaction) answerWithoutDecision(response *wire.Response) {
	t.coordinator.log.RespondAfterBatch(t.replyTo, response)
	t.abortAttempt(true)
	t.finishRequest()
}
