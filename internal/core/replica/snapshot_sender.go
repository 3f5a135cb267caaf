package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// snapshotWindowChunks is the number of chunks that may be unacknowledged.
	snapshotWindowChunks = 4
	// snapshotTimeoutFactor multiplies Options.ElectionTimeout to give the time after which either
	// end aborts a snapshot whose other end is silent.
	snapshotTimeoutFactor = 6
)

// snapshotID identifies one transfer. The numbers of a term increase.
type snapshotID struct{ term, number uint64 }

func (id snapshotID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.term), id.number)
}

func readSnapshotID(reader *codec.Reader) snapshotID {
	return snapshotID{term: reader.ReadUint(), number: reader.ReadUint()}
}

// outgoingSnapshot streams a checkpoint to a follower, with go-back-N retransmission. A chunk is
// the ID, a sequence, the last-chunk flag and data. The data of chunk 0 is the checkpoint's
// position and the size of its metadata. The metadata follows in chunks of its own, because it can
// exceed wire.MaxMessageBytes, and then the rows. The follower ends the transfer with a MsgAppResp.
type outgoingSnapshot struct {
	id             snapshotID
	index          uint64
	unsentMetadata []byte
	// reader is nil once the last chunk has been read.
	reader rowstore.SnapshotReader
	// isReading is true while reader reads the chunk that follows the window.
	isReading bool
	// window has the encoded chunks from ackedCount.
	window     [][]byte
	ackedCount uint64
	// lastAckTime is that of any acknowledgement, and lastSendTime that of any chunk.
	lastAckTime, lastSendTime time.Duration
}

// beginChunk returns the start of the next chunk, which ends with the last-chunk flag.
func (s *outgoingSnapshot) beginChunk() []byte {
	return codec.AppendFlags(codec.AppendUint(s.id.appendTo(nil), s.ackedCount+uint64(len(s.window))), false)
}

// snapshotSender sends snapshots to one follower during one term.
//
// Raft sends the follower no entries until it is told the result of a snapshot, so every transfer
// that ends within the term, by success, timeout or disconnection, ends with ReportSnapshot.
type snapshotSender struct {
	*environment
	node   *raftNode
	store  rowstore.Store
	sender *peerSender
	to     int
	// current is nil unless a transfer is in progress.
	current *outgoingSnapshot
	// isCatchingUp is true from the start of a snapshot until the follower has the leader's
	// checkpoint. Invariant: it is true while current is not nil.
	isCatchingUp bool
}

// startSnapshot replaces the transfer in progress. It fails at once unless canReceive.
func (s *snapshotSender) startSnapshot(term uint64, canReceive bool) {
	s.closeSnapshot()
	if !canReceive {
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFailure)
		return
	}
	s.counters.SnapshotSendCount++
	reader := s.store.OpenSnapshot()
	checkpoint := reader.GetCheckpoint()
	s.logger.Info("sending snapshot", "follower", s.to, "index", checkpoint.Index)
	snapshot := &outgoingSnapshot{
		id: snapshotID{term, s.counters.SnapshotSendCount}, index: checkpoint.Index, reader: reader, lastAckTime: s.now,
		unsentMetadata: checkpoint.Metadata,
	}
	s.current, s.isCatchingUp = snapshot, true
	chunk := position{checkpoint.Term, checkpoint.Index}.appendTo(snapshot.beginChunk())
	s.addChunk(codec.AppendCount(chunk, len(checkpoint.Metadata)))
}

func (s *snapshotSender) sendChunk(chunk []byte) {
	s.current.lastSendTime = s.now
	s.sender.sendBody(s.to, kindSnapshotChunk, chunk)
}

func (s *snapshotSender) handleAck(reader *codec.Reader) {
	id, count, snapshot := readSnapshotID(reader), reader.ReadUint(), s.current
	if reader.Finish() != nil || snapshot == nil || snapshot.id != id ||
		count < snapshot.ackedCount || count-snapshot.ackedCount > uint64(len(snapshot.window)) {
		return
	}
	snapshot.window = slices.Delete(snapshot.window, 0, int(count-snapshot.ackedCount))
	snapshot.ackedCount, snapshot.lastAckTime = count, s.now
	s.fillWindow()
}

// fillWindow sends the metadata that fits in the window, and then starts to read a chunk of rows.
func (s *snapshotSender) fillWindow() {
	snapshot, targetBytes := s.current, s.options.MessageBytes
	for snapshot.reader != nil && !snapshot.isReading && len(snapshot.window) < snapshotWindowChunks {
		chunk := snapshot.beginChunk()
		if size := min(len(snapshot.unsentMetadata), targetBytes); size > 0 {
			s.addChunk(append(chunk, snapshot.unsentMetadata[:size]...))
			snapshot.unsentMetadata = snapshot.unsentMetadata[size:]
			continue
		}
		snapshot.isReading = true
		snapshot.reader.BeginChunk(slices.Grow(chunk, targetBytes+targetBytes/8), targetBytes, func(extended []byte, isLast bool) {
			if snapshot.isReading = false; isLast {
				codec.AppendFlags(extended[:len(chunk)-1], true)
				snapshot.reader.Close()
				snapshot.reader = nil
			}
			s.addChunk(extended)
			s.fillWindow()
		})
	}
}

func (s *snapshotSender) addChunk(chunk []byte) {
	s.current.window = append(s.current.window, chunk)
	s.sendChunk(chunk)
}

// checkProgress runs at every heartbeat. It finishes, aborts or retransmits. isSilent is true if
// the follower has not responded within the snapshot timeout.
func (s *snapshotSender) checkProgress(matchIndex uint64, isSilent bool) {
	snapshot := s.current
	if snapshot == nil {
		if matchIndex >= s.store.GetCheckpoint().Index || isSilent {
			s.isCatchingUp = false
		}
		return
	}
	switch isExpired := s.now-snapshot.lastAckTime >= s.getSnapshotTimeout(); {
	case matchIndex >= snapshot.index, isExpired && snapshot.reader == nil && len(snapshot.window) == 0:
		// If only the final MsgAppResp was lost, a probe at the snapshot's index succeeds.
		s.closeSnapshot()
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFinish)
	case isExpired:
		s.logger.Warn("snapshot timed out", "follower", s.to, "index", snapshot.index)
		s.abortSnapshot()
	case s.now-snapshot.lastSendTime >= s.options.ElectionTimeout:
		for _, chunk := range snapshot.window {
			s.sendChunk(chunk)
		}
	}
}

func (e *environment) getSnapshotTimeout() time.Duration {
	return snapshotTimeoutFactor*e.options.ElectionTimeout + e.getDelayAllowance()
}

func (s *snapshotSender) abortSnapshot() {
	if s.current != nil {
		s.closeSnapshot()
		s.node.ReportSnapshot(getRaftID(s.to), raft.SnapshotFailure)
	}
}

func (s *snapshotSender) closeSnapshot() {
	if s.current != nil && s.current.reader != nil {
		s.current.reader.Close()
	}
	s.current = nil
}
