package storage

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// warmupPageBytes is about 2,000 counters, which the event loop caches in 0.2 ms.
	warmupPageBytes = 64 << 10
	// warmupQueueLength is the number of pages that one Poll may have to cache.
	warmupQueueLength = 4
)

// warmup loads the row cache and the key filter from the checkpoint on disk, after Open or after
// a snapshot is installed. The store works meanwhile, with more reads from Pebble.
type warmup struct {
	job *job
	// pages carries cacheable rows, in the encoding of appendRow, to the event loop.
	pages chan []byte
	// The job owns these fields until it ends. filter has every key on disk if isComplete is true.
	filter     *keyFilter
	isComplete bool
}

// beginWarmup requires that the cache and the filter are empty.
func (s *DiskStore) beginWarmup() {
	if s.isFilterComplete = s.database.Metrics().Total().TablesCount == 0; s.isFilterComplete {
		return
	}
	stored := s.openRowIterator("")
	started := &warmup{pages: make(chan []byte, warmupQueueLength), filter: newKeyFilter(s.memory.filterBytes)}
	started.job = s.startJob("load row cache", func(ctx context.Context) error {
		return started.readRows(ctx, stored, s.memory.cacheBytes, s.config.Wake)
	})
	s.warmup = started
}

// readRows ends early if the filter saturates, which bounds the work for data of any size.
func (w *warmup) readRows(ctx context.Context, stored *pebble.Iterator, cacheBytes int, wake func()) error {
	var page []byte
	sendPage := func() {
		select {
		case w.pages <- page:
			wake()
		case <-ctx.Done():
		}
		cacheBytes -= len(page)
		page = make([]byte, 0, warmupPageBytes+2*maxCachedRowBytes)
	}
	pacer, keyCapacity := readPacer{ctx: ctx}, w.filter.getKeyCapacity()
	w.isComplete = true
	err := mergeRows(newRecordIterator(""), stored, func(key string, value []byte) bool {
		w.filter.addHash(xxhash.Sum64String(key))
		if cacheBytes > 0 && isCacheableKey(key) && isCacheableSize(key, value) {
			if page = appendRow(page, key, value); len(page) >= warmupPageBytes {
				sendPage()
			}
		}
		keyCapacity--
		w.isComplete = keyCapacity > 0 && pacer.paceRow(key, value)
		return w.isComplete
	})
	sendPage()
	return err
}

func (s *DiskStore) pollWarmup() {
	// The flag is read first: once it is set, every page is in the queue.
	isRead := s.warmup.job.hasSucceeded.Load()
	for range len(s.warmup.pages) {
		s.requireSuccess("decode cache page", visitRows(<-s.warmup.pages, s.cacheStoredRow))
	}
	if !isRead {
		return
	}
	if s.warmup.isComplete {
		s.filter.addFilter(s.warmup.filter)
		s.isFilterComplete = true
	}
	s.endWarmup()
}

// cacheStoredRow caches a row as it was when the warm-up began, unless it may have changed. Until
// the warm-up ends, the filter holds just the keys written since then.
func (s *DiskStore) cacheStoredRow(key string, value []byte) bool {
	if hash := xxhash.Sum64String(key); !s.filter.mayContain(hash) {
		s.cache.putRow(hash, key, value)
	}
	return true
}

func (s *DiskStore) endWarmup() {
	if s.warmup != nil {
		s.warmup.job.stopJob()
		s.warmup.filter.release()
		s.warmup = nil
	}
}
