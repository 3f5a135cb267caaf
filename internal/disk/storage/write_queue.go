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
	s.filters.selectFilter(key).prefetchBlock(hash)
	s.active.prefetchSlot(hash)
	if !isOutcomeKey(key) {
		s.cache.prefetchBucket(hash, isCachedOnWrite(key, value))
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
		s.filters.selectFilter(key).addHash(write.hash)
		s.active.putRecord(write.hash, key, value, isDeleted)
		if isDeleted {
			s.cache.removeRow(write.hash, key)
		} else {
			s.cache.putRow(write.hash, key, value, maxWrittenRowBytes)
		}
	}
	queue.records, queue.rows = queue.records[:0], queue.rows[:0]
}
