package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/codec"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/internal/wire"
	"github.com/puckett-rail/puckett/kv"
)

// One-round commit (Options.OneRoundCommit). The coordinator logs a staging record while the
// participants log their prepare records. The attempt has committed once all of those are durable,
// at one above the highest vote, so the client is answered before the decision is logged.
//
// While a staging record exists, a later leader may commit the attempt. Nobody hears of an abort
// until the removal of the record is durable.

// staging is the state of an attempt with a staging record.
type staging struct {
	// batch holds the record, and is 0 if the attempt is not staged.
	batch uint64
	// ownVote is the coordinator's vote timestamp, and highestVote covers the participants' too.
	ownVote, highestVote uint64
}

func (t *transaction) isStaged() bool { return t.staging.batch != 0 }

// stageIfEligible logs the staging record of an attempt that needs nothing but its participants' votes.
func (t *transaction) stageIfEligible() {
	l := t.leader
	isContended := t.hasReads() || t.isPinned
	if !l.config.Options.OneRoundCommit || isContended || !t.holdsOutcomeRow || t.locks.HasFailed() || len(t.participants) == 0 {
		return
	}
	timestamp, hash := l.takeTimestamp(), t.hashRequest()
	t.hasStaged, t.staging = true, staging{batch: l.log.open.sequence, ownVote: timestamp, highestVote: timestamp}
	body := codec.AppendFlags(codec.AppendFixed(codec.AppendUint(l.scratch[:0], timestamp), hash), t.isInteractive)
	body = codec.AppendCount(body, len(t.participants))
	for _, p := range t.participants {
		body = codec.AppendUint(body, uint64(p.shard))
	}
	l.scratch = t.appendShare(body, l.shard)
	l.logRecord(recordPrepare, t.id, l.scratch)
	l.scheduleBatch(0)
	l.sealIfFull()
}

// recovery decides an attempt that an earlier leader of this shard staged. Its locks are a part.
type recovery struct {
	outcome                     kv.Outcome
	participants, pendingShards []keyspace.ShardID
	highestVote                 uint64
	sendTime                    time.Duration
}

func (l *leader) restoreStaging(id attemptID, body []byte) {
	r := codec.NewReader(body)
	v := &recovery{highestVote: r.ReadUint(), sendTime: l.now - resendInterval}
	v.outcome = kv.Outcome{Status: kv.StatusCommitted, RequestHash: r.ReadFixed()}
	r.ReadFlags(&v.outcome.IsInteractive)
	for range r.ReadCount() {
		v.participants = append(v.participants, keyspace.ShardID(r.ReadBounded(len(l.peers)-1)))
	}
	v.pendingShards = slices.Clone(v.participants)
	l.restoreHolder(id, &r, v.highestVote, kv.Failure{})
	l.recoveries[id] = v
}

// sweepRecovery asks the participants for their votes. Unlike an ordinary attempt, this one cannot
// be aborted while one of them is silent, so it is then in doubt.
func (l *leader) sweepRecovery(p *part, v *recovery) {
	doubt, sendTime := kv.RefusalNone, v.sendTime
	for _, shard := range v.pendingShards {
		l.watchShard(shard, p.startTime)
		doubt = max(doubt, l.getDoubt(shard))
		if l.peers[shard].isResendDue(l.now, sendTime) {
			l.sendMessage(l.peers[shard].leader, codec.AppendUint(l.beginMessage(kindInquiry, p.id), l.term))
			v.sendTime = l.now
		}
	}
	l.locks.SetDoubt(&p.locks, doubt)
}

// handleInquiry reports whether an attempt is prepared here. If it is not, it never will be: the
// fence makes this shard ignore prepares of earlier terms, whose leader could otherwise still
// collect all votes and acknowledge a commit.
func (l *leader) handleInquiry(from wire.Address, id attemptID, r *codec.Reader) {
	term := r.ReadUint()
	if r.Finish() != nil {
		return
	}
	l.noteLeader(from, term)
	if term > l.fences[from.GetShard()] {
		l.fences[from.GetShard()] = term
		l.logRecord(recordFence, newAttemptID(from.GetShard(), term, 0), nil)
	}
	answer := vote{kind: voteAbsent}
	if p := l.parts[id]; p != nil && p.locks.IsHolding() {
		answer = vote{kind: votePrepared, timestamp: p.voteTimestamp}
	} else if p != nil {
		p.abort()
	}
	l.scratch = answer.append(l.beginMessage(kindVote, id))
	l.sendAfterBatch(from, l.scratch, 0)
}

func (l *leader) countRecoveryVote(id attemptID, v *recovery, shard keyspace.ShardID, answer *vote) {
	index := slices.Index(v.pendingShards, shard)
	// Other votes answer the original prepare, and may have been followed by a votePrepared.
	if index < 0 || answer.kind != votePrepared && answer.kind != voteAbsent {
		return
	}
	v.pendingShards, v.highestVote = slices.Delete(v.pendingShards, index, index+1), max(v.highestVote, answer.timestamp)
	if answer.kind == votePrepared && len(v.pendingShards) > 0 {
		return
	}
	delete(l.recoveries, id)
	if answer.kind != votePrepared {
		l.parts[id].abort()
		return
	}
	v.outcome.Timestamp = v.highestVote + 1
	ruling := ruling{timestamp: v.outcome.Timestamp, isCommitted: true, outcome: wire.AppendOutcome(nil, &v.outcome)}
	l.parts[id].applyRuling(&ruling)
	l.recordDecision(id, &ruling, v.participants, l.shard)
	l.sealIfFull()
}
