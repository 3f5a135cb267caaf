package storage

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// One of 48 shards of the full dataset, under the crush workload.
const (
	benchmarkWalletCount = 625000
	benchmarkStockCount  = 165000
	benchmarkHotCount    = 40
	benchmarkShardCount  = 48
	purchasesPerEntry    = 20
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
	store := openStore(b, Config{Directory: b.TempDir()})
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	return bufferedStore{store, b}
}

func (s bufferedStore) finishEntry() {
	if s.Poll(); s.IsFull() {
		waitForCheckpoint(s.b, s.DiskStore)
	}
	if s.NeedsCheckpoint() {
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
	total := s.database.Metrics().Total()
	return uint64(total.TablesSize), total.TableBytesIngested + total.TableBytesCompacted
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
		DisableWAL: true, FormatMajorVersion: pebbleFormat, CacheSize: DefaultMemoryBytes, MemTableSize: 16 << 20,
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

// rowAccess is one row of a log entry. The leader reads it first unless it is blind.
type rowAccess struct {
	key, value       []byte
	isBlind, isFound bool
}

// entryGenerator generates the rows of log entries.
type entryGenerator struct {
	random   *rand.Rand
	data     []byte
	accesses []rowAccess
	clock    uint64
}

func appendWalletKey(buffer []byte, wallet int) []byte {
	return strconv.AppendInt(append(buffer, "w/"...), int64(wallet*benchmarkShardCount), 10)
}

func appendStockKey(buffer []byte, stock int) []byte {
	buffer = strconv.AppendInt(append(buffer, "s/"...), int64(stock/20), 10)
	return strconv.AppendInt(append(buffer, '/'), int64(stock%20*benchmarkShardCount), 10)
}

// addAccess takes the key from keyStart to the end of data, and generates a value of valueBytes.
func (g *entryGenerator) addAccess(keyStart, valueBytes int, isBlind, isFound bool) {
	const padding = "                                                                                "
	g.clock++
	valueStart := len(g.data)
	g.data = binary.LittleEndian.AppendUint32(g.data, uint32(g.clock))
	// An order has about 40 bytes of text, about as compressible as 28 random ones, and then padding.
	for len(g.data) < valueStart+min(valueBytes, 28) {
		g.data = binary.LittleEndian.AppendUint64(g.data, g.random.Uint64())
	}
	g.data = append(g.data, padding...)[:valueStart+valueBytes]
	g.accesses = append(g.accesses, rowAccess{g.data[keyStart:valueStart], g.data[valueStart:], isBlind, isFound})
}

func (g *entryGenerator) addCounter(appendKey func([]byte, int) []byte, index int, isBlind bool) {
	start := len(g.data)
	g.data = appendKey(g.data, index)
	g.addAccess(start, 10, isBlind, true)
}

func (g *entryGenerator) addPurchase() {
	g.addCounter(appendWalletKey, g.random.IntN(benchmarkWalletCount), false)
	// Of 2.5 stock and route deltas, 0.15 are cold. Merging leaves about one write of the hot ones.
	g.addCounter(appendStockKey, g.random.IntN(benchmarkHotCount), false)
	if g.random.IntN(100) < 15 {
		g.addCounter(appendStockKey, g.random.IntN(benchmarkStockCount), false)
	}
	transactionID, start := g.random.Uint64(), len(g.data)
	g.data = strconv.AppendUint(append(g.data, keyspace.OutcomePrefix...), transactionID, 16)
	g.addAccess(start, 14, false, false)
	start = len(g.data)
	g.data = append(strconv.AppendUint(append(g.data, "order/{"...), transactionID, 16), '}')
	g.addAccess(start, 100, true, false)
}

// applyEntry applies the generated rows to all replicas. The first one leads.
func (g *entryGenerator) applyEntry(b *testing.B, replicas []benchmarkStore) {
	for _, access := range g.accesses {
		if !access.isBlind {
			if _, found := replicas[0].Get(viewString(access.key)); found != access.isFound {
				b.Fatalf("Get(%q) found is %t, expected %t", access.key, found, access.isFound)
			}
		}
	}
	for _, replica := range replicas {
		for _, access := range g.accesses {
			replica.Put(viewString(access.key), access.value)
		}
		replica.finishEntry()
	}
	g.data, g.accesses = g.data[:0], g.accesses[:0]
}

func loadCounters(b *testing.B, replicas ...benchmarkStore) *entryGenerator {
	generator := &entryGenerator{random: rand.New(rand.NewPCG(1, 1))}
	for index := range benchmarkWalletCount {
		generator.addCounter(appendWalletKey, index, true)
		if index < benchmarkStockCount {
			generator.addCounter(appendStockKey, index, true)
		}
		if (index+1)%1000 == 0 {
			generator.applyEntry(b, replicas)
		}
	}
	for _, replica := range replicas {
		replica.finishCheckpoint()
	}
	return generator
}

func (g *entryGenerator) applyPurchases(b *testing.B, count int, replicas ...benchmarkStore) {
	for index := range count {
		if g.addPurchase(); (index+1)%purchasesPerEntry == 0 {
			g.applyEntry(b, replicas)
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPurchase reports the CPU time of a purchase on all three replicas, background work
// included. Use -benchtime 2000000x, which is 15 minutes of one shard at 100,000 purchases a second.
func BenchmarkPurchase(b *testing.B) {
	b.Run("buffered", func(b *testing.B) { runPurchases(b, newBufferedStore(b), newBufferedStore(b), newBufferedStore(b)) })
	b.Run("memtable", func(b *testing.B) { runPurchases(b, newMemtableStore(b), newMemtableStore(b), newMemtableStore(b)) })
}

func runPurchases(b *testing.B, replicas ...benchmarkStore) {
	generator := loadCounters(b, replicas...)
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
	generator := loadCounters(b, store)
	generator.applyPurchases(b, 312000, store)
	drawOrderKey := func() string { return "order/{" + strconv.FormatUint(generator.random.Uint64(), 16) }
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
