package storage

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// The queue is drained when it reaches either bound.
const (
	maxQueuedWriteCount = 64
	maxQueuedWriteBytes = 16 << 10
)

// rowBatch is a sequence of rows or tombstones with the hashes of their keys.
type rowBatch struct {
	records recordArena
	rows    []batchRow
}

type batchRow struct {
	hash   uint64
	offset uint32
	// isSmall is set in the write queue for a row that the cache admits.
	isSmall bool
}

func (b *rowBatch) addRow(hash uint64, key string, value []byte, isDeleted bool) {
	b.rows = append(b.rows, batchRow{hash: hash, offset: b.records.appendRecord(key, value, isDeleted)})
}

// Put implements Store.
func (s *DiskStore) Put(key string, value []byte) { s.queueWrite(key, value, false) }

// Delete implements Store.
func (s *DiskStore) Delete(key string) { s.queueWrite(key, nil, true) }

// queueWrite delays a write, so that the cache misses of many writes overlap. Every read of the store drains the queue first.
func (s *DiskStore) queueWrite(key string, value []byte, isDeleted bool) {
	checkKey(key)
	queue := &s.queue
	queue.addRow(xxhash.Sum64String(key), key, value, isDeleted)
	queue.rows[len(queue.rows)-1].isSmall = !isOutcomeKey(key) && isCachedOnWrite(key, value)
	if len(queue.rows) >= maxQueuedWriteCount || len(queue.records) >= maxQueuedWriteBytes {
		s.applyQueuedWrites()
	}
}

func (s *DiskStore) drainWrites() {
	if len(s.queue.rows) > 0 {
		s.applyQueuedWrites()
	}
}

func (s *DiskStore) applyQueuedWrites() {
	if !s.hasRecentWrite.Load() {
		s.hasRecentWrite.Store(true)
	}
	s.prefetchQueuedWrites()
	queue := &s.queue
	for _, write := range queue.rows {
		key := queue.records.getKey(write.offset)
		value, isDeleted := queue.records.getValue(write.offset)
		s.writeRow(write.hash, key, value, isDeleted)
	}
	queue.records, queue.rows = queue.records[:0], queue.rows[:0]
}

// prefetchQueuedWrites loads the memory that the writes modify, one level of pointers at a time.
func (s *DiskStore) prefetchQueuedWrites() {
	batch := &s.prefetches
	for _, write := range s.queue.rows {
		batch.AddLine(unsafe.Pointer(s.active.getFirstSlot(write.hash)))
		// A small row is usually cached already, and a large one is usually new. See writeRow.
		if write.isSmall {
			batch.AddLine(unsafe.Pointer(s.cache.getBucket(write.hash)))
		}
		if !write.isSmall || s.isInsertingSmallRows {
			s.filters.selectFilter(s.queue.records.getKey(write.offset)).prefetchBlock(batch, write.hash)
		}
	}
	batch.Flush()
	for _, write := range s.queue.rows {
		if write.isSmall {
			s.active.prefetchRecord(batch, write.hash)
			s.cache.prefetchRow(batch, write.hash)
		}
	}
	batch.Flush()
}

// writeRow usually touches only one of the cache and the filter, each of which costs a CPU cache miss.
// A complete filter lacks no cached key.
func (s *DiskStore) writeRow(hash uint64, key string, value []byte, isDeleted bool) {
	s.active.putRecord(hash, key, value, isDeleted)
	filter := s.filters.selectFilter(key)
	isFilterComplete := filter.isComplete && s.warmup == nil
	switch {
	case isOutcomeKey(key):
	case isDeleted:
		s.cache.removeRow(hash, key)
	case isCachedOnWrite(key, value):
		wasCached := s.cache.putRow(hash, key, value, maxReadRowBytes)
		if s.isInsertingSmallRows = !wasCached || !isFilterComplete; !s.isInsertingSmallRows {
			return
		}
	case !isFilterComplete || !filter.lacksKey(hash, key):
		s.cache.putRow(hash, key, value, maxWrittenRowBytes)
	}
	filter.addHash(hash)
}
