package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// The defaults of FollowOptions.
const (
	DefaultCopyInterval = 24 * time.Hour
	DefaultKeepTime     = 7 * 24 * time.Hour
)

// A log that exceeds both minRotationBytes and its full copy causes another copy, which bounds the time of a restore.
const minRotationBytes = 2 << 30

// fullCopy is the manifest of the backup set with number.
type fullCopy struct {
	*Manifest
	number int
}

// openLastBackupSet refuses a directory that is neither empty nor a continuous backup of the cluster.
func (f *follower) openLastBackupSet() error {
	backupSets, err := listBackupSets(f.directory)
	if err != nil {
		return err
	}
	var headDamage error
	if len(backupSets) > 0 {
		f.backupSet = backupSets[len(backupSets)-1]
		if f.head, headDamage = readHead(f.backupSet.directory); errors.Is(headDamage, ErrDamaged) {
			f.head = recoverHead(backupSets, f.head.FeedName)
		} else if headDamage != nil {
			return headDamage
		}
	}
	switch {
	case headDamage != nil && f.head.ClusterID == "":
		return fmt.Errorf("%w, and no other file names the backup's cluster; use a new directory", headDamage)
	case f.head.FeedName == "":
		return f.startBackup()
	case f.head.ClusterID != f.cluster.ClusterID.String():
		return fmt.Errorf("%s is a backup of cluster %s, not of cluster %s; use a new directory", f.directory, f.head.ClusterID, f.cluster.ClusterID)
	}
	// Nothing may be written before this, because the volume may be full.
	if err := f.pruneBackupSets(); err != nil {
		return err
	}
	switch {
	case headDamage != nil:
		return f.startBackupSet("", headDamage.Error())
	case f.head.Cursor == "" && !f.backupSet.hasManifest():
		return f.openLog()
	case f.head.Cursor == "":
		return f.startBackupSet("", "the last one has no restore point")
	}
	return f.resumeLog(slices.DeleteFunc(backupSets, (*backupSet).isUnused))
}

// resumeLog continues the log of the last of backupSets, unless its new restore points could not be restored whole.
func (f *follower) resumeLog(backupSets []*backupSet) error {
	opened, err := openLastState(f.directory, backupSets)
	switch {
	case errors.Is(err, ErrDamaged), errors.Is(err, errCopyPruned):
		return f.startBackupSet("", err.Error())
	case err != nil:
		return err
	case !opened.HasClusterState():
		return f.startBackupSet("", "the last one has an earlier format")
	}
	copied := opened.chain[0]
	if f.backupSet.hasManifest() || f.backupSet.hasOwnPoint(opened.Point.End) {
		copied = f.backupSet
	}
	manifest, err := copied.loadCopy()
	if err != nil {
		return f.startBackupSet("", err.Error())
	}
	f.lastCopy.Store(&fullCopy{Manifest: manifest, number: copied.number})
	return f.openLog()
}

// startBackup stores the feed's name before the feed exists.
func (f *follower) startBackup() error {
	names, err := fileutil.ListEntries(f.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		// A crash may have left a part of the first head.
		if !strings.HasPrefix(name, headName) {
			return fmt.Errorf("directory %s contains %q, expected an empty directory or a continuous backup", f.directory, name)
		}
	}
	f.head = head{ClusterID: f.cluster.ClusterID.String(), FeedName: generateFeedName()}
	return f.createBackupSet(0)
}

// startBackupSet continues the log at cursor in a new backup set. With an empty cursor, it continues at that backup set's full copy.
func (f *follower) startBackupSet(cursor, reason string) error {
	if f.OnNewCopy != nil {
		f.OnNewCopy(reason)
	}
	f.head = head{ClusterID: f.head.ClusterID, FeedName: f.head.FeedName, RecoveryEpochs: f.head.RecoveryEpochs, Cursor: cursor}
	return f.createBackupSet(f.backupSet.number + 1)
}

func (f *follower) createBackupSet(number int) error {
	f.backupSet = newBackupSet(f.directory, number)
	directory := f.backupSet.directory
	if err := cmp.Or(os.MkdirAll(directory, directoryMode), writeHead(directory, f.head), fileutil.SyncDirectory(filepath.Join(directory, ".."))); err != nil {
		return err
	}
	return f.openLog()
}

// openLog discards what an earlier process has not made durable.
func (f *follower) openLog() (err error) {
	_ = f.file.Close() // The previous log is absent or synced.
	if f.file, err = os.OpenFile(filepath.Join(f.backupSet.directory, changeLogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode); err != nil {
		return err
	}
	return f.file.Truncate(f.head.ByteCount)
}

// rotateIfDue requires that the whole log is durable.
func (f *follower) rotateIfDue() error {
	var reason string
	switch last := f.lastCopy.Load(); {
	case last.number < f.backupSet.number:
		return nil
	case f.head.ByteCount > max(minRotationBytes, last.GetTotals().ByteCount):
		reason = fmt.Sprintf("the changes since the last one have %d MiB", f.head.ByteCount>>20)
	case time.Since(last.CompletedAt) >= cmp.Or(f.CopyInterval, DefaultCopyInterval):
		reason = "the last one is from " + last.CreatedAt.Format(time.RFC3339)
	default:
		return nil
	}
	if err := f.startBackupSet(f.head.Cursor, reason); err != nil {
		return err
	}
	f.uncopied <- f.backupSet
	return nil
}

// takeFullCopies also deletes the obsolete backup sets once their readers have ended.
func (f *follower) takeFullCopies(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pruneRetryInterval):
			f.obsolete, err = deleteBackupSets(f.obsolete)
		case g := <-f.uncopied:
			err = f.takeFullCopy(ctx, g)
		}
	}
	return err
}

// takeFullCopy repeats each copy but the backup's first for as long as faults interrupt it.
func (f *follower) takeFullCopy(ctx context.Context, g *backupSet) error {
	if err := f.pruneBackupSets(); err != nil {
		return err
	}
	options := f.Options
	if g.number > 0 {
		options.MaxAttemptCount, options.OnProgress = math.MaxInt, nil
	}
	c := newCreation(f.copyLoop, f.cluster, g.directory, options)
	if err := c.writeFiles(ctx); err != nil {
		// A partial copy is of no use, and may have filled the volume.
		return errors.Join(err, g.deleteCopy())
	}
	f.lastCopy.Store(&fullCopy{Manifest: &c.manifest, number: g.number})
	return nil
}
