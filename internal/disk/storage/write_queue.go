package storage

import "github.com/cespare/xxhash/v2"

// The queue is drained when it reaches either bound.
const (
	maxQueuedWriteCount = 16
	maxQueuedWriteBytes = 8 << 10
)

// rowBatch is a sequence of rows or tombstones with the hashes of their keys.
type rowBatch struct {
	records recordArena
	rows    []batchRow
}

type batchRow struct {
	hash   uint64
	offset uint32
}

func (b *rowBatch) addRow(hash uint64, key string, value []byte, isDeleted bool) {
	b.rows = append(b.rows, batchRow{hash: hash, offset: b.records.appendRecord(key, value, isDeleted)})
}

// Put implements Store.
func (s *DiskStore) Put(key string, value []byte) { s.queueWrite(key, value, false) }

// Delete implements Store.
func (s *DiskStore) Delete(key string) { s.queueWrite(key, nil, true) }

// queueWrite delays a write until the memory that it modifies has been prefetched, so that the
// cache misses of several writes overlap. Every read of the store drains the queue first.
func (s *DiskStore) queueWrite(key string, value []byte, isDeleted bool) {
	checkKey(key)
	hash := xxhash.Sum64String(key)
	s.active.prefetchSlot(hash)
	// A small row is usually cached already, and a large one is usually new. See writeRow.
	isSmall := !isOutcomeKey(key) && isCachedOnWrite(key, value)
	if isSmall {
		s.cache.prefetchBucket(hash, true)
	}
	if !isSmall || s.isInsertingSmallRows {
		s.filters.selectFilter(key).prefetchBlock(hash)
	}
	s.queue.addRow(hash, key, value, isDeleted)
	if len(s.queue.rows) >= maxQueuedWriteCount || len(s.queue.records) >= maxQueuedWriteBytes {
		s.drainWrites()
	}
}

func (s *DiskStore) drainWrites() {
	queue := &s.queue
	if len(queue.rows) > 0 && !s.hasRecentWrite.Load() {
		s.hasRecentWrite.Store(true)
	}
	for _, write := range queue.rows {
		key := queue.records.getKey(write.offset)
		value, isDeleted := queue.records.getValue(write.offset)
		s.writeRow(write.hash, key, value, isDeleted)
	}
	queue.records, queue.rows = queue.records[:0], queue.rows[:0]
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
