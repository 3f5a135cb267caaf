package storage

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// maxGetWorkerCount is the number of lookups that may wait for the disk at once.
const maxGetWorkerCount = 16

// GetCached implements Store.
func (s *DiskStore) GetCached(key string) (value []byte, presence rowstore.Presence) {
	s.counts.GetCount++
	return s.findInMemory(xxhash.Sum64String(key), key)
}

// PrefetchRows implements Store.
func (s *DiskStore) PrefetchRows(keys []string) {
	batch, hashes := &s.prefetches, s.hashScratch[:0]
	for _, key := range keys {
		if hash := xxhash.Sum64String(key); isOutcomeKey(key) {
			s.filters[outcomeFilter].prefetchAllBlocks(batch, hash)
		} else {
			batch.AddLine(unsafe.Pointer(s.cache.getBucket(hash)))
			hashes = append(hashes, hash)
		}
	}
	batch.Flush()
	for _, hash := range hashes {
		s.cache.prefetchRow(batch, hash)
	}
	batch.Flush()
	s.hashScratch = hashes
}

func (s *DiskStore) findInMemory(hash uint64, key string) (value []byte, presence rowstore.Presence) {
	s.drainWrites()
	if !isOutcomeKey(key) {
		s.cache.prefetchBucket(hash)
		if value, found := s.cache.getValue(hash, key); found {
			return value, rowstore.Present
		}
	}
	if s.filters.selectFilter(key).lacksKey(hash, key) || key >= rowstore.KeyLimit {
		return nil, rowstore.Absent
	}
	for _, buffer := range [...]*writeBuffer{s.active, s.immutable} {
		if offset, isBuffered := buffer.findRecord(hash, key); isBuffered {
			if value, isDeleted := buffer.records.getValue(offset); !isDeleted {
				return value, rowstore.Present
			}
			return nil, rowstore.Absent
		}
	}
	return nil, rowstore.NotCached
}

// Get implements Store.
func (s *DiskStore) Get(key string) (value []byte, found bool) {
	value, presence := s.GetCached(key)
	if presence != rowstore.NotCached {
		return value, presence == rowstore.Present
	}
	s.counts.BlockingGetCount++
	s.recordDiskGet()
	value, found, err := s.readStoredValue(key)
	s.requireSuccess("read row", err)
	if found {
		s.cache.putRow(xxhash.Sum64String(key), key, value, maxReadRowBytes)
	}
	return value, found
}

// BeginGet implements Store.
func (s *DiskStore) BeginGet(key string, onDone func(value []byte, found bool)) {
	s.recordDiskGet()
	key = strings.Clone(key)
	queue := &s.gets
	if isOutcomeKey(key) {
		queue = &s.outcomeGets
	}
	queue.submitTask(func(ctx context.Context) (func(), error) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		generation := s.generation.Load()
		stored, found, err := s.readStoredValue(key)
		queue.completedBytes.Add(int64(len(stored)))
		return func() {
			hash := xxhash.Sum64String(key)
			switch value, presence := s.findInMemory(hash, key); {
			case presence != rowstore.NotCached:
				onDone(value, presence == rowstore.Present)
			case generation != s.generation.Load():
				// A later write may have moved from a buffer to Pebble after the read.
				s.BeginGet(key, onDone)
			default:
				if found {
					s.cache.putRow(hash, key, stored, maxReadRowBytes)
				}
				onDone(stored, found)
			}
		}, err
	})
}

func (s *DiskStore) recordDiskGet() {
	if s.counts.DiskGetCount++; s.counts.DiskGetCount%lookupsPerCompactionChunk == 0 {
		sendSignal(s.compactionCredits)
	}
	if s.warmup != nil {
		s.warmup.isUrgent.Store(true)
	}
}

// readStoredValue may be called on any goroutine.
func (s *DiskStore) readStoredValue(key string) (value []byte, found bool, err error) {
	value, closer, err := s.database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}
