package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// diskView is an iterator that keeps the tables of one checkpoint, and the records of both write buffers.
type diskView struct {
	store    *DiskStore
	stored   *pebble.Iterator
	buffered sharedRecords
	// spill is nil while the store uses the buffers. Its table replaces buffered when it is complete.
	spill *viewSpill
	table *sstable.Reader
}

// OpenView implements Store.
func (s *DiskStore) OpenView() rowstore.View {
	s.drainWrites()
	view := &diskView{store: s, stored: s.openRangeIterator(minKey, rowstore.KeyLimit), buffered: shareRecords(s.active, s.immutable)}
	s.views = append(s.views, view)
	return view
}

func (v *diskView) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	reader := newPageReader(selection)
	reader.buffered, reader.table = v.buffered, v.table
	v.store.submitPage(reader, v.cloneIterator(reader.getIteratorOptions()), onDone)
}

func (v *diskView) BeginRead(keys []string, byteLimit int, onDone func(values [][]byte)) {
	stored, buffered, table := v.cloneIterator(nil), v.buffered, v.table
	v.store.submitPacedRead(buffered, stored, false, func() (func(), error) {
		values, err := readValues(keys, byteLimit, func(key string) ([]byte, error) { return findValue(key, buffered.buffers, table, stored) })
		return func() { onDone(values) }, errors.Join(err, stored.Close())
	})
}

// readValues returns the result of View.BeginRead. findValue returns nil for an absent row.
func readValues(keys []string, byteLimit int, findValue func(key string) ([]byte, error)) (values [][]byte, err error) {
	for _, key := range keys {
		value, err := findValue(key)
		if byteLimit -= len(value); err != nil || byteLimit < 0 {
			return values, err
		}
		values = append(values, bytes.Clone(value))
	}
	return values, nil
}

// findValue returns the value of key in stored as buffers or table modify it, or nil. table may be nil.
func findValue(key string, buffers []sortedRecords, table *sstable.Reader, stored *pebble.Iterator) ([]byte, error) {
	if table != nil {
		buffers = make([]sortedRecords, 1)
		err := visitTableRecords(table, key, func(firstKey string, value []byte, isDeleted bool) bool {
			buffers[0].appendRecord(firstKey, value, isDeleted)
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	if buffered := newRecordIterator(key, buffers...); buffered.isValid() && buffered.getKey() == key {
		if value, isDeleted := buffered.getValue(); !isDeleted {
			return value, nil
		}
		return nil, nil
	}
	// The bounds keep the search from passing the deleted rows after key.
	if stored.SetBounds([]byte(key), []byte(key+"\x00")); stored.First() {
		return stored.ValueAndErr()
	}
	return nil, stored.Error()
}

// cloneIterator keeps the options of the view if options is nil.
func (v *diskView) cloneIterator(options *pebble.IterOptions) *pebble.Iterator {
	stored, err := v.stored.Clone(pebble.CloneOptions{IterOptions: options})
	v.store.requireSuccess("open iterator", err)
	return stored
}

func (v *diskView) Close() {
	v.store.views = slices.DeleteFunc(v.store.views, func(other *diskView) bool { return other == v })
	v.buffered.removeReference()
	if v.store.closeIterator(v.stored); v.spill != nil {
		v.store.discardSpill(v.spill)
	}
}
