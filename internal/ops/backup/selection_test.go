package backup

import (
	"context"
	"errors"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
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
func writeTestBackupSet(t *testing.T, directory string, number int, copyTimestamp, firstTimestamp uint64, points ...loggedPoint) (setDirectory string) {
	a, err := openForWriting(t.Context(), Location{Path: directory}, 1)
	requireSuccess(t, err)
	defer a.lock.Release()
	f, g := follower{archive: a}, a.newBackupSet(number)
	encoder, err := newFrameEncoder(firstTimestamp)
	requireSuccess(t, err, f.saveDescriptors(t.Context(), number))
	var log []byte
	for _, point := range points {
		log = append(log, encoder.encodeFrame(nil, point.Timestamp, []loggedPoint{point})...)
	}
	durable := head{FeedName: "backup-aaaaaaaa", Cursor: "cursor", ByteCount: int64(len(log)), LastPoint: points[len(points)-1].RestorePoint}
	durable.addWriter(generateWriterID(), 0)
	_, logErr := g.writeObject(t.Context(), g.getObjectName(segment{writerID: durable.getLastWriterID(), end: durable.ByteCount}.getName()), log, objectstore.Absent)
	_, headErr := g.writeHead(t.Context(), durable, storedHead{})
	requireSuccess(t, logErr, headErr)
	if start := getTestTime(copyTimestamp); copyTimestamp != 0 {
		manifest := Manifest{FormatVersion: formatVersion, Timestamp: copyTimestamp, CreatedAt: start, CompletedAt: start.Add(1500 * time.Millisecond)}
		manifest.ClusterID = 1
		_, err := g.writeManifest(t.Context(), &manifest)
		requireSuccess(t, err)
	}
	return g.getPath(g.directory)
}

// requireSelection opens the last state if until is zero. An expectedTimestamp of 0 requires an error with expectedText.
func requireSelection(t *testing.T, directory string, until time.Time, expectedTimestamp uint64, expectedText string) {
	t.Helper()
	open := Open
	if !until.IsZero() {
		open = func(ctx context.Context, location Location) (*Backup, error) { return OpenAt(ctx, location, until) }
	}
	opened, err := open(t.Context(), Location{Path: directory})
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
	setDirectory := writeTestBackupSet(t, directory, 1, 50, 12, newTestPoint(13, 0))
	requireSelection(t, directory, time.Time{}, 50, "")
	writeTestBackupSet(t, directory, 2, 0, 13, newTestPoint(14, 0))
	requireSelection(t, directory, time.Time{}, 50, "")

	requireSuccess(t, os.Truncate(filepath.Join(setDirectory, manifestName), 1))
	lastPoint := newTestPoint(14, 0)
	requireSelection(t, directory, time.Time{}, 0, "the last intact restore point is --until "+FormatTime(lastPoint.End))
	requireSelection(t, directory, lastPoint.End, 14, "")
}

func TestIntactCopyBesideADamagedLogIsNamedAndRestorable(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	setDirectory := writeTestBackupSet(t, directory, 1, 50, 50, newTestPoint(52, 1))
	paths, err := filepath.Glob(filepath.Join(setDirectory, "changes-*.log"))
	requireSuccess(t, err, os.Truncate(paths[0], 1))
	completionTime := getTestTime(50).Add(1500 * time.Millisecond)
	requireSelection(t, directory, time.Time{}, 0, "which is --until "+FormatTime(completionTime))
	requireSelection(t, directory, completionTime, 50, "")
}

func deleteMatchingFiles(t *testing.T, directory, pattern string) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireSuccess(t, err)
	for _, path := range paths {
		requireSuccess(t, os.Remove(path))
	}
}

func requireMissingObject(t *testing.T, directory, name string) {
	t.Helper()
	report, err := Verify(t.Context(), Location{Path: directory})
	if err != nil || !errors.Is(report.Damage, ErrDamaged) || !strings.Contains(report.Damage.Error(), filepath.Join(directory, name)) {
		t.Errorf("report %+v and error %v, expected damage that names %s", report, err, name)
	}
}

// These manifests lack IsContinuous, like those of earlier formats.
func TestAbsentLogsOfSeveralBackupSetsAreDamage(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	setDirectory := writeTestBackupSet(t, directory, 1, 50, 12, newTestPoint(52, 1))
	deleteMatchingFiles(t, directory, "changes*")
	requireMissingObject(t, directory, headName)
	requireSelection(t, directory, time.Time{}, 52, "")

	deleteMatchingFiles(t, setDirectory, "changes*")
	completionTime := getTestTime(50).Add(1500 * time.Millisecond)
	for _, location := range []string{directory, setDirectory} {
		requireMissingObject(t, location, headName)
		requireSelection(t, location, time.Time{}, 0, "which is --until "+FormatTime(completionTime))
		requireSelection(t, location, completionTime, 50, "")
	}
}

func TestAbsentManifestThatAPointNamesIsDamage(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	writeTestBackupSet(t, directory, 1, 0, 12, newTestPoint(13, 0), newTestPoint(14, 1))
	requireMissingObject(t, directory, path.Join(getSetDirectory(1), manifestName))
	requireSelection(t, directory, time.Time{}, 14, "")
}

// The follower has crashed after the creation of the second backup set, and before the link to it.
func TestResumptionLinksThePreviousBackupSet(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	setDirectory := writeTestBackupSet(t, directory, 1, 0, 12, newTestPoint(13, 0))
	f := openTestFollower(t, directory)
	f.cluster = &clusterfile.Config{ClusterID: 1}
	for number := range 2 {
		g := f.newBackupSet(number)
		durable, err := g.readHead(t.Context())
		durable.ClusterID, durable.IsClosed = f.cluster.ClusterID.String(), number == 0
		_, writeErr := g.writeHead(t.Context(), durable.head, durable)
		requireSuccess(t, err, writeErr)
	}
	requireSuccess(t, f.openLastBackupSet(t.Context()), os.RemoveAll(setDirectory))
	requireSelection(t, directory, time.Time{}, 0, "the last intact restore point")
}

func TestNoTimeSelectsAProlongedPoint(t *testing.T) {
	directory, first, prolonged, last := t.TempDir(), newTestPoint(12, 0), newTestPoint(13, 0), newTestPoint(21, 0)
	prolonged.End = getTestTime(20)
	writeTestBackupSet(t, directory, 0, 10, 10, first, prolonged)
	requireSelection(t, directory, time.Time{}, 13, "")
	writeTestBackupSet(t, directory, 1, 0, 13, last)
	requireSelection(t, directory, prolonged.End, 0, "the nearest restore points are "+FormatTime(first.End)+" and "+FormatTime(last.End))
	if report, err := Verify(t.Context(), Location{Path: directory}); err != nil || len(report.Ranges) != 2 || !report.Ranges[1].First.Equal(last.End) {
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
	directory := writeTestBackupSet(t, t.TempDir(), 3, 50, 48, beforeCut, duringCopy, afterCopy)
	requireSelection(t, directory, beforeCut.End, 0, "before the first restore point")
	requireSelection(t, directory, duringCopy.End, 0, "before the first restore point")
	requireSelection(t, directory, afterCopy.End, 52, "")
	if report, err := Verify(t.Context(), Location{Path: directory}); err != nil || report.Damage != nil || len(report.Ranges) != 1 || report.Ranges[0].PointCount != 1 {
		t.Errorf("report %+v and error %v, expected one restore point and no damage", report, err)
	}
}

func TestPruningWaitsForReaders(t *testing.T) {
	directory := t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	opened, err := Open(t.Context(), Location{Path: directory})
	writeTestBackupSet(t, directory, 1, 20, 12, newTestPoint(22, 1))
	writeTestBackupSet(t, directory, 2, 30, 22, newTestPoint(32, 2))
	requireSuccess(t, err)
	f := openTestFollower(t, directory)
	requireSuccess(t, f.pruneBackupSets(t.Context()))
	requireSelection(t, directory, newTestPoint(12, 0).End, 12, "")
	opened.Close()
	requireSuccess(t, f.deleteObsoleteSets(t.Context()))
	requireEntries(t, directory, descriptorName, "generation-000002")
}

func TestCopiesWithoutARestorePointArePruned(t *testing.T) {
	directory := t.TempDir()
	for number := range 3 {
		timestamp := uint64(10 * (number + 1))
		deleteMatchingFiles(t, writeTestBackupSet(t, directory, number, timestamp, timestamp, newTestPoint(timestamp, number)), "changes-*")
	}
	f := openTestFollower(t, directory)
	for number := range 3 {
		g := f.newBackupSet(number)
		durable, err := g.readHead(t.Context())
		_, writeErr := g.writeHead(t.Context(), head{FeedName: durable.FeedName, IsClosed: true}, durable)
		requireSuccess(t, err, writeErr)
	}
	requireSuccess(t, f.pruneBackupSets(t.Context()))
	requireEntries(t, directory, descriptorName, "generation-000002")
	requireSelection(t, directory, time.Time{}, 30, "")
}

// findObsoleteCount returns the number of obsolete backup sets at second 100 with a KeepTime of 30 s. Their copies are from
// the seconds 10, 30, 50 and 90. The objects that match pattern are damaged in the sets with damagedNumbers.
func findObsoleteCount(t *testing.T, pattern string, damagedNumbers ...int) (obsoleteCount int) {
	directory := t.TempDir()
	for number, timestamp := range []uint64{10, 30, 50, 90} {
		setDirectory := writeTestBackupSet(t, directory, number, timestamp, timestamp, newTestPoint(timestamp+2, number))
		paths, err := filepath.Glob(filepath.Join(setDirectory, pattern))
		if requireSuccess(t, err); slices.Contains(damagedNumbers, number) {
			requireSuccess(t, os.Truncate(paths[0], 1))
		}
	}
	requireSuccess(t, openTestFollower(t, directory).inspectBackupSets(t.Context(), func(backupSets []*backupSet) error {
		obsoleteCount = len(findObsoleteBackupSets(backupSets, getTestTime(100), 30*time.Second))
		return nil
	}))
	return obsoleteCount
}

// A read error may be temporary, and the restore points of a damaged copy need the one before it.
func TestOnlyAnIntactOldBackupSetMakesItsPredecessorsObsolete(t *testing.T) {
	for _, c := range []struct {
		damagedNumbers []int
		expectedCount  int
	}{{nil, 2}, {[]int{2}, 1}, {[]int{1, 2}, 0}, {[]int{0, 1, 2}, 0}, {[]int{0, 1, 2, 3}, 0}} {
		if actual := findObsoleteCount(t, "changes-*", c.damagedNumbers...); actual != c.expectedCount {
			t.Errorf("%d backup sets are obsolete with damage in %v, expected %d", actual, c.damagedNumbers, c.expectedCount)
		}
	}
	var violation error
	if findObsoleteCount(t, manifestName, 0, 1, 2) == 0 {
		violation = errors.New("no backup set is obsolete")
	}
	knownbug.ExpectFailure(t, "A backup can grow without limit", violation)
}

func openTestFollower(t *testing.T, directory string) *follower {
	a, err := openForWriting(t.Context(), Location{Path: directory}, 1)
	requireSuccess(t, err)
	t.Cleanup(a.lock.Release)
	return &follower{archive: a}
}

func requireEntries(t *testing.T, directory string, expected ...string) {
	t.Helper()
	if names, err := fileutil.ListEntries(directory); !slices.Equal(names, expected) {
		t.Errorf("%s has %q with error %v, expected %q", directory, names, err, expected)
	}
}

// fullStore refuses an object of at least minRefusedBytes until a manifest is deleted, and fails after deletionLimit deletions.
type fullStore struct {
	objectstore.Store
	minRefusedBytes, deletionLimit int
}

func (s *fullStore) Put(ctx context.Context, name string, content []byte, expected objectstore.Version) (objectstore.Version, error) {
	if len(content) >= s.minRefusedBytes {
		return objectstore.Absent, syscall.ENOSPC
	}
	return s.Store.Put(ctx, name, content, expected)
}

func (s *fullStore) Delete(ctx context.Context, names ...string) error {
	for _, name := range names {
		if s.deletionLimit--; s.deletionLimit < 0 {
			return syscall.EIO
		}
		if err := s.Store.Delete(ctx, name); err != nil {
			return err
		}
		if path.Base(name) == manifestName {
			s.minRefusedBytes = 1
		}
	}
	return nil
}

func writeThreeBackupSets(t *testing.T) (directory string) {
	directory = t.TempDir()
	writeTestBackupSet(t, directory, 0, 10, 10, newTestPoint(12, 0))
	writeTestBackupSet(t, directory, 1, 20, 12, newTestPoint(22, 1))
	writeTestBackupSet(t, directory, 2, 30, 22, newTestPoint(32, 2))
	return directory
}

func TestPruningNeedsNoFreeSpace(t *testing.T) {
	directory := writeThreeBackupSets(t)
	f := openTestFollower(t, directory)
	f.store = &fullStore{Store: f.store, deletionLimit: math.MaxInt}
	requireSuccess(t, f.pruneBackupSets(t.Context()))
	requireEntries(t, directory, descriptorName, "generation-000002")
}

func TestInterruptedPruningIsNoDamage(t *testing.T) {
	for deletionLimit, isComplete := 0, false; !isComplete; deletionLimit++ {
		directory := writeThreeBackupSets(t)
		f := openTestFollower(t, directory)
		store := f.store
		f.store = &fullStore{Store: store, minRefusedBytes: 1, deletionLimit: deletionLimit}
		isComplete = f.pruneBackupSets(t.Context()) == nil
		report, err := Verify(t.Context(), Location{Path: directory})
		requireSuccess(t, err)
		f.store = store
		requireSuccess(t, report.Damage, f.pruneBackupSets(t.Context()))
		requireEntries(t, directory, descriptorName, "generation-000002")
	}
}
