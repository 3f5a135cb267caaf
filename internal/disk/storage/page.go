package storage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// maxPageKeyCount bounds the keys, deleted ones included, that one page visits in Pebble. It is
	// about 10 ms of work.
	maxPageKeyCount = 1 << 16
	// maxPageOmittedBytes bounds the keys and values that one page reads and omits because of Range.Slots.
	maxPageOmittedBytes = 4 << 20
	// maxCopiedTombstoneCount bounds the buffered deletions that the event loop copies for one page.
	maxCopiedTombstoneCount = 4096
	// maxSkippedRecordCount bounds the buffered records outside Range.Slots that the event loop passes for one page.
	maxSkippedRecordCount = 1 << 14
	// pagePauseRatio limits scans to a quarter of a core while the store is being written.
	pagePauseRatio = 3
	// sampledRowCount is the number of rows from which the size of a page is estimated.
	sampledRowCount = 64
)

// pageBuilder collects the rows of a page in two buffers.
type pageBuilder struct {
	selection rowstore.Range
	page      rowstore.Page
	keys      strings.Builder
	values    []byte
	// omittedRowCount and omittedBytes count the rows outside selection.Slots. The page ends at maxOmittedRowCount, which is positive.
	omittedRowCount, omittedBytes, maxOmittedRowCount int
}

func newPageBuilder(selection rowstore.Range) pageBuilder {
	return pageBuilder{selection: selection, maxOmittedRowCount: maxPageKeyCount}
}

func (b *pageBuilder) isFull() bool {
	return len(b.page.Rows) >= b.selection.RowLimit || b.keys.Len()+len(b.values) >= b.selection.ByteLimit ||
		b.omittedRowCount >= b.maxOmittedRowCount || b.omittedBytes >= maxPageOmittedBytes
}

// addRow returns false, and ends the page before key, if the page is full.
func (b *pageBuilder) addRow(key string, value []byte) bool {
	if b.isFull() {
		if b.page.NextKey = strings.Clone(key); b.selection.IsReverse {
			b.page.NextKey += "\x00"
		}
		return false
	}
	if slots := b.selection.Slots; slots != nil && !slots.ContainsKey(key) {
		b.omittedRowCount, b.omittedBytes = b.omittedRowCount+1, b.omittedBytes+len(key)+len(value)
		return true
	}
	if len(b.page.Rows) == sampledRowCount {
		b.reserveFullPage()
	}
	b.keys.WriteString(key)
	b.values = append(b.values, value...)
	valueEnd := len(b.values)
	b.page.Rows = append(b.page.Rows, rowstore.Row{
		Key: b.keys.String()[b.keys.Len()-len(key):], Value: b.values[valueEnd-len(value) : valueEnd : valueEnd],
	})
	return true
}

// reserveFullPage allocates a page of rows like those so far. Growing in steps would make four times as much garbage.
func (b *pageBuilder) reserveFullPage() {
	keyBytes, valueBytes := b.keys.Len()/len(b.page.Rows)+1, len(b.values)/len(b.page.Rows)+1
	rowCount := min(b.selection.RowLimit, b.selection.ByteLimit/(keyBytes+valueBytes), maxPageKeyCount)
	b.page.Rows, b.values = slices.Grow(b.page.Rows, rowCount), slices.Grow(b.values, rowCount*valueBytes)
	b.keys.Grow(rowCount * keyBytes)
}

// pageReader reads one page on a worker goroutine.
type pageReader struct {
	pageBuilder
	// buffered is complete below bufferedEndKey.
	buffered       sharedRecords
	bufferedEndKey string
	// A reverse page reads descending instead, which is complete from bufferedStartKey.
	descending       sortedRecords
	bufferedStartKey string
	// table, unless it is nil, has the records that readPage copies to buffered.
	table *sstable.Reader
	// copyRecord has copied tombstoneCount deletions, and has skipped skippedCount records of other slots.
	tombstoneCount, skippedCount int

	// Pebble passes deleted keys inside one call, and compares each with the limit of that call.
	// countKey ends the call by moving that limit, after lastKey.
	limit    []byte
	keyCount int
	lastKey  string
}

func newPageReader(selection rowstore.Range) *pageReader {
	r := &pageReader{pageBuilder: newPageBuilder(selection), bufferedStartKey: selection.StartKey, bufferedEndKey: selection.EndKey, limit: []byte(rowstore.KeyLimit)}
	if selection.IsReverse {
		r.limit = []byte{0}
	}
	return r
}

func (r *pageReader) getIteratorOptions() *pebble.IterOptions {
	lowerBound := max(r.bufferedStartKey, minKey)
	return &pebble.IterOptions{LowerBound: []byte(lowerBound), UpperBound: []byte(max(lowerBound, r.bufferedEndKey)), SkipPoint: r.countKey}
}

// countKey never skips a key.
func (r *pageReader) countKey(key []byte) bool {
	if r.keyCount++; r.keyCount == maxPageKeyCount {
		if r.lastKey = string(key); r.selection.IsReverse {
			r.limit[0] = math.MaxUint8
		} else {
			clear(r.limit)
		}
	}
	return false
}

// copyBufferedRecords copies as much of the write buffers as the page can need.
func (r *pageReader) copyBufferedRecords(buffers ...sortedRecords) {
	if r.selection.IsReverse {
		visitRecordsInReverse(buffers, r.selection.EndKey, r.copyLowerRecord)
		return
	}
	r.buffered.buffers = make([]sortedRecords, 1)
	for buffered := newRecordIterator(r.selection.StartKey, buffers...); buffered.isValid(); buffered.advanceKey() {
		if value, isDeleted := buffered.getValue(); !r.copyRecord(buffered.getKey(), value, isDeleted) {
			break
		}
	}
}

// copyRecord appends a record to the only buffer, or returns false if the page cannot need it.
func (r *pageReader) copyRecord(key string, value []byte, isDeleted bool) bool {
	copied := &r.buffered.buffers[0]
	if key >= r.selection.EndKey {
		return false
	}
	if r.hasCopiedEnough(copied) {
		r.bufferedEndKey = strings.Clone(key)
		return false
	}
	// A stored row with that key is omitted too, so the record need not hide it.
	if slots := r.selection.Slots; slots != nil && !slots.ContainsKey(key) {
		r.skippedCount++
	} else if copied.appendRecord(key, value, isDeleted); isDeleted {
		r.tombstoneCount++
	}
	return true
}

func (r *pageReader) hasCopiedEnough(copied *sortedRecords) bool {
	return len(copied.offsets)-r.tombstoneCount >= r.selection.RowLimit || len(copied.records) >= r.selection.ByteLimit ||
		r.tombstoneCount >= maxCopiedTombstoneCount || r.skippedCount >= maxSkippedRecordCount
}

// readPage closes stored, which has the options of getIteratorOptions.
func (r *pageReader) readPage(stored *pebble.Iterator) (rowstore.Page, error) {
	if r.selection.IsReverse {
		return r.readReversePage(stored)
	}
	if r.table != nil {
		r.buffered.buffers = make([]sortedRecords, 1)
		if err := visitTableRecords(r.table, r.selection.StartKey, r.copyRecord); err != nil {
			return rowstore.Page{}, errors.Join(err, stored.Close())
		}
		// bufferedEndKey may have decreased, and lastKey must stay below it.
		options := r.getIteratorOptions()
		stored.SetBounds(options.LowerBound, options.UpperBound)
	}
	err := mergeRows(newRecordIterator(r.selection.StartKey, r.buffered.buffers...), stored, r.limit, func(key string, value []byte) bool {
		return key < r.bufferedEndKey && (r.lastKey == "" || key <= r.lastKey) && r.addRow(key, value)
	})
	switch {
	case r.page.NextKey != "":
	case r.lastKey != "":
		r.page.NextKey = r.lastKey + "\x00"
	case r.bufferedEndKey != r.selection.EndKey:
		r.page.NextKey = r.bufferedEndKey
	}
	return r.page, err
}

// getVisitedRange returns the bounds of a completed page that has visited a key.
func (r *pageReader) getVisitedRange() (startKey, endKey string) {
	if r.selection.IsReverse {
		return max(r.selection.StartKey, minKey, r.page.NextKey), r.selection.EndKey
	}
	return max(r.selection.StartKey, minKey), cmp.Or(r.page.NextKey, r.selection.EndKey)
}

// BeginScan implements Store.
func (s *DiskStore) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	s.drainWrites()
	reader := newPageReader(selection)
	reader.copyBufferedRecords(s.active.getSortedRecords(), s.immutable.getSortedRecords())
	stored, err := s.database.NewIter(reader.getIteratorOptions())
	s.requireSuccess("open iterator", err)
	s.submitPage(reader, stored, func(page rowstore.Page) {
		s.collectTombstones(reader)
		onDone(page)
	})
}

func (s *DiskStore) submitPage(reader *pageReader, stored *pebble.Iterator, onDone func(rowstore.Page)) {
	s.submitPacedRead(reader.buffered, stored, reader.selection.IsUrgent, func() (func(), error) {
		page, err := reader.readPage(stored)
		if err != nil && reader.selection.IsOptional {
			return func() {}, s.tolerateDamage("scan", err)
		}
		return func() { onDone(page) }, err
	})
}

// submitPacedRead lets a read that ran during writes delay the next one, which leaves most of the
// CPU time to transactions. An urgent read neither waits nor delays. read may use buffered, even after its view has been closed.
// It must close stored, and is skipped once the store has begun to close.
func (s *DiskStore) submitPacedRead(buffered sharedRecords, stored *pebble.Iterator, isUrgent bool, read func() (complete func(), err error)) {
	buffered.addReference()
	s.scans.submitTask(func(ctx context.Context) (func(), error) {
		defer buffered.removeReference()
		if !isUrgent {
			_ = waitForDelay(ctx, time.Until(s.nextPageTime)) // It fails only with the error of ctx.
		}
		if err := ctx.Err(); err != nil {
			return nil, errors.Join(err, stored.Close())
		}
		if isUrgent {
			return read()
		}
		startTime := time.Now()
		complete, err := read()
		if s.hasRecentWrite.Swap(false) {
			s.nextPageTime = time.Now().Add(min(pagePauseRatio*time.Since(startTime), maxReadDelay))
		}
		return complete, err
	})
}
