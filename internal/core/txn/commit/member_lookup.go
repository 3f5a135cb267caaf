package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// A claim passes over reserved seats. So that it does not pass over its own, a participant finds a member with selections by its
// attempt too: a repeated prepare gets that member's vote, and an abort ends it before the next attempt arrives. For the
// attempts of a coordinator that has lost its leadership, see predecessor_claims.go.

// addMember is memberGroup.addMember, and lists the group once it has selections. unlistGroup undoes that.
func (p *participant) addMember(g *memberGroup, sequence uint64, steps []protocol.MemberStep) {
	isListed := len(g.selections) > 0
	g.addMember(sequence, steps, p.reserved)
	if open := &p.open[g.getShard()]; !isListed && len(g.selections) > 0 {
		open.selectingGroups, g.lowestSequence, g.highestSequence = append(open.selectingGroups, g), sequence, sequence
	}
	g.lowestSequence, g.highestSequence = min(g.lowestSequence, sequence), max(g.highestSequence, sequence)
}

func (p *participant) unlistGroup(g *memberGroup) {
	if len(g.selections) > 0 {
		open := &p.open[g.getShard()]
		index := slices.Index(open.selectingGroups, g)
		open.selectingGroups = slices.Delete(open.selectingGroups, index, index+1)
	}
}

// findSelectingMember returns an undecided member of the attempt that has selections, or a nil group.
func (p *participant) findSelectingMember(id protocol.AttemptID) (g *memberGroup, index int) {
	if int(id.GetShard()) >= len(p.open) {
		return nil, 0
	}
	for _, g := range p.open[id.GetShard()].selectingGroups {
		if g.origin != id.Origin || id.Sequence < g.lowestSequence || id.Sequence > g.highestSequence {
			continue
		}
		for index := range g.listUndecided() {
			if g.members[index].sequence == id.Sequence && len(g.getSelections(index)) > 0 {
				return g, index
			}
		}
	}
	return nil, 0
}

// repeatSelection reports whether the new branch b repeats the prepare of such a member, whose vote then answers it.
func (p *participant) repeatSelection(b *branch) (isRepeated bool) {
	if !slices.ContainsFunc(b.locks.Steps, func(step lock.Step) bool { return step.Kind.HasSelection() }) || mutation.IsActive("repeated-prepare-selects-again") {
		return false
	}
	g, _ := p.findSelectingMember(b.id)
	if g != nil {
		p.repeatGroupVote(g)
	}
	return g != nil
}

// abortSelectingMember requires that the coordinator will count no vote of this shard for the attempt.
func (p *participant) abortSelectingMember(id protocol.AttemptID) {
	g, index := p.findSelectingMember(id)
	if g == nil || mutation.IsActive("abort-waits-for-the-member-vote") {
		return
	}
	if open := &p.open[id.GetShard()]; open.group == g {
		p.closeGroup(open)
	}
	p.finishMember(g, index, 0)
	p.recordProgress(g)
}
