package storage

import (
	"container/heap"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// recordVisitor returns false to end an iteration.
type recordVisitor func(key string, value []byte, isDeleted bool) bool

// reverseCursor is at the newest record of one key in a sorted run. It is separate from runCursor, whose speed limits checkpoints.
type reverseCursor struct {
	key    string
	offset uint32
	// lowerOffsets has the records of the lower keys.
	lowerOffsets []uint32
	records      recordArena
	age          int
}

// moveToLowerKey returns false at the start of the run.
func (c *reverseCursor) moveToLowerKey() bool {
	if len(c.lowerOffsets) == 0 {
		return false
	}
	c.key = c.records.getKey(c.lowerOffsets[len(c.lowerOffsets)-1])
	index := searchOffsets(c.records, c.lowerOffsets, c.key)
	c.offset, c.lowerOffsets = c.lowerOffsets[index], c.lowerOffsets[:index]
	return true
}

// reverseHeap has the newest record of the highest key first.
type reverseHeap []*reverseCursor

func (h *reverseHeap) Len() int { return len(*h) }

func (h *reverseHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.key > b.key || a.key == b.key && (a.age < b.age || a.age == b.age && a.offset > b.offset)
}

func (h *reverseHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *reverseHeap) Push(cursor any) { *h = append(*h, cursor.(*reverseCursor)) }

func (h *reverseHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// visitRecordsInReverse visits the newest record of each key below endKey, in descending order. buffers is newest first.
func visitRecordsInReverse(buffers []sortedRecords, endKey string, visit recordVisitor) {
	var cursors reverseHeap
	for age, buffer := range buffers {
		for run := range slices.Chunk(buffer.offsets, runLength) {
			if cursor := (&reverseCursor{lowerOffsets: run[:searchOffsets(buffer.records, run, endKey)], records: buffer.records, age: age}); cursor.moveToLowerKey() {
				heap.Push(&cursors, cursor)
			}
		}
	}
	for previousKey := endKey; len(cursors) > 0; {
		cursor := cursors[0]
		if value, isDeleted := cursor.records.getValue(cursor.offset); cursor.key != previousKey && !visit(cursor.key, value, isDeleted) {
			return
		}
		if previousKey = cursor.key; cursor.moveToLowerKey() {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
}

// visitTableRecordsInReverse is visitRecordsInReverse for a table with one record for each key.
func visitTableRecordsInReverse(table *sstable.Reader, endKey string, visit recordVisitor) error {
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for record := iterator.SeekLT([]byte(endKey), 0); record != nil; record = iterator.Prev() {
		var value []byte
		if value, _, err = record.Value(nil); err != nil || !visit(viewString(record.K.UserKey), value, record.Kind() == pebble.InternalKeyKindDelete) {
			break
		}
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}

// copyLowerRecord is copyRecord for a reverse page.
func (r *pageReader) copyLowerRecord(key string, value []byte, isDeleted bool) bool {
	if key < r.selection.StartKey {
		return false
	}
	if r.hasCopiedEnough(&r.descending) {
		r.bufferedStartKey = strings.Clone(r.descending.records.getKey(r.descending.offsets[len(r.descending.offsets)-1]))
		return false
	}
	if r.descending.appendRecord(key, value, isDeleted); isDeleted {
		r.tombstoneCount++
	}
	return true
}

// readReversePage is readPage for a reverse selection.
func (r *pageReader) readReversePage(stored *pebble.Iterator) (rowstore.Page, error) {
	if r.table == nil {
		visitRecordsInReverse(r.buffered.buffers, r.selection.EndKey, r.copyLowerRecord)
	} else if err := visitTableRecordsInReverse(r.table, r.selection.EndKey, r.copyLowerRecord); err != nil {
		return rowstore.Page{}, errors.Join(err, stored.Close())
	}
	options := r.getIteratorOptions()
	stored.SetBounds(options.LowerBound, options.UpperBound)
	err := mergeRowsInReverse(r.descending, stored, r.limit, func(key string, value []byte) bool {
		// Pebble may not have passed all versions of lastKey.
		return (r.lastKey == "" || key > r.lastKey) && r.addRow(key, value)
	})
	switch {
	case r.page.NextKey != "":
	case r.lastKey != "":
		r.page.NextKey = r.lastKey + "\x00"
	case r.bufferedStartKey != r.selection.StartKey:
		r.page.NextKey = r.bufferedStartKey
	}
	return r.page, err
}

// mergeRowsInReverse is mergeRows in descending order, which is also that of buffered.
func mergeRowsInReverse(buffered sortedRecords, stored *pebble.Iterator, limit []byte, visit func(key string, value []byte) bool) error {
	offsets, hasStored := buffered.offsets, stored.SeekLTWithLimit([]byte(rowstore.KeyLimit), limit) == pebble.IterValid
	for isVisiting := true; isVisiting; {
		if hasStored && (len(offsets) == 0 || viewString(stored.Key()) > buffered.records.getKey(offsets[0])) {
			value, err := stored.ValueAndErr()
			isVisiting = err == nil && visit(viewString(stored.Key()), value)
			hasStored = isVisiting && stored.PrevWithLimit(limit) == pebble.IterValid
			continue
		}
		if len(offsets) == 0 || !hasStored && stored.Error() != nil {
			break
		}
		key := buffered.records.getKey(offsets[0])
		if hasStored && viewString(stored.Key()) == key {
			hasStored = stored.PrevWithLimit(limit) == pebble.IterValid
		}
		if value, isDeleted := buffered.records.getValue(offsets[0]); !isDeleted {
			isVisiting = visit(key, value)
		}
		offsets = offsets[1:]
	}
	return stored.Close()
}
