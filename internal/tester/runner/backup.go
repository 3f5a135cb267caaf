package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

// backupTimeout is the time after the end of the streams by which a backup must be complete.
const backupTimeout = 2 * time.Minute

// runBackups takes a backup at each of BackupTimes, one at a time, and records them for the checker.
// Recording is expensive, so it waits for waitUntilAnswered to return.
func (r *run) runBackups(ctx context.Context, waitUntilAnswered func()) (err error) {
	if len(r.BackupTimes) == 0 || r.Generator.Index > 0 {
		return nil
	}
	parentDirectory, err := os.MkdirTemp(r.Temporary.ParentDirectory, "puckett-backups-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(parentDirectory)) }()
	getDirectory := func(index int) string { return fmt.Sprintf("%s/%d", parentDirectory, index) }
	invocationTimes := make([]time.Duration, len(r.BackupTimes))
	for index, startTime := range r.BackupTimes {
		if err := retry.Sleep(ctx, startTime-r.clock.getElapsed()); err != nil {
			return err
		}
		if invocationTimes[index], err = r.createBackup(ctx, getDirectory(index)); err != nil {
			return fmt.Errorf("backup at %v: %w", startTime, err)
		}
	}
	waitUntilAnswered()
	for index, invoked := range invocationTimes {
		opened, err := backup.Open(ctx, backup.Location{Path: getDirectory(index)})
		if err == nil {
			err = r.recordBackup(ctx, opened, history.Backup{Invoked: invoked})
		}
		if err != nil {
			return fmt.Errorf("read the backup taken at %v: %w", r.BackupTimes[index], err)
		}
	}
	return nil
}

// createBackup restarts the backup for as long as faults interrupt it. It returns the start of the last attempt.
func (r *run) createBackup(ctx context.Context, directory string) (time.Duration, error) {
	ctx, cancel := context.WithDeadline(ctx, r.clock.origin.Add(r.plan.GetDuration()+backupTimeout))
	defer cancel()
	attemptCount, attemptTime := 1, r.clock.getElapsed()
	options := backup.Options{MaxAttemptCount: math.MaxInt, OnRestart: func(cause error) {
		r.logger.Printf("backup attempt %d, from %.1f s, failed: %v", attemptCount, attemptTime.Seconds(), cause)
		attemptCount, attemptTime = attemptCount+1, r.clock.getElapsed()
	}}
	manifest, err := backup.Create(ctx, r.supervisor.GetConfig(), backup.Location{Path: directory}, options)
	if err != nil {
		return 0, err
	}
	totals := manifest.GetTotals()
	r.logger.Printf("backed up %d rows and %d outcomes in attempt %d, from %.1f s to %.1f s",
		totals.RowCount, totals.OutcomeCount, attemptCount, attemptTime.Seconds(), r.clock.getElapsed().Seconds())
	return attemptTime, nil
}

func (r *run) recordBackup(ctx context.Context, opened *backup.Backup, recorded history.Backup) (err error) {
	defer opened.Close()
	replay, err := opened.OpenReplay(ctx, len(opened.Manifest.Shards), r.Temporary.ParentDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, replay.Close()) }()
	timestamp, isRecorded := opened.Point.Timestamp, r.newKeyFilter()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for shard := range opened.Manifest.Shards {
		recorder := r.history.NewRecorder()
		group.Go(func() error {
			return replay.VisitShard(ctx, keyspace.ShardID(shard), func(stored wire.StoredRow) error {
				if !strings.HasPrefix(stored.Key, keyspace.OutcomePrefix) && !isRecorded(stored.Key) {
					return nil
				}
				return recorder.RecordStoredBackupRow(timestamp, stored)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if recorded.Timestamp = timestamp; r.hasOutcomeRetention {
		recorded.MinIDTime = opened.State.MinIDTime
	}
	r.history.AddBackup(recorded)
	return nil
}
