package commit

import (
	"cmp"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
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
	*env.Environment
	peers       *peer.Table
	log         *batchlog.Log
	participant *participant
	decisions   *decisionTable
	features    *Features

	// recoveries are in the order of compareID.
	recoveries []*recovery
	// blocks are those in which recoveries have charges.
	blocks []*chargedBlock
}

type recovery struct {
	id          protocol.AttemptID
	intentIndex protocol.RecordIndex
	// outcome has the coordinator's vote as its timestamp, until the attempt commits.
	outcome     kv.Outcome
	highestVote uint64
	voters      []voter
	charges     []protocol.Charge
	// operations is the result of format.AppendOperations, or nil if the shard recorded no feed.
	operations []byte
	// doubt is the refusal that the attempt's locks cause on all shards, while a participant is silent.
	doubt kv.RefusalReason
	// abortBatch, unless it is 0, removes the intent. The participants hear of the abort only once it is
	// applied: a later leader may have committed the attempt, and a participant forgotten it for that reason.
	abortBatch uint64
}

// restoreIntent leaves the inquiries to sweepRecoveries.
func (table *recoveryTable) restoreIntent(index protocol.RecordIndex, body []byte) {
	r, logged := codec.NewReader(body), protocol.IntentRecord{}
	logged.ReadFrom(&r)
	attempt := &recovery{id: logged.ID, intentIndex: index, outcome: logged.Outcome, highestVote: logged.Outcome.Timestamp, operations: logged.Operations}
	for _, shard := range logged.Participants {
		attempt.voters = append(attempt.voters, voter{shard: shard, state: voterAsked})
		table.peers.BeginWork(table.ReserveShard(shard))
	}
	attempt.charges = logged.Charges
	table.restoreCharges(attempt.charges)
	if logged.BranchRequest != nil {
		if own, err := table.participant.newBranch(branchPlan{id: attempt.id}, logged.BranchRequest, nil); err != nil {
			r.Fail()
		} else {
			table.participant.addRestoredBranch(own, index, attempt.outcome.Timestamp)
		}
	}
	protocol.MustFinishRecord(&r, "intent", attempt.id)
	position, _ := slices.BinarySearchFunc(table.recoveries, attempt.id, (*recovery).compareID)
	table.recoveries = slices.Insert(table.recoveries, position, attempt)
}

func (attempt *recovery) compareID(id protocol.AttemptID) int {
	return cmp.Or(cmp.Compare(attempt.id.Origin, id.Origin), cmp.Compare(attempt.id.Sequence, id.Sequence))
}

func (table *recoveryTable) findRecovery(id protocol.AttemptID) *recovery {
	if index, found := slices.BinarySearchFunc(table.recoveries, id, (*recovery).compareID); found {
		return table.recoveries[index]
	}
	return nil
}

func (table *recoveryTable) sendInquiry(to wire.Address, attempt *recovery) {
	message := codec.AppendUint(table.BeginMessage(protocol.KindInquiry, attempt.id), attempt.outcome.Timestamp+protocol.MaxVoteDistance)
	table.SendMessage(to, append(message, byte(attempt.doubt)))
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
			if p.isPending() && table.peers.IsResendDue(p.shard, p.sendTime) || attempt.doubt != previousDoubt {
				p.sendTime = table.Now
				table.sendInquiry(table.peers.GetLeader(p.shard), attempt)
			}
		}
	}
	if !mutation.IsActive("block-in-recovery-is-never-in-doubt") {
		table.updateBlockDoubts()
	}
}

// handleInquiry answers after a batch, which makes the fence and any earlier vote durable.
func (p *participant) handleInquiry(from wire.Address, id protocol.AttemptID, r *codec.Reader) {
	fence, doubt := r.ReadUint(), kv.RefusalReason(r.ReadBounded(int(kv.RefusalInDoubt)))
	if r.Finish() != nil {
		return
	}
	if !mutation.IsActive("inquiry-sets-no-fence") {
		p.log.AdvanceClock(fence)
	}
	answer := protocol.Vote{Kind: protocol.VoteAbsent}
	if b := p.findBranch(id); b != nil && b.isPrepared() && (!b.locks.HasFailed() || mutation.IsActive("inquiry-ignores-failed-guard")) {
		answer, b.reportedDoubt = protocol.Vote{Kind: protocol.VotePrepared, Timestamp: b.voteTimestamp}, doubt
	}
	p.Scratch = answer.AppendTo(p.Scratch[:0])
	if mutation.IsActive("inquiry-is-answered-at-once") {
		p.Sender.Send(from, protocol.AppendListElement([]byte{byte(protocol.KindVote)}, id, p.Scratch))
		return
	}
	p.log.SendVoteAfterBatch(from, id, p.Scratch)
}

func (table *recoveryTable) countVote(attempt *recovery, shard keyspace.ShardID, v *protocol.Vote) {
	index := slices.IndexFunc(attempt.voters, func(p voter) bool { return p.shard == shard && p.isPending() })
	// Any other vote answers the original prepare, a late copy of which may have been granted since.
	hasFailure := v.Failure.Reason != kv.FailureNone && !mutation.IsActive("recovery-counts-vote-with-failure")
	if index < 0 || v.Kind != protocol.VotePrepared && v.Kind != protocol.VoteAbsent || hasFailure {
		return
	}
	table.finishVoter(&attempt.voters[index], voterPrepared)
	attempt.highestVote = max(attempt.highestVote, v.Timestamp)
	switch timestamp, mayCommit := protocol.GetImplicitTimestamp(attempt.outcome.Timestamp, attempt.highestVote); {
	case v.Kind == protocol.VoteAbsent && !mutation.IsActive("recovery-commits-absent-participant"), !mayCommit, mutation.IsActive("recovery-presumes-abort"):
		table.abortAttempt(attempt)
	case !slices.ContainsFunc(attempt.voters, func(p voter) bool { return p.isPending() }):
		table.commitAttempt(attempt, timestamp)
	}
}

func (table *recoveryTable) finishVoter(p *voter, state voterState) {
	if p.isPending() {
		table.peers.EndWork(p.shard)
	}
	p.state = state
}

// takeOwnBranch returns the coordinator's branch, whose end removes the last record of the attempt.
func (table *recoveryTable) takeOwnBranch(attempt *recovery) *branch {
	own := table.participant.findBranch(attempt.id)
	if own.recordIndex != attempt.intentIndex {
		// An intent of format.Version2 has a separate prepare record.
		table.log.ForgetRecord(attempt.intentIndex)
	}
	return own
}

func (table *recoveryTable) commitAttempt(attempt *recovery, timestamp uint64) {
	table.Counters.RecoveredCommits++
	attempt.outcome.Timestamp = timestamp
	result := protocol.DecisionResult{Timestamp: timestamp, IsCommitted: true, Outcome: format.AppendOutcome(nil, &attempt.outcome)}
	table.settleCharges(attempt, timestamp)
	table.decisions.addDecision(attempt.id, attempt.voters, table.Shard, &result)
	own := table.takeOwnBranch(attempt)
	if attempt.operations != nil && !mutation.IsActive("feed-omits-recovered-commit") {
		table.features.Feeds.AddEntry(own.locks.OutcomeKey[len(keyspace.OutcomePrefix):], attempt.operations, result)
	}
	own.finishBranch(&result)
	table.recoveries = slices.DeleteFunc(table.recoveries, func(other *recovery) bool { return other == attempt })
	table.log.SealIfFull()
}

func (table *recoveryTable) abortAttempt(attempt *recovery) {
	table.Counters.RecoveredAborts++
	table.takeOwnBranch(attempt).abortBranch()
	attempt.abortBatch = table.log.GetOpenSequence()
	for index := range attempt.voters {
		p := &attempt.voters[index]
		table.finishVoter(p, voterFinished)
		table.Scratch = table.BeginMessage(protocol.KindAbort, attempt.id)
		if mutation.IsActive("recovery-reveals-abort-at-once") {
			table.Sender.Send(table.peers.GetLeader(p.shard), table.Scratch)
			continue
		}
		table.log.SendAfterBatch(table.peers.GetLeader(p.shard), table.Scratch, 0)
	}
}

// removeAborted ends the recoveries whose abort is in a batch that has just been applied.
func (table *recoveryTable) removeAborted(batch uint64) {
	table.recoveries = slices.DeleteFunc(table.recoveries, func(attempt *recovery) bool {
		if attempt.abortBatch == batch {
			table.settleCharges(attempt, 0)
		}
		return attempt.abortBatch == batch
	})
}

// IsRecovering reports whether an intent of an earlier term is undecided. Its client may have been told of a commit
// whose timestamp is above this leader's clock.
func (m *Manager) IsRecovering() bool { return len(m.coordinator.recoveries.recoveries) > 0 }

// GetLowestRecoveryVote returns a timestamp that is below the commit of every intent of an earlier term, or math.MaxUint64.
func (m *Manager) GetLowestRecoveryVote() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, attempt := range m.coordinator.recoveries.recoveries {
		lowest = min(lowest, attempt.outcome.Timestamp)
	}
	return lowest
}
