package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/kv"
)

const (
	backupTask = "run the continuous backup"
	// backupRetryInterval separates the attempts of a host to take over the backup.
	backupRetryInterval = 2 * time.Second
	// backupStallTimeout is the time without a row or a restore point after which a host that cannot reach the catalog
	// gives up the backup, for that time again. It is then probably cut off from the cluster, but not from the object storage.
	backupStallTimeout = 15 * time.Second
	// The pause after full copies that the feed has not outlasted grows from minBackupPause by backupPauseFactor, up to the copy interval.
	minBackupPause, backupPauseFactor = time.Minute, 4
)

var (
	errBackupSettingsChanged = errors.New("the settings of the backup have changed")
	errBackupHostIsolated    = errors.New("this host reaches neither the shards nor the catalog")
)

// BackupStatus describes the continuous backup on the agent that writes it.
type BackupStatus struct {
	Location string `json:"location"`
	FeedName string `json:"feed_name"`
	// LastPoint is the start of the last durable restore point. It is zero without one.
	LastPoint time.Time `json:"last_restore_point,omitzero"`
	// CopiedRowCount counts the rows that this agent has added to the full copy in progress, or to its last one.
	CopiedRowCount int `json:"copied_row_count"`
	// progressTime is that of the last row or restore point.
	progressTime time.Time
}

// backupState has the status of the backup, which is zero unless this agent writes it.
type backupState struct {
	mutex  sync.Mutex
	status BackupStatus
}

func (s *backupState) updateStatus(change func(*BackupStatus)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.status)
}

// getStatus returns nil unless this agent writes the backup.
func (s *backupState) getStatus() *BackupStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.status.Location == "" {
		return nil
	}
	return new(s.status)
}

// runBackup tries to write the backup while this host has a replica of the catalog. The lock in the object storage
// elects one of those hosts, so the backup needs no catalog, and moves once its host stops renewing that lock.
func (a *agent) runBackup(ctx context.Context) {
	var pause backupPause
	for delay := time.Duration(0); retry.Sleep(ctx, delay) == nil; {
		delay = backupRetryInterval
		current := a.current.Load()
		if current == nil || current.Settings.Backup.Location == "" || !current.hasCatalogReplica() {
			a.problems.recordResult(backupTask, nil)
			continue
		}
		switch err := a.writeBackup(ctx, current); {
		case errors.Is(err, objectstore.ErrLocked), errors.Is(err, errBackupSettingsChanged), ctx.Err() != nil:
			a.problems.recordResult(backupTask, nil)
		case errors.Is(err, kv.ErrFeedExpired):
			pause = pause.getNext(time.Now(), cmp.Or(current.Settings.Backup.CopyInterval, backup.DefaultCopyInterval))
			a.pauseBackup(ctx, current.Settings.Backup, pause.end)
		case errors.Is(err, errBackupHostIsolated):
			delay = backupStallTimeout
			fallthrough
		default:
			a.problems.recordResult(backupTask, err)
		}
	}
}

// backupPause follows full copies that no restore point continues, and that therefore cannot be pruned.
type backupPause struct {
	duration time.Duration
	end      time.Time
}

// getNext returns the pause that begins at now. It is the shortest one if p has ended more than copyInterval ago.
func (p backupPause) getNext(now time.Time, copyInterval time.Duration) backupPause {
	duration := backupPauseFactor * p.duration
	if now.Sub(p.end) > copyInterval {
		duration = minBackupPause
	}
	duration = min(duration, max(copyInterval, minBackupPause))
	return backupPause{duration: duration, end: now.Add(duration)}
}

// pauseBackup returns at end, or once settings have changed, or another agent has stored a restore point or died as the writer.
func (a *agent) pauseBackup(ctx context.Context, settings catalog.BackupSettings, end time.Time) {
	start := time.Now()
	a.problems.recordResult(backupTask, fmt.Errorf("its feed has expired during a full copy; raise backup_max_bytes, or wait for the next attempt at %s", backup.FormatTime(end)))
	defer a.problems.recordResult(backupTask, nil)
	var writerID catalog.HostID
	for time.Now().Before(end) && retry.Sleep(ctx, backupRetryInterval) == nil {
		current := a.current.Load()
		if current.Settings.Backup != settings {
			return
		}
		for index, status := range a.peers.queryStatuses(ctx, current.Document) {
			switch hostID := current.Hosts[index].ID; {
			case status == nil && hostID == writerID:
				a.Logger.Info("ending the pause, because the writer of the continuous backup does not answer", "host", current.Hosts[index].Address)
				return
			case status != nil && status.Backup != nil && status.Backup.LastPoint.After(start):
				return
			case status != nil && status.Backup != nil:
				writerID = hostID
			case hostID == writerID:
				// That agent has paused too, or repeats its attempt.
				writerID = ""
			}
		}
	}
}

func (v *view) hasCatalogReplica() bool {
	return slices.ContainsFunc((catalog.ReplicaID{Group: catalog.CatalogGroup}).ListShardReplicas(), func(id catalog.ReplicaID) bool {
		return v.GetReplica(id).Instance.HostID == v.host.ID
	})
}

func readBackupLocation(settings catalog.BackupSettings) (location backup.Location, err error) {
	if location.Path = settings.Location; settings.KeyFile != catalog.NoEncryption {
		location.Key, err = backup.ReadKey(settings.KeyFile)
	}
	return location, err
}

func (a *agent) getClientCredentials() (options pki.ClientOptions) {
	if a.files.IsSecure() {
		options.GetNodeCertificate = a.credentials.DialTLS.GetClientCertificate
	}
	return options
}

// writeBackup runs until an error.
func (a *agent) writeBackup(ctx context.Context, current *view) error {
	settings := current.Settings.Backup
	location, err := readBackupLocation(settings)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { cancel(a.watchBackup(ctx, settings)) })
	err = backup.Follow(ctx, current.configs[catalog.DataGroup], location, a.newFollowOptions(settings))
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	cancel(nil)
	watcher.Wait()
	if status := a.backup.getStatus(); status != nil {
		a.Logger.Info("stopped the continuous backup; the cluster retains its changes until it resumes, or until its feed is deleted", "feed", status.FeedName, "cause", err)
	}
	a.backup.updateStatus(func(status *BackupStatus) { *status = BackupStatus{} })
	return err
}

func (a *agent) newFollowOptions(settings catalog.BackupSettings) backup.FollowOptions {
	recordProgress := func(change func(*BackupStatus)) {
		a.backup.updateStatus(func(status *BackupStatus) {
			change(status)
			status.progressTime = time.Now()
		})
	}
	recordDelay := func(cause error) {
		if status := a.backup.getStatus(); status != nil && time.Since(status.progressTime) > backupStallTimeout {
			a.problems.recordResult(backupTask, cause)
		}
	}
	return backup.FollowOptions{
		Options: backup.Options{
			Credentials: a.getClientCredentials(), DelegatePart: (&partDispatcher{agent: a}).delegatePart, OnRestart: recordDelay,
			OnProgress: func(rowCount int) { recordProgress(func(status *BackupStatus) { status.CopiedRowCount += rowCount }) },
		},
		MaxBytes: settings.MaxBytes, CopyInterval: settings.CopyInterval, KeepTime: settings.KeepTime, DefersVerification: true, OnRetry: recordDelay,
		OnStart: func(feedName string) {
			a.Logger.Info("writing the continuous backup", "location", settings.Location, "feed", feedName)
			recordProgress(func(status *BackupStatus) { status.Location, status.FeedName = settings.Location, feedName })
		},
		OnNewCopy: func(reason string) {
			a.Logger.Info("taking a new full copy", "reason", reason)
			recordProgress(func(status *BackupStatus) { status.CopiedRowCount = 0 })
		},
		OnFileChange: func(cause error) {
			a.problems.recordResult(backupTask, cause)
			a.backup.updateStatus(func(status *BackupStatus) { status.LastPoint = time.Time{} })
		},
		OnRestorePoint: func(point backup.RestorePoint) {
			if time.Since(point.Start) < backupStallTimeout {
				a.problems.recordResult(backupTask, nil)
			}
			recordProgress(func(status *BackupStatus) { status.LastPoint = point.Start })
		},
	}
}

// watchBackup returns the reason to stop a backup with settings.
func (a *agent) watchBackup(ctx context.Context, settings catalog.BackupSettings) error {
	for retry.Sleep(ctx, refreshInterval) == nil {
		if a.current.Load().Settings.Backup != settings {
			return errBackupSettingsChanged
		}
		if status := a.backup.getStatus(); status != nil && time.Since(status.progressTime) > backupStallTimeout {
			loadContext, cancel := context.WithTimeout(ctx, storeTimeout)
			_, err := a.Load(loadContext)
			if cancel(); err != nil {
				return fmt.Errorf("%w: %w", errBackupHostIsolated, err)
			}
		}
	}
	return context.Cause(ctx)
}
