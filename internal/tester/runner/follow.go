package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
)

// maxRestorePointAge is the longest gap that `restore --until` accepts, according to docs/backup.md.
const maxRestorePointAge = 3 * time.Second

// maxGapAfterFault is how long after its end a fault explains a gap between restore points. It is the limit of promise 3.
const maxGapAfterFault = 10 * time.Second

// lagMeter measures the highest age of a continuous backup's last durable restore point.
type lagMeter struct {
	mutex     sync.Mutex
	lastStart time.Time
	maxLag    time.Duration
}

func (m *lagMeter) recordPoint(point backup.RestorePoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.lastStart.IsZero() {
		m.maxLag = max(m.maxLag, time.Since(m.lastStart))
	}
	m.lastStart = point.Start
}

// waitForPoint returns once a restore point after the present is durable.
func (m *lagMeter) waitForPoint(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	start := time.Now()
	return retry.RunUntilSuccess(ctx, feedRetryDelay, func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.lastStart.Before(start) {
			return errors.New("the continuous backup has no new restore point")
		}
		return nil
	})
}

// runWithContinuousBackup calls action while a continuous backup runs, and then records its restore points at RestoreTimes.
func (r *run) runWithContinuousBackup(ctx context.Context, action func(context.Context) error) (err error) {
	if !r.FollowsBackup && len(r.RestoreTimes) == 0 {
		return action(ctx)
	}
	directory, err := os.MkdirTemp(r.Temporary.ParentDirectory, "puckett-backups-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := r.followBackup(ctx, directory, action); err != nil {
		return err
	}
	for _, restoreTime := range r.RestoreTimes {
		if err := r.recordRestorePoint(ctx, directory, restoreTime); err != nil {
			return fmt.Errorf("read the continuous backup: %w", err)
		}
	}
	return nil
}

// recordRestorePoint records the point that `restore --until` selects for restoreTime. Both of its bounds are
// on the run's clock. The start time that the backup claims can only tighten the lower one.
func (r *run) recordRestorePoint(ctx context.Context, directory string, restoreTime time.Duration) error {
	until, minStartTime := r.clock.origin.Add(restoreTime), restoreTime-maxRestorePointAge
	opened, err := backup.OpenAt(ctx, backup.Location{Path: directory}, until)
	if err != nil {
		if errors.Is(err, backup.ErrGap) && r.canFaultExplainGap(restoreTime) {
			r.addNote(fmt.Sprintf("a restore at %v is refused, so the preceding restore point is checked: %v", restoreTime, err))
		} else {
			r.refusedRestores = append(r.refusedRestores, fmt.Sprintf("a restore at %v is refused, and no fault explains that: %v", restoreTime, err))
		}
		// The point before a gap has no promised age.
		minStartTime = math.MinInt64
		if opened, err = backup.OpenBefore(ctx, backup.Location{Path: directory}, until); err != nil {
			return err
		}
	}
	return r.recordBackup(ctx, opened, history.Backup{Invoked: max(minStartTime, opened.Point.Start.Sub(r.clock.origin)), RestoreTime: &restoreTime})
}

// canFaultExplainGap also counts a fault shortly after restoreTime, because a gap begins at the last point before its fault.
func (r *run) canFaultExplainGap(restoreTime time.Duration) bool {
	return r.HasExternalFaults || slices.ContainsFunc(r.history.Metadata.Faults, func(fault history.Fault) bool {
		return fault.Start-maxRestorePointAge <= restoreTime && restoreTime <= fault.End+maxGapAfterFault
	})
}

func (r *run) followBackup(ctx context.Context, directory string, action func(context.Context) error) error {
	var meter lagMeter
	var feedName string
	options := backup.FollowOptions{Options: backup.Options{MaxAttemptCount: math.MaxInt}, OnRestorePoint: meter.recordPoint, OnStart: func(name string) { feedName = name }}
	group, groupContext := errgroup.WithContext(ctx)
	following, stopFollowing := context.WithCancel(groupContext)
	group.Go(func() error {
		if err := backup.Follow(following, r.supervisor.GetConfig(), backup.Location{Path: directory}, options); following.Err() == nil {
			return fmt.Errorf("continuous backup: %w", err)
		}
		return nil
	})
	group.Go(func() error {
		defer stopFollowing()
		if err := meter.waitForPoint(groupContext); err != nil {
			return err
		}
		if err := action(groupContext); err != nil {
			return err
		}
		// The last answer can precede the scheduled end of the streams, which is a valid restore time.
		if err := retry.Sleep(groupContext, r.plan.GetDuration()-r.clock.getElapsed()); err != nil {
			return err
		}
		return meter.waitForPoint(groupContext)
	})
	err := group.Wait()
	r.report.MaxBackupLagMS = report.ToMilliseconds(meter.maxLag)
	if feedName != "" {
		err = errors.Join(err, r.bulkClient.DeleteFeed(context.WithoutCancel(ctx), feedName))
	}
	return err
}
