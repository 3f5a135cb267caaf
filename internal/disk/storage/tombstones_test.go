package storage

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestScansRemoveTheTombstonesThatTheyPass(t *testing.T) {
	const rowCount = 3 * maxPageKeyCount
	subject := newDiskSubject(t)
	store := subject.store
	putRows(store, rowCount, "value")
	writeCheckpoint(subject, 1)
	for index := range rowCount - 1 {
		store.Delete(getTestKey(index))
	}
	waitUntil(t, "a first page that reaches the only row", func() bool {
		if store.NeedsCheckpoint() {
			writeCheckpoint(subject, 2)
		}
		page := readPage(t, store, store, rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 1 << 20})
		return len(page.Rows) == 1 && page.Rows[0].Key == getTestKey(rowCount-1) && page.NextKey == ""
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
