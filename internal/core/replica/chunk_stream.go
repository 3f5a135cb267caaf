package replica

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// streamID identifies a state transfer or a fragmented append. The numbers of one kind increase within a term.
type streamID struct{ term, number uint64 }

func (id streamID) isBefore(other streamID) bool {
	return id.term < other.term || id.term == other.term && id.number < other.number
}

func (id streamID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.term), id.number)
}

func readStreamID(reader *codec.Reader) streamID {
	return streamID{term: reader.ReadUint(), number: reader.ReadUint()}
}

// chunk is one message of a stream. The sequences of a stream are consecutive, from 0.
type chunk struct {
	id       streamID
	sequence uint64
	isLast   bool
	data     []byte
}

func (c *chunk) appendTo(buffer []byte) []byte {
	return append(codec.AppendFlags(codec.AppendUint(c.id.appendTo(buffer), c.sequence), c.isLast), c.data...)
}

// decodeChunk returns a chunk whose data shares the memory of reader.
func decodeChunk(reader *codec.Reader) (chunk, error) {
	decoded := chunk{id: readStreamID(reader), sequence: reader.ReadUint()}
	reader.ReadFlags(&decoded.isLast)
	decoded.data = reader.ReadRest()
	return decoded, reader.Finish()
}

// sendStreamAck tells a leader that the first chunkCount chunks of its stream have been taken.
func (s *peerSender) sendStreamAck(to int, kind wire.Kind, id streamID, chunkCount uint64) {
	s.sendPayload(to, codec.AppendUint(id.appendTo(s.beginMessage(kind, to)), chunkCount))
}

// streamSender sends one stream to a follower, with go-back-N retransmission.
type streamSender struct {
	sender *peerSender
	to     int
	kind   wire.Kind
	id     streamID
	// windowSize is the number of chunks that may be unacknowledged.
	windowSize int

	// window has the chunks from ackedCount.
	window       []chunk
	ackedCount   uint64
	hasLastChunk bool
	// isReceiverBehind is true if the latest acknowledgement was below ackedCount: it was delayed, or the follower has lost the stream.
	isReceiverBehind bool
	// lastAckTime is that of any valid acknowledgement, and progressTime that of the last chunk sent or newly acknowledged.
	lastAckTime, progressTime time.Duration
}

func newStreamSender(sender *peerSender, to int, kind wire.Kind, id streamID, windowSize int) streamSender {
	return streamSender{sender: sender, to: to, kind: kind, id: id, windowSize: windowSize, lastAckTime: sender.now}
}

// canAddChunk reports whether the stream is incomplete, and its window has space.
func (s *streamSender) canAddChunk() bool { return !s.hasLastChunk && len(s.window) < s.windowSize }

// isDelivered reports whether the follower has acknowledged the last chunk.
func (s *streamSender) isDelivered() bool { return s.hasLastChunk && len(s.window) == 0 }

// addChunk sends the next chunk, and retains data until that is acknowledged.
func (s *streamSender) addChunk(data []byte, isLast bool) {
	next := chunk{id: s.id, sequence: s.ackedCount + uint64(len(s.window)), isLast: isLast, data: data}
	s.window, s.hasLastChunk = append(s.window, next), isLast
	s.sendChunk(&next)
}

func (s *streamSender) sendChunk(sent *chunk) {
	s.progressTime = s.sender.now
	s.sender.sendPayload(s.to, sent.appendTo(s.sender.beginMessage(s.kind, s.to)))
}

// handleAck releases the chunks that a message of sendStreamAck covers.
func (s *streamSender) handleAck(reader *codec.Reader) {
	id, chunkCount := readStreamID(reader), reader.ReadUint()
	if reader.Finish() != nil || id != s.id || chunkCount > s.ackedCount+uint64(len(s.window)) {
		return
	}
	if s.isReceiverBehind = chunkCount < s.ackedCount; s.isReceiverBehind {
		return
	}
	if s.lastAckTime = s.sender.now; chunkCount > s.ackedCount {
		s.window = slices.Delete(s.window, 0, int(chunkCount-s.ackedCount))
		s.ackedCount, s.progressTime = chunkCount, s.sender.now
	}
}

// isRetransmissionDue reports whether the stream has not advanced for an election timeout.
func (s *streamSender) isRetransmissionDue() bool {
	return s.sender.now-s.progressTime >= s.sender.options.ElectionTimeout
}

func (s *streamSender) retransmitWindow() {
	for index := range s.window {
		s.sendChunk(&s.window[index])
	}
}
