package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// DefaultCheckpointInterval is the default of Options.CheckpointInterval.
const DefaultCheckpointInterval = 5 * time.Minute

// stateTransferRetentionFactor multiplies Options.RetainedLogBytes while a follower receives a state transfer
// and the entries after it, so that it does not need another one when it has finished.
const stateTransferRetentionFactor = 8

// minEntryDiskBytes is the block to which the log pads each write. Unless the replica lags, a write has one entry.
const minEntryDiskBytes = 4096

// checkpointer schedules the store's checkpoints, and truncates the log behind them. It never
// truncates beyond a durable checkpoint, so the two together hold every entry after a crash.
type checkpointer struct {
	*environment
	log    *entryLog
	store  rowstore.Store
	engine Engine
	// deadline is never while no applied entry is waiting for a checkpoint to begin.
	deadline time.Duration
	// logBytes is the size of the log at which the checkpoint begins before deadline.
	logBytes    int
	isRequested bool
}

// advanceCheckpoint is for a replica in term, whose log is synced up to syncedIndex.
func (c *checkpointer) advanceCheckpoint(applied position, term, syncedIndex uint64) (next time.Duration) {
	checkpointIndex := c.store.GetCheckpoint().Index
	// The synced log may still have replaced entries of a later recovery epoch, beside which the checkpoint would look abandoned.
	isAheadOfLog := applied.index > max(syncedIndex, checkpointIndex) && format.GetRecoveryEpoch(applied.term) < format.GetRecoveryEpoch(term)
	if c.store.IsCheckpointing() || isAheadOfLog && !mutation.IsActive("checkpoint-precedes-replaced-log") {
		return never
	}
	if applied.index == checkpointIndex {
		c.deadline, c.isRequested = never, false
		return never
	}
	if c.deadline == never {
		// Random limits keep the replicas that share a disk from writing at the same time.
		fraction := (1 + 2*c.random.Float64()) / 3
		c.deadline = c.now + time.Duration(fraction*float64(c.options.CheckpointInterval))
		c.logBytes = int(fraction * float64(c.options.CheckpointLogBytes))
	}
	appliedBytes := max(c.log.countBytesAfter(checkpointIndex)-c.log.countBytesAfter(applied.index), int(applied.index-checkpointIndex)*minEntryDiskBytes)
	if c.isRequested || c.now >= c.deadline || appliedBytes >= c.logBytes || c.store.NeedsCheckpoint() {
		c.deadline, c.isRequested = never, false
		c.store.BeginCheckpoint(rowstore.Checkpoint{Index: applied.index, Term: applied.term, Metadata: c.engine.EncodeMetadata()})
	}
	return c.deadline
}

// logRetention says which entries are still needed.
type logRetention struct {
	retainIndex, appliedIndex, syncedIndex uint64
	isFollowerCatchingUp                   bool
	// isServing keeps the unapplied entries in memory. A leader has few, and its clients would wait for a read of them.
	isServing bool
	// stateTransferBytes is the size so far of a state transfer on which a follower depends.
	stateTransferBytes int
	// catchUpIndex is the index above which the entries are exempt from Options.MaxRetainedLogAge.
	catchUpIndex uint64
}

// trimLog releases the memory and the disk space of the entries that no replica needs, and of the
// oldest ones beyond the limits.
func (c *checkpointer) trimLog(retention logRetention) {
	log, checkpointIndex := c.log, c.store.GetCheckpoint().Index
	log.evictEntries(min(retention.retainIndex, retention.appliedIndex, retention.syncedIndex))
	if log.countBytesAfter(log.evictedIndex) > c.options.CachedLogBytes {
		index := min(log.findIndexWithin(c.options.CachedLogBytes), retention.syncedIndex)
		if retention.isServing {
			index = min(index, retention.appliedIndex)
		}
		log.evictEntries(index)
	}
	if checkpointIndex <= log.baseIndex {
		return
	}
	retainedBytes := c.options.RetainedLogBytes
	if retention.isFollowerCatchingUp {
		// The entries during a state transfer grow with its size, so with a fixed limit a large one would repeat indefinitely.
		retainedBytes = max(stateTransferRetentionFactor*retainedBytes, retention.stateTransferBytes)
	}
	unneededIndex := max(retention.retainIndex, log.findIndexWithin(log.countBytesAfter(checkpointIndex)+retainedBytes))
	if maxEntryCount := uint64(retainedBytes / minEntryDiskBytes); !retention.isFollowerCatchingUp && checkpointIndex > maxEntryCount {
		// findIndexWithin does not count the padding of small entries.
		unneededIndex = max(unneededIndex, checkpointIndex-maxEntryCount)
	}
	// An age limit above catchUpIndex would repeat indefinitely any state transfer that outlasts it.
	if maxAge := c.options.MaxRetainedLogAge; maxAge > 0 {
		unneededIndex = max(unneededIndex, min(log.findIndexAppendedBy(c.now-maxAge), retention.catchUpIndex))
	}
	log.truncatePrefix(min(unneededIndex, checkpointIndex, retention.syncedIndex))
}
