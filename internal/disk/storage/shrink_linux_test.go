package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func countMappedResidentBytes(t *testing.T, mapping []byte) (byteCount int) {
	pages := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		byteCount += int(page&1) * os.Getpagesize()
	}
	return byteCount
}

// pollAsReplica begins the checkpoint that store needs. Like a replica, it does so only after a write.
func pollAsReplica(store *DiskStore) {
	store.drainWrites()
	if store.Poll(); store.NeedsCheckpoint() && store.active.keyCount > 0 {
		store.BeginCheckpoint(rowstore.Checkpoint{Index: store.GetCheckpoint().Index + 1})
	}
}

func waitForShrink(t *testing.T, store *DiskStore, memoryBytes int) {
	t.Helper()
	waitUntil(t, "the end of the shrink", func() bool { pollAsReplica(store); return store.shrink == nil })
	waitUntil(t, fmt.Sprintf("a use of at most %d bytes", memoryBytes), func() bool { return store.GetStatistics().MemoryBytes <= uint64(memoryBytes) })
	if actual := store.GetStatistics().MemoryBudgetBytes; actual != uint64(memoryBytes) {
		t.Fatalf("MemoryBudgetBytes is %d, expected %d", actual, memoryBytes)
	}
}

func TestFullStoreShrinksInPlace(t *testing.T) {
	const rowCount, initialBytes, loweredBytes = 300_000, 32 << 20, 4 << 20
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = initialBytes
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	value := strings.Repeat("v", 40)
	for index := range rowCount {
		if store.Put(getTestKey(index), []byte(value)); index%1000 == 0 {
			waitUntil(t, "a free buffer", func() bool { pollAsReplica(store); return !store.IsFull() })
		}
	}
	view := store.OpenView()
	if actual := len(scanRows(t, store, view, "", rowstore.KeyLimit, rowCount)); actual != rowCount || !store.cache.isAtMaxSize() {
		t.Fatalf("the view has %d rows and the cache %d buckets, expected %d rows and a full cache", actual, store.cache.getBucketCount(), rowCount)
	}
	bucketCount := store.cache.getBucketCount()
	store.LowerMemory(loweredBytes)
	if store.Poll(); store.cache.getBucketCount() != bucketCount-shrinkStepBucketCount {
		t.Errorf("one Poll has merged %d buckets, expected %d", bucketCount-store.cache.getBucketCount(), shrinkStepBucketCount)
	}
	store.Put(getTestKey(0), []byte("later"))
	waitForShrink(t, store, loweredBytes)
	if actual, limit := countMappedResidentBytes(t, store.cache.buckets.mapping), store.memory.cacheBytes+hugePageBytes; actual > limit {
		t.Errorf("%d bytes of the row cache are resident, expected at most %d", actual, limit)
	}
	checkValue(t, store, getTestKey(0), "later")
	for index := 1; index < rowCount; index += 37 {
		checkValue(t, store, getTestKey(index), value)
	}
	if _, presence := store.GetCached(keyspace.OutcomePrefix + "new"); presence != rowstore.Absent {
		t.Errorf("presence of a new transaction ID is %d, expected Absent without a read", presence)
	}
	if rows := scanRows(t, store, view, "", rowstore.KeyLimit, rowCount); len(rows) != rowCount || string(rows[0].Value) != value {
		t.Errorf("the view has %d rows, expected %d with their first value", len(rows), rowCount)
	}
	waitForShrink(t, store, loweredBytes)
}

func TestStoreBelowTheLowerBudgetKeepsItsCaches(t *testing.T) {
	const rowCount = 20000
	store := openWarmStore(t, rowCount, 2<<30)
	waitForWarmup(t, store)
	store.Put(getTestKey(0), []byte("value"))
	store.LowerMemory(1 << 30)
	if store.Poll(); store.shrink != nil || store.NeedsCheckpoint() || store.refresh != nil {
		t.Errorf("the shrink is %+v after one Poll, expected none, and neither a checkpoint nor a refresh", store.shrink)
	}
	for index := range rowCount {
		checkValue(t, store, getTestKey(index), "value")
	}
	if statistics := store.GetStatistics(); statistics.DiskGetCount != 0 || statistics.MemoryBudgetBytes != 1<<30 {
		t.Errorf("statistics are %+v, expected no disk lookups and a budget of 1 GiB", statistics)
	}
}

// The first call meets the warm-up, and later ones a checkpoint, a refresh or an earlier shrink.
func TestRandomWritesSurviveRepeatedShrinks(t *testing.T) {
	t.Parallel()
	const keyCount = 6000
	for seed := range uint64(2) {
		random, memoryBytes := rand.New(rand.NewPCG(seed, 0)), 4<<20
		store, expected := openWarmStore(t, keyCount, memoryBytes), map[string]string{}
		for index := range keyCount {
			expected[getTestKey(index)] = "value"
		}
		for step := range 12000 {
			if step == 0 || random.IntN(1200) == 0 {
				memoryBytes = max(memoryBytes*(50+random.IntN(50))/100, 2*MinMemoryBytes)
				store.LowerMemory(memoryBytes)
			}
			key := getTestKey(random.IntN(2 * keyCount))
			if random.IntN(4) == 0 {
				key = fmt.Sprint(keyspace.OutcomePrefix, random.IntN(keyCount))
			}
			switch random.IntN(4) {
			case 0:
				store.Delete(key)
				delete(expected, key)
			case 1:
				checkValue(t, store, key, expected[key])
			default:
				expected[key] = fmt.Sprintf("%0*d", random.IntN(100), step)
				store.Put(key, []byte(expected[key]))
			}
			if step%50 == 0 {
				waitUntil(t, "a free buffer", func() bool { pollAsReplica(store); return !store.IsFull() })
			}
		}
		waitForShrink(t, store, memoryBytes)
		for key, value := range expected {
			checkValue(t, store, key, value)
		}
	}
}

// Down to 1 MiB the outcome filter needs the row cache's reserve for these keys, and at 256 KiB it cannot hold them.
func TestOutcomeFilterWithTheReserveShrinks(t *testing.T) {
	t.Parallel()
	const keyCount = 200_000
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = 4 << 20
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	store.filters[outcomeFilter].permitReserve(store.cache.reserve)
	getKey := func(index int) string { return keyspace.OutcomePrefix + getTestKey(index) }
	for index := range keyCount {
		if store.Put(getKey(index), []byte("outcome")); index%1000 == 0 {
			waitUntil(t, "a free buffer", func() bool { pollAsReplica(store); return !store.IsFull() })
		}
	}
	for _, memoryBytes := range []int{2 << 20, 1 << 20, MinMemoryBytes} {
		store.LowerMemory(memoryBytes)
		waitForShrink(t, store, memoryBytes)
		filter := store.filters[outcomeFilter]
		if filter.isComplete != (memoryBytes > MinMemoryBytes) || filter.isComplete && filter.claimedBytes == 0 {
			t.Errorf("at %d bytes isComplete is %t and claimedBytes %d", memoryBytes, filter.isComplete, filter.claimedBytes)
		}
		if actual := filter.getByteCount() + store.cache.getMaxBucketCount()*cacheBucketBytes; actual > store.memory.outcomeFilterBytes+store.memory.cacheBytes {
			t.Errorf("the filter and the cache may use %d bytes, expected at most their shares of %+v", actual, store.memory)
		}
		for index := 0; index < keyCount; index += 101 {
			checkValue(t, store, getKey(index), "outcome")
		}
	}
}

func TestShrinkingCacheKeepsTheRowsInUse(t *testing.T) {
	const rowCount, usedRowInterval = 100_000, 50
	cache := newRowCache(8 << 20)
	defer cache.buckets.releaseMemory()
	for index := range rowCount {
		key := getTestKey(index)
		cache.putRow(xxhash.Sum64String(key), key, []byte("value"), maxReadRowBytes)
	}
	countCachedRows := func(interval int) (cachedCount int) {
		for index := 0; index < rowCount; index += interval {
			if _, found := cache.getValue(xxhash.Sum64String(getTestKey(index)), getTestKey(index)); found {
				cachedCount++
			}
		}
		return cachedCount
	}
	usedCount := countCachedRows(usedRowInterval)
	for cache.lowerBound(600 << 10); cache.isOversized(); {
		cache.runShrinkStep()
	}
	if actual := countCachedRows(usedRowInterval); actual < usedCount*8/10 {
		t.Errorf("%d of %d rows in use are cached, expected at least 80%%", actual, usedCount)
	}
	if actual := countCachedRows(1); uint64(actual) != cache.rowCount || cache.rowCount+cache.evictionCount != rowCount || actual > rowCount/3 {
		t.Errorf("%d rows are cached, rowCount is %d and evictionCount %d, expected at most a third of %d", actual, cache.rowCount, cache.evictionCount, rowCount)
	}
}

func TestFilterGrowsOnlyToItsLoweredBound(t *testing.T) {
	const loweredBytes = 3 * firstSegmentBytes
	filter, random := newKeyFilter(64*firstSegmentBytes), rand.New(rand.NewPCG(1, 1))
	defer filter.releaseMemory()
	filter.lowerBound(loweredBytes, &memoryReserve{})
	for range filter.getKeyCount(segmentBitsPerKey) * 11 / 10 {
		filter.addHash(random.Uint64())
	}
	if actual := filter.getByteCount(); actual != loweredBytes || !filter.isFull() {
		t.Errorf("the filter has %d bytes, and isFull is %t, expected %d and true", actual, filter.isFull(), loweredBytes)
	}
}
