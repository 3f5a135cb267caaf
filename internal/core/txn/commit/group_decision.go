package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// findOwnGroup returns nil unless the group exists, and has the shard of coordinator.
func (p *participant) findOwnGroup(coordinator wire.Address, timestamp uint64) *memberGroup {
	if g := p.findGroup(timestamp); g != nil && g.getShard() == coordinator.GetShard() {
		return g
	}
	return nil
}

// handleMemberCommits applies each member at its own timestamp. An unknown address is that of a member that has been applied.
func (p *participant) handleMemberCommits(from wire.Address, deliveryID protocol.AttemptID, commits []protocol.MemberCommit) {
	for len(commits) > 0 {
		count := 1
		for count < len(commits) && commits[count].Group == commits[0].Group {
			count++
		}
		if g := p.findOwnGroup(from, commits[0].Group); g != nil {
			// The coordinator has received this shard's vote.
			if p.peers.RecordReply(from); mutation.IsActive("commit-waits-for-the-group") && count < g.undecided.CountMembers() {
				return
			}
			p.commitMembers(g, commits[:count])
		}
		commits = commits[count:]
	}
	p.acknowledgeDelivery(from, deliveryID)
}

func (p *participant) commitMembers(g *memberGroup, commits []protocol.MemberCommit) {
	for _, commit := range commits {
		if mutation.IsActive("group-has-one-commit-timestamp") {
			commit.Timestamp = commits[0].Timestamp
		}
		if index := int(commit.Index); g.undecided.Contains(index) {
			if p.finishMember(g, index, commit.Timestamp); mutation.IsActive("commit-names-only-the-attempt") {
				p.finishAttemptMembers(g.getAttemptID(index), commit.Timestamp, g)
			}
		}
	}
	for mutation.IsActive("commit-ends-the-group") && g.undecided != 0 {
		p.finishMember(g, g.undecided.GetFirstIndex(), 0)
	}
	p.recordProgress(g)
	p.log.SealIfFull()
}

// finishAttemptMembers serves only mutations. It ends the members of an attempt, and leaves the progress of current to the caller.
func (p *participant) finishAttemptMembers(id protocol.AttemptID, commitTimestamp uint64, current *memberGroup) {
	for _, g := range p.groups.Select(nil) {
		previous := g.undecided
		for index := range g.listUndecided() {
			if g.getAttemptID(index) == id {
				p.finishMember(g, index, commitTimestamp)
			}
		}
		if g != current && g.undecided != previous {
			p.recordProgress(g)
		}
	}
}

func (p *participant) handleMemberAborts(from wire.Address, r *codec.Reader) {
	for r.HasMore() {
		timestamp, aborted := protocol.ReadGroupMask(r)
		g := p.findOwnGroup(from, timestamp)
		if r.HasFailed() || g == nil || aborted&g.undecided == 0 {
			continue
		}
		for aborted &= g.undecided; aborted != 0; aborted &= aborted - 1 {
			p.finishMember(g, aborted.GetFirstIndex(), 0)
		}
		p.recordProgress(g)
	}
}

// finishMember is the only function that ends a member. commitTimestamp is 0 for an abort. recordProgress must follow before
// the batch is sealed, so that the member's rows and its removal from the record are in one entry.
func (p *participant) finishMember(g *memberGroup, index int, commitTimestamp uint64) {
	reservations := g.getReservations(index)
	if g.undecided &^= 1 << index; g.doubt != kv.RefusalNone {
		p.changeDoubt(reservations, g.doubt, kv.RefusalNone)
	}
	if commitTimestamp == 0 {
		for position := range reservations {
			p.locks.CancelReservation(&reservations[position])
		}
		if !mutation.IsActive("barrier-read-trusts-a-member-abort") {
			p.lastAbortBatch = p.log.GetOpenSequence()
		}
		return
	}
	p.log.AdvanceClock(commitTimestamp)
	for position := range reservations {
		reservation := &reservations[position]
		p.writer.recordWrite(reservation.GetEntry(), p.locks.GetWrite(reservation), commitTimestamp, false)
		p.locks.CommitReservation(reservation)
	}
}

// recordProgress makes the open batch log which members of g have finished. It ends a group that has no other.
func (p *participant) recordProgress(g *memberGroup) {
	if g.undecided == 0 {
		p.finishGroup(g)
	} else if !g.hasProgress {
		g.hasProgress, p.progressed = true, append(p.progressed, g.timestamp)
		p.log.ScheduleBatch(batchlog.LazyFlushDelay)
	}
}

func (p *participant) logProgress() {
	for _, timestamp := range p.progressed {
		if g := p.findGroup(timestamp); g != nil && !mutation.IsActive("partial-decision-is-not-logged") {
			g.hasProgress = false
			p.log.AddGroupProgress(g.recordIndex, (1<<len(g.members)-1)&^g.undecided)
		}
	}
	p.progressed = p.progressed[:0]
}

func (p *participant) finishGroup(g *memberGroup) {
	if g.doubt != kv.RefusalNone {
		p.setGroupDoubt(g, kv.RefusalNone)
	}
	p.log.ForgetRecord(g.recordIndex)
	p.unlistGroup(g)
	p.groups.Remove(hashGroup(g.timestamp), g)
	p.budget.small.countBytes(g.getShard(), -int(g.budgetBytes))
	p.chargeRows(g, -int(g.rowCharge))
	p.pacer.client.doubtBudget.SetCharge(&g.doubtCharge, 0)
	if p.peers.EndWork(g.getShard()); cap(g.reservations) <= maxPooledReservationCount && cap(g.selections) <= maxPooledSelectionBytes {
		p.groupPool.Put(g)
	}
}
