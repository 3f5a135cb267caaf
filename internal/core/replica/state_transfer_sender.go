package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// stateTransferWindowChunks is the number of chunks that may be unacknowledged.
	stateTransferWindowChunks = 4
	// stateTransferTimeoutFactor multiplies Options.ElectionTimeout to give the time after which either
	// end aborts a state transfer whose other end is silent.
	stateTransferTimeoutFactor = 6
)

// stateTransferID identifies one transfer. The numbers of a term increase.
type stateTransferID struct{ term, number uint64 }

func (id stateTransferID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.term), id.number)
}

func readStateTransferID(reader *codec.Reader) stateTransferID {
	return stateTransferID{term: reader.ReadUint(), number: reader.ReadUint()}
}

// outgoingStateTransfer streams a checkpoint to a follower, with go-back-N retransmission. A chunk is
// the ID, a sequence, the last-chunk flag and data. The data of chunk 0 is the checkpoint's
// position and the size of its metadata. The metadata follows in chunks of its own, because it can
// exceed wire.MaxMessageBytes, and then the rows. The follower ends the transfer with a MsgAppResp.
type outgoingStateTransfer struct {
	id             stateTransferID
	index          uint64
	unsentMetadata []byte
	// reader is nil once the last chunk has been read.
	reader rowstore.StateTransferReader
	// isReading is true while reader reads the chunk that follows the window.
	isReading bool
	// window has the encoded chunks from ackedCount.
	window     [][]byte
	ackedCount uint64
	// lastAckTime is that of any acknowledgement, and lastSendTime that of any chunk.
	lastAckTime, lastSendTime time.Duration
}

// isDelivered reports whether the follower has acknowledged the last chunk.
func (s *outgoingStateTransfer) isDelivered() bool { return s.reader == nil && len(s.window) == 0 }

// beginChunk returns the start of the next chunk, which ends with the last-chunk flag.
func (s *outgoingStateTransfer) beginChunk() []byte {
	return s.beginChunkAt(s.ackedCount + uint64(len(s.window)))
}

func (s *outgoingStateTransfer) beginChunkAt(sequence uint64) []byte {
	return codec.AppendFlags(codec.AppendUint(s.id.appendTo(nil), sequence), false)
}

// stateTransferSender sends state transfers to one follower during one term.
//
// Raft sends the follower no entries until it is told the result of a state transfer, so every transfer
// that ends within the term, by success, timeout or disconnection, ends with ReportSnapshot.
type stateTransferSender struct {
	*environment
	node   *raftNode
	store  rowstore.Store
	sender *peerSender
	to     int
	// current is nil unless a transfer is in progress.
	current *outgoingStateTransfer
	// isCatchingUp is true from the start of a state transfer until the follower has the leader's
	// checkpoint. Invariant: it is true while current is not nil.
	isCatchingUp bool
	// sentBytes is the size of the chunks of the last state transfer so far. It is 0 unless isCatchingUp.
	sentBytes int
	// lastID and lastIndex are those of the last state transfer, even after its end.
	lastID    stateTransferID
	lastIndex uint64
}

// startStateTransfer replaces the transfer in progress. It fails at once unless canReceive.
func (s *stateTransferSender) startStateTransfer(term uint64, canReceive bool) {
	s.closeStateTransfer()
	if !canReceive {
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFailure)
		return
	}
	s.counters.StateTransferSendCount++
	reader := s.store.OpenStateTransfer()
	checkpoint := reader.GetCheckpoint()
	s.logger.Info("sending state transfer", "follower", s.to, "index", checkpoint.Index)
	stream := &outgoingStateTransfer{
		id: stateTransferID{term, s.counters.StateTransferSendCount}, index: checkpoint.Index, reader: reader, lastAckTime: s.now,
		unsentMetadata: checkpoint.Metadata,
	}
	s.current, s.isCatchingUp, s.sentBytes = stream, true, 0
	s.lastID, s.lastIndex = stream.id, stream.index
	chunk := position{checkpoint.Term, checkpoint.Index}.appendTo(stream.beginChunk())
	s.addChunk(codec.AppendCount(chunk, len(checkpoint.Metadata)))
}

func (s *stateTransferSender) sendChunk(chunk []byte) {
	s.current.lastSendTime = s.now
	s.sender.sendBody(s.to, kindStateTransferChunk, chunk)
}

func (s *stateTransferSender) handleAck(reader *codec.Reader) {
	id, count, stream := readStateTransferID(reader), reader.ReadUint(), s.current
	if reader.Finish() != nil || stream == nil || stream.id != id ||
		count < stream.ackedCount || count-stream.ackedCount > uint64(len(stream.window)) {
		return
	}
	stream.window = slices.Delete(stream.window, 0, int(count-stream.ackedCount))
	stream.ackedCount, stream.lastAckTime = count, s.now
	s.fillWindow()
}

// fillWindow sends the metadata that fits in the window, and then starts to read a chunk of rows.
func (s *stateTransferSender) fillWindow() {
	stream, targetBytes := s.current, s.options.MessageBytes
	for stream.reader != nil && !stream.isReading && len(stream.window) < stateTransferWindowChunks {
		chunk := stream.beginChunk()
		if size := min(len(stream.unsentMetadata), targetBytes); size > 0 {
			s.addChunk(append(chunk, stream.unsentMetadata[:size]...))
			stream.unsentMetadata = stream.unsentMetadata[size:]
			continue
		}
		stream.isReading = true
		stream.reader.BeginChunk(slices.Grow(chunk, targetBytes+targetBytes/8), targetBytes, func(extended []byte, isLast bool) {
			if stream.isReading = false; isLast {
				codec.AppendFlags(extended[:len(chunk)-1], true)
				stream.reader.Close()
				stream.reader = nil
			}
			s.addChunk(extended)
			s.fillWindow()
		})
	}
}

func (s *stateTransferSender) addChunk(chunk []byte) {
	s.current.window = append(s.current.window, chunk)
	s.sentBytes += len(chunk)
	s.sendChunk(chunk)
}

// checkProgress runs at every heartbeat. It finishes, aborts or retransmits. isSilent is true if
// the follower has not responded within the state transfer timeout.
func (s *stateTransferSender) checkProgress(matchIndex uint64, isSilent bool) {
	stream := s.current
	if stream == nil {
		if matchIndex >= s.store.GetCheckpoint().Index || isSilent {
			s.isCatchingUp, s.sentBytes = false, 0
		}
		return
	}
	switch isExpired := s.now-stream.lastAckTime >= s.getStateTransferTimeout(); {
	case matchIndex >= stream.index, isExpired && stream.isDelivered():
		// If only the final MsgAppResp was lost, a probe at the state transfer's index succeeds.
		s.closeStateTransfer()
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFinish)
	case isExpired:
		s.logger.Warn("state transfer timed out", "follower", s.to, "index", stream.index)
		s.abortStateTransfer()
	case s.now-stream.lastSendTime >= s.options.ElectionTimeout:
		for _, chunk := range stream.window {
			s.sendChunk(chunk)
		}
		if len(stream.window) == 0 && stream.isReading && !mutation.IsActive("state-transfer-silent-during-read") {
			// A read that passes many deleted keys can outlast the timeout of both ends. The follower
			// acknowledges a repeated chunk 0, and without data that cannot start a transfer.
			s.sendChunk(stream.beginChunkAt(0))
		}
	}
}

func (e *environment) getStateTransferTimeout() time.Duration {
	return stateTransferTimeoutFactor*e.options.ElectionTimeout + e.getDelayAllowance()
}

func (s *stateTransferSender) abortStateTransfer() {
	if s.current != nil {
		s.closeStateTransfer()
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFailure)
	}
}

func (s *stateTransferSender) closeStateTransfer() {
	if s.current != nil && s.current.reader != nil {
		s.current.reader.Close()
	}
	s.current = nil
}
