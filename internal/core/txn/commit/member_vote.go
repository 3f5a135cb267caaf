package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// getAddress returns the counted member of a voter, or the zero address.
func (p *voter) getAddress() protocol.MemberAddress {
	return protocol.MemberAddress{Group: p.memberGroup, Index: p.memberIndex}
}

func (p *voter) hasMember() bool { return p.memberGroup != 0 }

// handleMemberVote answers one member of a first or repeated vote. The last case is right for the reason that handleQuery gives,
// and because an attempt waits for no shard again once it has counted its final vote.
func (c *coordinator) handleMemberVote(from wire.Address, id protocol.AttemptID, address protocol.MemberAddress, selections []byte, isWounded bool) {
	t := c.findTransaction(id)
	var p *voter
	if t != nil {
		p = t.getVoter(from.GetShard())
	}
	switch {
	case p != nil && p.isPending():
		if len(selections) > 0 {
			t.votedSelections = append(t.votedSelections, selections...)
		}
		t.countMember(p, address)
	case p != nil && p.getAddress() == address && !mutation.IsActive("repeated-vote-is-aborted"):
	case id.GetTerm() > c.Term && !mutation.IsActive("deposed-leader-presumes-abort"):
	case t == nil && c.repeatMemberCommit(from, address):
	case mutation.IsActive("surplus-member-is-ignored"):
	default:
		if c.abortMember(from, address); mutation.IsActive("later-vote-replaces-selection") && t != nil {
			t.votedSelections = append(t.votedSelections, selections...)
		}
	}
	if !isWounded {
		return
	}
	// The vote may have ended the attempt.
	if t := c.findTransaction(id); t != nil {
		t.HandleWound()
	}
}

func (t *transaction) countMember(p *voter, address protocol.MemberAddress) {
	if p.state == voterBlocked {
		// A repeated prepare has become a branch, which may wait for this member's units.
		t.sendAbort(p, false)
	}
	p.memberGroup, p.memberIndex = address.Group, address.Index
	t.countVote(p, &protocol.Vote{Kind: protocol.VotePrepared, Timestamp: address.Group})
}

// sendAbort ends the attempt's branch on the shard of p. With endsMember it also ends a member with selections whose vote is not counted.
func (t *transaction) sendAbort(p *voter, endsMember bool) {
	c := t.coordinator
	// The abort must not overtake the prepare, which may become a branch.
	c.flushPrepares(p.shard)
	c.SendMessage(c.peers.GetLeader(p.shard), codec.AppendFlags(c.BeginMessage(protocol.KindAbort, t.id), endsMember))
}
