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
)

// deriveErasure sets the options that remove deleted data from the files. See journal/erasure.md.
func (t *Tuning) deriveErasure() {
	step := t.Txn.ErasureTime / erasureStepCount
	if step == 0 {
		return
	}
	t.Storage.RewriteInterval, t.Log.MaxSegmentAge = step, step
	t.Replica.CheckpointInterval = min(cmp.Or(t.Replica.CheckpointInterval, replica.DefaultCheckpointInterval), step)
}
