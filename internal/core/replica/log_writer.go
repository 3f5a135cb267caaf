package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxUnsyncedBytes and maxHeldMessages bound the memory of a replica whose disk has stalled.
	// At either limit it neither proposes nor accepts entries.
	maxUnsyncedBytes = 32 << 20
	maxHeldMessages  = 4096
	// stalledSyncLatency is the latency from which a disk counts as stalled.
	stalledSyncLatency = time.Second
	// syncLatencyLifetime is how long a measured latency, or a stall, describes a disk.
	syncLatencyLifetime = 5 * time.Second
)

type pendingSync struct {
	sequence  uint64
	lastIndex uint64
	startTime time.Duration
}

// heldMessage waits for the sync with the given sequence. It is a Raft message, or else an
// encoded handshake reply.
type heldMessage struct {
	sequence            uint64
	to                  int
	receiverIncarnation uint64
	message             *raftpb.Message
	reply               []byte
}

// logWriter tracks the syncs in progress and the messages that wait for them.
type logWriter struct {
	markerFile Marker
	marker     restartMarker
	// isDirty is true if the log or the state record has changes for which no sync has started.
	isDirty bool
	pending []pendingSync
	held    []heldMessage
	// joinSequence is the first write after startRaft. No Raft message precedes its sync.
	joinSequence uint64
	// floorSequence is the write in which the log last reached a floor.
	floorSequence  uint64
	syncedSequence uint64
	syncedIndex    uint64

	smoothedLatency time.Duration
	lastSyncTime    time.Duration
	// stallExpiry is the time until which a past stall is remembered.
	stallExpiry time.Duration
}

func (w *logWriter) isSynced() bool { return !w.isDirty && len(w.pending) == 0 }

func (w *logWriter) hasSyncedJoin() bool { return w.syncedSequence >= w.joinSequence }

// getPendingAge returns how long the oldest sync in progress has taken.
func (w *logWriter) getPendingAge(now time.Duration) time.Duration {
	if len(w.pending) == 0 {
		return 0
	}
	return now - w.pending[0].startTime
}

// getSyncLatency estimates the latency of the next sync.
func (w *logWriter) getSyncLatency(now time.Duration) time.Duration {
	latency := w.getPendingAge(now)
	if now < w.lastSyncTime+syncLatencyLifetime {
		latency = max(latency, w.smoothedLatency)
	}
	if now < w.stallExpiry {
		latency = max(latency, stalledSyncLatency)
	}
	return latency
}

func (w *logWriter) recordLatency(now time.Duration) {
	// The limit keeps a pause or a clock jump from distorting the average for long.
	latency := min(w.getPendingAge(now), stalledSyncLatency)
	w.smoothedLatency += (latency - w.smoothedLatency) / 8
	w.lastSyncTime = now
	if latency >= stalledSyncLatency {
		w.stallExpiry = now + syncLatencyLifetime
	}
}

// discardAbove records that the entries above index were replaced.
func (w *logWriter) discardAbove(index uint64) {
	w.syncedIndex = min(w.syncedIndex, index)
	for i := range w.pending {
		w.pending[i].lastIndex = min(w.pending[i].lastIndex, index)
	}
}

func (r *Replica) appendEntries(entries []*raftpb.Entry) {
	r.writer.discardAbove(entries[0].GetIndex() - 1)
	r.log.appendEntries(entries)
	r.writer.isDirty = true
	r.clearReachedFloors()
}

func (r *Replica) isLogBacklogged() bool {
	return len(r.writer.held) >= maxHeldMessages || r.log.countBytesAfter(r.writer.syncedIndex) >= maxUnsyncedBytes
}

// startSync ends the writes so far with a state record. A change of the commit index alone is not
// worth a write, and is saved with the next.
func (r *Replica) startSync() {
	if !r.writer.isDirty {
		return
	}
	r.writer.isDirty = false
	r.state.sequence++
	r.counters.SyncCount++
	r.writer.pending = append(r.writer.pending, pendingSync{r.state.sequence, r.log.getLastIndex(), r.now})
	r.buffer = r.state.appendTo(r.buffer[:0])
	r.log.file.SaveState(r.buffer)
	r.log.file.Sync(r.state.sequence)
}

// deliverAfterSync delivers message once all writes so far are durable.
func (r *Replica) deliverAfterSync(message *raftpb.Message) {
	to := getReplicaNumber(message.GetTo())
	r.holdUntilSynced(heldMessage{to: to, receiverIncarnation: r.state.incarnations[to].number, message: message})
}

func (r *Replica) holdUntilSynced(held heldMessage) {
	held.sequence = r.state.sequence
	if r.writer.isDirty {
		held.sequence++
	}
	switch {
	case r.writer.isSynced():
		r.release(held)
	case held.to == r.self || len(r.writer.held) < 2*maxHeldMessages:
		r.writer.held = append(r.writer.held, held)
	}
}

func (r *Replica) release(held heldMessage) {
	switch {
	case held.message == nil:
		r.send(held.to, held.reply)
	case held.receiverIncarnation == r.state.incarnations[held.to].number:
		r.deliver(held.message)
	}
}

// HandleSynced reports that Log.Sync has completed for sequence and all before it.
func (r *Replica) HandleSynced(now time.Duration, sequence uint64) {
	r.now = now
	writer := &r.writer
	writer.recordLatency(now)
	count := 0
	for ; count < len(writer.pending) && writer.pending[count].sequence <= sequence; count++ {
		writer.syncedIndex = writer.pending[count].lastIndex
	}
	writer.pending = slices.Delete(writer.pending, 0, count)
	writer.syncedSequence = sequence
	if r.raft != nil && writer.hasSyncedJoin() {
		// The marker precedes every acknowledgement of the write.
		r.storeMarker(restartMarker{r.state.incarnations[r.self], sequence, writer.marker.startCount})
	}
	for count = 0; count < len(writer.held) && writer.held[count].sequence <= sequence; count++ {
		r.release(writer.held[count])
	}
	writer.held = slices.Delete(writer.held, 0, count)
	r.drainRaft()
}

func (r *Replica) storeMarker(marker restartMarker) {
	r.writer.marker = marker
	r.buffer = marker.appendTo(r.buffer[:0])
	r.writer.markerFile.Store(r.buffer)
}
