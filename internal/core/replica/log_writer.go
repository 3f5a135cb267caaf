package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// maxUnsyncedBytes and maxDeferredMessages bound the memory of a replica whose disk has stalled.
	// At either limit it neither proposes nor accepts entries.
	maxUnsyncedBytes    = 32 << 20
	maxDeferredMessages = 4096
	// stalledSyncLatency is the latency from which a disk counts as stalled.
	stalledSyncLatency = time.Second
	// syncLatencyLifetime is how long a measured latency, or a stall, describes a disk.
	syncLatencyLifetime = 5 * time.Second
	// iterationsPerSync is the number of event-loop delays within the measured time of a sync: one to
	// submit and one to poll, for it and for the write in flight before it.
	iterationsPerSync = 4
)

type pendingSync struct {
	sequence  uint64
	lastIndex uint64
	progress  progress
	exclusion exclusionState
	startTime time.Duration
}

// deferredMessage waits for the sync with the given sequence. It is a Raft message, or else a
// payload of the given kind: a whole handshake reply, or the body of a message with a header.
type deferredMessage struct {
	sequence            uint64
	to                  int
	receiverIncarnation uint64
	message             *raftpb.Message
	kind                wire.Kind
	payload             []byte
}

// logWriter writes entries and state records, and keeps the messages that wait for their sync.
//
// A crash keeps a prefix of the writes, and every write ends with a state record. So a recovered
// state record never describes entries that the recovered log lacks.
type logWriter struct {
	*environment
	state *durableState
	log   *entryLog
	// recoveredCommitIndex is that of the state record which the start found.
	recoveredCommitIndex uint64
	// buffer is scratch space for encoding.
	buffer []byte

	markerFile Marker
	marker     restartMarker
	// isDirty is true if the log or the state record has changes for which no sync has started.
	isDirty bool
	// pending and deferred are in order of sequence, and above syncedSequence.
	pending  []pendingSync
	deferred []deferredMessage
	// joinSequence is the first write after startRaft. No Raft message precedes its sync.
	joinSequence uint64
	// minLogPositionSequence is the write in which the log last reached a minimum log position.
	minLogPositionSequence uint64
	// minGenerationSequence and nextLogBaseSequence are the writes that last changed those fields of state.
	minGenerationSequence, nextLogBaseSequence uint64
	syncedSequence                             uint64
	syncedIndex                                uint64
	// syncedProgress and syncedExclusion are those of the write with syncedSequence, or zero before the first.
	syncedProgress  progress
	syncedExclusion exclusionState

	smoothedLatency time.Duration
	lastSyncTime    time.Duration
	// stallExpiry is the time until which a past stall counts.
	stallExpiry time.Duration
}

func (w *logWriter) isSynced() bool { return !w.isDirty && len(w.pending) == 0 }

func (w *logWriter) hasSyncedJoin() bool { return w.syncedSequence >= w.joinSequence }

// getPendingAge returns how long the oldest sync in progress has taken.
func (w *logWriter) getPendingAge() time.Duration {
	if len(w.pending) == 0 {
		return 0
	}
	return w.now - w.pending[0].startTime
}

// getPendingDiskTime returns the part of getPendingAge that the scheduling delay cannot explain. Every busy
// process has a normal peak, which would conceal a slow disk.
func (w *logWriter) getPendingDiskTime() time.Duration {
	return max(w.getPendingAge()-iterationsPerSync*max(w.delay.peak-health.NormalSchedulingDelay, w.delay.lastSample), 0)
}

// getSyncLatency estimates the disk's part of the latency of the next sync.
func (w *logWriter) getSyncLatency() time.Duration {
	latency := w.getPendingDiskTime()
	if w.now < w.lastSyncTime+syncLatencyLifetime {
		latency = max(latency, w.smoothedLatency)
	}
	if w.now < w.stallExpiry {
		latency = max(latency, stalledSyncLatency)
	}
	return latency
}

func (w *logWriter) recordLatency() {
	// The limit keeps a pause or a clock jump from distorting the average for long.
	latency := min(w.getPendingDiskTime(), stalledSyncLatency)
	w.smoothedLatency += (latency - w.smoothedLatency) / 8
	w.lastSyncTime = w.now
	if latency >= stalledSyncLatency {
		w.stallExpiry = w.now + syncLatencyLifetime
	}
}

// discardAbove records that the entries above index were replaced.
func (w *logWriter) discardAbove(index uint64) {
	w.syncedIndex = min(w.syncedIndex, index)
	for i := range w.pending {
		w.pending[i].lastIndex = min(w.pending[i].lastIndex, index)
	}
}

func (w *logWriter) appendEntries(entries []*raftpb.Entry) {
	w.discardAbove(entries[0].GetIndex() - 1)
	w.log.appendEntries(w.now, entries)
	w.isDirty = true
}

// announceLogBase reports whether a synced state record names base, which the store may then install.
func (w *logWriter) announceLogBase(base position) (isSynced bool) {
	if w.state.nextLogBase != base {
		w.state.nextLogBase, w.isDirty, w.nextLogBaseSequence = base, true, w.state.sequence+1
	}
	return w.syncedSequence >= w.nextLogBaseSequence || mutation.IsActive("install-before-its-record")
}

// resetLog discards all entries, and continues the log after base, which must be the store's checkpoint.
func (w *logWriter) resetLog(base position) {
	w.log.discardEntries(base)
	w.discardAbove(0)
	w.state.logBase, w.state.nextLogBase, w.state.hasLogBase, w.isDirty = base, base, true, true
	// The record of base precedes the next entry.
	w.startSync()
}

// beginJoin makes the next write the one that the first Raft message waits for.
func (w *logWriter) beginJoin() { w.isDirty, w.joinSequence = true, w.state.sequence+1 }

func (w *logWriter) isBacklogged() bool {
	return len(w.deferred) >= maxDeferredMessages || w.log.countBytesAfter(w.syncedIndex) >= maxUnsyncedBytes
}

// startSync ends the writes so far with a state record. A change of the commit index alone causes
// no write, and is saved with the next.
func (w *logWriter) startSync() {
	if !w.isDirty {
		return
	}
	w.isDirty = false
	w.state.sequence++
	w.counters.SyncCount++
	w.state.progress[w.self] = computeProgress(w.state, w.log.getLastPosition())
	w.pending = append(w.pending, pendingSync{w.state.sequence, w.log.getLastIndex(), w.state.progress[w.self], w.state.exclusion, w.now})
	saved := *w.state
	if w.log.hasGap && !mutation.IsActive("save-abandoned-commit-index") {
		// The index of an abandoned checkpoint must not commit the file's entries, which a start with the current store recovers.
		saved.commit = min(saved.commit, w.recoveredCommitIndex)
	}
	if !w.formats.active.Supports(format.FeatureWitnessedProgress) {
		saved.packFormerProgress(w.getPeers())
	}
	w.buffer = saved.appendTo(w.buffer[:0])
	w.log.file.SaveState(w.buffer)
	w.log.file.Sync(w.state.sequence)
}

// deferUntilSynced returns false if all writes so far are durable, and the caller must send the
// message itself. A full queue drops the messages for peers.
func (w *logWriter) deferUntilSynced(deferred deferredMessage) (isDeferred bool) {
	if w.isSynced() || mutation.IsActive("acknowledge-before-sync") && deferred.message.GetType() == raftpb.MsgAppResp {
		return false
	}
	deferred.sequence = w.state.sequence
	if w.isDirty {
		deferred.sequence++
	}
	if deferred.to == w.self || len(w.deferred) < 2*maxDeferredMessages {
		w.deferred = append(w.deferred, deferred)
	}
	return true
}

func (w *logWriter) completeSync(sequence uint64) {
	w.recordLatency()
	count := 0
	for ; count < len(w.pending) && w.pending[count].sequence <= sequence; count++ {
		synced := &w.pending[count]
		w.syncedIndex, w.syncedProgress, w.syncedExclusion = synced.lastIndex, synced.progress, synced.exclusion
	}
	w.pending = slices.Delete(w.pending, 0, count)
	w.syncedSequence = sequence
}

func (w *logWriter) releaseSyncedMessages(releaseMessage func(deferredMessage)) {
	count := 0
	for ; count < len(w.deferred) && w.deferred[count].sequence <= w.syncedSequence; count++ {
		releaseMessage(w.deferred[count])
	}
	w.deferred = slices.Delete(w.deferred, 0, count)
}

func (w *logWriter) storeMarker(marker restartMarker) {
	w.marker = marker
	w.buffer = marker.appendTo(w.buffer[:0])
	w.markerFile.Store(w.buffer)
}
