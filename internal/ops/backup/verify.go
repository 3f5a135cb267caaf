package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxPointDistance is the longest time from the Start of a restore point to the End of the next that is not a gap.
// It limits the age of the commits that a restore to a time may lack.
const maxPointDistance = 3 * restorePointInterval

func isGap(previous, next time.Time) bool { return next.Sub(previous) > maxPointDistance }

// Report describes all that a backup has.
type Report struct {
	// Copies are the intact full copies, in order.
	Copies []*Manifest
	// Ranges have the intact restore points. There is a gap between each two.
	Ranges []PointRange
	// Damage is nil if every file is intact.
	Damage error
	// MayLackLog is that of Backup.
	MayLackLog bool

	// lastPoint is the last one in Ranges.
	lastPoint RestorePoint
}

// PointRange is a sequence of restore points without a gap. Its times are their End.
type PointRange struct {
	First, Last time.Time
	PointCount  int
}

// Verify checks every object of the backup at location. It fails if nothing can be restored.
func Verify(ctx context.Context, location Location) (report *Report, _ error) {
	a, unpin, err := openForReading(ctx, location)
	if err != nil {
		return nil, err
	}
	defer unpin()
	err = a.inspectBackupSets(ctx, func(backupSets []*backupSet) (err error) {
		backupSets = omitUnused(backupSets)
		report = verifyBackupSets(backupSets)
		if report.addDamage(a.descriptorDamage); len(report.Ranges) == 0 && !slices.ContainsFunc(report.Copies, func(m *Manifest) bool { return !m.NeedsLog() }) {
			_, err = a.openLastState(backupSets)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

func verifyBackupSets(backupSets []*backupSet) *Report {
	report := &Report{}
	for index, g := range backupSets {
		if manifest, err := g.loadCopy(); err == nil {
			report.MayLackLog = g.mayLackLog(manifest)
			if report.Copies = append(report.Copies, manifest); manifest.FormatVersion >= 5 {
				report.addDamage(g.checkDescriptor())
			}
		} else if g.hasManifest() {
			report.addDamage(err)
		}
		report.addDamage(g.loadLog().damage)
		var chainErr error
		for pointIndex, point := range g.loadLog().points {
			if pointIndex == 0 || point.copyNumber != g.loadLog().points[pointIndex-1].copyNumber {
				_, _, chainErr = findChain(backupSets[:index+1], point.copyNumber)
				report.addDamage(chainErr)
				report.addDamage(checkManifestExists(backupSets, point.copyNumber))
			}
			if chainErr == nil && !point.IsProlonged() {
				report.addPoint(point.RestorePoint)
			}
		}
	}
	return report
}

// checkManifestExists fails if the backup set with copyNumber, whose copy a restore point has named as complete, has no manifest.
// An earlier copy can replace it only until that is pruned.
func checkManifestExists(backupSets []*backupSet, copyNumber int) (err error) {
	for _, g := range backupSets {
		if g.number == copyNumber && !g.hasManifest() {
			_, err = g.loadManifest()
		}
	}
	return err
}

func (r *Report) addDamage(err error) {
	if err != nil && !errors.Is(err, errCopyPruned) && !errors.Is(r.Damage, err) {
		r.Damage = errors.Join(r.Damage, err)
	}
}

func (r *Report) addPoint(point RestorePoint) {
	if len(r.Ranges) == 0 || isGap(r.lastPoint.Start, point.End) {
		r.Ranges = append(r.Ranges, PointRange{First: point.End})
	}
	last := &r.Ranges[len(r.Ranges)-1]
	last.Last, last.PointCount, r.lastPoint = point.End, last.PointCount+1, point
}

// describeLastIntactState returns a clause that names the argument of 'restore --until' for the newest intact state, if there is one.
func (r *Report) describeLastIntactState() (clause string) {
	if len(r.Ranges) > 0 {
		clause = "; the last intact restore point is --until " + FormatTime(r.lastPoint.End)
	}
	if len(r.Copies) > 0 {
		if last := r.Copies[len(r.Copies)-1]; last.Timestamp > r.lastPoint.Timestamp && !last.CompletedAt.IsZero() && !last.NeedsLog() {
			clause += fmt.Sprintf("; the newest intact state is the full copy of %s, which is --until %s", FormatTime(last.CreatedAt), FormatTime(last.CompletedAt))
		}
	}
	return clause
}
