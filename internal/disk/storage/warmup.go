package storage

import (
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// warmupPageRowCount is the number of rows that the event loop caches in about 0.2 ms.
	warmupPageRowCount = 2048
	// One Poll caches up to pagesPerPoll pages, or up to warmupQueueLength once lookups wait. Those make the iterations
	// of the event loop long, and a lookup costs as much as 50 rows of a page.
	pagesPerPoll, warmupQueueLength = 8, 64
)

// warmup loads the row cache and the key filter from the checkpoint on disk, after Open or after
// a state transfer is installed. The store works meanwhile, with more reads from Pebble.
type warmup struct {
	job *job
	// pages carries cacheable rows to the event loop.
	pages chan rowBatch
	wake  func()
	// The loader is urgent once a lookup has had to read from Pebble. Followers do no lookups.
	*filterLoader

	// The job owns the remaining fields until it ends.
	page rowBatch
	// remainingCacheBytes stops the pages once they would only evict each other.
	remainingCacheBytes int
	filters             keyFilters
}

// beginWarmup requires that the cache and the filters are empty.
func (s *DiskStore) beginWarmup() {
	started := &warmup{
		pages:               make(chan rowBatch, warmupQueueLength),
		filterLoader:        s.newFilterLoader(recentIDAge),
		wake:                s.config.Wake,
		remainingCacheBytes: s.memory.cacheBytes,
		filters:             newKeyFilters(s.memory),
	}
	started.filters[outcomeFilter].permitReserve(s.cache.reserve)
	if rate := s.config.WarmupBytesPerSecond; rate > 0 {
		started.minPause = chunkBytes * time.Second / time.Duration(rate)
	}
	var iterators [len(filterRanges)]*pebble.Iterator
	for index, keys := range filterRanges {
		iterators[index] = s.openRangeIterator(keys.startKey, keys.endKey)
	}
	started.job = s.startLoaderJob("load row cache", started.filterLoader, func(ctx context.Context) (err error) {
		for index, filter := range started.filters {
			err = errors.Join(err, started.readRows(ctx, iterators[index], filter))
		}
		return err
	})
	s.warmup = started
}

func (w *warmup) readRows(ctx context.Context, stored *pebble.Iterator, filter *keyFilter) error {
	defer w.sendPage(ctx)
	return w.loadFilter(ctx, stored, filter, saturatedBitsPerKey, func(hash uint64, key string, value []byte) (isCached bool) {
		if isCached = w.remainingCacheBytes > 0 && !isOutcomeKey(key) && isCachedOnWrite(key, value); isCached {
			if w.page.addRow(hash, key, value, false); len(w.page.rows) == warmupPageRowCount {
				w.sendPage(ctx)
			}
		}
		return isCached
	})
}

// SetWarmupPace applies to the warm-up in progress. A lookup that reads from Pebble overrides it.
func (s *DiskStore) SetWarmupPace(pace rowstore.WarmupPace) {
	if s.warmup != nil && s.warmup.pace.Swap(int32(pace)) != int32(pace) && pace == rowstore.WarmupUrgent {
		sendSignal(s.warmup.pauseEnds)
	}
}

func (w *warmup) sendPage(ctx context.Context) {
	for w.getPace() == rowstore.WarmupPaused && ctx.Err() == nil {
		_ = waitForSignal(ctx, w.pauseEnds, maxReadDelay)
	}
	select {
	case w.pages <- w.page:
		w.wake()
	case <-ctx.Done():
	}
	w.remainingCacheBytes -= len(w.page.records)
	w.page = rowBatch{records: make(recordArena, 0, cap(w.page.records)), rows: make([]batchRow, 0, warmupPageRowCount)}
}

func (s *DiskStore) pollWarmup() {
	// The flag is read first: once it is set, every page is in the queue.
	isRead := s.warmup.job.hasSucceeded.Load()
	pageCount := len(s.warmup.pages)
	if pageCount > pagesPerPoll && !s.warmup.isUrgent.Load() {
		pageCount, isRead = pagesPerPoll, false
		s.config.Wake()
	}
	for range pageCount {
		page := <-s.warmup.pages
		for rows := range slices.Chunk(page.rows, maxQueuedWriteCount) {
			s.cacheStoredRows(page.records, rows)
		}
	}
	if !isRead {
		return
	}
	for index, stored := range s.warmup.filters {
		if stored.isComplete && !s.filters[index].isComplete && !s.filters[index].moveBlocks(stored) {
			s.config.Wake()
			return
		}
	}
	s.endWarmup()
}

// cacheStoredRows caches rows as they were when the warm-up began, unless they may have changed.
// Until the warm-up ends, the filter holds just the keys written since then. A write that is still
// queued updates the cache afterwards.
func (s *DiskStore) cacheStoredRows(records recordArena, rows []batchRow) {
	written := s.filters[clientFilter]
	for _, row := range rows {
		written.prefetchBlock(&s.prefetches, row.hash)
		s.prefetches.AddLine(unsafe.Pointer(s.cache.getBucket(row.hash)))
	}
	s.prefetches.Flush()
	for _, row := range rows {
		if !written.mayContain(row.hash) {
			value, _ := records.getValue(row.offset)
			s.cache.putRow(row.hash, records.getKey(row.offset), value, maxReadRowBytes)
		}
	}
}

func (s *DiskStore) endWarmup() {
	if s.warmup != nil {
		s.warmup.job.stopJob()
		s.warmup.filters.releaseMemory()
		s.warmup = nil
	}
}
