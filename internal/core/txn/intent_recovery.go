package txn

import (
	"cmp"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// recoveryTable decides the attempts whose intent an earlier leader of this shard logged. Their locks
// on this shard are restored as branches.
//
// It sends an inquiry to every participant, and commits if the attempt is implicitly committed. An
// inquiry advances the participant's clock past every vote that could commit the attempt. Without
// that fence, this could happen:
//
//  1. The prepare for shard P is delayed. A new leader learns that P has not prepared, and aborts.
//  2. The prepare arrives, and P votes.
//  3. The deposed leader has all its votes, and tells the client that the attempt has committed.
//
// The deposed leader knows no barrier of this leader, and defers no decision for it. So none is
// armed while an attempt is in recovery.
type recoveryTable struct {
	*environment
	peers       *peerTable
	log         *batchLog
	participant *participant
	decisions   *decisionTable
	blocks      *blockTable

	// recoveries are in the order of compareID.
	recoveries []*recovery
}

type recovery struct {
	id          attemptID
	intentIndex recordIndex
	// outcome has the coordinator's vote as its timestamp, until the attempt commits.
	outcome     kv.Outcome
	highestVote uint64
	voters      []voter
	charges     []blockCharge
	// operations is the result of format.AppendOperations, or nil if the shard recorded no feed.
	operations []byte
	// doubt is the refusal that the attempt's locks cause on all shards, while a participant is silent.
	doubt kv.RefusalReason
	// abortBatch, unless it is 0, removes the intent. The participants hear of the abort only once it is
	// applied: a later leader may have committed the attempt, and a participant forgotten it for that reason.
	abortBatch uint64
}

// restoreIntent leaves the inquiries to sweepRecoveries.
func (table *recoveryTable) restoreIntent(index recordIndex, body []byte) {
	r, logged := codec.NewReader(body), intentRecord{}
	logged.readFrom(&r)
	attempt := &recovery{id: logged.id, intentIndex: index, outcome: logged.outcome, highestVote: logged.outcome.Timestamp, operations: logged.operations}
	for _, shard := range logged.participants {
		attempt.voters = append(attempt.voters, voter{shard: shard, state: voterAsked})
		table.peers.getPeer(shard).beginWork(table.now)
	}
	for _, charge := range logged.charges {
		attempt.charges = append(attempt.charges, table.blocks.restoreCharge(charge))
	}
	if logged.branchRequest != nil {
		if own, err := table.participant.newBranch(attempt.id, logged.branchRequest, nil); err != nil {
			r.Fail()
		} else {
			table.participant.addRestoredBranch(own, index, attempt.outcome.Timestamp)
		}
	}
	mustFinishRecord(&r, "intent", attempt.id)
	position, _ := slices.BinarySearchFunc(table.recoveries, attempt.id, (*recovery).compareID)
	table.recoveries = slices.Insert(table.recoveries, position, attempt)
}

func (attempt *recovery) compareID(id attemptID) int {
	return cmp.Or(cmp.Compare(attempt.id.origin, id.origin), cmp.Compare(attempt.id.sequence, id.sequence))
}

func (table *recoveryTable) isRecovering() bool { return len(table.recoveries) > 0 }

func (table *recoveryTable) findRecovery(id attemptID) *recovery {
	if index, found := slices.BinarySearchFunc(table.recoveries, id, (*recovery).compareID); found {
		return table.recoveries[index]
	}
	return nil
}

func (table *recoveryTable) sendInquiry(to wire.Address, attempt *recovery) {
	message := codec.AppendUint(table.beginMessage(kindInquiry, attempt.id), attempt.outcome.Timestamp+maxVoteDistance)
	table.sendMessage(to, append(message, byte(attempt.doubt)))
}

// sendDoubt sends an inquiry without a fence about a block that waits for recoveries.
func (table *recoveryTable) sendDoubt(to wire.Address, b *block) {
	table.sendMessage(to, append(codec.AppendUint(table.beginMessage(kindInquiry, b.id), 0), byte(b.doubt)))
}

// updateBlockDoubts tells a counter's shard when the doubt of its block changes.
func (table *recoveryTable) updateBlockDoubts() {
	doubts := map[*block]kv.RefusalReason{}
	for _, attempt := range table.recoveries {
		for _, charge := range attempt.charges {
			doubts[charge.block] = max(doubts[charge.block], attempt.doubt)
		}
	}
	for _, attempt := range table.recoveries {
		for _, charge := range attempt.charges {
			if b := charge.block; b.doubt != doubts[b] {
				b.doubt = doubts[b]
				table.sendDoubt(table.peers.getPeer(b.shard).leader, b)
			}
		}
	}
}

// sweepRecoveries repeats overdue inquiries, and tells all participants when the doubt changes.
func (table *recoveryTable) sweepRecoveries() {
	for _, attempt := range table.recoveries {
		if attempt.abortBatch != 0 {
			continue
		}
		previousDoubt := attempt.doubt
		attempt.doubt = kv.RefusalNone
		for _, p := range attempt.voters {
			if p.isPending() {
				attempt.doubt = max(attempt.doubt, table.participant.getDoubt(p.shard))
			}
		}
		table.participant.findBranch(attempt.id).reportedDoubt = attempt.doubt
		for index := range attempt.voters {
			p := &attempt.voters[index]
			if peer := table.peers.getPeer(p.shard); p.isPending() && table.peers.isResendDue(peer, p.sendTime) || attempt.doubt != previousDoubt {
				p.sendTime = table.now
				table.sendInquiry(peer.leader, attempt)
			}
		}
	}
	table.updateBlockDoubts()
}

// handleInquiry answers after a batch, which makes the fence and any earlier vote durable.
func (p *participant) handleInquiry(from wire.Address, id attemptID, r *codec.Reader) {
	fence, doubt := r.ReadUint(), kv.RefusalReason(r.ReadBounded(int(kv.RefusalInDoubt)))
	if r.Finish() != nil {
		return
	}
	p.log.advanceClock(fence)
	answer := vote{kind: voteAbsent}
	if b := p.findBranch(id); b != nil && b.locks.IsHolding() {
		answer, b.reportedDoubt = vote{kind: votePrepared, timestamp: b.voteTimestamp}, doubt
	}
	p.scratch = answer.appendTo(p.scratch[:0])
	p.log.sendVoteAfterBatch(from, id, p.scratch)
}

func (table *recoveryTable) countVote(attempt *recovery, shard keyspace.ShardID, v *vote) {
	index := slices.IndexFunc(attempt.voters, func(p voter) bool { return p.shard == shard && p.isPending() })
	// Any other kind answers the original prepare, a late copy of which may have been granted since.
	if index < 0 || v.kind != votePrepared && v.kind != voteAbsent {
		return
	}
	table.finishVoter(&attempt.voters[index], voterPrepared)
	attempt.highestVote = max(attempt.highestVote, v.timestamp)
	switch timestamp, mayCommit := getImplicitTimestamp(attempt.outcome.Timestamp, attempt.highestVote); {
	case v.kind == voteAbsent || !mayCommit:
		table.abortAttempt(attempt)
	case !slices.ContainsFunc(attempt.voters, func(p voter) bool { return p.isPending() }):
		table.commitAttempt(attempt, timestamp)
	}
}

func (table *recoveryTable) finishVoter(p *voter, state voterState) {
	if p.isPending() {
		table.peers.getPeer(p.shard).endWork()
	}
	p.state = state
}

// takeOwnBranch returns the coordinator's branch, whose end removes the last record of the attempt.
func (table *recoveryTable) takeOwnBranch(attempt *recovery) *branch {
	own := table.participant.findBranch(attempt.id)
	if own.recordIndex != attempt.intentIndex {
		// An intent of format.Version2 has a separate prepare record.
		table.log.forgetRecord(attempt.intentIndex)
	}
	return own
}

func (table *recoveryTable) commitAttempt(attempt *recovery, timestamp uint64) {
	table.counters.RecoveredCommits++
	attempt.outcome.Timestamp = timestamp
	result := decisionResult{timestamp: timestamp, isCommitted: true, outcome: format.AppendOutcome(nil, &attempt.outcome)}
	table.counters.RecoveredAdditions += uint64(len(attempt.charges))
	table.blocks.settleCharges(&attempt.charges, &result)
	table.decisions.addDecision(attempt.id, attempt.voters, table.shard, &result)
	own := table.takeOwnBranch(attempt)
	if attempt.operations != nil {
		table.log.feeds.addEntry(own.locks.OutcomeKey[len(keyspace.OutcomePrefix):], attempt.operations, &result)
	}
	own.finishBranch(&result)
	table.recoveries = slices.DeleteFunc(table.recoveries, func(other *recovery) bool { return other == attempt })
	table.log.sealIfFull()
}

func (table *recoveryTable) abortAttempt(attempt *recovery) {
	table.counters.RecoveredAborts++
	table.takeOwnBranch(attempt).abortBranch()
	attempt.abortBatch = table.log.open.sequence
	for index := range attempt.voters {
		p := &attempt.voters[index]
		table.finishVoter(p, voterFinished)
		table.scratch = table.beginMessage(kindAbort, attempt.id)
		table.log.sendAfterBatch(table.peers.getPeer(p.shard).leader, table.scratch, 0)
	}
}

// removeAborted ends the recoveries whose abort is in a batch that has just been applied.
func (table *recoveryTable) removeAborted(batch uint64) {
	table.recoveries = slices.DeleteFunc(table.recoveries, func(attempt *recovery) bool {
		if attempt.abortBatch == batch {
			table.blocks.settleCharges(&attempt.charges, &decisionResult{})
		}
		return attempt.abortBatch == batch
	})
}
