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

// stateTransferReceiver stages a leader's state transfer beside the store.
//
// Staging changes nothing that the replica has acknowledged, so a crash, a new term, a timeout or a
// corrupt chunk only discards the staged data, and the leader starts again.
//
// While the store installs the state transfer, the replica handles no message from a peer and no timer, as
// if it were paused, so Raft still needs the state transfer afterwards. It only tells the leader that it is alive.
type stateTransferReceiver struct {
	*environment
	pacer  *catchUpPacer
	log    *entryLog
	writer *logWriter
	store  rowstore.Store
	sender *peerSender
	// current is nil unless a transfer is in progress. Only a transfer with a higher ID replaces it.
	current *incomingStateTransfer
}

// incomingStateTransfer stages the chunks of an outgoingStateTransfer.
type incomingStateTransfer struct {
	id            streamID
	from          int
	checkpoint    rowstore.Checkpoint
	metadataBytes int
	// writer is nil until checkpoint.Metadata has all metadataBytes and a chunk of rows has arrived.
	writer rowstore.StateTransferWriter
	// writtenCount is the number of chunks written and acknowledged. The queue holds the next ones
	// while the disk is busy or the pacer pauses, and the sender's window bounds it.
	writtenCount  uint64
	queue         [][]byte
	hasLastChunk  bool
	receivedBytes int
	// isInstalling is true from StateTransferWriter.BeginInstall on, and isInstalled once that has completed.
	isInstalling, isInstalled bool
	// lastChunkTime is that of any chunk received, and lastAckTime that of any acknowledgement sent.
	lastChunkTime, lastAckTime time.Duration
}

func (r *stateTransferReceiver) handleChunk(from int, term uint64, reader *codec.Reader) {
	received, err := decodeChunk(reader)
	if err != nil || received.id.term != term {
		return
	}
	if received.sequence == 0 && (r.current == nil || r.current.id.isBefore(received.id)) {
		r.startStateTransfer(from, received.id, received.data)
	}
	stream := r.current
	if stream == nil || stream.id != received.id {
		return
	}
	stream.lastChunkTime = r.now
	if received.sequence == stream.writtenCount+uint64(len(stream.queue)) && !stream.hasLastChunk {
		stream.queue, stream.hasLastChunk = append(stream.queue, bytes.Clone(received.data)), received.isLast
		stream.receivedBytes += len(received.data)
	} else {
		r.acknowledgeChunks()
	}
}

func (r *stateTransferReceiver) startStateTransfer(from int, id streamID, data []byte) {
	reader := codec.NewReader(data)
	last, metadataBytes := readPosition(&reader), reader.ReadBounded(math.MaxInt)
	if reader.Finish() != nil {
		return
	}
	r.abortStateTransfer()
	r.current = &incomingStateTransfer{
		id: id, from: from, checkpoint: rowstore.Checkpoint{Index: last.index, Term: last.term}, metadataBytes: metadataBytes, writtenCount: 1,
	}
}

func (r *stateTransferReceiver) acknowledgeChunks() {
	stream := r.current
	stream.lastAckTime = r.now
	r.sender.sendStreamAck(stream.from, kindStateTransferAck, stream.id, stream.writtenCount)
}

func (r *stateTransferReceiver) isInstalling() bool {
	return r.current != nil && r.current.isInstalling
}

// advanceStateTransfer writes the queued chunks, and installs them unless the log already covers the state transfer.
// It then returns a MsgSnap, and the caller must call takeInstalled or abortStateTransfer.
func (r *stateTransferReceiver) advanceStateTransfer(term, commitIndex uint64) (next time.Duration, staged *raftpb.Message) {
	stream := r.current
	switch {
	case stream == nil:
		return never, nil
	case stream.isInstalled:
		return never, r.newSnapshotMessage()
	case stream.isInstalling:
		if r.now-stream.lastAckTime >= r.options.HeartbeatInterval {
			r.acknowledgeChunks()
		}
		return stream.lastAckTime + r.options.HeartbeatInterval, nil
	}
	if stream.id.term != term || !stream.hasLastChunk && r.now-stream.lastChunkTime >= r.getStateTransferTimeout() {
		r.abortStateTransfer()
		return never, nil
	}
	previousCount := stream.writtenCount
	if err := stream.writeQueuedChunks(r.store, r.pacer); err != nil {
		r.logger.Error("discarding state transfer", "index", stream.checkpoint.Index, "error", err)
		r.abortStateTransfer()
		return never, nil
	}
	if stream.writtenCount > previousCount || r.now-stream.lastAckTime >= r.options.ElectionTimeout {
		r.acknowledgeChunks()
	}
	if stream.hasLastChunk && len(stream.queue) == 0 && stream.writer.IsStaged() {
		checkpoint := &stream.checkpoint
		if logTerm, err := r.log.Term(checkpoint.Index); checkpoint.Index <= commitIndex || err == nil && logTerm == checkpoint.Term {
			return never, r.newSnapshotMessage()
		}
		// After a crash, only this record tells the installed checkpoint from an abandoned one.
		r.writer.announceCopySource(stream.from)
		if !r.writer.announceLogBase(position{term: checkpoint.Term, index: checkpoint.Index}) {
			return stream.lastAckTime + r.options.ElectionTimeout, nil
		}
		stream.isInstalling = true
		stream.writer.BeginInstall(func() { stream.isInstalled = true })
		return r.now, nil
	}
	next = stream.lastAckTime + r.options.ElectionTimeout
	if resumeTime := r.pacer.getResumeTime(); resumeTime > r.now {
		r.pacer.recordPause(resumeTime)
		next = min(next, resumeTime)
	}
	return next, nil
}

func (s *incomingStateTransfer) writeQueuedChunks(store rowstore.Store, pacer *catchUpPacer) error {
	for len(s.queue) > 0 && pacer.getResumeTime() == pacer.now {
		chunk, isLast := s.queue[0], s.hasLastChunk && len(s.queue) == 1
		if len(s.checkpoint.Metadata) < s.metadataBytes {
			s.checkpoint.Metadata = append(s.checkpoint.Metadata, chunk...)
		} else {
			if s.writer == nil {
				s.writer = store.StageStateTransfer(s.checkpoint)
			}
			if !s.writer.CanWrite() {
				return nil
			}
			if err := s.writer.WriteChunk(chunk, isLast); err != nil {
				return fmt.Errorf("write chunk %d: %w", s.writtenCount, err)
			}
		}
		pacer.recordTransferBytes(len(chunk))
		s.queue[0], s.queue = nil, s.queue[1:]
		s.writtenCount++
	}
	return nil
}

func (r *stateTransferReceiver) newSnapshotMessage() *raftpb.Message {
	stream := r.current
	return &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(getRaftID(stream.from)), To: new(getRaftID(r.self)), Term: &stream.id.term,
		Snapshot: newRaftSnapshot(position{stream.checkpoint.Term, stream.checkpoint.Index}),
	}
}

// takeInstalled ends the transfer whose state transfer Raft has accepted, and returns its checkpoint.
func (r *stateTransferReceiver) takeInstalled() rowstore.Checkpoint {
	stream := r.current
	if r.current = nil; !stream.isInstalled {
		panic(fmt.Sprintf("Raft accepted the state transfer at index %d, which is not installed", stream.checkpoint.Index))
	}
	r.counters.StateTransferInstallCount++
	r.logger.Info("installed state transfer", "index", stream.checkpoint.Index)
	return stream.checkpoint
}

func (r *stateTransferReceiver) abortStateTransfer() {
	if stream := r.current; stream != nil && stream.writer != nil && !stream.isInstalling {
		stream.writer.Abort()
	}
	r.current = nil
}
