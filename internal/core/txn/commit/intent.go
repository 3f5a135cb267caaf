package commit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// intent is the state of an attempt that may commit in one round.
//
// While the participants prepare, the coordinator logs an intent record with its own locks and the participants.
// The attempt is implicitly committed once that record is durable and every
// participant has durably prepared within protocol.MaxVoteDistance of the coordinator's vote. Its timestamp follows
// the highest vote, so every leader derives the same one. The client is answered then. A commit record
// turns the intent into the decision, which is delivered as with two rounds.
//
// A later leader commits such an attempt (intent_recovery.go). So an attempt with an intent never aborts
// at once: it first withdraws the intent, and keeps its locks until that is durable.
// See journal/one-round-commit.md.
type intent struct {
	recordIndex protocol.RecordIndex
	// ownVote is the coordinator's vote. highestVote includes it.
	ownVote, highestVote uint64
	// batch adds the record.
	batch uint64
	// commitTime, in Unix milliseconds, is that of the outcome in the record.
	commitTime int64
}

// suspension continues an attempt in phaseSyncingIntent or phaseWithdrawing once a batch is applied.
type suspension struct {
	transaction *transaction
	batch       uint64
	resume      func(*transaction)
}

func (a *attempt) isSuspended() bool { return a.phase > phaseIntent }

// canUseIntent reports whether a later leader could derive the commit of the planned attempt from an intent and the votes. A bulk
// one would log its counters twice, and a wounded one is likely to withdraw, which keeps its locks for another round.
func (t *transaction) canUseIntent(plan *attemptPlan) bool {
	if plan.number > 1 || plan.purpose != lock.PurposeCommit || t.locks.OutcomeKey == "" || t.staged != nil || t.ticket.GetClass() == admission.ClassBulk {
		return false
	}
	for index := range t.operations {
		if !isIntentOperation(t.operations[index].Kind) {
			return false
		}
	}
	return kv.ValidateUnusedTransactionID(t.getTransactionID()) == nil
}

// isIntentOperation lists the operations whose result needs nothing of the decision but its timestamp. Any other takes two rounds.
func isIntentOperation(kind kv.OperationKind) bool {
	switch kind {
	case kv.OperationPut, kv.OperationPutCounter, kv.OperationAdd, kv.OperationSetBounds, kv.OperationDelete,
		kv.OperationCheckAbsent, kv.OperationCheckExists, kv.OperationCheckVersion, kv.OperationConfirmHold, kv.OperationReleaseHold:
		return true
	default:
		return false
	}
}

// logIntentIfUseful follows the prepares of an attempt with allowsIntent. It logs an intent if the attempt needs nothing but
// their votes, and is not contended: a recovery could strand the lock of a hot key, and an attempt that has waited is likely to withdraw.
func (t *transaction) logIntentIfUseful() {
	needsOnlyVotes := t.phase == phasePreparing && t.pendingVoteCount > 0 && !t.locks.HasFailed() && !t.locks.HasPredecessor()
	if isContended := t.isPinned || t.ticket.GetClass() == admission.ClassLockWait; needsOnlyVotes && !isContended {
		t.logIntent()
	}
}

// getCommitOutcome returns the outcome of a commit at timestamp.
func (t *transaction) getCommitOutcome(timestamp uint64) kv.Outcome {
	outcome := kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, AttemptCount: int(t.number), CommitTime: time.UnixMilli(t.intent.commitTime)}
	t.describeRequest(&outcome)
	return outcome
}

func (t *transaction) getRejectionOutcome() kv.Outcome {
	outcome := t.getCommitOutcome(t.failureTimestamp)
	outcome.Status, outcome.Failure, outcome.CommitTime = kv.StatusRejected, t.failure, time.Time{}
	return outcome
}

func (t *transaction) logIntent() {
	c := t.coordinator
	ownVote := c.log.TakeTimestamp()
	t.setPhase(phaseIntent)
	t.intent = intent{ownVote: ownVote, highestVote: ownVote, batch: c.log.GetOpenSequence(), commitTime: c.GetWallClock().UnixMilli()}
	c.Scratch = t.appendIntentRecord(c.Scratch[:0])
	t.intent.recordIndex = c.log.AddRecord(protocol.RecordIntent, c.Scratch)
	c.log.ScheduleBatch(0)
	c.log.SealIfFull()
}

// acceptIntentVote returns false for a vote that must not be counted now. One that aborts the attempt is
// counted after a withdrawal: its participant could still prepare a late copy of the request.
func (t *transaction) acceptIntentVote(p *voter, v *protocol.Vote) bool {
	switch {
	case t.isSuspended():
		return false
	case v.Kind == protocol.VotePrepared:
		t.intent.highestVote = max(t.intent.highestVote, v.Timestamp)
	case v.Kind == protocol.VoteFailed && !t.mayRetryFailure():
		// rejectIntent withdraws.
	case v.Kind.IsFinal():
		if v.Kind == protocol.VoteRedirect {
			code := wire.CodeEarlyRedirect
			if mutation.IsActive("early-redirect-had-no-effect") {
				code = wire.CodeRedirect
			}
			t.coordinator.SendResponse(t.replyTo, &wire.Response{Code: code, Leader: wire.NoLeader, Shard: p.shard, AdditionHash: v.AdditionHash})
		}
		retained := *v
		retained.Failure.Key = strings.Clone(v.Failure.Key)
		t.withdrawIntent(func(t *transaction) { t.countVote(p, &retained) })
		return false
	}
	return true
}

// withdrawIntent calls resume once the attempt is durably one of two rounds. It does nothing if the
// attempt is already suspended, since that ends it too.
func (t *transaction) withdrawIntent(resume func(*transaction)) {
	if t.isSuspended() {
		return
	}
	c := t.coordinator
	c.Counters.Withdrawals++
	c.log.ForgetRecord(t.intent.recordIndex)
	c.log.ScheduleBatch(0)
	batch := c.log.GetOpenSequence()
	if mutation.IsActive("abort-before-withdrawal-is-durable") {
		batch = t.intent.batch
	}
	t.suspendAttempt(phaseWithdrawing, batch, resume)
}

func (t *transaction) suspendAttempt(phase attemptPhase, batch uint64, resume func(*transaction)) {
	t.setPhase(phase)
	t.coordinator.suspensions = append(t.coordinator.suspensions, suspension{transaction: t, batch: batch, resume: resume})
}

// resumeAttempts continues the suspended attempts whose batch is applied. They may suspend others.
func (c *coordinator) resumeAttempts() {
	keptCount := 0
	for index := 0; index < len(c.suspensions); index++ {
		s := c.suspensions[index]
		if !c.log.IsApplied(s.batch) {
			c.suspensions[keptCount] = s
			keptCount++
			continue
		}
		switch t := s.transaction; {
		case t.phase == phaseSyncingIntent:
			t.setPhase(phaseIntent)
		case t.decisionTimestamp != 0:
			t.setPhase(phaseDeciding)
		default:
			t.setPhase(phasePreparing)
		}
		s.resume(s.transaction)
		c.locks.DispatchEvents()
	}
	c.suspensions = slices.Delete(c.suspensions, keptCount, len(c.suspensions))
}

// decideIntent is decideAttempt for an attempt with an intent.
func (t *transaction) decideIntent() {
	switch {
	case t.failure.Reason == kv.FailureNone:
		t.commitIntent()
	case t.hasReads():
		// The participants keep the reads locked until they receive the rejection as a decision.
		t.withdrawIntent((*transaction).decideAttempt)
	case t.deferDecision(t.takeDecisionTimestamp()):
	default:
		if review := t.reviewAttempt(); review == ReviewDecide {
			t.rejectIntent()
		} else {
			t.withdrawIntent(func(t *transaction) { t.applyReview(review) })
		}
	}
}

// commitIntent ends an attempt whose participants have all prepared.
func (t *transaction) commitIntent() {
	c := t.coordinator
	if !c.log.IsApplied(t.intent.batch) && !mutation.IsActive("answer-before-intent-is-durable") {
		t.suspendAttempt(phaseSyncingIntent, t.intent.batch, (*transaction).commitIntent)
		return
	}
	timestamp, isImplicit := protocol.GetImplicitTimestamp(t.intent.ownVote, t.intent.highestVote)
	if !isImplicit {
		c.log.ForgetRecord(t.intent.recordIndex)
		t.setPhase(phasePreparing)
		t.decideAttempt()
		return
	}
	if !mutation.IsActive("one-round-decision-is-not-deferred") && t.deferDecision(timestamp) {
		return
	}
	if mutation.IsActive("one-round-timestamp-from-clock") {
		timestamp = c.log.TakeTimestamp()
	}
	c.Counters.Committed++
	c.Counters.OneRoundCommits++
	response := wire.Response{IsCongested: t.ticket.IsCongested(), Outcome: t.getCommitOutcome(timestamp)}
	c.SendResponse(t.replyTo, &response)
	t.sendEarlyCommits(timestamp)
	c.admission.ReturnTicket(&t.ticket, true)
	result := t.recordResult(&response.Outcome, timestamp)
	result.HasCommitRecord = true
	c.decisions.commitIntent(t.id, t.voters, t.intent.recordIndex, timestamp)
	t.finishDecision(&result)
}

// rejectIntent logs a participant's failure as the outcome, in the batch that withdraws the intent. A
// rejection thus takes two rounds, as it does without an intent.
func (t *transaction) rejectIntent() {
	c, outcome := t.coordinator, t.getRejectionOutcome()
	c.Counters.Rejected++
	result := t.recordResult(&outcome, t.takeDecisionTimestamp())
	if !mutation.IsActive("intent-rejection-is-not-recorded") {
		c.writer.writeOutcome(&t.locks, &result)
	}
	t.withdrawIntent((*transaction).answerRejection)
	c.log.SealIfFull()
}

func (t *transaction) answerRejection() {
	c := t.coordinator
	response := wire.Response{IsCongested: t.ticket.IsCongested(), Outcome: t.getRejectionOutcome()}
	c.SendResponse(t.replyTo, &response)
	t.abortAttempt(endAbort)
	c.admission.ReturnTicket(&t.ticket, true)
	t.releaseMemory()
}

func (t *transaction) appendIntentRecord(buffer []byte) []byte {
	c, record := t.coordinator, &t.coordinator.intentScratch
	record.ID, record.Outcome = t.id, t.getCommitOutcome(t.intent.ownVote)
	record.Participants, record.Operations = record.Participants[:0], nil
	for index := range t.voters {
		if p := &t.voters[index]; p.isPending() {
			record.Participants = append(record.Participants, p.shard)
		}
	}
	record.BranchRequest = t.appendBranchRequest(record.BranchRequest[:0], c.Shard, protocol.YoungestOwner)
	if c.features.Feeds.IsRecording() {
		// With the operations, a later leader can add the entry.
		c.features.Feeds.AddIntent(t.id)
		c.operationScratch = format.AppendOperations(c.operationScratch[:0], t.operations)
		if record.Operations = c.operationScratch; record.Operations == nil {
			record.Operations = []byte{} // nil would mean that no feed needs the transaction.
		}
	}
	return record.AppendTo(buffer)
}

// commitIntent is addDecision for a commit whose intent record becomes the decision record.
func (table *decisionTable) commitIntent(id protocol.AttemptID, voters []voter, index protocol.RecordIndex, timestamp uint64) {
	group, result := table.getOpenGroup(), protocol.DecisionResult{Timestamp: timestamp, IsCommitted: true, IsImplicit: true}
	table.Scratch = result.AppendTo(table.Scratch[:0])
	for _, p := range voters {
		if p.state == voterPrepared {
			table.queueResult(group, p.shard, id, table.Scratch)
		}
	}
	group.recordIndexes = append(group.recordIndexes, index)
	table.log.CommitRecord(index, timestamp)
}

// checkIntent is the part of Manager.CheckInvariants for one round.
func (t *transaction) checkIntent(owners recordOwners) error {
	isQueued := slices.ContainsFunc(t.coordinator.suspensions, func(s suspension) bool { return s.transaction == t })
	switch {
	case isQueued != t.isSuspended():
		return fmt.Errorf("its presence among the suspensions is %t", isQueued)
	case !t.hasIntent() || t.phase == phaseWithdrawing:
		return nil
	case !t.allowsIntent || t.locks.HasFailed() || t.locks.HasPredecessor():
		return fmt.Errorf("it has an intent with the plan %+v and the own failure %v, or before its predecessor's decision", t.attemptPlan, t.locks.Failure.Reason)
	}
	return owners.addOwner(t.intent.recordIndex, t.id)
}

// GetIntentVote returns the coordinator's vote on an attempt of this term, if that is undecided and has an intent.
func (m *Manager) GetIntentVote(id protocol.AttemptID) (timestamp uint64, hasIntent bool) {
	if t := m.coordinator.findTransaction(id); t != nil && t.hasIntent() {
		return t.intent.ownVote, true
	}
	return 0, false
}

func (t *transaction) mayRetryFailure() bool {
	return t.expansion != nil && t.expansion.MayRetryFailure()
}
