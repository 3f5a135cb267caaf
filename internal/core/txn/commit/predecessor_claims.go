package commit

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// After a change of the coordinator's leader, a claim may be the retry of an attempt whose seats are still reserved, and a
// participant cannot tell which. So it defers that shard's claims until the new leader has ended those of its predecessors.
// That takes one query or decision, because no claim has an intent.

// predecessorClaims is what a participant knows of the undecided claims of one coordinator's shard.
type predecessorClaims struct {
	// settledTerm is the last term that has found no claim of an earlier one.
	settledTerm uint64
	// blockedTime is the last time at which a term has found one.
	blockedTime time.Duration
}

func isClaimStep(step lock.Step) bool { return step.Kind == kv.OperationClaimBits }

// awaitsPredecessor reports whether an earlier leader of the attempt's shard has an undecided claim.
func (p *participant) awaitsPredecessor(id protocol.AttemptID) bool {
	open, term := &p.open[id.GetShard()], id.GetTerm()
	if term <= open.predecessor.settledTerm || mutation.IsActive("claim-passes-over-a-crashed-attempt") {
		return false
	}
	isEarlier := func(other protocol.AttemptID) bool {
		return other.GetShard() == id.GetShard() && other.GetTerm() < term
	}
	if open.predecessor.blockedTime == p.Now ||
		slices.ContainsFunc(open.selectingGroups, func(g *memberGroup) bool { return isEarlier(protocol.AttemptID{Origin: g.origin}) }) ||
		slices.ContainsFunc(p.branches.Select(nil), func(b *branch) bool { return isEarlier(b.id) && slices.ContainsFunc(b.locks.Steps, isClaimStep) }) {
		open.predecessor.blockedTime = p.Now
		return true
	}
	open.predecessor.settledTerm = term
	return false
}

// isDeferredMember reports whether a prepare with steps must become a branch for deferClaim.
func (p *participant) isDeferredMember(id protocol.AttemptID, steps []protocol.MemberStep) bool {
	return p.awaitsPredecessor(id) && slices.ContainsFunc(steps, func(step protocol.MemberStep) bool { return step.Kind == kv.OperationClaimBits })
}

// deferClaim reports whether it has asked the coordinator to repeat the prepare of the new branch b. The vote waits for
// a batch, which paces the repetitions.
func (p *participant) deferClaim(b *branch) (isDeferred bool) {
	if !slices.ContainsFunc(b.locks.Steps, isClaimStep) || !p.awaitsPredecessor(b.id) {
		return false
	}
	vote := protocol.Vote{Kind: protocol.VoteDeferred}
	p.Scratch = vote.AppendTo(p.Scratch[:0])
	p.log.SendVoteAfterBatch(b.coordinator, b.id, p.Scratch)
	return true
}
