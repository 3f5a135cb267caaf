package backup

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// maxOpenAttemptCount exceeds the number of heads that an earlier writer can store before it detects the loss of its lock.
const maxOpenAttemptCount = 5

// openLastBackupSet refuses a location that is neither empty nor a continuous backup of the cluster. It starts again
// if an earlier writer has resumed from a pause, and replaced the head since it was read.
func (f *follower) openLastBackupSet(ctx context.Context) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := f.runOpenAttempt(ctx); !errors.Is(err, errFileChanged) || attemptCount == maxOpenAttemptCount {
			return err
		}
	}
}

func (f *follower) runOpenAttempt(ctx context.Context) error {
	f.required.versions = nil
	headDamage, err := f.loadLastHead(ctx)
	switch {
	case err != nil:
		return err
	case headDamage != nil && f.head.ClusterID == "":
		return fmt.Errorf("%w, and no other file names the backup's cluster; use a new location", headDamage)
	case f.head.FeedName == "":
		return f.startBackup(ctx)
	case f.head.ClusterID != f.cluster.ClusterID.String():
		return f.newForeignClusterError(f.head.ClusterID, f.cluster.ClusterID)
	}
	// Nothing may be written to a volume before this, because it may be full. The pruning reads a whole backup set,
	// so that of a bucket runs beside the new restore points.
	if f.isPruningDue = objectstore.IsRemote(f.Path); !f.isPruningDue {
		if err := f.pruneBackupSets(ctx); err != nil {
			return err
		}
	}
	if err := f.completeLink(ctx); err != nil {
		return err
	}
	switch {
	case headDamage != nil:
		return f.startBackupSet(ctx, "", headDamage.Error())
	case f.head.Cursor == "" && !f.backupSet.hasManifest() && !f.head.IsClosed:
		return f.takeOverLog(ctx)
	case f.head.Cursor == "":
		return f.startBackupSet(ctx, "", "the last one has no restore point")
	}
	return f.resumeLog(ctx)
}

// loadLastHead sets backupSet and head, which is zero if the location has no continuous backup.
func (f *follower) loadLastHead(ctx context.Context) (headDamage, err error) {
	f.head = storedHead{}
	err = f.inspectBackupSets(ctx, func(backupSets []*backupSet) error {
		if backupSets = omitUnused(backupSets); len(backupSets) == 0 {
			return nil
		}
		f.backupSet = backupSets[len(backupSets)-1]
		f.backupSet.hasManifest() // The caller needs the result after the inspection.
		if f.head, headDamage = f.backupSet.loadHead(); !errors.Is(headDamage, ErrDamaged) {
			return headDamage
		}
		f.head.head = f.recoverHead(backupSets, f.head.FeedName)
		return nil
	})
	return headDamage, err
}

// resumeLog continues the last log, unless its new restore points could not be restored whole.
func (f *follower) resumeLog(ctx context.Context) error {
	var defect error
	inspected := *f.archive
	inspected.skipsVerification, f.isVerificationDue = f.DefersVerification, f.DefersVerification
	err := inspected.inspectBackupSets(ctx, func(backupSets []*backupSet) (err error) {
		defect, err = f.verifyLastState(ctx, omitUnused(backupSets))
		return err
	})
	switch {
	case err != nil:
		return err
	case defect != nil:
		return f.startBackupSet(ctx, "", defect.Error())
	case f.head.IsClosed && f.lastCopy.Load().number < f.backupSet.number:
		return f.startBackupSet(ctx, "", "the last one is incomplete")
	case f.head.IsClosed:
		return f.startBackupSet(ctx, f.head.Cursor, "the last command was interrupted before it")
	}
	return f.takeOverLog(ctx)
}

// verifyLastState sets lastCopy and required, unless it returns the defect that prevents a continuation of the log.
func (f *follower) verifyLastState(ctx context.Context, backupSets []*backupSet) (defect, err error) {
	setNumbers := map[int]bool{}
	for _, g := range backupSets {
		setNumbers[g.number] = true
	}
	// The listing precedes the verification, so that a change between them is detected later.
	versions, err := f.listVersions(ctx, setNumbers)
	if err != nil {
		return nil, err
	}
	copied, defect, err := f.findLastCopy(backupSets)
	if defect != nil || err != nil {
		return defect, err
	}
	f.lastCopy.Store(copied)
	last := backupSets[len(backupSets)-1]
	for name, version := range versions {
		number, _ := parseSetDirectory(path.Dir(name))
		if base := path.Base(name); isLogName(base) || isCopyName(base) && number == copied.number || base == headName && number < last.number {
			f.required.addObject(name, version)
		}
	}
	f.required.removeSetsBefore(copied.number)
	return nil, nil
}

// findLastCopy returns the full copy that the next restore point needs, or the defect that prevents a continuation of the log.
func (a *archive) findLastCopy(backupSets []*backupSet) (_ *fullCopy, defect, err error) {
	opened, err := a.openLastState(backupSets)
	switch {
	case errors.Is(err, ErrDamaged), errors.Is(err, errCopyPruned):
		return nil, err, nil
	case err != nil:
		return nil, nil, err
	case !opened.HasClusterState():
		return nil, errors.New("the last one has an earlier format"), nil
	}
	copied, last := opened.chain[0], backupSets[len(backupSets)-1]
	if last.hasManifest() || last.hasOwnPoint(opened.Point.End) {
		copied = last
	}
	manifest, defect := copied.loadCopy()
	return &fullCopy{Manifest: manifest, number: copied.number}, defect, nil
}

// startBackup stores the feed's name before the feed exists.
func (f *follower) startBackup(ctx context.Context) error {
	if err := f.checkIsEmpty(ctx, "an empty location or a continuous backup"); err != nil {
		return err
	}
	return f.createBackupSet(ctx, 0, head{ClusterID: f.cluster.ClusterID.String(), FeedName: f.descriptor.getFeedName()})
}

// takeOverLog fences the earlier writer of the last log, and deletes the segments that the log does not need.
func (f *follower) takeOverLog(ctx context.Context) error {
	if err := f.saveDescriptors(ctx, f.backupSet.number); err != nil {
		return err
	}
	next := f.head.head
	next.addWriter(generateWriterID(), next.ByteCount)
	if err := f.replaceHead(ctx, next); err != nil {
		return err
	}
	entries, err := f.listDirectory(ctx, f.backupSet.directory)
	if err != nil {
		return err
	}
	isNeeded := map[string]bool{}
	for _, s := range selectSegments(parseSegments(entries), &f.head.head, 0) {
		isNeeded[s.getName()] = true
	}
	return f.tolerateOutage(f.deleteSelected(ctx, f.backupSet.directory, func(name string) bool {
		base := trimPartialSuffix(name)
		isUnneeded := isLogName(base) && !isNeeded[name] || base == headName && base != name
		if isUnneeded {
			f.required.removeObjects([]string{f.backupSet.getObjectName(name)})
		}
		return isUnneeded
	}))
}

// saveDescriptors writes the descriptors of the backup and of the backup set with number, unless they are intact.
func (f *follower) saveDescriptors(ctx context.Context, number int) error {
	for _, number := range []int{0, number} {
		version, err := f.saveDescriptor(ctx, number)
		if err != nil {
			return err
		}
		f.required.addObject(path.Join(getSetDirectory(number), descriptorName), version)
	}
	return nil
}

// closeLog marks the head of the last log as closed, and returns it. It returns nil for a damaged head, whose version no writer has.
func (f *follower) closeLog(ctx context.Context) (*storedHead, error) {
	// An interrupted write of this follower may have replaced the head.
	current, err := f.backupSet.readHead(ctx)
	switch {
	case errors.Is(err, ErrDamaged) || err == nil && current.version == objectstore.Absent:
		return nil, nil
	case err != nil:
		return nil, err
	case current.getLastWriterID() != f.head.getLastWriterID():
		return nil, fmt.Errorf("%w: %s has another writer", errFileChanged, f.getPath(f.backupSet.getObjectName(headName)))
	}
	current.IsClosed = true
	closed, err := f.backupSet.writeHead(ctx, current.head, current)
	return &closed, err
}
