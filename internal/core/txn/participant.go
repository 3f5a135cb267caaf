package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// part is this shard's share of another coordinator's attempt. Once prepared it ends only on that
// coordinator group's word, never on a timeout.
type part struct {
	leader *leader
	id     attemptID
	// share is the encoded request, which the prepare record repeats.
	share []byte
	// coordinator sent the prepare, and is the only node that can count the vote.
	coordinator          wire.Address
	voteTimestamp        uint64
	slot                 recordSlot
	startTime, queryTime time.Duration
	locks                lock.Request
}

func (l *leader) newPart(id attemptID, share []byte) (p *part, isPinned bool, err error) {
	p = l.partPool.Get()
	p.leader, p.id, p.share, p.startTime, p.queryTime = l, id, append(p.share[:0], share...), l.now, l.now
	p.locks.Reset()
	p.locks.Handler, p.locks.Tiebreak = p, [2]uint64{id.origin, id.sequence}
	r := codec.NewReader(p.share)
	isPinned = readShare(&r, &p.locks)
	if err := r.Finish(); err != nil {
		return nil, false, err
	}
	l.locks.Build(&p.locks)
	l.parts.Insert(id.getHash(), p)
	l.peers[id.getShard()].beginWork(l.now)
	return p, isPinned, nil
}

func (l *leader) handlePrepare(from wire.Address, id attemptID, r *codec.Reader) {
	coordinatorClock, share := r.ReadUint(), r.ReadRest()
	l.recordLeader(from, id.getTerm())
	if p := l.findPart(id); p != nil {
		p.coordinator = from
		p.repeatVote()
		return
	}
	p, isPinned, err := l.newPart(id, share)
	if err != nil {
		r.Fail()
		return
	}
	p.coordinator = from
	l.advanceClock(coordinatorClock)
	mayRedirect := !isPinned && l.config.Options.Concurrency != ConcurrencyOptimistic
	switch {
	case l.locks.GetWaiterCount() >= maxWaiterCount:
		p.decline(&vote{kind: voteRefused, refusal: kv.RefusalOverloaded})
	case mayRedirect && p.locks.NeedsHotKey() && l.locks.AreReadsUsable(&p.locks):
		p.decline(&vote{kind: voteRedirect})
	default:
		// An attempt that waits for units at its coordinator holds nothing on other shards.
		if verdict := l.locks.Acquire(&p.locks, l.now); verdict == lock.Waiting && mayRedirect && p.locks.NeedsHotKey() {
			p.decline(&vote{kind: voteRedirect})
		} else {
			p.HandleVerdict(verdict)
		}
	}
}

// HandleVerdict votes.
func (p *part) HandleVerdict(verdict lock.Verdict) {
	l := p.leader
	if verdict != lock.Waiting && len(p.locks.Reads) > 0 {
		l.releaseAdvisoryLocks(p.locks.Owner)
	}
	switch verdict {
	case lock.Granted:
		p.voteTimestamp = l.takeTimestamp()
		l.scratch = format.AppendFailure(codec.AppendUint(p.id.append(l.scratch[:0]), p.voteTimestamp), &p.locks.Failure)
		l.scratch = append(l.scratch, p.share...)
		p.slot = l.logRecord(recordPrepare, l.scratch)
		l.counters.Prepares++
		p.repeatVote()
		l.sealIfFull()
	case lock.Waiting:
		p.repeatVote()
	case lock.Failed:
		p.decline(&vote{kind: voteFailed, timestamp: l.takeTimestamp(), failure: p.locks.Failure})
	case lock.Duplicate:
		p.decline(&vote{kind: voteDuplicate, outcome: getOutcome(l.locks.GetRow(p.locks.GetOutcomeEntry()))})
	case lock.Conflict:
		p.decline(&vote{kind: voteRefused, refusal: kv.RefusalConflict})
	case lock.InDoubt:
		p.decline(&vote{kind: voteRefused, refusal: p.locks.Refusal})
	}
}

// HandleWound asks the coordinator to abort the attempt.
func (p *part) HandleWound() { p.sendQuery() }

func (p *part) sendQuery() {
	l, kind := p.leader, kindQuery
	if p.locks.IsWounded() {
		kind = kindWound
	}
	p.queryTime = l.now
	l.sendMessage(l.peers[p.id.getShard()].leader, l.beginMessage(kind, p.id))
}

// repeatVote reports the state of a part that is prepared or waiting.
func (p *part) repeatVote() {
	if p.locks.IsHolding() {
		p.sendVote(&vote{kind: votePrepared, timestamp: p.voteTimestamp, failure: p.locks.Failure})
	} else {
		p.sendVote(&vote{kind: voteBlocked})
	}
}

// sendVote holds back a vote that can lead to a final outcome until the open batch is applied.
func (p *part) sendVote(v *vote) {
	l := p.leader
	l.scratch = v.append(l.beginMessage(kindVote, p.id))
	if v.kind <= voteDuplicate {
		l.sendAfterBatch(p.coordinator, l.scratch, 0)
	} else {
		l.sender.Send(p.coordinator, l.scratch)
	}
}

// decline votes, and ends a part that holds nothing.
func (p *part) decline(v *vote) {
	p.sendVote(v)
	p.abort()
}

func (p *part) abort() {
	if p.locks.IsHolding() {
		p.leader.forgetRecord(p.slot)
	}
	p.leader.locks.Release(&p.locks)
	p.remove()
}

func (p *part) remove() {
	p.leader.parts.Remove(p.id.getHash(), p)
	p.leader.peers[p.id.getShard()].endWork()
	if cap(p.share) <= maxPooledBytes {
		p.leader.partPool.Put(p)
	}
}

func (l *leader) restorePart(slot recordSlot, body []byte) {
	r := codec.NewReader(body)
	id, voteTimestamp, failure := readAttemptID(&r), r.ReadUint(), format.ReadFailure(&r)
	p, _, err := l.newPart(id, r.ReadRest())
	if err != nil {
		r.Fail()
	}
	mustFinishRecord(&r, "prepare", id)
	p.voteTimestamp, p.locks.Failure = voteTimestamp, failure
	p.slot, p.queryTime = slot, l.now-resendInterval
	l.locks.Restore(&p.locks)
}

func (l *leader) handleDecision(from wire.Address, id attemptID, r *codec.Reader) {
	var result decisionResult
	if result.read(r); r.Finish() != nil {
		return
	}
	switch p := l.findPart(id); {
	case p == nil:
	case !p.locks.IsHolding() || p.voteTimestamp > result.timestamp:
		// This is a late copy of the prepare. Applying the decision raised the clock to its
		// timestamp, so only a vote that the decision did not count can be above that.
		p.abort()
	default:
		// The coordinator has received this shard's vote.
		l.recordReply(from)
		l.forgetRecord(p.slot)
		l.finishHolder(&p.locks, &result, false)
		p.remove()
	}
	// Even for an unknown attempt the acknowledgement waits for a batch: this leader may have been
	// deposed, or may have applied the decision only in memory.
	l.scratch = l.beginMessage(kindAcknowledge, id)
	l.sendAfterBatch(from, l.scratch, lazyFlushDelay)
	l.sealIfFull()
}

func (l *leader) handleAbort(id attemptID, r *codec.Reader) {
	if r.HasMore() {
		l.releaseAdvisoryLocks(format.ReadOwner(r))
	}
	if p := l.findPart(id); p != nil && r.Finish() == nil {
		p.abort()
	}
}

// sweepParts asks the coordinators of old parts for their fate, and marks the holders whose
// coordinator is silent as in doubt.
func (l *leader) sweepParts() {
	for _, p := range l.parts.Select(nil) {
		coordinator := &l.peers[p.id.getShard()]
		doubt := coordinator.refusal
		if doubt == kv.RefusalUnreachable {
			doubt = kv.RefusalInDoubt
		}
		if l.config.Options.DisableInDoubtRefusal {
			doubt = kv.RefusalNone
		}
		switch {
		case p.locks.IsHolding():
			l.locks.SetDoubt(&p.locks, doubt)
		case doubt != kv.RefusalNone:
			// A waiter has promised nothing, and would block the requests behind it.
			p.decline(&vote{kind: voteRefused, refusal: kv.RefusalUnavailable})
			continue
		}
		if coordinator.isResendDue(l.now, p.queryTime) {
			p.sendQuery()
		}
	}
}
