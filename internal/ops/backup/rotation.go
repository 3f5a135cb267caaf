package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"
)

// The defaults of FollowOptions.
const (
	DefaultCopyInterval = 24 * time.Hour
	DefaultKeepTime     = 7 * 24 * time.Hour
)

// A log that exceeds both minRotationBytes and its full copy causes another copy, which bounds the time of a restore.
const minRotationBytes = 2 << 30

// fullVolumeCopyDelay separates the attempts at a full copy that does not fit on the volume.
const fullVolumeCopyDelay = time.Hour

// fullCopy is the manifest of the backup set with number.
type fullCopy struct {
	*Manifest
	number int
}

// startBackupSet continues the log at cursor in a new backup set. With an empty cursor, it continues at that backup set's full copy.
func (f *follower) startBackupSet(ctx context.Context, cursor, reason string) error {
	closed, err := f.closeLog(ctx)
	if err != nil {
		return err
	}
	if f.OnNewCopy != nil {
		f.OnNewCopy(reason)
	}
	previous, first := f.backupSet, head{ClusterID: f.head.ClusterID, FeedName: f.head.FeedName, RecoveryEpochs: f.head.RecoveryEpochs, Cursor: cursor}
	if err := f.createBackupSet(ctx, previous.number+1, first); err != nil {
		return err
	}
	if closed != nil {
		if err := f.linkSuccessor(ctx, previous, *closed); err != nil {
			return err
		}
	}
	if cursor == "" {
		f.isVerificationDue = false
		f.required.removeSetsBefore(f.backupSet.number)
	}
	return nil
}

// linkSuccessor records in closed, the head of previous, that the next backup set exists.
func (f *follower) linkSuccessor(ctx context.Context, previous *backupSet, closed storedHead) error {
	closed.HasSuccessor = true
	linked, err := previous.writeHead(ctx, closed.head, closed)
	if err == nil {
		f.required.addObject(previous.getObjectName(headName), linked.version)
	}
	return err
}

// completeLink writes the link to the last backup set, if a crash has interrupted startBackupSet before it.
func (f *follower) completeLink(ctx context.Context) error {
	if f.backupSet.number == 0 {
		return nil
	}
	previous := f.newBackupSet(f.backupSet.number - 1)
	durable, err := previous.readHead(ctx)
	switch {
	case errors.Is(err, ErrDamaged):
		return nil
	case err != nil || !durable.IsClosed || durable.HasSuccessor:
		return err
	}
	return f.linkSuccessor(ctx, previous, durable)
}

func (f *follower) createBackupSet(ctx context.Context, number int, first head) error {
	if err := f.saveDescriptors(ctx, number); err != nil {
		return err
	}
	g := f.newBackupSet(number)
	first.addWriter(generateWriterID(), 0)
	stored, err := g.writeHead(ctx, first, storedHead{})
	if err == nil {
		f.backupSet, f.head = g, stored
	}
	return err
}

// findRotationReason returns an empty string unless a log of logBytes should end, and a new full copy begin.
func (f *follower) findRotationReason(logBytes int64) string {
	switch last := f.lastCopy.Load(); {
	case last.number < f.backupSet.number:
	case logBytes > max(minRotationBytes, last.GetTotals().ByteCount):
		return fmt.Sprintf("the changes since the last one have %d MiB", logBytes>>20)
	case time.Since(last.CompletedAt) >= cmp.Or(f.CopyInterval, DefaultCopyInterval):
		return "the last one is from " + last.CreatedAt.Format(time.RFC3339)
	}
	return ""
}

// takeFullCopies also deletes the obsolete backup sets once their readers have ended.
func (f *follower) takeFullCopies(ctx context.Context) (err error) {
	if err = f.runDeferredVerification(ctx); err == nil && f.isPruningDue {
		err = f.pruneBackupSets(ctx)
	}
	for err == nil {
		uncopied := f.uncopied
		if time.Now().Before(f.nextCopyTime) {
			uncopied = nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pruneRetryInterval):
			err = f.deleteObsoleteSets(ctx)
		case g := <-uncopied:
			err = f.takeFullCopy(ctx, g)
		}
	}
	return err
}

// isCopyFillingVolume reports whether err is a lack of space, in any write, beside a full copy that the log does not need.
func (f *follower) isCopyFillingVolume(err error) bool {
	isFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	return isFull && f.head.Cursor != "" && f.lastCopy.Load().number < f.backupSet.number && !time.Now().Before(f.nextCopyTime)
}

// postponeFullCopy frees the space of the copy in progress, so that restore points continue with the previous one.
func (f *follower) postponeFullCopy(ctx context.Context, cause error) error {
	f.nextCopyTime = time.Now().Add(fullVolumeCopyDelay)
	f.reportRetry(fmt.Errorf("the volume has no space for a new full copy, which is postponed by %v; add space or shorten --keep: %w", fullVolumeCopyDelay, cause))
	if err := f.backupSet.deleteCopy(ctx); err != nil {
		return err
	}
	return f.takeOverLog(ctx)
}

// takeFullCopy repeats each copy but the backup's first for as long as faults interrupt it.
func (f *follower) takeFullCopy(ctx context.Context, g *backupSet) error {
	if err := f.pruneBackupSets(ctx); err != nil {
		return err
	}
	options := f.Options
	if g.number > 0 {
		options.MaxAttemptCount = math.MaxInt
	}
	c := newCreation(f.copyLoop, f.cluster, g, options)
	progress, err := f.loadProgress(ctx, g)
	if err != nil {
		return err
	}
	c.adoptProgress(progress)
	if err := c.writeCopy(ctx); err != nil && ctx.Err() == nil && !isRepeatable(err) {
		// The partial copy may have filled the volume.
		return errors.Join(err, runCleanup(ctx, g.deleteCopy))
	} else if err != nil {
		return err
	}
	for name, version := range c.stored.cloneVersions() {
		f.required.addObject(name, version)
	}
	f.required.removeSetsBefore(g.number)
	f.lastCopy.Store(&fullCopy{Manifest: &c.manifest, number: g.number})
	return nil
}
