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

// snapshotReceiver stages a leader's snapshot beside the store.
//
// Staging changes nothing that the replica has acknowledged, so a crash, a new term, a timeout or a
// corrupt chunk only discards the staged data, and the leader starts again.
//
// While the store installs the snapshot, the replica handles no message from a peer and no timer, as
// if it were paused, so Raft still needs the snapshot afterwards. It only tells the leader that it is alive.
type snapshotReceiver struct {
	*environment
	pacer  *catchUpPacer
	log    *entryLog
	store  rowstore.Store
	sender *peerSender
	// current is nil unless a transfer is in progress. Only a transfer with a higher ID replaces it.
	current *incomingSnapshot
}

// incomingSnapshot stages the chunks of an outgoingSnapshot.
type incomingSnapshot struct {
	id            snapshotID
	from          int
	checkpoint    rowstore.Checkpoint
	metadataBytes int
	// writer is nil until checkpoint.Metadata has all metadataBytes and a chunk of rows has arrived.
	writer rowstore.SnapshotWriter
	// writtenCount is the number of chunks written and acknowledged. The queue holds the next ones
	// while the disk is busy or the pacer pauses, and the sender's window bounds it.
	writtenCount uint64
	queue        [][]byte
	hasLastChunk bool
	// isInstalling is true from SnapshotWriter.BeginInstall on, and isInstalled once that has completed.
	isInstalling, isInstalled bool
	// lastChunkTime is that of any chunk received, and lastAckTime that of any acknowledgement sent.
	lastChunkTime, lastAckTime time.Duration
}

func (r *snapshotReceiver) handleChunk(from int, term uint64, reader *codec.Reader) {
	id, sequence := readSnapshotID(reader), reader.ReadUint()
	var isLast bool
	reader.ReadFlags(&isLast)
	data := reader.ReadRest()
	if reader.Finish() != nil || id.term != term {
		return
	}
	if current := r.current; sequence == 0 && (current == nil || current.id.term < id.term || current.id.number < id.number) {
		r.startSnapshot(from, id, data)
	}
	snapshot := r.current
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

func (r *snapshotReceiver) startSnapshot(from int, id snapshotID, data []byte) {
	reader := codec.NewReader(data)
	last, metadataBytes := readPosition(&reader), reader.ReadBounded(math.MaxInt)
	if reader.Finish() != nil {
		return
	}
	r.abortSnapshot()
	r.current = &incomingSnapshot{
		id: id, from: from, checkpoint: rowstore.Checkpoint{Index: last.index, Term: last.term}, metadataBytes: metadataBytes, writtenCount: 1,
	}
}

func (r *snapshotReceiver) acknowledgeChunks() {
	snapshot := r.current
	snapshot.lastAckTime = r.now
	buffer := snapshot.id.appendTo(r.sender.beginMessage(kindSnapshotAck, snapshot.from))
	r.sender.sendPayload(snapshot.from, codec.AppendUint(buffer, snapshot.writtenCount))
}

func (r *snapshotReceiver) isInstalling() bool { return r.current != nil && r.current.isInstalling }

// advanceSnapshot writes the queued chunks, and installs them unless the log already covers the snapshot.
// It then returns a MsgSnap, and the caller must call takeInstalled or abortSnapshot.
func (r *snapshotReceiver) advanceSnapshot(term, commitIndex uint64) (next time.Duration, staged *raftpb.Message) {
	snapshot := r.current
	switch {
	case snapshot == nil:
		return never, nil
	case snapshot.isInstalled:
		return never, r.newSnapshotMessage()
	case snapshot.isInstalling:
		if r.now-snapshot.lastAckTime >= r.options.HeartbeatInterval {
			r.acknowledgeChunks()
		}
		return snapshot.lastAckTime + r.options.HeartbeatInterval, nil
	}
	if snapshot.id.term != term || !snapshot.hasLastChunk && r.now-snapshot.lastChunkTime >= r.getSnapshotTimeout() {
		r.abortSnapshot()
		return never, nil
	}
	previousCount := snapshot.writtenCount
	if err := snapshot.writeQueuedChunks(r.store, r.pacer); err != nil {
		r.logger.Error("discarding snapshot", "index", snapshot.checkpoint.Index, "error", err)
		r.abortSnapshot()
		return never, nil
	}
	if snapshot.writtenCount > previousCount || r.now-snapshot.lastAckTime >= r.options.ElectionTimeout {
		r.acknowledgeChunks()
	}
	if snapshot.hasLastChunk && len(snapshot.queue) == 0 && snapshot.writer.IsStaged() {
		checkpoint := &snapshot.checkpoint
		if logTerm, err := r.log.Term(checkpoint.Index); checkpoint.Index <= commitIndex || err == nil && logTerm == checkpoint.Term {
			return never, r.newSnapshotMessage()
		}
		snapshot.isInstalling = true
		snapshot.writer.BeginInstall(func() { snapshot.isInstalled = true })
		return r.now, nil
	}
	next = snapshot.lastAckTime + r.options.ElectionTimeout
	if resumeTime := r.pacer.getResumeTime(); resumeTime > r.now {
		r.pacer.recordPause(resumeTime)
		next = min(next, resumeTime)
	}
	return next, nil
}

func (s *incomingSnapshot) writeQueuedChunks(store rowstore.Store, pacer *catchUpPacer) error {
	for len(s.queue) > 0 && pacer.getResumeTime() == pacer.now {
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
		pacer.recordBytes(len(chunk))
		s.queue[0], s.queue = nil, s.queue[1:]
		s.writtenCount++
	}
	return nil
}

func (r *snapshotReceiver) newSnapshotMessage() *raftpb.Message {
	snapshot := r.current
	return &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(getRaftID(snapshot.from)), To: new(getRaftID(r.self)), Term: &snapshot.id.term,
		Snapshot: newRaftSnapshot(position{snapshot.checkpoint.Term, snapshot.checkpoint.Index}),
	}
}

// takeInstalled ends the transfer whose snapshot Raft has accepted, and returns its checkpoint.
func (r *snapshotReceiver) takeInstalled() rowstore.Checkpoint {
	snapshot := r.current
	if r.current = nil; !snapshot.isInstalled {
		panic(fmt.Sprintf("Raft accepted the snapshot at index %d, which is not installed", snapshot.checkpoint.Index))
	}
	r.counters.SnapshotInstallCount++
	r.logger.Info("installed snapshot", "index", snapshot.checkpoint.Index)
	return snapshot.checkpoint
}

func (r *snapshotReceiver) abortSnapshot() {
	if snapshot := r.current; snapshot != nil && snapshot.writer != nil && !snapshot.isInstalling {
		snapshot.writer.Abort()
	}
	r.current = nil
}
