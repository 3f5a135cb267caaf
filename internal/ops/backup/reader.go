package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Backup is one state of a backup. The checksums of all that it needs have been verified.
// Follow deletes none of its files until it is closed.
type Backup struct {
	// Manifest describes the full copy from which a restore starts.
	Manifest *Manifest
	// Point is what Restore and OpenReplay produce: a restore point, or else the full copy, which has no End.
	Point RestorePoint
	State ClusterState

	// chain has the backup set of the full copy, and the later ones up to that of Point.
	chain []*backupSet
	// logs has the intact extent of each log in chain. It is empty if Point is the full copy.
	logs []head
	// mayLackLog is the result of MayLackLog.
	mayLackLog bool
	// sortBytes replaces defaultSortBytes in tests.
	sortBytes int
	unpin     func()
}

// Close lets Follow prune the backup again.
func (b *Backup) Close() { b.unpin() }

// openPinned opens the state that selectState returns.
func openPinned(ctx context.Context, location Location, selectState func(*archive, []*backupSet) (*Backup, error)) (opened *Backup, _ error) {
	a, unpin, err := openForReading(ctx, location)
	if err != nil {
		return nil, err
	}
	err = a.inspectBackupSets(ctx, func(backupSets []*backupSet) (err error) {
		opened, err = selectState(a, omitUnused(backupSets))
		return err
	})
	if err != nil {
		unpin()
		return nil, err
	}
	opened.unpin = sync.OnceFunc(unpin)
	return opened, nil
}

// Open returns the last state of the backup at location, which Follow may be extending. It fails
// if that state is damaged, although OpenAt may still return an earlier one.
func Open(ctx context.Context, location Location) (*Backup, error) {
	return openPinned(ctx, location, func(a *archive, backupSets []*backupSet) (*Backup, error) {
		opened, err := a.openLastState(backupSets)
		if errors.Is(err, ErrDamaged) || errors.Is(err, errCopyPruned) {
			err = fmt.Errorf("%w%s", err, verifyBackupSets(backupSets).describeLastIntactState())
		}
		return opened, err
	})
}

// openLastState opens the last restore point or the last full copy, whichever has the higher timestamp.
func (a *archive) openLastState(backupSets []*backupSet) (*Backup, error) {
	for index, g := range slices.Backward(backupSets) {
		switch log := g.loadLog(); {
		case log.damage != nil:
			return nil, log.damage
		case len(log.points) > 0:
			point := &log.points[len(log.points)-1]
			if newer := findNewerCopy(backupSets[:index+1], point); newer != nil {
				return openCopy(newer)
			}
			return openPoint(backupSets[:index+1], point)
		case g.hasManifest() && !g.needsLog():
			return openCopy(g)
		}
	}
	if slices.ContainsFunc(backupSets, (*backupSet).needsLog) {
		return nil, fmt.Errorf("%w: the full copy in %s was interrupted and continued, and has no restore point yet", ErrDamaged, a.Path)
	}
	return nil, missingError{a.getPath(manifestName)}
}

// findNewerCopy returns the last backup set whose full copy is after point, or may be because its manifest is damaged.
// A log can lag far behind a copy, as after a restart of the follower.
func findNewerCopy(backupSets []*backupSet, point *loggedPoint) *backupSet {
	for _, g := range slices.Backward(backupSets) {
		if g.number > point.copyNumber && g.hasManifest() && !g.needsLog() {
			if manifest, err := g.loadManifest(); err != nil || manifest.Timestamp > point.Timestamp {
				return g
			}
		}
	}
	return nil
}

func openCopy(g *backupSet) (*Backup, error) {
	manifest, err := g.loadCopy()
	if err != nil {
		return nil, err
	}
	point := RestorePoint{Timestamp: manifest.Timestamp, Start: manifest.CreatedAt}
	return &Backup{Manifest: manifest, Point: point, State: manifest.ClusterState, chain: []*backupSet{g}, mayLackLog: g.mayLackLog(manifest)}, nil
}

// mayLackLog is Backup.MayLackLog for the copy of g. Format 1 has no log, and only a single backup has ChangeParts.
func (g *backupSet) mayLackLog(manifest *Manifest) bool {
	durable, err := g.loadHead()
	return err == nil && durable.FeedName == "" && !manifest.HasDetails() && manifest.FormatVersion > 1 && len(manifest.ChangeParts) == 0
}

// openPoint opens a point in the log of the last of backup sets.
func openPoint(backupSets []*backupSet, point *loggedPoint) (*Backup, error) {
	chain, manifest, err := findChain(backupSets, point.copyNumber)
	if err != nil {
		return nil, err
	}
	b := &Backup{Manifest: manifest, Point: point.RestorePoint, chain: chain}
	for _, g := range chain {
		b.logs = append(b.logs, head{ByteCount: g.loadLog().extent.ByteCount, Writers: g.loadLog().extent.Writers})
	}
	if point.state == "" {
		b.State = manifest.ClusterState
	} else if err := json.Unmarshal([]byte(point.state), &b.State); err != nil {
		return nil, fmt.Errorf("%w: the restore point of %s: %w", ErrDamaged, FormatTime(point.End), err)
	}
	return b, nil
}

var errCopyPruned = errors.New("the full copy of this restore point is in an earlier generation, which is absent or has been pruned")

// findChain returns the shortest suffix of backup sets that starts with an intact full copy up to copyNumber, and whose logs have no gap.
func findChain(backupSets []*backupSet, copyNumber int) ([]*backupSet, *Manifest, error) {
	var damage error
	for index, g := range slices.Backward(backupSets) {
		if index+1 < len(backupSets) {
			if log, next := g.loadLog(), backupSets[index+1].loadLog(); log.lastTimestamp != next.firstTimestamp {
				return nil, nil, cmp.Or(damage, log.damage, fmt.Errorf("%w: the log in %s does not continue that in %s", ErrDamaged, g.getPath(backupSets[index+1].directory), g.getPath(g.directory)))
			}
		}
		if g.number > copyNumber {
			continue
		}
		manifest, err := g.loadCopy()
		if log := g.loadLog(); err == nil && log.firstTimestamp > manifest.getFirstTimestamp() {
			err = fmt.Errorf("%w: the log in %s starts at timestamp %d, after the full copy at %d", ErrDamaged, g.getPath(g.directory), log.firstTimestamp, manifest.getFirstTimestamp())
		}
		if err == nil {
			return backupSets[index:], manifest, nil
		}
		damage = cmp.Or(damage, err)
	}
	return nil, nil, cmp.Or(damage, errCopyPruned)
}

// OpenBefore returns the last intact restore point that has no transaction invoked after until, however old it is.
func OpenBefore(ctx context.Context, location Location, until time.Time) (*Backup, error) {
	return openPinned(ctx, location, func(_ *archive, backupSets []*backupSet) (*Backup, error) {
		opened, _, err := openPrevious(backupSets, until)
		return opened, err
	})
}

// OpenAt is OpenBefore, but refuses a time that is after the last restore point, or in a gap between two.
// The exact time at which a full copy was completed selects that copy.
func OpenAt(ctx context.Context, location Location, until time.Time) (*Backup, error) {
	return openPinned(ctx, location, func(_ *archive, backupSets []*backupSet) (*Backup, error) {
		for _, g := range backupSets {
			if manifest, err := g.loadManifest(); err == nil && !until.IsZero() && manifest.CompletedAt.Equal(until) && !manifest.NeedsLog() {
				return openCopy(g)
			}
		}
		opened, nextTime, err := openPrevious(backupSets, until)
		switch {
		case err != nil || opened.Point.End.Equal(until):
			return opened, err
		case nextTime.IsZero():
			return nil, fmt.Errorf("%s is after the last intact restore point, %s", FormatTime(until), FormatTime(opened.Point.End))
		case isGap(opened.Point.Start, nextTime):
			return nil, fmt.Errorf("%s is in %w; the nearest restore points are %s and %s", FormatTime(until), ErrGap, FormatTime(opened.Point.End), FormatTime(nextTime))
		}
		return opened, nil
	})
}

// ErrGap is wrapped by the error of OpenAt for a time between two restore points that are too far apart.
var ErrGap = errors.New("a gap of the backup")

// openPrevious also returns the End of the next restore point, which is zero if there is none.
func openPrevious(backupSets []*backupSet, until time.Time) (_ *Backup, nextTime time.Time, _ error) {
	// The heads spare the reading of all later logs.
	if index := slices.IndexFunc(backupSets, func(g *backupSet) bool {
		durable, err := g.loadHead()
		return err == nil && durable.LastPoint.End.After(until) && !durable.LastPoint.IsProlonged() && g.loadLog().damage == nil
	}); index >= 0 {
		backupSets = backupSets[:index+1]
	}
	var damage error
	for index, g := range slices.Backward(backupSets) {
		damage = cmp.Or(g.loadLog().damage, damage)
		for _, point := range slices.Backward(g.loadLog().points) {
			switch {
			case point.copyNumber < backupSets[0].number, point.IsProlonged():
			case point.End.After(until):
				nextTime = point.End
			default:
				opened, err := openPoint(backupSets[:index+1], &point)
				return opened, nextTime, err
			}
		}
	}
	if nextTime.IsZero() {
		return nil, nextTime, cmp.Or(damage, errors.New("the backup has no restore points; only 'backup --follow' records them"))
	}
	return nil, nextTime, fmt.Errorf("%s is before the first restore point, %s", FormatTime(until), FormatTime(nextTime))
}

// FormatTime returns the text that selects exactly this time in 'restore --until'.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// HasClusterState reports whether the backup records the feeds, the settings and the use of TLS, which it does from format 3.
func (b *Backup) HasClusterState() bool { return b.Manifest.FormatVersion >= 3 }

// MayLackLog reports whether the backup could be a continuous one that has lost its whole log. If an earlier build has written it,
// such a backup has the same objects as a single one.
func (b *Backup) MayLackLog() bool { return b.mayLackLog }

// GetRestorePoint returns the time after which a cluster restored at Point may lack commits.
// A source that was itself restored already lacks those after its own restore point.
func (b *Backup) GetRestorePoint() time.Time {
	if source := b.Manifest.SourceRestorePoint; !source.IsZero() && source.Before(b.Point.Start) {
		return source
	}
	return b.Point.Start.Truncate(time.Second)
}
