package replica

import (
	"math"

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

func countEntryBytes(message *raftpb.Message) (byteCount int) {
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData()) + maxEntryPrefixBytes
	}
	return byteCount
}

// outgoingAppend is a MsgApp that is sent as a stream. Chunk 0 has the size of the encoded message, and the others its fragments.
type outgoingAppend struct {
	streamSender
	lastIndex uint64
	// unsent has the remaining parts of the encoded message, none of them empty. The last entry is not copied.
	unsent [][]byte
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
	id := streamID{message.GetTerm(), s.counters.FragmentedAppendCount}
	prefix, lastData := appendRaftMessagePrefix(nil, message)
	s.current = &outgoingAppend{
		streamSender: newStreamSender(s.sender, s.to, kindAppendFragment, id, fragmentWindowCount),
		lastIndex:    message.GetIndex() + uint64(len(message.GetEntries())), unsent: [][]byte{prefix},
	}
	if len(lastData) > 0 {
		s.current.unsent = append(s.current.unsent, lastData)
	}
	s.current.addChunk(codec.AppendCount(nil, len(prefix)+len(lastData)), false)
	s.fillWindow()
}

func (s *fragmentSender) fillWindow() {
	for outgoing := s.current; outgoing.canAddChunk(); {
		part := outgoing.unsent[0]
		size := min(len(part), s.options.MaxAppendBytes, maxFragmentBytes)
		if outgoing.unsent[0] = part[size:]; size == len(part) {
			outgoing.unsent = outgoing.unsent[1:]
		}
		outgoing.addChunk(part[:size], len(outgoing.unsent) == 0)
	}
}

func (s *fragmentSender) handleAck(reader *codec.Reader) {
	if s.current != nil {
		s.current.handleAck(reader)
		s.fillWindow()
	}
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
	case outgoing == nil || !outgoing.isRetransmissionDue():
	case isSilent || outgoing.isDelivered() || outgoing.isReceiverBehind:
		// Raft repeats the append if the follower lacks it.
		s.abortAppend()
	default:
		outgoing.retransmitWindow()
	}
}

func (s *fragmentSender) abortAppend() { s.current = nil }

// fragmentReceiver assembles the latest fragmented append of the leader.
type fragmentReceiver struct {
	sender *peerSender
	id     streamID
	// data has the fragments among the first chunkCount chunks, and is nil once the message is complete.
	data       []byte
	chunkCount uint64
}

// handleFragment acknowledges a fragment from the leader of term. If that completes an append, it returns the
// encoded message, which the caller owns.
func (r *fragmentReceiver) handleFragment(leader int, term uint64, reader *codec.Reader) (message []byte) {
	fragment, err := decodeChunk(reader)
	if err != nil || fragment.id.term != term || fragment.id.isBefore(r.id) {
		return nil
	}
	if fragment.id != r.id {
		r.id, r.data, r.chunkCount = fragment.id, nil, 0
	}
	switch {
	case fragment.sequence == 0 && r.chunkCount == 0:
		sizeReader := codec.NewReader(fragment.data)
		r.data, r.chunkCount = make([]byte, 0, sizeReader.ReadBounded(maxEncodedAppendBytes)), 1
	case (fragment.sequence == r.chunkCount || mutation.IsActive("accept-fragment-at-any-offset")) && len(fragment.data) <= cap(r.data)-len(r.data):
		r.data, r.chunkCount = append(r.data, fragment.data...), r.chunkCount+1
		if fragment.isLast {
			message, r.data = r.data, nil
		}
	}
	r.sender.sendStreamAck(leader, kindAppendFragmentAck, r.id, r.chunkCount)
	return message
}

// discardFragments releases the memory of an incomplete append.
func (r *fragmentReceiver) discardFragments() { *r = fragmentReceiver{sender: r.sender} }
