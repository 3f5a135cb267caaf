package storage

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// scanRange returns the rows of all pages of selection, in the order of its direction.
func scanRange(tb testing.TB, store rowstore.Store, scanner rowstore.Scanner, selection rowstore.Range) (rows []rowstore.Row) {
	tb.Helper()
	for {
		page := readPage(tb, store, scanner, selection)
		if rows = append(rows, page.Rows...); page.NextKey == "" {
			return rows
		}
		switch {
		case selection.IsReverse && page.NextKey < selection.EndKey:
			selection.EndKey = page.NextKey
		case !selection.IsReverse && page.NextKey > selection.StartKey:
			selection.StartKey = page.NextKey
		default:
			tb.Fatalf("page of %+v has the next key %q, expected one within the range", selection, page.NextKey)
		}
	}
}

// checkSlotScan adds random slots and a random direction to selection, and compares its rows with model.
func (r *contractRun) checkSlotScan(scanner rowstore.Scanner, model modelState, selection rowstore.Range) {
	selection.Slots, selection.IsReverse = &keyspace.SlotSet{}, r.random.IntN(2) == 0
	for range 1 << r.random.IntN(14) {
		selection.Slots.AddSlot(keyspace.Slot(r.random.IntN(keyspace.SlotCount)))
	}
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(model.rows)) {
		if key >= selection.StartKey && key < selection.EndKey && selection.Slots.ContainsSlot(keyspace.GetSlot(key)) {
			expected = append(expected, key+"="+model.rows[key])
		}
	}
	for _, row := range scanRange(r.t, r.subject.getStore(), scanner, selection) {
		actual = append(actual, row.Key+"="+string(row.Value))
	}
	if selection.IsReverse {
		slices.Reverse(actual)
	}
	if !slices.Equal(actual, expected) {
		r.t.Fatalf("rows of %+v are %q, expected %q", selection, actual, expected)
	}
}

func TestSlotScanOmitsSystemRows(t *testing.T) {
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		store := newSubject(t).getStore()
		store.Put("{tag}", nil)
		store.Put(keyspace.SystemPrefix+"{tag}", nil)
		selection := rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 100, Slots: keyspace.NewSlotSet(keyspace.GetSlot("tag"))}
		if rows := scanRange(t, store, store, selection); len(rows) != 1 || rows[0].Key != "{tag}" {
			t.Errorf("rows are %q, expected only {tag}", rows)
		}
	})
}

func TestPageAmongOmittedRowsIsBounded(t *testing.T) {
	for name, c := range map[string]struct{ valueBytes, maxRowCount int }{
		"small rows": {0, maxPageKeyCount}, "large rows": {maxPageOmittedBytes / 8, 8},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
				subject := newSubject(t)
				store, value := subject.getStore(), bytes.Repeat([]byte{1}, c.valueBytes)
				for index := range c.maxRowCount + 2 {
					store.Put(getTestKey(index), value)
				}
				view := store.OpenView()
				defer view.Close()
				selection := rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 100, Slots: &keyspace.SlotSet{}}
				checkFirstPage := func(location string, scanner rowstore.Scanner) {
					if page := readPage(t, store, scanner, selection); len(page.Rows) > 0 || page.NextKey == "" || page.NextKey > getTestKey(c.maxRowCount) {
						t.Errorf("%s: first page has %d rows and the next key %q, expected no row and one of the first %d keys", location, len(page.Rows), page.NextKey, c.maxRowCount+1)
					}
				}
				checkFirstPage("view of the write buffer", view)
				writeCheckpoint(subject, 1)
				checkFirstPage("tables", store)
			})
		})
	}
}

// A migration pays a log round for each page, so pages that end at the RowLimit of all slots fall behind a busy shard's writes.
func TestBufferedRowsOfOtherSlotsDoNotFillAPage(t *testing.T) {
	store := newDiskSubject(t).store
	putRows(store, 1000, "value")
	if page := readPage(t, store, store, rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 100, Slots: &keyspace.SlotSet{}}); page.NextKey != "" {
		t.Errorf("the first page ends at %q, expected the end of the range", page.NextKey)
	}
}

func TestOmittedRowsDoNotCountAsTombstones(t *testing.T) {
	subject := newDiskSubject(t)
	store := subject.store
	putRows(store, 2*maxCopiedTombstoneCount, "value")
	writeCheckpoint(subject, 1)
	scanRange(t, store, store, rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 100, Slots: &keyspace.SlotSet{}})
	if keyCount := store.tombstones.storedKeyCount; keyCount != 0 {
		t.Errorf("%d keys count toward a compaction, expected 0", keyCount)
	}
}
