package backup

import (
	"errors"
	"time"
)

// maxPointDistance is the longest time between two restore points that is not a gap.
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
}

// PointRange is a sequence of restore points without a gap. Its times are their End.
type PointRange struct {
	First, Last time.Time
	PointCount  int
}

// Verify checks every file of the backup in directory. It fails if nothing can be restored.
func Verify(directory string) (*Report, error) {
	generations, err := listGenerations(directory)
	if err != nil {
		return nil, err
	}
	report := verifyGenerations(generations)
	if len(report.Copies) == 0 {
		_, err := openLastState(directory, generations)
		return nil, err
	}
	return report, nil
}

func verifyGenerations(generations []*generation) *Report {
	report := &Report{}
	for index, g := range generations {
		if manifest, err := g.loadCopy(); err == nil {
			report.Copies = append(report.Copies, manifest)
		} else if g.hasManifest() {
			report.addDamage(err)
		}
		report.addDamage(g.loadLog().damage)
		var chainErr error
		for pointIndex, point := range g.loadLog().points {
			if pointIndex == 0 || point.copyNumber != g.loadLog().points[pointIndex-1].copyNumber {
				_, _, chainErr = findChain(generations[:index+1], point.copyNumber)
				report.addDamage(chainErr)
			}
			if chainErr == nil {
				report.addPoint(point.End)
			}
		}
	}
	return report
}

func (r *Report) addDamage(err error) {
	if err != nil && !errors.Is(err, errCopyPruned) && !errors.Is(r.Damage, err) {
		r.Damage = errors.Join(r.Damage, err)
	}
}

func (r *Report) addPoint(end time.Time) {
	if len(r.Ranges) == 0 || isGap(r.Ranges[len(r.Ranges)-1].Last, end) {
		r.Ranges = append(r.Ranges, PointRange{First: end})
	}
	last := &r.Ranges[len(r.Ranges)-1]
	last.Last, last.PointCount = end, last.PointCount+1
}
