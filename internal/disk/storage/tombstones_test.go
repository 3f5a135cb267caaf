package storage

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const deletedRowCount = 3 * maxPageKeyCount

// newSubjectWithDeletedRows has one row after deletedRowCount stored rows whose deletions are buffered.
func newSubjectWithDeletedRows(t *testing.T) *diskSubject {
	subject := newDiskSubject(t)
	putRows(subject.store, deletedRowCount+1, "value")
	writeCheckpoint(subject, 1)
	for index := range deletedRowCount {
		subject.store.Delete(getTestKey(index))
	}
	return subject
}

func TestPageAmongDeletedRowsVisitsABoundedNumberOfKeys(t *testing.T) {
	subject := newSubjectWithDeletedRows(t)
	store := subject.store
	for _, location := range []string{"write buffer", "tables"} {
		page := readPage(t, store, store, rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 1 << 20})
		if len(page.Rows) > 0 || page.NextKey == "" || page.NextKey > getTestKey(maxPageKeyCount) {
			t.Errorf("deletions in the %s: first page is %+v, expected no row and a next key among the first %d", location, page, maxPageKeyCount)
		}
		if rows := scanRows(t, store, store, "", rowstore.KeyLimit, 10); len(rows) != 1 || rows[0].Key != getTestKey(deletedRowCount) {
			t.Errorf("deletions in the %s: rows are %q, expected only the last", location, rows)
		}
		writeCheckpoint(subject, 2)
	}
}

func TestScansRemoveTheTombstonesThatTheyPass(t *testing.T) {
	subject := newSubjectWithDeletedRows(t)
	store := subject.store
	waitUntil(t, "a first page that reaches the only row", func() bool {
		if store.NeedsCheckpoint() {
			writeCheckpoint(subject, 2)
		}
		page := readPage(t, store, store, rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 1 << 20})
		return len(page.Rows) == 1 && page.Rows[0].Key == getTestKey(deletedRowCount) && page.NextKey == ""
	})
}

func TestScansThatPassBufferedTombstonesMakeACheckpointDue(t *testing.T) {
	store := openWarmStore(t, 0, 64<<20)
	for index := range maxCopiedTombstoneCount {
		store.Delete(getTestKey(index))
	}
	for scanCount := range maxSkippedBufferedKeyCount / maxCopiedTombstoneCount {
		if store.NeedsCheckpoint() {
			t.Fatalf("NeedsCheckpoint is true after only %d scans", scanCount)
		}
		scanRows(t, store, store, "", rowstore.KeyLimit, 10)
	}
	if !store.NeedsCheckpoint() {
		t.Errorf("NeedsCheckpoint is false after scans passed %d deleted keys", maxSkippedBufferedKeyCount)
	}
}

func TestReversePageAmongDeletedRowsVisitsABoundedNumberOfKeys(t *testing.T) {
	subject := newSubjectWithDeletedRows(t)
	store := subject.store
	// These have an older deletion in the tables, which a reverse iterator meets first.
	var expectedKeys []string
	for _, location := range []string{"write buffer", "tables", "two tables"} {
		page := readPage(t, store, store, rowstore.Range{EndKey: getTestKey(deletedRowCount), RowLimit: 10, ByteLimit: 1 << 20, IsReverse: true})
		if page.NextKey < getTestKey(deletedRowCount-maxPageKeyCount) {
			t.Errorf("deletions in the %s: first page is %+v, expected a next key among the last %d", location, page, maxPageKeyCount)
		}
		var keys []string
		for _, row := range scanRowsInReverse(t, store, store, "", getTestKey(deletedRowCount), 10) {
			keys = append(keys, row.Key)
		}
		if !slices.Equal(keys, expectedKeys) {
			t.Errorf("deletions in the %s: keys are %q, expected %q", location, keys, expectedKeys)
		}
		if location == "tables" {
			for _, index := range []int{0, deletedRowCount - maxPageKeyCount - 1, deletedRowCount - maxPageKeyCount, deletedRowCount - maxPageKeyCount/2} {
				store.Put(getTestKey(index), []byte("again"))
				expectedKeys = append(expectedKeys, getTestKey(index))
			}
		}
		writeCheckpoint(subject, 2)
	}
}
