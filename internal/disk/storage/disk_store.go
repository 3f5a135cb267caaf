package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// populateThresholdBytes is the size of the active buffer from which it is made resident ahead of use.
// A store with few writes stays small.
const populateThresholdBytes = 512 << 10

// DiskStore is the production Store. Pebble holds the latest checkpoint and is written only by
// ingesting tables. The current value of a key is in the first of the active buffer, the immutable
// buffer and Pebble that has the key. The row cache and the key filter only shorten that search.
type DiskStore struct {
	queue       rowBatch
	prefetches  prefetch.Batch
	hashScratch []uint64
	active      *writeBuffer
	// immutable has the writes of the checkpoint in progress, and is empty if there is none.
	immutable *writeBuffer
	// bufferCapacityBytes sets the size of a checkpoint. A buffer gets at least that capacity when it is next emptied.
	bufferCapacityBytes int
	cache               *rowCache
	// discardingCount is the number of aborted state transfers whose staged tables are not yet discarded.
	discardingCount atomic.Int64
	// filters have at least the keys written since the last warm-up began.
	filters keyFilters
	// isInsertingSmallRows is true if the last small row that was written needed the filter.
	isInsertingSmallRows bool
	// warmup is nil unless one is in progress.
	warmup *warmup
	// refresh is nil unless one is in progress.
	refresh *filterRefresh
	// shrink is nil unless a part of the store may exceed the budget of LowerMemory.
	shrink *memoryShrink
	// outcomeGets is separate, so that a transaction whose rows are cached does not queue behind cold rows.
	gets, outcomeGets, scans, chunks readQueue
	tombstones                       tombstoneCollector
	views                            []*diskView
	// counts has the fields of Statistics that the store increments itself.
	counts Statistics

	checkpoint rowstore.Checkpoint
	// checkpointJob writes pendingCheckpoint. It is nil unless a checkpoint is in progress.
	checkpointJob     *job
	pendingCheckpoint rowstore.Checkpoint
	// previousTables has the rows of checkpoint while checkpointJob may replace them, and is otherwise nil.
	previousTables *pebble.Iterator
	// install is nil unless a state transfer is being installed.
	install *stateTransferInstall
	// checkpointPercent is the fill of the active buffer at which a checkpoint is needed.
	checkpointPercent  int
	lastCheckpointTime time.Time
	// checkpointDiskGetCount is counts.DiskGetCount at lastCheckpointTime.
	checkpointDiskGetCount uint64

	// Background jobs use only the fields below.
	config                Config
	memory                memoryBudget
	database              *pebble.DB
	blockCache            *pebble.Cache
	tableMetrics          atomic.Pointer[tableMetrics]
	tableMetricsRequests  chan struct{}
	compactionCredits     chan struct{}
	checkpointCredits     chan struct{}
	consolidationRequests chan struct{}
	tableOptions          sstable.WriterOptions
	tableWriterCount      atomic.Uint64
	// checkpointBytes and compactionBytes are those of Statistics.
	checkpointBytes, compactionBytes atomic.Uint64
	// readWorkerCount sums the workers of all read queues.
	readWorkerCount atomic.Int32
	// checkpointDuePercent is the part of the checkpoint in progress that must have been written by now, given the
	// capacity of the active buffer. checkpointTargetPercent is the part that keeps pace with the writes.
	checkpointDuePercent, checkpointTargetPercent atomic.Int64
	congestion                                    diskCongestion
	// rewriteStartTime is nil unless rewriteTables is running.
	rewriteStartTime atomic.Pointer[time.Time]
	// peakEnd is nil before the first peak of writes.
	peakEnd atomic.Pointer[time.Time]
	limiter writeLimiter
	// generation counts the times that buffered writes were discarded, always after Pebble had them.
	generation atomic.Uint64
	// hasRecentWrite is set by writes, and cleared by each page of a scan.
	hasRecentWrite atomic.Bool
	// nextPageTime belongs to the one worker of scans.
	nextPageTime time.Time
	// ctx is canceled by Close.
	ctx    context.Context
	cancel context.CancelFunc
	jobs   sync.WaitGroup
	// abandoned ends with the error of abandonDatabase.
	abandoned     context.Context
	markAbandoned context.CancelCauseFunc
}

var _ rowstore.Store = (*DiskStore)(nil)

// Open opens or creates a store. It reads only the checkpoint record, and loads the row cache in
// the background. Its error may wrap ErrCorrupt or ErrIncompatible.
func Open(config Config) (*DiskStore, error) {
	memory, err := config.Options.getMemoryBudget()
	if err != nil {
		return nil, err
	}
	store := &DiskStore{config: config.applyDefaults(), memory: memory, checkpointPercent: drawCheckpointPercent()}
	store.tableMetricsRequests, store.compactionCredits = make(chan struct{}, 1), make(chan struct{}, 1)
	store.consolidationRequests, store.checkpointCredits = make(chan struct{}, 1), make(chan struct{}, 1)
	store.ctx, store.cancel = context.WithCancel(context.Background())
	if err := store.openDatabase(); err != nil {
		store.cancel()
		return nil, store.describeError("open", err)
	}
	store.bufferCapacityBytes = min(initialBufferBytes, memory.bufferBytes)
	store.active = newWriteBuffer(store.bufferCapacityBytes, memory.bufferBytes)
	store.immutable = newWriteBuffer(store.bufferCapacityBytes, memory.bufferBytes)
	store.cache, store.filters = newRowCache(memory.cacheBytes), newKeyFilters(memory)
	store.gets = readQueue{store: store, action: "read row", maxWorkerCount: maxGetWorkerCount}
	store.outcomeGets = readQueue{store: store, action: "read outcome", maxWorkerCount: maxGetWorkerCount}
	store.chunks = readQueue{store: store, action: "read state transfer", maxWorkerCount: 1}
	store.scans = readQueue{store: store, action: "scan", maxWorkerCount: 1}
	metrics := store.readTableMetrics(&tableMetrics{Metrics: &pebble.Metrics{}})
	store.tableMetrics.Store(metrics)
	store.jobs.Go(store.serveTableMetrics)
	store.startJob("consolidate tables", store.consolidateTables)
	if config.Options.RewriteInterval > 0 {
		store.startJob("rewrite tables", store.rewritePeriodically)
	}
	if metrics.Total().TablesCount > 0 {
		store.beginWarmup()
	} else {
		store.filters[clientFilter].isComplete, store.filters[outcomeFilter].isComplete = true, true
	}
	return store, nil
}

// Close cancels background work and releases the store. Like a crash, it loses the writes that no
// completed checkpoint holds.
func (s *DiskStore) Close() error {
	if err := s.runUnlessAbandoned(s.releaseResources); err != nil {
		return s.describeError("close", err)
	}
	return nil
}

func (s *DiskStore) releaseResources() error {
	s.cancel()
	s.releasePreviousTables()
	for len(s.views) > 0 {
		s.views[0].Close()
	}
	s.jobs.Wait()
	s.endWarmup()
	s.endRefresh()
	s.active.releaseMemory()
	s.immutable.releaseMemory()
	s.cache.buckets.releaseMemory()
	s.filters.releaseMemory()
	return s.database.Close()
}

// Poll implements Store. Checkpoints and reads complete only here.
func (s *DiskStore) Poll() {
	if len(s.active.records) >= populateThresholdBytes {
		s.active.beginPopulate(len(s.active.records))
		if s.active.getFillPercent() >= getPopulatePercent(s.checkpointPercent) {
			s.immutable.beginPopulate(0)
		}
	}
	if s.install != nil {
		s.pollInstall()
	} else if s.checkpointJob != nil {
		s.pollCheckpoint()
	}
	s.updateWriteLimit(time.Now())
	s.beginSpills()
	s.pollSpills()
	if s.warmup != nil && s.install == nil {
		s.pollWarmup()
	}
	if s.refresh != nil && s.install == nil {
		s.pollRefresh()
	}
	if s.shrink != nil && s.install == nil {
		s.pollShrink()
	}
	// During an installation a lookup may have read the state transfer's rows, which are not current yet.
	if s.install == nil {
		s.outcomeGets.runCompletions()
		s.gets.runCompletions()
	}
	s.scans.runCompletions()
	s.chunks.runCompletions()
}

// IsWarm reports whether the store has loaded its caches.
func (s *DiskStore) IsWarm() bool { return s.warmup == nil }
