package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// coldRowCount counters need ten times coldMemoryBytes in the row cache.
	coldRowCount    = 4000000
	coldMemoryBytes = 16 << 20
	// evictionInterval is short enough that 90% of the tables' pages are never in the page cache.
	evictionInterval = 10 * time.Millisecond
)

// evictPages removes the tables of store from the page cache until the benchmark ends.
func evictPages(b *testing.B, store *DiskStore) {
	var evictor sync.WaitGroup
	b.Cleanup(evictor.Wait)
	evictor.Go(func() {
		for b.Context().Err() == nil {
			for _, path := range listTables(store) {
				// A compaction may have removed the table.
				if file, err := os.Open(path); err == nil {
					_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
					_ = file.Close()
				}
			}
			time.Sleep(evictionInterval)
		}
	})
}

func listTables(store *DiskStore) []string {
	paths, _ := filepath.Glob(filepath.Join(store.getDatabaseDirectory(), "*.sst")) // The pattern is valid.
	return paths
}

// openColdStore returns coldRowCount counters, under the most checkpoints of random updates that
// never start a compaction.
func openColdStore(b *testing.B, wake func()) bufferedStore {
	config, random := Config{Directory: b.TempDir(), Options: Options{MemoryBytes: coldMemoryBytes}, Wake: wake}, rand.New(rand.NewPCG(1, 1))
	builder, err := NewBuilder(config)
	requireNoError(b, err)
	for index := range coldRowCount {
		requireNoError(b, builder.WriteRow(getColdKey(index), binary.LittleEndian.AppendUint64(nil, random.Uint64())))
	}
	requireNoError(b, builder.Finish(b.Context(), rowstore.Checkpoint{Index: 1}))
	requireNoError(b, builder.Close())
	store := bufferedStore{openStore(b, config), b}
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	waitForWarmup(b, store.DiskStore)
	for range minCompactionSublevelCount - 1 {
		for !store.NeedsCheckpoint() {
			store.Put(getColdKey(random.IntN(coldRowCount)), binary.LittleEndian.AppendUint64(nil, random.Uint64()))
		}
		store.finishCheckpoint()
	}
	return store
}

func getColdKey(index int) string { return fmt.Sprintf("w/%07d", index) }

// BenchmarkColdGet measures lookups of uniformly random rows in data that is ten times the memory,
// and random direct reads of the same files, which bound them when the page cache is cold.
func BenchmarkColdGet(b *testing.B) {
	wakeups := make(chan struct{}, 1)
	store := openColdStore(b, func() {
		select {
		case wakeups <- struct{}{}:
		default:
		}
	})
	runGets := func(b *testing.B) {
		const concurrency = 256
		startCPUTime, startReadCount, pendingCount := getCPUTime(b), readInputBlockCount(b), 0
		waitForGets := func(maxCount int) {
			for ; pendingCount > maxCount; store.Poll() {
				<-wakeups
			}
		}
		for range b.N {
			pendingCount++
			store.BeginGet(getColdKey(rand.IntN(coldRowCount)), func(_ []byte, found bool) {
				if pendingCount--; !found {
					b.Error("a row is absent")
				}
			})
			waitForGets(concurrency)
		}
		waitForGets(0)
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "gets/s")
		b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
		b.ReportMetric(float64(readInputBlockCount(b)-startReadCount)*512/float64(b.N), "disk-B/op")
	}
	b.Run("page_cache=warm", runGets)
	b.Run("page_cache=cold", func(b *testing.B) {
		evictPages(b, store.DiskStore)
		runGets(b)
	})
	for _, workerCount := range []int{1, 16, 64} {
		b.Run(fmt.Sprint("direct_reads=", workerCount), func(b *testing.B) { runDirectReads(b, listTables(store.DiskStore)[0], workerCount) })
	}
}

func readInputBlockCount(b *testing.B) int64 {
	var usage unix.Rusage
	requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock
}

func runDirectReads(b *testing.B, path string, workerCount int) {
	const pageBytes = 4096
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	requireNoError(b, err)
	defer func() { requireNoError(b, file.Close()) }()
	information, err := file.Stat()
	requireNoError(b, err)
	var workers sync.WaitGroup
	var readCount atomic.Int64
	for range workerCount {
		workers.Go(func() {
			page := allocateRegion[byte](pageBytes)
			defer page.releaseMemory()
			for readCount.Add(1) <= int64(b.N) {
				if _, err := file.ReadAt(page.elements, rand.Int64N(information.Size()/pageBytes)*pageBytes); err != nil {
					b.Error(err)
				}
			}
		})
	}
	workers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
}
