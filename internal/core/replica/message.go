package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The kinds of message. Those from kindRaft to kindAbandonment start with a header.
const (
	kindPing wire.Kind = wire.FirstGroupKind + iota
	kindPong
	kindFollowerPong
	kindHandshake
	kindRaft
	kindStepDown
	kindStateTransferChunk
	kindStateTransferAck
	kindProbeRequest
	kindProbeSuccess
	kindExclusionReport
	// kindProgressNotice is only a header. It answers a message whose sender may have been rolled back,
	// or reports the end of a follower's apply backlog.
	kindProgressNotice
	kindLeadershipCheck
	kindLeadershipConfirmation
	kindAppendFragment
	kindAppendFragmentAck
	// kindAbandonment has a leader's term, and the position of an entry that the receiver has committed and the leader lacks.
	kindAbandonment
	kindLatencyProbe
	kindLatencyEcho
	// kindScrubRequest has a scrubRange, and kindScrubDigest a rangeDigest.
	kindScrubRequest
	kindScrubDigest
	// kindLogTail has a header, the incarnation that the sender proposes, and a MsgApp in the term of its last entry.
	kindLogTail
)

// transferContext is the Context with which etcd raft marks the vote requests of a leadership transfer.
const transferContext = "CampaignTransfer"

// header fences a message between two replicas of a shard, and describes the sender.
type header struct {
	// incarnationNumbers and progress are the highest that the sender knows of each replica.
	incarnationNumbers [keyspace.ReplicaCount]uint64
	progress           [keyspace.ReplicaCount]progress
	// activeFormat is the highest version that the sender may store.
	activeFormat format.Version
	// hasContactWithThird is true if the sender has a recent message of the remaining replica.
	hasContactWithThird bool
	// hasContactWithReceiver is the same for the receiver.
	hasContactWithReceiver bool
	// retainIndex, from a leader, is the highest index that all replicas have.
	retainIndex uint64
	syncLatency time.Duration
	// schedulingDelay is the sender's own peak.
	schedulingDelay time.Duration
	// canLead allows a leadership transfer to the sender, and prefersToLead one without urgency.
	canLead, prefersToLead bool
	// timeoutExtension, from a leader, is added to the receiver's election timeout.
	timeoutExtension time.Duration
	// writeRate, from a leader, is in bytes a second. It is 0 if the receiver must catch up at full speed.
	writeRate int
	// hasApplyBacklog asks the leader to send no further old entries.
	hasApplyBacklog bool
	// isWarm is true if the sender has loaded its caches.
	isWarm bool
	// isOutOfSpace is true while a full disk keeps the sender from taking entries.
	isOutOfSpace bool
	// The flags below affect only speed, and builds that do not know them ignore them.
	//
	// needsSuccessor, from a leader, asks the receiver to catch up and to load its caches at full speed.
	needsSuccessor bool
	// acceptsEarlyReturn is true if the sender is the preferred leader, and only its unapplied entries keep it from leading.
	acceptsEarlyReturn bool
	// hasWritePressure is true from rowstore.PressureRecent, and hasLatentWritePressure from rowstore.PressureLatent.
	hasWritePressure, hasLatentWritePressure bool
	standing                                 health.Standing
}

func (h *header) appendTo(buffer []byte) []byte {
	for replica, number := range h.incarnationNumbers {
		buffer = h.progress[replica].appendTo(codec.AppendUint(buffer, number))
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(h.activeFormat)), h.retainIndex)
	buffer = codec.AppendInt(codec.AppendInt(buffer, h.syncLatency.Milliseconds()), h.timeoutExtension.Milliseconds())
	buffer = codec.AppendCount(codec.AppendInt(buffer, h.schedulingDelay.Milliseconds()), h.writeRate)
	return codec.AppendFlags(h.standing.AppendTo(buffer), h.canLead, h.prefersToLead, h.hasContactWithThird, h.hasApplyBacklog, h.isWarm, h.isOutOfSpace, h.hasContactWithReceiver,
		h.needsSuccessor, h.acceptsEarlyReturn, h.hasWritePressure, h.hasLatentWritePressure)
}

func readHeader(reader *codec.Reader) header {
	var h header
	for replica := range h.incarnationNumbers {
		h.incarnationNumbers[replica], h.progress[replica] = reader.ReadUint(), readProgress(reader)
	}
	h.activeFormat, h.retainIndex = format.Version(reader.ReadUint()), reader.ReadUint()
	h.syncLatency, h.timeoutExtension, h.schedulingDelay = readMilliseconds(reader), readMilliseconds(reader), readMilliseconds(reader)
	h.writeRate = reader.ReadBounded(math.MaxInt / 2)
	h.standing = health.ReadStanding(reader)
	reader.ReadFlags(&h.canLead, &h.prefersToLead, &h.hasContactWithThird, &h.hasApplyBacklog, &h.isWarm, &h.isOutOfSpace, &h.hasContactWithReceiver,
		&h.needsSuccessor, &h.acceptsEarlyReturn, &h.hasWritePressure, &h.hasLatentWritePressure)
	return h
}

func readMilliseconds(reader *codec.Reader) time.Duration {
	return time.Duration(reader.ReadInt()) * time.Millisecond
}

// maxEntryPrefixBytes bounds the encoded term and length that precede the data of an entry.
const maxEntryPrefixBytes = 2 * binary.MaxVarintLen64

func appendRaftMessage(buffer []byte, message *raftpb.Message) []byte {
	prefix, lastData := appendRaftMessagePrefix(buffer, message)
	return append(prefix, lastData...)
}

// appendRaftMessagePrefix appends the encoding of message up to the data of its last entry, which it does not copy.
func appendRaftMessagePrefix(buffer []byte, message *raftpb.Message) (prefix, lastData []byte) {
	buffer = append(buffer, byte(message.GetType()))
	buffer = codec.AppendFlags(buffer, message.GetReject(), string(message.GetContext()) == transferContext)
	for _, value := range [...]uint64{
		message.GetTerm(), message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetRejectHint(),
	} {
		buffer = codec.AppendUint(buffer, value)
	}
	buffer = codec.AppendCount(buffer, len(message.GetEntries()))
	for _, entry := range message.GetEntries() {
		buffer = codec.AppendCount(codec.AppendUint(append(buffer, lastData...), entry.GetTerm()), len(entry.GetData()))
		lastData = entry.GetData()
	}
	return buffer, lastData
}

// messageFields holds a Raft message and the targets of its pointers in one allocation.
type messageFields struct {
	message                                            raftpb.Message
	from, to, term, logTerm, index, commit, rejectHint uint64
	messageType                                        raftpb.MessageType
	reject                                             bool
}

// entryFields is the same for an entry.
type entryFields struct {
	entry       raftpb.Entry
	term, index uint64
}

// decodeRaftMessage returns a message that does not share data.
func decodeRaftMessage(data []byte, from, to int) (*raftpb.Message, error) {
	return decodeRaftMessageWith(data, from, to, bytes.Clone)
}

// decodeRaftMessageWith returns a message whose entries share the result of retainEntries, which receives their encoding.
func decodeRaftMessageWith(data []byte, from, to int, retainEntries func([]byte) []byte) (*raftpb.Message, error) {
	reader := codec.NewReader(data)
	fields := &messageFields{from: getRaftID(from), to: getRaftID(to), messageType: raftpb.MessageType(reader.ReadUint8())}
	var isTransfer bool
	reader.ReadFlags(&fields.reject, &isTransfer)
	fields.term, fields.logTerm, fields.index = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	fields.commit, fields.rejectHint = reader.ReadUint(), reader.ReadUint()

	message := &fields.message
	message.Type, message.From, message.To, message.Term = &fields.messageType, &fields.from, &fields.to, &fields.term
	message.LogTerm, message.Index, message.Commit = &fields.logTerm, &fields.index, &fields.commit
	message.Reject, message.RejectHint = &fields.reject, &fields.rejectHint
	if isTransfer {
		message.Context = []byte(transferContext)
	}
	if count := reader.ReadCount(); count > 0 {
		reader = codec.NewReader(retainEntries(reader.ReadRest()))
		message.Entries = readEntries(&reader, fields.index+1, count)
	}
	// Raft treats a message without a term as local.
	if fields.term == 0 || !isPeerMessageType(fields.messageType) {
		reader.Fail()
	}
	return message, reader.Finish()
}

func readEntries(reader *codec.Reader, firstIndex uint64, count int) []*raftpb.Entry {
	entries, allFields := make([]*raftpb.Entry, count), make([]entryFields, count)
	for offset := range entries {
		fields := &allFields[offset]
		fields.term, fields.index = reader.ReadUint(), firstIndex+uint64(offset)
		fields.entry.Term, fields.entry.Index, fields.entry.Data = &fields.term, &fields.index, reader.ReadBytes()
		entries[offset] = &fields.entry
	}
	return entries
}

// isPreVote reports whether the Raft message in reader is a MsgPreVote.
func isPreVote(reader codec.Reader) bool {
	return raftpb.MessageType(reader.ReadUint8()) == raftpb.MsgPreVote
}

func isPeerMessageType(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return true
	default:
		return false
	}
}

// handshakeMessage is a request, a reply, or neither: a notice of the sender's incarnations.
type handshakeMessage struct {
	isRequest, isReply bool
	// acceptsWitness is true in a request whose sender can decode peers. The previous release ignores it, and would drop such a reply.
	acceptsWitness bool
	data           dataReport
	minGenerations GenerationSet
	incarnations   [keyspace.ReplicaCount]incarnation
	term           uint64
	last           position
	exclusion      exclusionState
	// diskIncarnationNumber is the last that the sender's disk has completed, and partnerIncarnationNumber that of its durableState.
	diskIncarnationNumber, partnerIncarnationNumber uint64
	peers                                           witnessReport
}

func (m *handshakeMessage) encodePayload() []byte {
	buffer := codec.AppendFlags([]byte{byte(kindHandshake)}, m.isRequest, m.isReply, m.acceptsWitness)
	buffer = m.minGenerations.appendTo(m.data.appendTo(buffer))
	for _, incarnation := range m.incarnations {
		buffer = incarnation.appendTo(buffer)
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, m.diskIncarnationNumber), m.partnerIncarnationNumber)
	buffer = codec.AppendUint(m.last.appendTo(codec.AppendUint(buffer, m.term)), uint64(m.exclusion))
	if m.peers != (witnessReport{}) {
		buffer = m.peers.appendTo(buffer)
	}
	return buffer
}

func decodeHandshake(reader *codec.Reader) (handshakeMessage, error) {
	var message handshakeMessage
	reader.ReadFlags(&message.isRequest, &message.isReply, &message.acceptsWitness)
	message.data, message.minGenerations = readDataReport(reader), readGenerationSet(reader)
	for replica := range message.incarnations {
		message.incarnations[replica] = readIncarnation(reader)
	}
	message.diskIncarnationNumber, message.partnerIncarnationNumber = reader.ReadUint(), reader.ReadUint()
	message.term, message.last, message.exclusion = reader.ReadUint(), readPosition(reader), exclusionState(reader.ReadUint())
	if reader.HasMore() {
		message.peers = readWitnessReport(reader)
	}
	return message, reader.Finish()
}
