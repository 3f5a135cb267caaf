package node

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/move"
)

const (
	maxDirectoryErasureInterval = time.Minute
	minErasureTime              = 3 * time.Second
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

// eraseDirectoriesPeriodically calls EraseUnusedDirectories until ctx ends.
func (n *node) eraseDirectoriesPeriodically(ctx context.Context) {
	interval := min(n.tuning.Txn.ErasureTime/erasureStepCount, maxDirectoryErasureInterval)
	if interval == 0 {
		return
	}
	for delay := rand.N(interval); retry.Sleep(ctx, delay) == nil; delay = interval {
		eraseInBackground(ctx, n.configured.Reload(), n.Logger)
	}
}

// eraseInBackground is EraseUnusedDirectories for a node. It does nothing without erasure_time, and logs its errors.
func eraseInBackground(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger) {
	if tuning, err := ParseTuning(cluster.Tuning, nil); err != nil || tuning.Txn.ErasureTime == 0 {
		return
	}
	if err := EraseUnusedDirectories(ctx, cluster, logger); err != nil {
		logger.Warn("cannot erase an unused data directory", "error", err)
	}
}

// EraseUnusedDirectories is move.EraseUnusedDirectories for this machine.
func EraseUnusedDirectories(ctx context.Context, cluster *clusterfile.Config, logger *slog.Logger) error {
	return move.EraseUnusedDirectories(ctx, cluster, newMachine(cluster), logger)
}
