package replica

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// incomingSnapshot stages the chunks of an outgoingSnapshot.
type incomingSnapshot struct {
	id            snapshotID
	from          int
	checkpoint    rowstore.Checkpoint
	metadataBytes int
	// writer is nil until checkpoint.Metadata has all metadataBytes and a chunk of rows has arrived.
	writer rowstore.SnapshotWriter
	// writtenCount is the number of chunks written and acknowledged. The queue holds the next ones
	// while the disk is busy, and the sender's window bounds it.
	writtenCount uint64
	queue        [][]byte
	hasLastChunk bool
	// lastChunkTime is that of any chunk received, and lastAckTime that of any acknowledgement sent.
	lastChunkTime, lastAckTime time.Duration
}

func (r *Replica) handleSnapshotChunk(from int, reader *codec.Reader) {
	id, sequence := readSnapshotID(reader), reader.ReadUint()
	var isLast bool
	reader.ReadFlags(&isLast)
	data := reader.ReadRest()
	if reader.Finish() != nil || id.term != r.state.term || from != r.leader {
		return
	}
	if current := r.incomingSnapshot; sequence == 0 && (current == nil || current.id.term < id.term || current.id.number < id.number) {
		r.startIncomingSnapshot(from, id, data)
	}
	snapshot := r.incomingSnapshot
	if snapshot == nil || snapshot.id != id {
		return
	}
	snapshot.lastChunkTime = r.now
	if sequence == snapshot.writtenCount+uint64(len(snapshot.queue)) && !snapshot.hasLastChunk {
		snapshot.queue, snapshot.hasLastChunk = append(snapshot.queue, bytes.Clone(data)), isLast
	} else {
		r.acknowledgeChunks()
	}
}

func (r *Replica) startIncomingSnapshot(from int, id snapshotID, data []byte) {
	reader := codec.NewReader(data)
	at, metadataBytes := readPosition(&reader), reader.ReadBounded(math.MaxInt)
	if reader.Finish() != nil {
		return
	}
	r.abortIncomingSnapshot()
	r.incomingSnapshot = &incomingSnapshot{
		id: id, from: from, checkpoint: rowstore.Checkpoint{Index: at.index, Term: at.term}, metadataBytes: metadataBytes, writtenCount: 1,
	}
}

func (r *Replica) acknowledgeChunks() {
	snapshot := r.incomingSnapshot
	snapshot.lastAckTime = r.now
	buffer := snapshot.id.appendTo(r.beginMessage(kindSnapshotAck, snapshot.from))
	r.send(snapshot.from, codec.AppendUint(buffer, snapshot.writtenCount))
}

func (r *Replica) advanceIncomingSnapshot() (next time.Duration) {
	snapshot := r.incomingSnapshot
	if snapshot == nil {
		return never
	}
	if snapshot.id.term != r.state.term || !snapshot.hasLastChunk && r.now-snapshot.lastChunkTime >= r.getSnapshotTimeout() {
		r.abortIncomingSnapshot()
		return never
	}
	previousCount := snapshot.writtenCount
	if err := snapshot.writeQueuedChunks(r.store); err != nil {
		r.logger.Error("discarding snapshot", "index", snapshot.checkpoint.Index, "error", err)
		r.abortIncomingSnapshot()
		return never
	}
	if snapshot.writtenCount > previousCount || r.now-snapshot.lastAckTime >= r.options.ElectionTimeout {
		r.acknowledgeChunks()
	}
	if snapshot.hasLastChunk && len(snapshot.queue) == 0 && snapshot.writer.IsStaged() {
		r.offerSnapshot()
		return never
	}
	return snapshot.lastAckTime + r.options.ElectionTimeout
}

func (s *incomingSnapshot) writeQueuedChunks(store rowstore.Store) error {
	for len(s.queue) > 0 {
		chunk, isLast := s.queue[0], s.hasLastChunk && len(s.queue) == 1
		if len(s.checkpoint.Metadata) < s.metadataBytes {
			s.checkpoint.Metadata = append(s.checkpoint.Metadata, chunk...)
		} else {
			if s.writer == nil {
				s.writer = store.StageSnapshot(s.checkpoint)
			}
			if !s.writer.CanWrite() {
				return nil
			}
			if err := s.writer.WriteChunk(chunk, isLast); err != nil {
				return fmt.Errorf("write chunk %d: %w", s.writtenCount, err)
			}
		}
		s.queue[0], s.queue = nil, s.queue[1:]
		s.writtenCount++
	}
	return nil
}

// offerSnapshot passes the staged snapshot to Raft, which asks for installSnapshot unless the log
// already covers it.
func (r *Replica) offerSnapshot() {
	snapshot := r.incomingSnapshot
	r.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(getRaftID(snapshot.from)), To: new(getRaftID(r.self)), Term: &snapshot.id.term,
		Snapshot: newRaftSnapshot(position{snapshot.checkpoint.Term, snapshot.checkpoint.Index}),
	})
	r.processReady()
	r.abortIncomingSnapshot()
}

// installSnapshot replaces the store and then the log. After a crash between the two,
// recoverEntryLog resets the log.
func (r *Replica) installSnapshot() {
	checkpoint := r.incomingSnapshot.checkpoint
	r.incomingSnapshot.writer.Install()
	r.incomingSnapshot = nil
	if err := r.engine.Restore(checkpoint.Metadata); err != nil {
		panic(fmt.Sprintf("restore snapshot at index %d: %v", checkpoint.Index, err))
	}
	r.applied = position{term: checkpoint.Term, index: checkpoint.Index}
	r.log.reset(r.applied)
	r.writer.discardAbove(0)
	r.writer.isDirty = true
	r.clearReachedFloors()
	r.counters.SnapshotInstallCount++
	r.logger.Info("installed snapshot", "index", checkpoint.Index)
}

func (r *Replica) abortIncomingSnapshot() {
	if r.incomingSnapshot != nil && r.incomingSnapshot.writer != nil {
		r.incomingSnapshot.writer.Abort()
	}
	r.incomingSnapshot = nil
}
