package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The backups of this file have no rows, and each timestamp is also the second in which it was taken.

func getTestTime(second uint64) time.Time { return time.Unix(1_700_000_000+int64(second), 0).UTC() }

func newTestPoint(timestamp uint64, copyNumber int) loggedPoint {
	start := getTestTime(timestamp)
	return loggedPoint{RestorePoint: RestorePoint{Timestamp: timestamp, Start: start, End: start.Add(time.Millisecond)}, copyNumber: copyNumber}
}

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// writeTestBackupSet writes a log with one frame for each of points, and a full copy unless copyTimestamp is 0.
// The copy takes a second and a half.
func writeTestBackupSet(t *testing.T, directory string, number int, copyTimestamp, firstTimestamp uint64, points ...loggedPoint) *backupSet {
	g := newBackupSet(directory, number)
	encoder, err := newFrameEncoder(firstTimestamp)
	requireSuccess(t, err, os.MkdirAll(g.directory, directoryMode))
	var log []byte
	for _, point := range points {
		log = append(log, encoder.encodeFrame(nil, point.Timestamp, []loggedPoint{point})...)
	}
	durable := head{FeedName: "backup-aaaaaaaa", Cursor: "cursor", ByteCount: int64(len(log)), LastPoint: points[len(points)-1].RestorePoint}
	requireSuccess(t, os.WriteFile(filepath.Join(g.directory, changeLogName), log, fileMode), writeHead(g.directory, durable))
	if start := getTestTime(copyTimestamp); copyTimestamp != 0 {
		manifest := Manifest{FormatVersion: formatVersion, Timestamp: copyTimestamp, CreatedAt: start, CompletedAt: start.Add(1500 * time.Millisecond)}
		manifest.ClusterID = 1
		requireSuccess(t, writeManifest(g.directory, &manifest))
	}
	return g
}

// requireSelection opens the last state if until is zero. An expectedTimestamp of 0 requires an error with expectedText.
func requireSelection(t *testing.T, directory string, until time.Time, expectedTimestamp uint64, expectedText string) {
	t.Helper()
	open := Open
	if !until.IsZero() {
		open = func(directory string) (*Backup, error) { return OpenAt(directory, until) }
	}
	opened, err := open(directory)
	if err != nil {
		if expectedTimestamp != 0 || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error %q, expected timestamp %d or an error with %q", err, expectedTimestamp, expectedText)
		}
		return
	}
	defer opened.Close()
	if opened.Point.Timestamp != expectedTimestamp || opened.Manifest.Timestamp > expectedTimestamp {
		t.Errorf("timestamp %d from the copy at %d, expected timestamp %d or an error with %q", opened.Point.Timestamp, opened.Manifest.Timestamp, expectedTimestamp, expectedText)
	}
}

func TestFullCopyAfterTheLastPointIsSelected(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	g := writeTestBackupSet(t, directory, 1, 50, 12, newTestPoint(13, 0))
	requireSelection(t, directory, time.Time{}, 50, "")
	writeTestBackupSet(t, directory, 2, 0, 13, newTestPoint(14, 0))
	requireSelection(t, directory, time.Time{}, 50, "")

	requireSuccess(t, os.Truncate(filepath.Join(g.directory, manifestName), 1))
	lastPoint := newTestPoint(14, 0)
	requireSelection(t, directory, time.Time{}, 0, "the last intact restore point is --until "+FormatTime(lastPoint.End))
	requireSelection(t, directory, lastPoint.End, 14, "")
}

func TestIntactCopyBesideADamagedLogIsNamedAndRestorable(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	g := writeTestBackupSet(t, directory, 1, 50, 50, newTestPoint(52, 1))
	requireSuccess(t, os.Truncate(filepath.Join(g.directory, changeLogName), 1))
	completionTime := getTestTime(50).Add(1500 * time.Millisecond)
	requireSelection(t, directory, time.Time{}, 0, "which is --until "+FormatTime(completionTime))
	requireSelection(t, directory, completionTime, 50, "")
}

func TestNoTimeSelectsAProlongedPoint(t *testing.T) {
	directory, first, prolonged, last := t.TempDir(), newTestPoint(12, 0), newTestPoint(13, 0), newTestPoint(21, 0)
	prolonged.End = getTestTime(20)
	writeTestBackupSet(t, directory, 0, 10, 10, first, prolonged)
	requireSelection(t, directory, time.Time{}, 13, "")
	writeTestBackupSet(t, directory, 1, 0, 13, last)
	requireSelection(t, directory, prolonged.End, 0, "the nearest restore points are "+FormatTime(first.End)+" and "+FormatTime(last.End))
	if report, err := Verify(directory); err != nil || len(report.Ranges) != 2 || !report.Ranges[1].First.Equal(last.End) {
		t.Errorf("report %+v and error %v, expected a gap that ends at %v", report, err, last.End)
	}
}

func TestGapStartsAtTheStartOfAPoint(t *testing.T) {
	directory, slow := t.TempDir(), newTestPoint(12, 0)
	slow.End = getTestTime(14)
	writeTestBackupSet(t, directory, 0, 10, 10, slow, newTestPoint(16, 0))
	requireSelection(t, directory, getTestTime(16), 0, "is in a gap")
}

func TestSingleBackupSetHasOnlyThePointsAfterItsCopy(t *testing.T) {
	beforeCut, duringCopy, afterCopy := newTestPoint(49, 2), newTestPoint(51, 2), newTestPoint(52, 3)
	directory := writeTestBackupSet(t, t.TempDir(), 3, 50, 48, beforeCut, duringCopy, afterCopy).directory
	requireSelection(t, directory, beforeCut.End, 0, "before the first restore point")
	requireSelection(t, directory, duringCopy.End, 0, "before the first restore point")
	requireSelection(t, directory, afterCopy.End, 52, "")
	if report, err := Verify(directory); err != nil || report.Damage != nil || len(report.Ranges) != 1 || report.Ranges[0].PointCount != 1 {
		t.Errorf("report %+v and error %v, expected one restore point and no damage", report, err)
	}
}

func TestPruningWaitsForReaders(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	opened, err := Open(directory)
	writeTestBackupSet(t, directory, 1, 20, 12, newTestPoint(22, 1))
	writeTestBackupSet(t, directory, 2, 30, 22, newTestPoint(32, 2))
	f := follower{directory: directory}
	requireSuccess(t, err, f.pruneBackupSets())
	requireSelection(t, directory, newTestPoint(12, 0).End, 12, "")
	opened.Close()
	remaining, err := deleteBackupSets(f.obsolete)
	backupSets, listErr := listBackupSets(directory)
	if requireSuccess(t, err, listErr); len(remaining) != 0 || len(backupSets) != 1 {
		t.Errorf("%d obsolete generations of %d remain, expected 0 of 1", len(remaining), len(backupSets))
	}
}

// A new file, or a longer one, would need a free block.
func TestPrunedMarkNeedsNoFreeSpace(t *testing.T) {
	g := writeTestBackupSet(t, t.TempDir(), 0, 10, 10, newTestPoint(12, 0))
	before, err := os.Stat(filepath.Join(g.directory, headName))
	requireSuccess(t, err, markPruned(g.directory))
	after, err := os.Stat(filepath.Join(g.directory, headName))
	if requireSuccess(t, err); !os.SameFile(before, after) || before.Size() != after.Size() || !g.isUnused() {
		t.Errorf("the head changed from %+v to %+v, expected a pruned head in the same blocks", before, after)
	}
}
