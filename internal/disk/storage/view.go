package storage

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// copyStepBytes is how much of a write buffer one Poll copies for a view, in about 0.3 ms.
const copyStepBytes = 256 << 10

// diskView is an iterator that keeps the tables of one checkpoint, and copies of both write buffers.
type diskView struct {
	store  *DiskStore
	stored *pebble.Iterator
	// buffers is newest first.
	buffers [2]*bufferCopy
	// pendingReads wait until both copies are complete. A view with pending reads outlasts Close.
	pendingReads []func(buffers []sortedRecords)
	isClosed     bool
}

// OpenView implements Store.
func (s *DiskStore) OpenView() rowstore.View { return s.openView() }

func (s *DiskStore) openView() *diskView {
	s.drainWrites()
	view := &diskView{store: s, stored: s.openRangeIterator(minKey, rowstore.KeyLimit), buffers: [2]*bufferCopy{s.active.beginCopy(), s.immutable.beginCopy()}}
	s.views = append(s.views, view)
	s.config.Wake()
	return view
}

func (v *diskView) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	v.scheduleRead(func(buffers []sortedRecords) {
		reader := newPageReader(selection)
		reader.buffers = buffers
		v.store.submitPage(reader, v.cloneIterator(reader.getIteratorOptions()), onDone)
	})
}

func (v *diskView) BeginRead(keys []string, byteLimit int, onDone func(values [][]byte)) {
	v.scheduleRead(func(buffers []sortedRecords) {
		stored := v.cloneIterator(nil)
		v.store.submitPacedRead(func() (func(), error) {
			values, err := readValues(keys, byteLimit, func(key string) ([]byte, error) { return findValue(key, buffers, stored) })
			return func() { onDone(values) }, errors.Join(err, stored.Close())
		})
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

// findValue returns the value of key in stored as buffers modify it, or nil.
func findValue(key string, buffers []sortedRecords, stored *pebble.Iterator) ([]byte, error) {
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

// scheduleRead calls beginRead, now or in a later Poll, with copies that any goroutine may read.
func (v *diskView) scheduleRead(beginRead func(buffers []sortedRecords)) {
	v.pendingReads = append(v.pendingReads, beginRead)
	v.beginPendingReads()
}

func (v *diskView) beginPendingReads() {
	if v.buffers[0].source != nil || v.buffers[1].source != nil {
		return
	}
	for _, beginRead := range v.pendingReads {
		beginRead([]sortedRecords{v.buffers[0].content, v.buffers[1].content})
	}
	if v.pendingReads = nil; v.isClosed {
		v.releaseView()
	}
}

func (v *diskView) Close() {
	if v.isClosed = true; len(v.pendingReads) == 0 {
		v.releaseView()
	}
}

func (v *diskView) releaseView() {
	v.store.views = slices.DeleteFunc(v.store.views, func(other *diskView) bool { return other == v })
	for _, buffer := range v.buffers {
		buffer.detachSource()
	}
	v.store.closeIterator(v.stored)
}

// bufferCopy is the content of a write buffer at one moment. It is copied in steps, so that the
// event loop does not pause for the whole buffer.
type bufferCopy struct {
	// source is nil once the copy is complete.
	source *writeBuffer
	// content.records is the copied prefix, and its capacity the length of the complete copy.
	content sortedRecords
	// savedRecords has the original bytes of records that changed before they were copied, oldest first.
	savedRecords []savedRecord
}

type savedRecord struct {
	offset uint32
	data   []byte
}

func (b *writeBuffer) beginCopy() *bufferCopy {
	started := &bufferCopy{source: b, content: sortedRecords{
		records: make(recordArena, 0, len(b.records)), offsets: slices.Clone(b.getSortedRecords().offsets),
	}}
	b.copies = append(b.copies, started)
	return started
}

// saveRecord is called before the record at offset changes in the source.
func (c *bufferCopy) saveRecord(offset uint32) {
	record := c.source.records.getRecord(offset)
	if int(offset) < cap(c.content.records) && int(offset)+len(record) > len(c.content.records) {
		c.savedRecords = append(c.savedRecords, savedRecord{offset, slices.Clone(record)})
	}
}

func (c *bufferCopy) copyBytes(byteCount int) {
	records := c.content.records
	records = append(records, c.source.records[len(records):min(len(records)+byteCount, cap(records))]...)
	if c.content.records = records; len(records) < cap(records) {
		return
	}
	for _, saved := range slices.Backward(c.savedRecords) {
		copy(records[saved.offset:], saved.data)
	}
	c.detachSource()
}

func (c *bufferCopy) detachSource() {
	if c.source != nil {
		c.source.copies = slices.DeleteFunc(c.source.copies, func(other *bufferCopy) bool { return other == c })
		c.source, c.savedRecords = nil, nil
	}
}

// pollViews copies one step, and asks for another Poll while a copy is incomplete.
func (s *DiskStore) pollViews() {
	for _, buffer := range [...]*writeBuffer{s.immutable, s.active} {
		if len(buffer.copies) > 0 {
			buffer.copies[0].copyBytes(copyStepBytes)
			s.config.Wake()
			break
		}
	}
	// The order is reversed because a view may remove itself.
	for _, view := range slices.Backward(s.views) {
		view.beginPendingReads()
	}
}
