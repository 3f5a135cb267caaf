package replica

import (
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

// outgoingStateTransfer streams a checkpoint to a follower. Chunk 0 has the checkpoint's position and the size of its
// metadata. The metadata follows in chunks of its own, because it can exceed wire.MaxMessageBytes, and then the rows.
// The follower ends the transfer with a MsgAppResp.
type outgoingStateTransfer struct {
	streamSender
	index          uint64
	unsentMetadata []byte
	// reader is nil once the last chunk has been read.
	reader rowstore.StateTransferReader
	// isReading is true while reader reads the chunk that follows the window.
	isReading bool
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
	lastID    streamID
	lastIndex uint64
	// retryTime is the earliest start of the next state transfer.
	retryTime time.Duration
}

// startStateTransfer replaces the transfer in progress. It fails at once unless canReceive.
func (s *stateTransferSender) startStateTransfer(term uint64, canReceive bool) {
	s.closeStateTransfer()
	if !canReceive || s.now < s.retryTime {
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFailure)
		return
	}
	s.counters.StateTransferSendCount++
	reader := s.store.OpenStateTransfer()
	checkpoint := reader.GetCheckpoint()
	s.logger.Info("sending state transfer", "follower", s.to, "index", checkpoint.Index)
	id := streamID{term, s.counters.StateTransferSendCount}
	stream := &outgoingStateTransfer{
		streamSender: newStreamSender(s.sender, s.to, kindStateTransferChunk, id, stateTransferWindowChunks),
		index:        checkpoint.Index, reader: reader, unsentMetadata: checkpoint.Metadata,
	}
	s.current, s.isCatchingUp, s.sentBytes = stream, true, 0
	s.lastID, s.lastIndex = stream.id, stream.index
	s.addChunk(codec.AppendCount(position{checkpoint.Term, checkpoint.Index}.appendTo(nil), len(checkpoint.Metadata)), false)
}

func (s *stateTransferSender) handleAck(reader *codec.Reader) {
	if s.current != nil {
		s.current.handleAck(reader)
		s.fillWindow()
	}
}

// fillWindow sends the metadata that fits in the window, and then starts to read a chunk of rows. It
// waits for the acknowledgement of chunk 0, so that nothing is read for a follower that does not answer.
func (s *stateTransferSender) fillWindow() {
	stream, targetBytes := s.current, s.options.MessageBytes
	for stream.ackedCount > 0 && stream.canAddChunk() && !stream.isReading {
		if size := min(len(stream.unsentMetadata), targetBytes); size > 0 {
			s.addChunk(stream.unsentMetadata[:size], false)
			stream.unsentMetadata = stream.unsentMetadata[size:]
			continue
		}
		stream.isReading = true
		stream.reader.BeginChunk(make([]byte, 0, targetBytes+targetBytes/8), targetBytes, func(rows []byte, isLast bool) {
			if stream.isReading = false; isLast {
				stream.reader.Close()
				stream.reader = nil
			}
			s.addChunk(rows, isLast)
			s.fillWindow()
		})
	}
}

func (s *stateTransferSender) addChunk(data []byte, isLast bool) {
	s.sentBytes += len(data)
	s.current.addChunk(data, isLast)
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
		if s.abortStateTransfer(); s.damage != DamageNone {
			s.retryTime = s.now + damagedTransferRetryDelay
		}
	case stream.isRetransmissionDue():
		stream.retransmitWindow()
		if len(stream.window) == 0 && stream.isReading && s.damage == DamageNone && !mutation.IsActive("state-transfer-silent-during-read") {
			// A read that passes many deleted keys can outlast the timeout of both ends. The follower
			// acknowledges a repeated chunk 0, and without data that cannot start a transfer. A read of a damaged block never completes.
			stream.sendChunk(&chunk{id: stream.id})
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
