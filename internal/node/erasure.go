package node

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

const (
	minErasureTime = 3 * time.Second
	// erasureStepCount divides txn.Options.ErasureTime. A deletion takes one step to reach a checkpoint, one to
	// leave the tables and two to leave the manifests. Two more allow for the duration of a rewrite.
	// The log needs three: one to leave the current segment, one for the next checkpoint, and one to remove files.
	erasureStepCount = 6
	// retainedLogStepCount is how long the log keeps an entry for an absent replica, in parallel with the step for
	// the checkpoint. A restart resets the age of the entries, and the log then still needs at most erasureStepCount.
	retainedLogStepCount = 2
)

// deriveErasure sets the options that remove deleted data from the files. See journal/erasure.md.
func (t *Tuning) deriveErasure() {
	step := t.Txn.ErasureTime / erasureStepCount
	if step == 0 {
		return
	}
	t.Storage.RewriteInterval, t.Log.MaxSegmentAge, t.Replica.MaxRetainedLogAge = step, step, retainedLogStepCount*step
	t.Replica.CheckpointInterval = min(cmp.Or(t.Replica.CheckpointInterval, replica.DefaultCheckpointInterval), step)
}
