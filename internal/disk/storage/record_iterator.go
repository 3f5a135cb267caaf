package storage

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

// A merge prefetches recordLineCount cache lines of each record, prefetchDistance records ahead in its run. A run of time-ordered
// keys yields many records in a row.
const recordLineCount, prefetchDistance = 3, 4

// runCursor is a position in one sorted run.
type runCursor struct {
	// key belongs to offsets[0]. abbreviation is its first 16 bytes, which decide most comparisons.
	key          string
	abbreviation [2]uint64
	offsets      []uint32
	records      recordArena
	// age is the index of the run's buffer, 0 for the newest.
	age int
}

// loadKey reads the key of offsets[0], or returns false at the end of the run.
func (c *runCursor) loadKey() bool {
	if len(c.offsets) == 0 {
		return false
	}
	c.key = c.records.getKey(c.offsets[0])
	c.abbreviation = [2]uint64{abbreviateKey(c.key), abbreviateKey(c.key[min(len(c.key), abbreviationBytes):])}
	if len(c.offsets) > prefetchDistance {
		prefetch.LoadLines(unsafe.Pointer(&c.records[c.offsets[prefetchDistance]]), recordLineCount)
	}
	return true
}

func (c *runCursor) isBefore(other *runCursor) bool {
	if c.abbreviation == other.abbreviation {
		return c.key < other.key || c.key == other.key && (c.age < other.age || c.age == other.age && c.offsets[0] > other.offsets[0])
	}
	// The outcome is unpredictable, so a 128-bit subtraction is faster than branches.
	_, borrow := bits.Sub64(c.abbreviation[1], other.abbreviation[1], 0)
	_, borrow = bits.Sub64(c.abbreviation[0], other.abbreviation[0], borrow)
	return borrow != 0
}

// recordIterator merges the runs of write buffers. It yields the newest record of each key in
// ascending order, tombstones included.
type recordIterator struct {
	// heap is a binary min-heap. It is written out because container/heap doubles the merge time.
	heap []*runCursor
}

// newRecordIterator starts at the first key that is not below startKey. buffers is newest first.
func newRecordIterator(startKey string, buffers ...sortedRecords) *recordIterator {
	iterator := &recordIterator{}
	for age, buffer := range buffers {
		for run := range slices.Chunk(buffer.offsets, runLength) {
			cursor := &runCursor{offsets: run[searchOffsets(buffer.records, run, startKey):], records: buffer.records, age: age}
			if cursor.loadKey() {
				iterator.heap = append(iterator.heap, cursor)
			}
		}
	}
	for index := len(iterator.heap)/2 - 1; index >= 0; index-- {
		iterator.siftDown(index)
	}
	return iterator
}

func (i *recordIterator) isValid() bool { return len(i.heap) > 0 }

func (i *recordIterator) getKey() string { return i.heap[0].key }

func (i *recordIterator) getValue() (value []byte, isDeleted bool) {
	return i.heap[0].records.getValue(i.heap[0].offsets[0])
}

// advanceKey moves past every record of the current key.
func (i *recordIterator) advanceKey() {
	for key, abbreviation := i.getKey(), i.heap[0].abbreviation; i.isValid() && i.heap[0].abbreviation == abbreviation && i.getKey() == key; {
		cursor := i.heap[0]
		cursor.offsets = cursor.offsets[1:]
		if !cursor.loadKey() {
			last := len(i.heap) - 1
			i.heap[0], i.heap = i.heap[last], i.heap[:last]
		}
		i.siftDown(0)
	}
}

func (i *recordIterator) siftDown(index int) {
	heap := i.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if !heap[child].isBefore(heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}
