package commit

import (
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// intent is the state of an attempt that may commit in one round.
//
// While the participants prepare, the coordinator logs an intent record with its own locks, the participants,
// and the reservations in escrow blocks. The attempt is implicitly committed once that record is durable and every
// participant has durably prepared within protocol.MaxVoteDistance of the coordinator's vote. Its timestamp follows
// the highest vote, so every leader derives the same one. The client is answered then. A commit record
// turns the intent into the decision, which is delivered as with two rounds.
//
// A later leader commits such an attempt (intent_recovery.go). So an attempt with an intent never aborts
// at once: it first withdraws the intent, and keeps its locks and reservations until that is durable.
// See journal/one-round-commit.md.
type intent struct {
	recordIndex protocol.RecordIndex
	// ownVote is the coordinator's vote. highestVote includes it.
	ownVote, highestVote uint64
	// batch adds the record.
	batch uint64
	// isSuspended is true while the attempt waits for a batch. It then ignores every event.
	isSuspended bool
}

// suspension continues an attempt once a batch is applied.
type suspension struct {
	transaction *transaction
	batch       uint64
	resume      func(*transaction)
	// isWithdrawal is true if the batch removes the intent.
	isWithdrawal bool
}

// canLogIntent reports whether an attempt that has sent its prepares needs nothing but their votes.
func (t *transaction) canLogIntent() bool {
	return t.holdsOutcomeRow && t.hasOwnVerdict && !t.locks.HasFailed() && !t.locks.HasPredecessor() && t.staged == nil && !t.needsTwoRounds() && !t.locks.IsDryRun &&
		t.pendingVoteCount > 0 && !slices.ContainsFunc(t.voters, func(p voter) bool { return p.state == voterIdle }) &&
		kv.ValidateUnusedTransactionID(t.getTransactionID()) == nil
}

// prefersOneRound excludes the attempts that an intent would harm, although it would be safe. A recovery could
// strand the lock of a hot key. A transaction that has waited for a lock or been wounded is likely to
// withdraw, and then keeps its locks for another round. A bulk one would log its counters twice.
func (t *transaction) prefersOneRound() bool {
	isContended := t.isPinned || t.attemptCount > 1 || t.ticket.GetClass() == admission.ClassLockWait
	return !isContended && t.ticket.GetClass() != admission.ClassBulk && t.coordinator.Options.CommitRounds == 1
}

// getCommitOutcome returns the outcome of a commit at timestamp.
func (t *transaction) getCommitOutcome(timestamp uint64) kv.Outcome {
	outcome := kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, AttemptCount: t.attemptCount}
	t.describeRequest(&outcome)
	return outcome
}

func (t *transaction) getRejectionOutcome() kv.Outcome {
	outcome := t.getCommitOutcome(t.failureTimestamp)
	outcome.Status, outcome.Failure = kv.StatusRejected, t.failure
	return outcome
}

func (t *transaction) logIntent() {
	c := t.coordinator
	ownVote := c.log.TakeTimestamp()
	t.intent = &t.intentBuffer
	*t.intent = intent{ownVote: ownVote, highestVote: ownVote, batch: c.log.GetOpenSequence()}
	c.Scratch = t.appendIntentRecord(c.Scratch[:0])
	t.intent.recordIndex = c.log.AddRecord(protocol.RecordIntent, c.Scratch)
	c.log.ScheduleBatch(0)
	c.log.SealIfFull()
}

// acceptIntentVote returns false for a vote that must not be counted now. One that aborts the attempt is
// counted after a withdrawal: its participant could still prepare a late copy of the request.
func (t *transaction) acceptIntentVote(p *voter, v *protocol.Vote) bool {
	switch {
	case t.intent.isSuspended:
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
	if t.intent.isSuspended {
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
	c.suspendAttempt(suspension{transaction: t, batch: batch, resume: resume, isWithdrawal: true})
}

func (c *coordinator) suspendAttempt(s suspension) {
	s.transaction.intent.isSuspended = true
	c.suspensions = append(c.suspensions, s)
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
		if s.isWithdrawal {
			s.transaction.intent = nil
		}
		s.resume(s.transaction)
		c.locks.DispatchEvents()
	}
	c.suspensions = slices.Delete(c.suspensions, keptCount, len(c.suspensions))
}

// commitIntent ends an attempt whose participants have all prepared.
func (t *transaction) commitIntent() {
	c := t.coordinator
	if !c.log.IsApplied(t.intent.batch) && !mutation.IsActive("answer-before-intent-is-durable") {
		c.suspendAttempt(suspension{transaction: t, batch: t.intent.batch, resume: (*transaction).commitIntent})
		return
	}
	t.intent.isSuspended = false
	timestamp, isImplicit := protocol.GetImplicitTimestamp(t.intent.ownVote, t.intent.highestVote)
	if !isImplicit {
		c.log.ForgetRecord(t.intent.recordIndex)
		t.intent = nil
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
	t.logDecision(&response.Outcome, timestamp)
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
	t.abortAttempt(true)
	c.admission.ReturnTicket(&t.ticket, true)
	t.releaseMemory()
}

func (t *transaction) appendIntentRecord(buffer []byte) []byte {
	c, record := t.coordinator, &t.coordinator.intentScratch
	record.ID, record.Outcome, record.Charges = t.id, t.getCommitOutcome(t.intent.ownVote), t.charges
	if mutation.IsActive("intent-omits-reservations") {
		record.Charges = nil
	}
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
