package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// Backup sets are deleted oldest first. A reader protects all of them by a pin on the descriptor of the backup, or one by a pin
// on its own. Only objects directly in a set's directory, and with the names below, are ever deleted, so another backup may be nested.

const (
	pruneRetryInterval = time.Second
	// prunedMarkName is an empty object, which needs no free block.
	prunedMarkName = "pruned"
	// partialSuffix and a number follow the name of an object whose write to a directory was interrupted.
	partialSuffix = ".partial-"
)

var partNamePattern = regexp.MustCompile(`^(shard-\d+(-[0-9a-f]{16}-\d+)?\.rows\.zst|(feeds|cut-changes)(-[0-9a-f]{16}-\d+)?\.log)$`)

func trimPartialSuffix(name string) string {
	name, _, _ = strings.Cut(name, partialSuffix)
	return name
}

func isCopyName(name string) bool { return name == manifestName || partNamePattern.MatchString(name) }

// isPartialCopyName also accepts what only an incomplete copy has.
func isPartialCopyName(name string) bool {
	name = trimPartialSuffix(name)
	return isCopyName(name) || name == progressName
}

func isLogName(name string) bool {
	_, isSegment := parseSegment(name)
	return isSegment || name == singleLogName
}

// pruneBackupSets deletes the backup sets that no restore point of the last KeepTime needs. It needs no free space.
func (f *follower) pruneBackupSets(ctx context.Context) error {
	f.isPruningDue = false
	err := f.inspectBackupSets(ctx, func(backupSets []*backupSet) error {
		f.obsolete = findObsoleteBackupSets(backupSets, time.Now(), cmp.Or(f.KeepTime, DefaultKeepTime))
		return nil
	})
	if err != nil {
		f.obsolete = nil
		return err
	}
	return f.deleteObsoleteSets(ctx)
}

// findObsoleteBackupSets returns those before the last one that can restore a state at least keepTime old from its own full copy.
// A failed read makes none obsolete, because it may be temporary.
func findObsoleteBackupSets(backupSets []*backupSet, now time.Time, keepTime time.Duration) []*backupSet {
	firstUsed := slices.IndexFunc(backupSets, func(g *backupSet) bool {
		durable, err := g.loadHead()
		return err != nil || durable.version != objectstore.Absent || g.number > 0 || g.hasManifest() || g.hasPrunedMark()
	})
	used := backupSets[max(firstUsed, 0):]
	// Nothing precedes the first one, so it needs no verification.
	for index := len(used) - 1; index > 0; index-- {
		if used[index].hasStateUpTo(now.Add(-keepTime)) {
			return used[:index]
		}
	}
	return nil
}

// hasStateUpTo reports whether g alone can restore a state up to until: a restore point, or its full copy if its closed log has none.
func (g *backupSet) hasStateUpTo(until time.Time) bool {
	if manifest, err := g.loadManifest(); err != nil || manifest.CompletedAt.After(until) || g.isUnused() {
		return false
	}
	if _, err := g.loadCopy(); err != nil {
		return false
	}
	durable, err := g.loadHead()
	return g.hasOwnPoint(until) || err == nil && durable.IsClosed && durable.ByteCount == 0 && !g.needsLog()
}

// deleteObsoleteSets stops at a backup set that a reader has pinned, or whose deletion the object storage refuses.
func (f *follower) deleteObsoleteSets(ctx context.Context) error {
	for ; len(f.obsolete) > 0; f.obsolete = f.obsolete[1:] {
		if err := f.obsolete[0].deleteUnlessPinned(ctx); errors.Is(err, objectstore.ErrPinned) {
			return nil
		} else if err != nil {
			return f.tolerateOutage(fmt.Errorf("prune the backup: %w", err))
		}
	}
	return nil
}

// tolerateOutage reports and discards an objectstore.ErrUnavailable of work that no restore point needs.
func (f *follower) tolerateOutage(err error) error {
	if !errors.Is(err, objectstore.ErrUnavailable) {
		return err
	}
	f.reportRetry(err)
	return nil
}

func (g *backupSet) deleteUnlessPinned(ctx context.Context) error {
	for _, name := range slices.Compact([]string{descriptorName, g.getObjectName(descriptorName)}) {
		release, err := g.store.ExcludePins(ctx, name)
		if err != nil {
			return err
		}
		defer release()
	}
	return g.deleteObjects(ctx)
}

// deleteObjects marks the backup set first, and removes the mark last, so that a crash leaves nothing that looks like damage.
func (g *backupSet) deleteObjects(ctx context.Context) error {
	if err := g.confirmLock(ctx); err != nil {
		return err
	}
	writeMark := func() error {
		_, err := g.store.Put(ctx, g.getObjectName(prunedMarkName), nil, objectstore.AnyVersion)
		return err
	}
	err := writeMark()
	if err != nil && !errors.Is(err, objectstore.ErrUnavailable) {
		// Some file systems refuse even an empty file when they are full.
		err = cmp.Or(g.deleteCopy(ctx), writeMark())
	}
	if err != nil {
		return err
	}
	err = g.deleteSelected(ctx, g.directory, func(name string) bool {
		name = trimPartialSuffix(name)
		return isPartialCopyName(name) || isLogName(name) || name == headName || name == descriptorName && g.number > 0
	})
	if err != nil {
		return err
	}
	return g.store.Delete(ctx, g.getObjectName(prunedMarkName))
}

// deleteManifest precedes the deletion of a part, whose absence would otherwise look like damage.
func (g *backupSet) deleteManifest(ctx context.Context) error {
	return g.deleteSelected(ctx, g.directory, func(name string) bool { return name == manifestName })
}

func (g *backupSet) deleteCopy(ctx context.Context) error {
	if err := g.deleteManifest(ctx); err != nil {
		return err
	}
	return g.deleteSelected(ctx, g.directory, isPartialCopyName)
}
