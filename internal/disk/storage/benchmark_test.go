package storage

import (
	"errors"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// One of 48 shards of the full dataset, under the crush workload.
const (
	benchmarkWalletCount = 625000
	benchmarkStockCount  = 165000
	benchmarkHotCount    = 40
	benchmarkShardCount  = 48
	benchmarkMemoryBytes = 540 << 20
	// benchmarkCheckpointBytes are the rows of a typical checkpoint, which the size of the log starts.
	benchmarkCheckpointBytes = 16 << 20
	purchasesPerEntry        = 20
)

// benchmarkStore has the methods of a store that the purchase path uses.
type benchmarkStore interface {
	Get(key string) (value []byte, found bool)
	Put(key string, value []byte)
	// finishEntry does what the event loop does after it applies a log entry.
	finishEntry()
	// finishCheckpoint returns once all writes are durable.
	finishCheckpoint()
	getTableBytes() (live, written uint64)
}

type bufferedStore struct {
	*DiskStore
	b *testing.B
}

func newBufferedStore(b *testing.B) bufferedStore {
	store := openStore(b, Config{Directory: b.TempDir(), Options: Options{MemoryBytes: benchmarkMemoryBytes}})
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	return bufferedStore{store, b}
}

func (s bufferedStore) finishEntry() {
	if s.Poll(); s.IsCheckpointing() && (s.IsFull() || len(s.active.records) >= benchmarkCheckpointBytes) {
		s.checkpointDuePercent.Store(100)
		<-s.checkpointJob.done
		waitForCheckpoint(s.b, s.DiskStore)
	}
	if !s.IsCheckpointing() && len(s.active.records) >= benchmarkCheckpointBytes || s.NeedsCheckpoint() {
		s.BeginCheckpoint(rowstore.Checkpoint{Index: s.checkpoint.Index + 1})
	}
}

func (s bufferedStore) finishCheckpoint() {
	waitForUnpacedCheckpoint := func() {
		if s.IsCheckpointing() {
			s.checkpointDuePercent.Store(100)
			<-s.checkpointJob.done
			s.Poll()
		}
	}
	waitForUnpacedCheckpoint()
	s.BeginCheckpoint(rowstore.Checkpoint{Index: s.checkpoint.Index + 1})
	waitForUnpacedCheckpoint()
}

func (s bufferedStore) getTableBytes() (live, written uint64) {
	return s.readTableMetrics(s.tableMetrics.Load()).diskBytes, s.checkpointBytes.Load() + s.compactionBytes.Load()
}

// memtableStore is Pebble's ordinary write path: one batch for each log entry, and Bloom filters.
// It has the same memory as a DiskStore.
type memtableStore struct {
	b        *testing.B
	database *pebble.DB
	batch    *pebble.Batch
	value    []byte
}

func newMemtableStore(b *testing.B) *memtableStore {
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebbleFormat, CacheSize: benchmarkMemoryBytes, MemTableSize: 16 << 20,
		Logger: pebbleLogger{logger: Config{}.applyDefaults().Logger, onFatal: func(err error) { panic(err) }},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := pebble.Open(b.TempDir(), options)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, database.Close()) })
	return &memtableStore{b: b, database: database, batch: database.NewBatch()}
}

func (s *memtableStore) Get(key string) (value []byte, found bool) {
	value, closer, err := s.database.Get(viewBytes(key))
	if err == nil {
		s.value = append(s.value[:0], value...)
		found, err = true, closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		s.b.Fatal(err)
	}
	return s.value, found
}

func (s *memtableStore) Put(key string, value []byte) {
	if err := s.batch.Set(viewBytes(key), value, nil); err != nil {
		s.b.Fatal(err)
	}
}

func (s *memtableStore) finishEntry() {
	requireNoError(s.b, s.batch.Commit(pebble.NoSync))
	s.batch.Reset()
}

func (s *memtableStore) finishCheckpoint() { requireNoError(s.b, s.database.Flush()) }

func (s *memtableStore) getTableBytes() (live, written uint64) {
	total := s.database.Metrics().Total()
	return uint64(total.TablesSize), total.TableBytesCompacted + total.TableBytesFlushed - total.TableBytesIn
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPurchase reports the CPU time of a purchase on all three replicas, background work
// included. Use -benchtime 2000000x, which is 15 minutes of one shard at 100,000 purchases a second.
func BenchmarkPurchase(b *testing.B) {
	for _, shape := range purchaseShapes {
		b.Run(shape.name, func(b *testing.B) {
			runPurchases(b, shape, newBufferedStore(b), newBufferedStore(b), newBufferedStore(b))
		})
	}
	b.Run("memtable", func(b *testing.B) {
		runPurchases(b, purchaseShapes[0], newMemtableStore(b), newMemtableStore(b), newMemtableStore(b))
	})
}

func runPurchases(b *testing.B, shape purchaseShape, replicas ...benchmarkStore) {
	generator := loadCounters(b, shape, replicas...)
	liveBefore, writtenBefore := replicas[0].getTableBytes()
	b.ResetTimer()
	start := getCPUTime(b)
	generator.applyPurchases(b, b.N, replicas...)
	for _, replica := range replicas {
		replica.finishCheckpoint()
	}
	b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-us/op")
	live, written := replicas[0].getTableBytes()
	b.ReportMetric(float64(int64(live-liveBefore))/float64(b.N), "live-B/op/replica")
	b.ReportMetric(float64(written-writtenBefore)/float64(b.N), "written-B/op/replica")
}

// BenchmarkRead measures the reads that reach Pebble, after a minute of purchases at 250,000 a second.
func BenchmarkRead(b *testing.B) {
	store := newBufferedStore(b)
	generator := loadCounters(b, purchaseShapes[0], store)
	generator.applyPurchases(b, 312000, store)
	drawOrderKey := func() string {
		return "order/{" + string(appendUUIDv7(nil, generator.random, generator.random.IntN(312000)))
	}
	for _, rowCount := range []int{1, 10000} {
		b.Run("scan="+strconv.Itoa(rowCount), func(b *testing.B) {
			for b.Loop() {
				generator.applyPurchases(b, purchasesPerEntry, store)
				remaining := rowCount
				readPage(b, store, store, rowstore.Range{StartKey: drawOrderKey(), EndKey: rowstore.KeyLimit, RowLimit: remaining, ByteLimit: 1 << 20})
			}
		})
	}
	b.Run("scan=all", func(b *testing.B) {
		rowCount := 0
		for b.Loop() {
			rowCount += len(scanRows(b, store, store, "", rowstore.KeyLimit, 10000))
		}
		b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
	})
	b.Run("get=absent", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = store.readStoredValue(drawOrderKey())
		}
	})
}
