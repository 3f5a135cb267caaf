package commit

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// After a change of a coordinator's leader, any claim may be the retry of an attempt whose seats are still reserved, and the seats' shard
// cannot tell which. So it selects no units while a deposed leader has an undecided claim there. The successor ends that claim with one
// query or decision, because no claim has an intent.
//
// A retry can also begin before the change is known. But every coordinator of a transaction has some of its keys, so the retry needs
// the successor's vote, and is then repeated.

// predecessorRetryDelay is the time after which a coordinator repeats an attempt whose own claims have to wait.
const predecessorRetryDelay = 10 * time.Millisecond

// predecessorClaims is what a participant knows of the undecided claims of deposed leaders.
type predecessorClaims struct {
	// shards are the coordinators that had any at searchTime, when peer.Table.CountTermChanges was termChangeCount.
	shards          []keyspace.ShardID
	searchTime      time.Duration
	termChangeCount uint32
	// isCurrent is false before the first search.
	isCurrent bool
}

func isClaimStep(step lock.Step) bool { return step.Kind == kv.OperationClaimBits }

func (p *participant) isDeposed(id protocol.AttemptID) bool {
	return id.GetTerm() < p.peers.GetTerm(id.GetShard())
}

// listPredecessorShards returns the shards of which a deposed leader has an undecided claim.
func (p *participant) listPredecessorShards() []keyspace.ShardID {
	known := &p.predecessors
	if known.isCurrent && known.termChangeCount == p.peers.CountTermChanges() && (len(known.shards) == 0 || known.searchTime == p.Now) {
		return known.shards
	}
	*known = predecessorClaims{shards: known.shards[:0], searchTime: p.Now, termChangeCount: p.peers.CountTermChanges(), isCurrent: true}
	addAttempt := func(id protocol.AttemptID) {
		if p.isDeposed(id) && !slices.Contains(known.shards, id.GetShard()) {
			known.shards = append(known.shards, id.GetShard())
		}
	}
	for index := range p.open {
		for _, g := range p.open[index].selectingGroups {
			addAttempt(protocol.AttemptID{Origin: g.origin})
		}
	}
	for _, b := range p.branches.Select(func(b *branch) bool { return p.isDeposed(b.id) && slices.ContainsFunc(b.locks.Steps, isClaimStep) }) {
		addAttempt(b.id)
	}
	return known.shards
}

// awaitsPredecessor reports whether the claims of the attempt id must wait. Those of a silent shard are in doubt, and delay only
// that shard's attempts.
func (p *participant) awaitsPredecessor(id protocol.AttemptID) bool {
	if p.isDeposed(id) {
		// It cannot commit, and would delay all other claims until its first query.
		return !mutation.IsActive("deposed-leader-reserves-seats")
	}
	for _, shard := range p.listPredecessorShards() {
		isAnswering := p.peers.GetRefusal(shard) == kv.RefusalNone || mutation.IsActive("claim-waits-for-a-silent-successor")
		if shard == id.GetShard() || isAnswering && !mutation.IsActive("claim-passes-over-another-shards-crashed-attempt") {
			return !mutation.IsActive("claim-passes-over-a-crashed-attempt")
		}
	}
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

// postponeOwnClaims is deferClaim for the coordinator's own keys.
func (t *transaction) postponeOwnClaims() (isPostponed bool) {
	if !t.hasSelections || !t.coordinator.participant.awaitsPredecessor(t.id) || !slices.ContainsFunc(t.locks.Steps, isClaimStep) {
		return false
	}
	t.postponeAttempt(predecessorRetryDelay)
	return true
}

// precedesNewLeader reports whether the attempt would commit claims, and has begun before the current leader of a participant.
func (t *transaction) precedesNewLeader() bool {
	peers := t.coordinator.peers
	if !t.hasSelections || t.termChangeCount == peers.CountTermChanges() || t.failure.Reason != kv.FailureNone || t.phase == phaseDeciding {
		return false
	}
	return !mutation.IsActive("claim-precedes-the-successor") &&
		slices.ContainsFunc(t.voters, func(p voter) bool {
			return peers.HasChangedLeader(p.shard, t.termChangeCount) && t.hasClaimOutside(p.shard)
		})
}

// hasClaimOutside ignores the claims on shard, because a coordinator's own reservations end with its term.
func (t *transaction) hasClaimOutside(shard keyspace.ShardID) bool {
	for index := range t.operations {
		if t.operations[index].Kind == kv.OperationClaimBits && t.keyShards[index] != shard {
			return true
		}
	}
	return false
}
