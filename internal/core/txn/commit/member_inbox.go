package commit

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// memberInbox has the decoded elements of the inbox's lists of members. They refer to the memory of inbox.payloads.
type memberInbox struct {
	prepares []memberPrepare
	steps    []protocol.MemberStep
	commits  []protocol.MemberCommit
}

func (in *memberInbox) countElements() int { return len(in.prepares) + len(in.commits) }

func (in *memberInbox) clearElements() {
	in.prepares, in.steps, in.commits = in.prepares[:0], in.steps[:0], in.commits[:0]
}

// splitMemberPrepares adds one message, whose start and end are indexes of memberInbox.prepares. It starts to load the rows.
func (m *Manager) splitMemberPrepares(from wire.Address, r *codec.Reader) {
	in := &m.inbox.members
	message := inboxMessage{from: from, kind: protocol.KindMemberPrepares, id: protocol.ReadShardAttemptID(r, from.GetShard()), timestamp: r.ReadUint(), start: len(in.prepares)}
	for sequence := message.id.Sequence; r.HasMore(); {
		sequenceDelta, header, steps := protocol.ReadMemberPrepare(r)
		start := len(in.steps)
		in.steps, sequence = protocol.AppendMemberSteps(in.steps, steps), sequence+uint64(sequenceDelta)
		in.prepares = append(in.prepares, memberPrepare{sequence: sequence, header: header, steps: steps, start: int32(start), end: int32(len(in.steps))})
		for index := start; index < len(in.steps); index++ {
			key := in.steps[index].Key
			m.prefetchKey(key)
		}
	}
	message.end = len(in.prepares)
	m.inbox.messages = append(m.inbox.messages, message)
}

// splitGroupVote adds a message for each member, whose start and end are those of its selections.
func (m *Manager) splitGroupVote(from wire.Address, kind wire.Kind, r *codec.Reader) {
	var vote protocol.GroupVote
	vote.ReadFrom(r)
	id := protocol.AttemptID{Origin: vote.Origin}
	for mask := vote.Undecided; mask != 0; mask &= mask - 1 {
		id.Sequence += uint64(r.ReadInt())
		m.coordinator.transactions.PrefetchSlot(&m.prefetcher.Batch, id.GetHash())
		index, selections := mask.GetFirstIndex(), r.ReadBytes()
		end := len(m.inbox.payloads) - r.CountRemainingBytes()
		m.inbox.messages = append(m.inbox.messages, inboxMessage{
			from: from, kind: protocol.KindGroupVote, id: id, timestamp: vote.Timestamp, memberIndex: uint8(index), isWounded: vote.Wounded.Contains(index),
			start: end - len(selections), end: end,
		})
	}
	if id.GetShard() != m.Shard {
		r.Fail()
	} else if kind == protocol.KindGroupVote && r.Finish() == nil {
		// A repeated vote does not prove that the participant receives this leader's messages.
		m.peers.RecordReply(from)
	}
}

// splitMemberCommits adds one message, whose start and end are indexes of memberInbox.commits.
func (m *Manager) splitMemberCommits(from wire.Address, r *codec.Reader) {
	in := &m.inbox.members
	id, baseTimestamp, start := protocol.ReadShardAttemptID(r, from.GetShard()), r.ReadUint(), len(in.commits)
	in.commits = protocol.ReadMemberCommits(r, in.commits, baseTimestamp)
	for _, commit := range in.commits[start:] {
		if commit.Timestamp == 0 {
			r.Fail()
		}
	}
	if len(in.commits) > start {
		m.participant.groups.PrefetchSlot(&m.prefetcher.Batch, hashGroup(in.commits[start].Group))
	}
	m.inbox.messages = append(m.inbox.messages, inboxMessage{from: from, kind: protocol.KindGroupCommits, id: id, start: start, end: len(in.commits)})
}

// handleMemberMessage reports whether message is one of those that this file adds.
func (m *Manager) handleMemberMessage(message *inboxMessage) (isHandled bool) {
	switch in := &m.inbox.members; message.kind {
	case protocol.KindGroupVote:
		address := protocol.MemberAddress{Group: message.timestamp, Index: message.memberIndex}
		m.coordinator.handleMemberVote(message.from, message.id, address, m.inbox.payloads[message.start:message.end], message.isWounded)
	case protocol.KindMemberPrepares:
		m.admission.RecordSmallArrival()
		m.participant.handleMemberPrepares(message.from, message.id.Origin, message.timestamp, in.prepares[message.start:message.end], in.steps)
	case protocol.KindGroupCommits:
		m.participant.handleMemberCommits(message.from, message.id, in.commits[message.start:message.end])
	default:
		return false
	}
	return true
}
