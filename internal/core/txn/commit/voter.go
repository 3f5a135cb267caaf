package commit

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/retention"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

type voterState uint8

const (
	voterIdle voterState = iota
	voterAsked
	voterBlocked
	voterDeferred
	voterPrepared
	// voterFinished holds nothing for the attempt: it has declined, or the open batch commits its member.
	voterFinished
)

// voter is another shard that a transaction needs.
type voter struct {
	shard keyspace.ShardID
	state voterState
	// hasGuards is true if an operation on the shard can fail.
	hasGuards bool
	// hasQueried is true if the participant has asked for the result.
	hasQueried bool
	// isResent is true once the prepare has been repeated.
	isResent bool
	// isPostponed is true in a voterDeferred that has received no prepare. See failing_claims.go.
	isPostponed bool
	// memberGroup and memberIndex are the address of the counted member in voterPrepared, and otherwise 0.
	memberIndex uint8
	memberGroup uint64
	sendTime    time.Duration
}

func (p *voter) isPending() bool {
	return p.state >= voterAsked && p.state <= voterDeferred
}

// setVoterState keeps count of the votes that the transaction and the leader wait for.
func (t *transaction) setVoterState(p *voter, state voterState) {
	peers, wasPending := t.coordinator.peers, p.isPending()
	// Internal transactions do not wait for the vote limit, so they must not fill it.
	isLimited := !t.isInternal()
	if isLimited && p.state == voterAsked {
		peers.GetVoteLimit(p.shard).EndWork()
	}
	p.isPostponed = p.isPostponed && state == voterDeferred
	if p.state = state; isLimited && state == voterAsked {
		peers.GetVoteLimit(p.shard).BeginWork()
	}
	if p.isPending() && !wasPending {
		t.pendingVoteCount++
		peers.BeginWork(p.shard)
	} else if wasPending && !p.isPending() {
		t.pendingVoteCount--
		peers.EndWork(p.shard)
	}
}

func (t *transaction) addVoter(shard keyspace.ShardID, hasGuards bool) {
	if p := t.getVoter(shard); p != nil {
		p.hasGuards = p.hasGuards || hasGuards
	} else if shard != t.coordinator.Shard {
		t.voters = append(t.voters, voter{shard: shard, hasGuards: hasGuards})
	}
}

func (t *transaction) getVoter(shard keyspace.ShardID) *voter {
	for index := range t.voters {
		if t.voters[index].shard == shard {
			return &t.voters[index]
		}
	}
	return nil
}

// holdsOutcomeRow reports whether the absent outcome row is locked, here or by a participant, which is then the first voter.
func (t *transaction) holdsOutcomeRow() bool {
	if len(t.voters) > 0 && t.voters[0].shard == t.outcomeShard {
		return t.voters[0].state == voterPrepared
	}
	return t.hasOwnVerdict()
}

func (t *transaction) needsVote(p *voter) bool {
	return !t.hasFinalFailure() || t.isNeededForRejection(p.shard)
}

func (t *transaction) isNeededForRejection(shard keyspace.ShardID) bool {
	return shard == t.outcomeShard || t.hasReadsOn(shard)
}

// sendPrepares returns false if it refused the transaction instead.
func (t *transaction) sendPrepares() bool {
	c := t.coordinator
	for index := range t.voters {
		p := &t.voters[index]
		if reason := c.peers.GetClientRefusal(p.shard); reason != kv.RefusalNone && t.needsVote(p) {
			t.refuseRequest(reason)
			return false
		}
	}
	t.ticket.RecordPrepares(c.Now)
	t.isPinned = t.isPinned || t.locks.NeedsHotKey()
	if t.countOpenGuards() > 1 || t.locks.NeedsUnits() {
		t.deferral = deferralAllowed
	}
	if t.postponeFailingClaims(); t.allowsMembers {
		t.encodeMemberHeader()
	}
	for index := range t.voters {
		if p := &t.voters[index]; t.needsVote(p) && !p.isPostponed {
			t.askVoter(p)
		}
	}
	if t.allowsIntent {
		t.logIntentIfUseful()
	}
	return true
}

// askVoter sends the first prepare of p, after encodeMemberHeader if the attempt allowsMembers.
func (t *transaction) askVoter(p *voter) {
	if t.setVoterState(p, voterAsked); !t.allowsMembers || !t.listPrepare(p) {
		t.sendPrepare(p)
	}
}

func (t *transaction) sendPrepare(p *voter) {
	c := t.coordinator
	if p.sendTime = c.Now; t.number > 1 && t.hasSelections {
		// The abort of the earlier attempt's member must arrive first.
		c.flushAborts(&c.lists[p.shard])
	}
	message := c.appendTimeout(codec.AppendUint(c.BeginMessage(protocol.KindPrepare, t.id), c.log.GetClock()), t.ticket.GetDeadline())
	c.SendMessage(c.peers.GetLeader(p.shard), t.appendBranchRequest(message, p.shard, t.owner))
}

func (c *coordinator) appendTimeout(message []byte, deadline time.Duration) []byte {
	return codec.AppendUint(message, uint64(max(deadline-c.Now, 0)>>protocol.TimeoutShift))
}

func (t *transaction) countVote(p *voter, v *protocol.Vote) {
	if t.hasIntent() && !t.acceptIntentVote(p, v) {
		return
	}
	if v.Kind == protocol.VoteDeferred {
		t.deferVoter(p)
		return
	}
	if !v.Kind.IsFinal() {
		if v.Kind == protocol.VoteLoading {
			t.beginLongWait(admission.ClassDiskWait)
		} else {
			t.coordinator.admission.SuspendTransaction(&t.ticket, admission.ClassLockWait, v.BlockingKey)
			t.coordinator.features.AdvisoryLocks.RecordBlockedVote()
			t.isWounded = t.isWounded || t.hasTakenUnitsEarly()
		}
		if t.setVoterState(p, voterBlocked); t.isWounded {
			t.HandleWound()
		}
		return
	}
	if p.state == voterAsked && t.ticket.GetClass() != admission.ClassBulk {
		t.coordinator.peers.RecordVoteDelay(p.shard, t.coordinator.Now-p.sendTime, t.coordinator.admission.GetTarget(), p.isResent)
	}
	t.setVoterState(p, voterFinished)
	t.ticket.RecordVote(t.coordinator.Now)
	switch v.Kind {
	case protocol.VoteDuplicate:
		t.coordinator.log.AdvanceClock(v.Timestamp)
		t.answerDuplicate(v.Outcome)
	case protocol.VoteExpiredID:
		t.answerWithoutDecision(retention.NewExpiredIDResponse())
	case protocol.VoteRefused:
		t.refuseRequest(v.Refusal)
	case protocol.VoteGrouped:
		t.joinReturnGroup(v.GroupInterval, false)
	case protocol.VoteWrongShard:
		t.abortAttempt(endRetry)
		t.answerWrongShard()
	case protocol.VoteRedirect:
		t.coordinator.Counters.Redirects++
		t.abortAttempt(endRetry)
		t.coordinator.SendResponse(t.replyTo, &wire.Response{Code: wire.CodeRedirect, Leader: wire.NoLeader, Shard: p.shard, AdditionHash: v.AdditionHash})
		t.finishRequest()
	default:
		t.coordinator.log.AdvanceClock(v.Timestamp)
		if v.Kind == protocol.VotePrepared {
			p.state = voterPrepared
		}
		if v.Failure.Reason != kv.FailureNone && t.prefersFailure(&v.Failure) {
			t.failure, t.failureTimestamp = v.Failure, v.Timestamp
			t.failure.Key = strings.Clone(v.Failure.Key)
		}
		if t.isInternal() {
			t.expansion.ObserveFailures(v.Failures, v.Timestamp)
		}
		t.decideIfReady()
	}
}

func (t *transaction) abortVoters(end attemptEnd) {
	for index := range t.voters {
		t.abortVoter(&t.voters[index], end)
	}
}

func (t *transaction) abortVoter(p *voter, end attemptEnd) {
	c, event := t.coordinator, locksDenied
	if p.state == voterPrepared {
		event = locksReleased
	}
	switch {
	// An abort that names the owner ends its advisory locks. A participant that has declined has done so itself.
	case end == endAbort && p.state != voterFinished && event.endsAdvisoryLocks(t.purpose) && t.hasReadsOn(p.shard):
		c.SendMessage(c.peers.GetLeader(p.shard), format.AppendOwner(codec.AppendFlags(c.BeginMessage(protocol.KindAbort, t.id), false, true), t.owner))
	case p.hasMember():
		c.abortMember(c.peers.GetLeader(p.shard), p.getAddress())
		p.memberGroup, p.memberIndex = 0, 0
	case p.state != voterIdle && p.state != voterFinished && p.state != voterDeferred:
		t.sendAbort(p, t.allowsMembers && t.hasSelections)
	}
	t.setVoterState(p, voterIdle)
}

// checkVoters repeats overdue prepares, and returns a reason to give up, if any.
func (t *transaction) checkVoters() kv.RefusalReason {
	c := t.coordinator
	for index := range t.voters {
		p := &t.voters[index]
		if !p.isPending() {
			continue
		}
		if reason := c.peers.GetClientRefusal(p.shard); reason != kv.RefusalNone {
			return reason
		}
		if !p.isPostponed && c.peers.IsResendDue(p.shard, p.sendTime) {
			p.isResent = true
			c.Counters.Resends++
			t.sendPrepare(p)
		}
	}
	return kv.RefusalNone
}
