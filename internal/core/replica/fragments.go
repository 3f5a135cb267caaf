package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// Invariant: a leader can replicate every entry of its log, whatever its size. Raft repeats an append until it
// is acknowledged, so one that the transport cannot carry would stop the shard permanently. Every append
// passes through follower.sendRequest, which sends one above Options.MaxAppendBytes in fragments.

const (
	// maxEncodedAppendBytes is the limit of one write of the log.
	maxEncodedAppendBytes = min(math.MaxUint32, math.MaxInt)
	maxFragmentBytes      = 256 << 10
	// fragmentWindowCount is the number of fragments that may be unacknowledged. It keeps them below the
	// transport's queue limit, and lets heartbeats pass.
	fragmentWindowCount = 8
)

// appendID identifies one fragmented append. The numbers of a term increase.
type appendID struct{ term, number uint64 }

func (id appendID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.term), id.number)
}

func readAppendID(reader *codec.Reader) appendID {
	return appendID{term: reader.ReadUint(), number: reader.ReadUint()}
}

func countEntryBytes(message *raftpb.Message) (byteCount int) {
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData()) + maxEntryPrefixBytes
	}
	return byteCount
}

// outgoingAppend is a MsgApp that is sent with go-back-N retransmission. A fragment has the ID, the size of
// the encoded message, an offset in it, and data. An acknowledgement has the ID and the received size.
type outgoingAppend struct {
	id        appendID
	lastIndex uint64
	// prefix and lastData are the encoded message. lastData shares the memory of its last entry.
	prefix, lastData      []byte
	sentBytes, ackedBytes int
	// progressTime is that of the start, the last retransmission or the last increase of ackedBytes.
	progressTime time.Duration
}

func (a *outgoingAppend) getSize() int { return len(a.prefix) + len(a.lastData) }

// getFragment returns 1 to maxBytes bytes from offset, which must be below getSize.
func (a *outgoingAppend) getFragment(offset, maxBytes int) []byte {
	remainder := a.lastData[max(offset-len(a.prefix), 0):]
	if offset < len(a.prefix) {
		remainder = a.prefix[offset:]
	}
	return remainder[:min(len(remainder), maxBytes)]
}

// fragmentSender sends one follower the appends above Options.MaxAppendBytes, one at a time. To Raft that is a network delay.
type fragmentSender struct {
	*environment
	sender *peerSender
	to     int
	// current is nil unless an append awaits its MsgAppResp.
	current *outgoingAppend
}

func (s *fragmentSender) isSending() bool { return s.current != nil }

// startAppend requires a MsgApp with entries.
func (s *fragmentSender) startAppend(message *raftpb.Message) {
	s.counters.FragmentedAppendCount++
	s.current = &outgoingAppend{
		id:        appendID{message.GetTerm(), s.counters.FragmentedAppendCount},
		lastIndex: message.GetIndex() + uint64(len(message.GetEntries())), progressTime: s.now,
	}
	s.current.prefix, s.current.lastData = appendRaftMessagePrefix(nil, message)
	s.fillWindow()
}

func (s *fragmentSender) fillWindow() {
	outgoing, fragmentBytes := s.current, min(s.options.MaxAppendBytes, maxFragmentBytes)
	for outgoing.sentBytes < min(outgoing.getSize(), outgoing.ackedBytes+fragmentWindowCount*fragmentBytes) {
		fragment := outgoing.getFragment(outgoing.sentBytes, fragmentBytes)
		payload := outgoing.id.appendTo(s.sender.beginMessage(kindAppendFragment, s.to))
		payload = codec.AppendCount(codec.AppendCount(payload, outgoing.getSize()), outgoing.sentBytes)
		s.sender.sendPayload(s.to, append(payload, fragment...))
		outgoing.sentBytes += len(fragment)
	}
}

// handleAck also accepts a lower size than before, because a follower that restarts loses its fragments.
func (s *fragmentSender) handleAck(reader *codec.Reader) {
	outgoing := s.current
	if outgoing == nil || readAppendID(reader) != outgoing.id {
		return
	}
	receivedBytes := reader.ReadBounded(outgoing.getSize())
	if reader.Finish() != nil {
		return
	}
	if receivedBytes > outgoing.ackedBytes {
		outgoing.progressTime = s.now
	}
	outgoing.ackedBytes, outgoing.sentBytes = receivedBytes, max(outgoing.sentBytes, receivedBytes)
	s.fillWindow()
}

// handleAppendResponse ends the append in progress if a MsgAppResp covers it, or makes Raft choose another.
func (s *fragmentSender) handleAppendResponse(response *raftpb.Message) {
	if s.current != nil && (response.GetReject() || response.GetIndex() >= s.current.lastIndex) {
		s.abortAppend()
	}
}

// checkProgress runs at every heartbeat. isSilent is true if the follower does not answer heartbeats.
func (s *fragmentSender) checkProgress(isSilent bool) {
	switch outgoing := s.current; {
	case outgoing == nil || s.now-outgoing.progressTime < s.options.ElectionTimeout:
	case isSilent || outgoing.ackedBytes == outgoing.getSize():
		// Raft repeats the append if the follower lacks it.
		s.abortAppend()
	default:
		outgoing.sentBytes, outgoing.progressTime = outgoing.ackedBytes, s.now
		s.fillWindow()
	}
}

func (s *fragmentSender) abortAppend() { s.current = nil }

// fragmentReceiver assembles the latest fragmented append of the leader.
type fragmentReceiver struct {
	sender *peerSender
	id     appendID
	// data has the first receivedBytes of the encoded message, and is nil once that is complete.
	data          []byte
	receivedBytes int
}

// handleFragment acknowledges a fragment from the leader of term. If that completes an append, it returns the
// encoded message, which the caller owns.
func (r *fragmentReceiver) handleFragment(leader int, term uint64, reader *codec.Reader) (message []byte) {
	id, size, offset, fragment := readAppendID(reader), reader.ReadBounded(maxEncodedAppendBytes), reader.ReadBounded(maxEncodedAppendBytes), reader.ReadRest()
	if reader.Finish() != nil || id.term != term || id.term == r.id.term && id.number < r.id.number {
		return nil
	}
	if id != r.id {
		r.id, r.data, r.receivedBytes = id, make([]byte, 0, size), 0
	}
	if (offset == r.receivedBytes || mutation.IsActive("accept-fragment-at-any-offset")) && len(fragment) <= cap(r.data)-len(r.data) {
		r.data, r.receivedBytes = append(r.data, fragment...), offset+len(fragment)
		if len(r.data) == cap(r.data) {
			message, r.data = r.data, nil
		}
	}
	r.sender.sendPayload(leader, codec.AppendCount(id.appendTo(r.sender.beginMessage(kindAppendFragmentAck, leader)), r.receivedBytes))
	return message
}

// discardFragments releases the memory of an incomplete append.
func (r *fragmentReceiver) discardFragments() { *r = fragmentReceiver{sender: r.sender} }
