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
	// end abandons a snapshot whose other end is silent.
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
	// window has the encoded chunks from ackedCount.
	window     [][]byte
	ackedCount uint64
	// lastAckTime is that of any acknowledgement, and lastSendTime that of any chunk.
	lastAckTime, lastSendTime time.Duration
}

func (r *Replica) startOutgoingSnapshot(to int) {
	if r.leadership == nil {
		return
	}
	follower := r.leadership.getFollower(to)
	follower.closeSnapshot()
	if follower.isSilent(r.now, r.options.ElectionTimeout) || follower.report.syncLatency >= stalledSyncLatency {
		r.raft.ReportSnapshot(getRaftID(to), raft.SnapshotFailure)
		return
	}
	r.counters.SnapshotSendCount++
	reader := r.store.OpenSnapshot()
	checkpoint := reader.GetCheckpoint()
	r.logger.Info("sending snapshot", "follower", to, "index", checkpoint.Index)
	snapshot := &outgoingSnapshot{
		id: snapshotID{r.state.term, r.counters.SnapshotSendCount}, index: checkpoint.Index, reader: reader, lastAckTime: r.now,
		unsentMetadata: checkpoint.Metadata,
	}
	follower.snapshot, follower.isCatchingUp = snapshot, true
	chunk := position{checkpoint.Term, checkpoint.Index}.appendTo(snapshot.beginChunk())
	snapshot.window = append(snapshot.window, codec.AppendCount(chunk, len(checkpoint.Metadata)))
	r.sendChunk(follower, snapshot.window[0])
}

// beginChunk returns the start of the next chunk, which ends with the last-chunk flag.
func (s *outgoingSnapshot) beginChunk() []byte {
	return codec.AppendFlags(codec.AppendUint(s.id.appendTo(nil), s.ackedCount+uint64(len(s.window))), false)
}

func (s *outgoingSnapshot) readChunk(targetBytes int) []byte {
	chunk := s.beginChunk()
	if size := min(len(s.unsentMetadata), targetBytes); size > 0 {
		chunk, s.unsentMetadata = append(chunk, s.unsentMetadata[:size]...), s.unsentMetadata[size:]
	} else {
		chunk = s.appendRows(chunk, targetBytes)
	}
	s.window = append(s.window, chunk)
	return chunk
}

// appendRows completes a result of beginChunk, and sets its flag if it is the last chunk.
func (s *outgoingSnapshot) appendRows(chunk []byte, targetBytes int) []byte {
	flagOffset := len(chunk) - 1
	chunk, isLast := s.reader.AppendChunk(slices.Grow(chunk, targetBytes+targetBytes/8), targetBytes)
	if isLast {
		codec.AppendFlags(chunk[:flagOffset], true)
		s.reader.Close()
		s.reader = nil
	}
	return chunk
}

func (r *Replica) sendChunk(follower *follower, chunk []byte) {
	follower.snapshot.lastSendTime = r.now
	r.send(follower.replica, append(r.beginMessage(kindSnapshotChunk, follower.replica), chunk...))
}

func (r *Replica) handleSnapshotAck(from int, reader *codec.Reader) {
	id, count := readSnapshotID(reader), reader.ReadUint()
	if reader.Finish() != nil || r.leadership == nil {
		return
	}
	follower := r.leadership.getFollower(from)
	snapshot := follower.snapshot
	if snapshot == nil || snapshot.id != id || count < snapshot.ackedCount || count-snapshot.ackedCount > uint64(len(snapshot.window)) {
		return
	}
	snapshot.window = slices.Delete(snapshot.window, 0, int(count-snapshot.ackedCount))
	snapshot.ackedCount, snapshot.lastAckTime = count, r.now
	for snapshot.reader != nil && len(snapshot.window) < snapshotWindowChunks {
		r.sendChunk(follower, snapshot.readChunk(r.options.MessageBytes))
	}
}

// checkOutgoingSnapshot runs at every heartbeat. It finishes, abandons or retransmits.
func (r *Replica) checkOutgoingSnapshot(follower *follower) {
	snapshot := follower.snapshot
	if snapshot == nil {
		if follower.matchIndex >= r.store.GetCheckpoint().Index || follower.isSilent(r.now, r.getSnapshotTimeout()) {
			follower.isCatchingUp = false
		}
		return
	}
	switch isExpired := r.now-snapshot.lastAckTime >= r.getSnapshotTimeout(); {
	case follower.matchIndex >= snapshot.index, isExpired && snapshot.reader == nil && len(snapshot.window) == 0:
		// If only the final MsgAppResp was lost, a probe at the snapshot's index succeeds.
		follower.closeSnapshot()
		r.raft.ReportSnapshot(getRaftID(follower.replica), raft.SnapshotFinish)
	case isExpired:
		r.logger.Warn("snapshot timed out", "follower", follower.replica, "index", snapshot.index)
		r.abortOutgoingSnapshot(follower)
	case r.now-snapshot.lastSendTime >= r.options.ElectionTimeout:
		for _, chunk := range snapshot.window {
			r.sendChunk(follower, chunk)
		}
	}
}

func (r *Replica) getSnapshotTimeout() time.Duration {
	return snapshotTimeoutFactor * r.options.ElectionTimeout
}

func (r *Replica) abortOutgoingSnapshot(follower *follower) {
	if follower.snapshot != nil {
		follower.closeSnapshot()
		r.raft.ReportSnapshot(getRaftID(follower.replica), raft.SnapshotFailure)
	}
}

func (f *follower) closeSnapshot() {
	if f.snapshot != nil && f.snapshot.reader != nil {
		f.snapshot.reader.Close()
	}
	f.snapshot = nil
}
