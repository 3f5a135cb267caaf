package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxMemberListBytes is the size at which a list of prepares or aborts is sent before the end of the iteration.
const maxMemberListBytes = 8 << 10

// memberLists has what a coordinator collects for one shard, to send it as one message.
type memberLists struct {
	// prepares has the elements of a protocol.KindMemberPrepares, from the attempt firstID to the one with lastSequence.
	prepares     []byte
	firstID      protocol.AttemptID
	lastSequence uint64
	// aborts is empty, or a protocol.KindGroupAborts for abortReceiver. It lacks its last element, which is lastGroup and lastAborted.
	aborts        []byte
	abortReceiver wire.Address
	lastGroup     uint64
	lastAborted   protocol.MemberMask
	// isListed is true while the shard is in coordinator.listedShards.
	isListed bool
}

// canUseMembers reports whether the planned attempt needs nothing of a participant but a commit or an abort. A member is wounded
// regardless of age, so only a first attempt has any.
func (t *transaction) canUseMembers(plan *attemptPlan) bool {
	return plan.number == 1 && plan.purpose == lock.PurposeCommit && !plan.allowsIntent && !t.hasReads()
}

func (c *coordinator) getLists(shard keyspace.ShardID) *memberLists {
	lists := &c.lists[shard]
	if !lists.isListed {
		lists.isListed, c.listedShards = true, append(c.listedShards, shard)
	}
	return lists
}

// encodeMemberHeader sets the part of a prepare that is the same for all participants of an attempt with allowsMembers.
func (t *transaction) encodeMemberHeader() {
	c := t.coordinator
	c.memberHeader = t.getBranchHeader(t.owner).AppendTo(c.appendTimeout(c.memberHeader[:0], t.ticket.GetDeadline()))
}

// listPrepare is sendPrepare for the first prepare of a participant, after encodeMemberHeader. It returns false if that cannot become a member.
func (t *transaction) listPrepare(p *voter) (isListed bool) {
	c := t.coordinator
	if p.shard == t.outcomeShard {
		return false
	}
	steps := c.Scratch[:0]
	for index, shard := range t.keyShards {
		if shard != p.shard {
			continue
		}
		if !protocol.IsMemberOperation(&t.operations[index]) {
			return false
		}
		if steps = protocol.AppendStep(steps, index, &t.operations[index]); len(steps) >= maxSmallPrepareBytes {
			return false
		}
	}
	lists := c.getLists(p.shard)
	if len(lists.prepares) == 0 {
		lists.firstID, lists.lastSequence = t.id, t.id.Sequence
	}
	lists.prepares = protocol.AppendMemberPrepare(lists.prepares, int64(t.id.Sequence-lists.lastSequence), c.memberHeader, steps)
	if lists.lastSequence, p.sendTime, c.Scratch = t.id.Sequence, c.Now, steps; len(lists.prepares) >= maxMemberListBytes {
		c.flushPrepares(p.shard)
	}
	return true
}

// flushPrepares sends the current clock, which is at least the MinTimestamp of every request in the list. A rejection has the timestamp of its vote.
func (c *coordinator) flushPrepares(shard keyspace.ShardID) {
	if lists := &c.lists[shard]; len(lists.prepares) > 0 {
		header := codec.AppendUint(c.BeginMessage(protocol.KindMemberPrepares, lists.firstID), c.log.GetClock())
		c.SendMessage(c.peers.GetLeader(shard), append(header, lists.prepares...))
		lists.prepares = lists.prepares[:0]
	}
}

// abortMember logs nothing, and is not acknowledged: the participant repeats its vote until the member has ended.
func (c *coordinator) abortMember(participant wire.Address, address protocol.MemberAddress) {
	lists := c.getLists(participant.GetShard())
	if participant != lists.abortReceiver || len(lists.aborts) >= maxMemberListBytes {
		c.flushAborts(lists)
	}
	if len(lists.aborts) == 0 {
		lists.aborts, lists.abortReceiver, lists.lastGroup = append(lists.aborts, byte(protocol.KindGroupAborts)), participant, address.Group
	} else if address.Group != lists.lastGroup {
		lists.aborts, lists.lastGroup, lists.lastAborted = protocol.AppendGroupMask(lists.aborts, lists.lastGroup, lists.lastAborted), address.Group, 0
	}
	lists.lastAborted |= address.GetMask()
}

func (c *coordinator) flushAborts(lists *memberLists) {
	if len(lists.aborts) > 0 {
		message := protocol.AppendGroupMask(lists.aborts, lists.lastGroup, lists.lastAborted)
		c.Sender.Send(lists.abortReceiver, message)
		lists.aborts, lists.lastAborted = message[:0], 0
	}
}

// FlushLists sends the prepares and aborts of members. The leader calls it at the end of each iteration.
func (m *Manager) FlushLists() {
	c := &m.coordinator
	for _, shard := range c.listedShards {
		c.flushAborts(&c.lists[shard])
		c.flushPrepares(shard)
		c.lists[shard].isListed = false
	}
	c.listedShards, c.repeatedDelivery = c.listedShards[:0], nil
}
