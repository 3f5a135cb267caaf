package storage

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// checkViewRows compares scans of view, and reads of the first keyCount test keys, with expected.
func checkViewRows(t *testing.T, store *DiskStore, view rowstore.View, keyCount int, expected []rowstore.Row) {
	t.Helper()
	for _, rowLimit := range []int{97, 100_000} {
		for _, actual := range [][]rowstore.Row{scanRows(t, store, view, "", rowstore.KeyLimit, rowLimit), scanRowsInReverse(t, store, view, "", rowstore.KeyLimit, rowLimit)} {
			if !slices.EqualFunc(actual, expected, func(a, b rowstore.Row) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }) {
				t.Fatalf("the %d rows of a scan with rowLimit %d differ from the %d expected ones", len(actual), rowLimit, len(expected))
			}
		}
	}
	expectedValues := map[string][]byte{}
	for _, row := range expected {
		expectedValues[row.Key] = row.Value
	}
	var keys []string
	for index := 0; index <= keyCount; index += 7 {
		keys = append(keys, getTestKey(index))
	}
	var values [][]byte
	view.BeginRead(keys, 1<<20, func(result [][]byte) { values = result })
	waitUntil(t, "the read", func() bool { store.Poll(); return values != nil })
	for index, key := range keys {
		if !bytes.Equal(values[index], expectedValues[key]) {
			t.Fatalf("key %q has the value %q, expected %q", key, values[index], expectedValues[key])
		}
	}
}

func TestViewKeepsNoMemoryOutsideTheWriteBuffers(t *testing.T) {
	const keyCount = 4 * runLength
	subject := newDiskSubject(t)
	store := subject.store
	putRows(store, keyCount, "stored")
	writeCheckpoint(subject, 1)
	var expectedRows [][]rowstore.Row
	var regions []*sharedRegion
	for round := range 3 {
		// The view has records of both buffers, and more consecutive tombstones than one page copies.
		putRows(store, keyCount/2, fmt.Sprint("immutable", round))
		store.BeginCheckpoint(rowstore.Checkpoint{Index: uint64(round + 2), Term: 1})
		putRows(store, 100, fmt.Sprint("active", round))
		for index := range maxCopiedTombstoneCount + 100 {
			store.Delete(getTestKey(1000 + round*runLength + index))
		}
		view := store.OpenView()
		regions = append(regions, store.views[round].buffered.regions...)
		expectedRows = append(expectedRows, scanRows(t, store, view, "", rowstore.KeyLimit, 1000))
		subject.completeCheckpoint()
		checkViewRows(t, store, view, keyCount, expectedRows[round])
	}
	putRows(store, keyCount, "later")
	writeCheckpoint(subject, 5)
	waitUntil(t, "the release of the emptied buffers", func() bool {
		store.Poll()
		return !slices.ContainsFunc(regions, func(region *sharedRegion) bool {
			return region.referenceCount.Load() > 0 && region != store.active.recordRegion && region != store.immutable.recordRegion
		})
	})
	for index, view := range slices.Clone(store.views) {
		checkViewRows(t, store, view, keyCount, expectedRows[index])
		// A read that has begun outlasts its view.
		var page rowstore.Page
		view.BeginScan(rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 1000}, func(result rowstore.Page) { page = result })
		view.Close()
		waitUntil(t, "the page of the closed view", func() bool { store.Poll(); return len(page.Rows) == 10 })
	}
	waitUntil(t, "the removal of the views' tables", func() bool {
		names, err := subject.fs.List(store.getStagingDirectory())
		return err == nil && len(names) == 0
	})
}
