package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// snapshotRetentionFactor multiplies Options.RetainedLogBytes while a follower receives a snapshot
// and the entries after it, so that it does not need another one when it has finished.
const snapshotRetentionFactor = 8

type checkpointSchedule struct {
	// deadline is never while no applied entry is waiting for a checkpoint to begin.
	deadline time.Duration
	// logBytes is the size of the log at which the checkpoint begins before deadline.
	logBytes    int
	isRequested bool
}

// RequestCheckpoint asks for a checkpoint of the applied entries, which shortens the next start.
func (r *Replica) RequestCheckpoint() { r.checkpoint.isRequested = true }

// IsCheckpointed reports whether the checkpoint of RequestCheckpoint is durable.
func (r *Replica) IsCheckpointed() bool {
	return !r.checkpoint.isRequested && !r.store.IsCheckpointing()
}

func (r *Replica) advanceCheckpoint() (next time.Duration) {
	checkpointIndex := r.store.GetCheckpoint().Index
	r.trimLog(checkpointIndex)
	schedule := &r.checkpoint
	if r.store.IsCheckpointing() {
		return never
	}
	if r.applied.index == checkpointIndex {
		*schedule = checkpointSchedule{deadline: never}
		return never
	}
	if schedule.deadline == never {
		// Random limits keep the replicas that share a disk from writing at the same time.
		fraction := (1 + 2*r.random.Float64()) / 3
		schedule.deadline = r.now + time.Duration(fraction*float64(r.options.CheckpointInterval))
		schedule.logBytes = int(fraction * float64(r.options.CheckpointLogBytes))
	}
	appliedBytes := r.log.countBytesAfter(checkpointIndex) - r.log.countBytesAfter(r.applied.index)
	if schedule.isRequested || r.now >= schedule.deadline || appliedBytes >= schedule.logBytes || r.store.NeedsCheckpoint() {
		*schedule = checkpointSchedule{deadline: never}
		r.store.BeginCheckpoint(rowstore.Checkpoint{Index: r.applied.index, Term: r.applied.term, Metadata: r.engine.EncodeMetadata()})
	}
	return schedule.deadline
}

// trimLog releases the memory and the disk space of the entries that no replica needs, and of the
// oldest ones beyond the limits.
func (r *Replica) trimLog(checkpointIndex uint64) {
	log, syncedIndex := &r.log, r.writer.syncedIndex
	log.evict(min(r.retainIndex, r.applied.index, syncedIndex))
	if log.countBytesAfter(log.evictedIndex) > r.options.CachedLogBytes {
		log.evict(min(log.findIndexWithin(r.options.CachedLogBytes), syncedIndex))
	}
	if checkpointIndex <= log.baseIndex {
		return
	}
	retainedBytes := r.options.RetainedLogBytes
	if r.leadership != nil && r.leadership.hasFollowerCatchingUp() {
		retainedBytes *= snapshotRetentionFactor
	}
	unneededIndex := max(r.retainIndex, log.findIndexWithin(log.countBytesAfter(checkpointIndex)+retainedBytes))
	log.truncate(min(unneededIndex, checkpointIndex, syncedIndex))
}
