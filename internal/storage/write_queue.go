package storage

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// The queue is drained when it reaches either bound.
const (
	maxQueuedWriteCount = 16
	maxQueuedWriteBytes = 8 << 10
)

// writeQueue delays writes until the memory that they modify has been prefetched, so that the cache
// misses of several writes overlap. Every read of the store drains it first.
type writeQueue struct {
	records recordArena
	writes  []queuedWrite
}

type queuedWrite struct {
	hash   uint64
	offset uint32
}

// Put implements Store.
func (s *DiskStore) Put(key string, value []byte) { s.queueWrite(key, value, false) }

// Delete implements Store.
func (s *DiskStore) Delete(key string) { s.queueWrite(key, nil, true) }

func (s *DiskStore) queueWrite(key string, value []byte, isDeleted bool) {
	checkKey(key)
	hash := xxhash.Sum64String(key)
	prefetchLines(unsafe.Pointer(s.filter.getBlock(hash)), 1)
	prefetchLines(unsafe.Pointer(&s.active.slots[scaleHash(hash, len(s.active.slots))]), 1)
	if isCacheableKey(key) {
		s.cache.prefetchBucket(hash, isCacheableSize(key, value))
	}
	queue := &s.queue
	queue.writes = append(queue.writes, queuedWrite{hash: hash, offset: queue.records.appendRecord(key, value, isDeleted)})
	if len(queue.writes) >= maxQueuedWriteCount || len(queue.records) >= maxQueuedWriteBytes {
		s.drainWrites()
	}
}

func (s *DiskStore) drainWrites() {
	queue := &s.queue
	for _, write := range queue.writes {
		key := queue.records.getKey(write.offset)
		value, isDeleted := queue.records.getValue(write.offset)
		s.filter.addHash(write.hash)
		s.active.putRecord(write.hash, key, value, isDeleted)
		if isDeleted {
			s.cache.removeRow(write.hash, key)
		} else {
			s.cache.putRow(write.hash, key, value)
		}
	}
	queue.records, queue.writes = queue.records[:0], queue.writes[:0]
}
