package txn

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// start runs an admitted transaction.
func (t *transaction) start() {
	t.leader.admission.activeBytes += len(t.payload)
	t.requestHash, t.leader.scratch = format.HashRequest(t.leader.scratch, t.operations, t.reads)
	t.findParticipants()
	t.beginAttempt()
}

// beginAttempt takes the coordinator's own locks. Prepares follow only once it has them, so an
// attempt in the queue of a hot key holds nothing elsewhere.
func (t *transaction) beginAttempt() {
	l := t.leader
	l.lastSequence++
	t.attempt = attempt{id: newAttemptID(l.shard, l.term, l.lastSequence)}
	t.attemptCount++
	l.transactions.Insert(t.id.getHash(), t)
	l.nextSweep = min(l.nextSweep, t.getLatestStart())
	t.buildLocks()
	verdict := l.locks.Acquire(&t.locks, l.now)
	if verdict != lock.Waiting {
		t.HandleVerdict(verdict)
	}
}

// HandleVerdict continues the attempt once its own locks are settled, or its predecessors are.
func (t *transaction) HandleVerdict(verdict lock.Verdict) {
	l := t.leader
	if t.hasReads() && !t.hasSentPrepares {
		l.releaseAdvisoryLocks(t.owner)
	}
	switch verdict {
	case lock.Granted, lock.Failed:
		if !t.hasSentPrepares {
			t.holdsOutcomeRow = t.locks.OutcomeKey != ""
			if t.locks.HasFailed() {
				t.failure, t.failureTimestamp = t.locks.Failure, l.takeTimestamp()
			}
			if !t.sendPrepares() {
				return
			}
		}
		t.decideIfReady()
	case lock.Duplicate:
		t.answerDuplicate(getOutcome(l.locks.GetRow(t.locks.GetOutcomeEntry())))
	case lock.Conflict:
		t.refuse(kv.RefusalConflict)
	default:
		t.refuse(t.locks.Refusal)
	}
}

// HandleWound aborts the attempt if it is waiting, now or later. An attempt that waits for no lock
// is in no deadlock, and finishes sooner than it would after an abort.
func (t *transaction) HandleWound() {
	t.isWounded = true
	if !t.isBlocked() {
		return
	}
	t.leader.counters.Wounds++
	t.abortAttempt(false)
	// The waiters get their verdicts first, or the next attempt could take the same lock again.
	t.leader.locks.Dispatch()
	t.beginAttempt()
}

func (t *transaction) isBlocked() bool {
	for index := range t.participants {
		if t.participants[index].state == participantBlocked {
			return true
		}
	}
	return t.locks.IsHolding() && t.locks.HasPredecessor()
}

// isRejectedWithoutLocks reports whether a guard failed in a transaction without reads. Such a
// rejection needs only the outcome row.
func (t *transaction) isRejectedWithoutLocks() bool {
	return t.failure.Reason != kv.FailureNone && !t.hasReads()
}

func (t *transaction) needsVote(p *participant) bool {
	return !t.isRejectedWithoutLocks() || p.shard == t.outcomeShard
}

// sendPrepares returns false if it refused the transaction instead.
func (t *transaction) sendPrepares() bool {
	l := t.leader
	for index := range t.participants {
		p := &t.participants[index]
		if reason := l.peers[p.shard].refusal; reason != kv.RefusalNone && t.needsVote(p) {
			t.refuse(reason)
			return false
		}
	}
	t.hasSentPrepares = true
	t.isPinned = t.isPinned || t.locks.NeedsHotKey()
	for index := range t.participants {
		if p := &t.participants[index]; t.needsVote(p) {
			t.setState(p, participantAsked)
			t.sendPrepare(p)
		}
	}
	return true
}

func (t *transaction) sendPrepare(p *participant) {
	l := t.leader
	p.sendTime = l.now
	l.sendMessage(l.peers[p.shard].leader, t.appendShare(codec.AppendUint(l.beginMessage(kindPrepare, t.id), l.clock), p.shard))
}

func (l *leader) handleVote(from wire.Address, id attemptID, r *codec.Reader) {
	var v vote
	if v.read(r); r.Finish() != nil {
		return
	}
	l.recordReply(from)
	t := l.findTransaction(id)
	if t == nil {
		if v.kind == votePrepared {
			l.handleQuery(from, id, false)
		}
		return
	}
	if p := t.getParticipant(from.GetShard()); p != nil && p.isPending() {
		t.countVote(p, &v)
	}
}

func (t *transaction) countVote(p *participant, v *vote) {
	if v.kind == voteBlocked {
		if p.state = participantBlocked; t.isWounded {
			t.HandleWound()
		}
		return
	}
	t.setState(p, participantFinished)
	switch v.kind {
	case voteDuplicate:
		t.answerDuplicate(v.outcome)
	case voteRefused:
		t.refuse(v.refusal)
	case voteRedirect:
		t.leader.counters.Redirects++
		t.abortAttempt(false)
		t.leader.sendResponse(t.caller, &wire.Response{Code: wire.CodeRedirect, Leader: wire.NoLeader, Shard: p.shard})
		t.finish()
	default:
		t.leader.advanceClock(v.timestamp)
		if v.kind == votePrepared {
			p.state = participantPrepared
			t.holdsOutcomeRow = t.holdsOutcomeRow || p.shard == t.outcomeShard
		}
		if v.failure.Reason != kv.FailureNone && t.failure.Reason == kv.FailureNone {
			t.failure, t.failureTimestamp = v.failure, v.timestamp
			t.failure.Key = strings.Clone(v.failure.Key)
		}
		t.decideIfReady()
	}
}

func (t *transaction) decideIfReady() {
	if t.holdsOutcomeRow && (t.isRejectedWithoutLocks() || t.pendingVoteCount == 0 && !t.locks.HasPredecessor()) {
		t.decide()
	}
}

// decide logs the outcome together with the coordinator's own writes, and releases its locks.
func (t *transaction) decide() {
	l := t.leader
	timestamp := l.takeTimestamp()
	response := wire.Response{Outcome: kv.Outcome{Timestamp: timestamp, AttemptCount: t.attemptCount, Failure: t.failure}}
	outcome := &response.Outcome
	switch {
	case t.method == wire.MethodResolve:
		outcome.Status = kv.StatusAborted
	case t.failure.Reason == kv.FailureNone:
		outcome.Status = kv.StatusCommitted
		l.counters.Committed++
	default:
		outcome.Status = kv.StatusRejected
		l.counters.Rejected++
	}
	if t.method == wire.MethodCommit {
		outcome.RequestHash, outcome.IsInteractive = t.requestHash, t.isInteractive
	}
	if t.isRejectedWithoutLocks() {
		outcome.Timestamp = t.failureTimestamp
		for index := range t.participants {
			if p := &t.participants[index]; !t.needsVote(p) {
				t.abortParticipant(p, false)
			}
		}
	}
	l.outcomeScratch = format.AppendOutcome(l.outcomeScratch[:0], outcome)
	result := decisionResult{timestamp: timestamp, isCommitted: outcome.Status == kv.StatusCommitted, outcome: l.outcomeScratch}
	l.respondAfterBatch(t.caller, &response)
	l.log.open.arrivalTimes = append(l.log.open.arrivalTimes, t.arrivalTime)
	l.recordDecision(t, &result)
	l.finishHolder(&t.locks, &result, true)
	l.transactions.Remove(t.id.getHash(), t)
	t.finish()
	l.sealIfFull()
}

// answerDuplicate answers with the outcome that an earlier request recorded.
func (t *transaction) answerDuplicate(outcome kv.Outcome) {
	t.leader.counters.Duplicates++
	outcome.IsDuplicate, outcome.AttemptCount = true, t.attemptCount
	response := wire.Response{Outcome: outcome}
	isRerun := t.isInteractive && outcome.IsInteractive
	if t.method == wire.MethodCommit && outcome.Status != kv.StatusAborted && !isRerun && outcome.RequestHash != t.requestHash {
		response.Code = wire.CodeMismatch
	}
	t.leader.respondAfterBatch(t.caller, &response)
	t.abortAttempt(true)
	t.finish()
}

func (t *transaction) refuse(reason kv.RefusalReason) {
	if reason == kv.RefusalConflict {
		t.leader.counters.Conflicts++
	}
	t.abortAttempt(true)
	t.leader.sendRefusal(t.caller, reason, t.attemptCount)
	t.finish()
}

// abortAttempt ends an undecided attempt. Nothing is logged: an attempt without a decision record
// is presumed aborted.
func (t *transaction) abortAttempt(isLastAttempt bool) {
	l := t.leader
	t.abortParticipants(isLastAttempt)
	if isLastAttempt && t.hasReads() && !t.hasSentPrepares {
		l.releaseAdvisoryLocks(t.owner)
	}
	l.locks.Release(&t.locks)
	l.transactions.Remove(t.id.getHash(), t)
}

func (t *transaction) abortParticipants(isLastAttempt bool) {
	for index := range t.participants {
		t.abortParticipant(&t.participants[index], isLastAttempt)
	}
}

func (t *transaction) abortParticipant(p *participant, isLastAttempt bool) {
	l := t.leader
	// A prepare ends the advisory locks on its shard. Without one the abort does.
	endsAdvisoryLocks := isLastAttempt && p.state != participantPrepared && p.state != participantFinished && t.hasReadsOn(p.shard)
	if endsAdvisoryLocks {
		l.sendMessage(l.peers[p.shard].leader, format.AppendOwner(l.beginMessage(kindAbort, t.id), t.owner))
	} else if p.state != participantIdle && p.state != participantFinished {
		l.sendMessage(l.peers[p.shard].leader, l.beginMessage(kindAbort, t.id))
	}
	t.setState(p, participantIdle)
}

func (t *transaction) finish() {
	t.leader.admission.activeBytes -= len(t.payload)
	t.recycle()
}

// sweepTransactions handles deadlines, silent participants and lost prepares.
func (l *leader) sweepTransactions() {
	for _, t := range l.transactions.Select(nil) {
		expiry := t.deadline
		if !t.hasSentPrepares {
			expiry = t.getLatestStart()
		}
		if reason := t.checkParticipants(); reason != kv.RefusalNone {
			t.refuse(reason)
		} else if l.now >= expiry {
			t.refuse(kv.RefusalTimeout)
		} else {
			l.nextSweep = min(l.nextSweep, expiry)
		}
	}
}

// checkParticipants repeats overdue prepares, and returns a reason to give up, if any.
func (t *transaction) checkParticipants() kv.RefusalReason {
	l := t.leader
	for index := range t.participants {
		p := &t.participants[index]
		if !p.isPending() {
			continue
		}
		if reason := l.peers[p.shard].refusal; reason != kv.RefusalNone {
			return reason
		}
		if l.peers[p.shard].isResendDue(l.now, p.sendTime) {
			l.counters.Resends++
			t.sendPrepare(p)
		}
	}
	return kv.RefusalNone
}
