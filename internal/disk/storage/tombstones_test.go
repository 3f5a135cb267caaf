package storage

import (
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
