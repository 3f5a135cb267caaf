package storage

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

func newTestCache(t *testing.T, maxBytes int) *rowCache {
	cache := newRowCache(maxBytes)
	t.Cleanup(cache.buckets.releaseMemory)
	return cache
}

func cacheRow(cache *rowCache, key string, value []byte) {
	cache.putRow(xxhash.Sum64String(key), key, value, maxReadRowBytes)
}

func isCached(cache *rowCache, key string) bool {
	_, found := cache.getValue(xxhash.Sum64String(key), key)
	return found
}

func TestCacheGrowsOneBucketAtATime(t *testing.T) {
	const rowCount = 300000
	cache := newTestCache(t, 4<<30)
	for index := range rowCount {
		bucketCount := cache.getBucketCount()
		cacheRow(cache, getTestKey(index), []byte("value"))
		if growth := cache.getBucketCount() - bucketCount; growth > 1 {
			t.Fatalf("row %d added %d buckets, expected at most 1", index, growth)
		}
	}
	cachedCount := 0
	for index := range rowCount {
		if isCached(cache, getTestKey(index)) {
			cachedCount++
		}
	}
	if bytesPerRow := cache.getBucketCount() * cacheBucketBytes / rowCount; cachedCount < rowCount*999/1000 || bytesPerRow > 128 {
		t.Errorf("%d of %d rows are cached in %d bytes each, expected 99.9%% in at most 128", cachedCount, rowCount, bytesPerRow)
	}
}

func TestCacheNeverReturnsAnOldValue(t *testing.T) {
	random, cache, model := rand.New(rand.NewPCG(1, 1)), newTestCache(t, 1<<20), map[string][]byte{}
	for step := range 300000 {
		key := getTestKey(random.IntN(1 + step/10))
		hash := xxhash.Sum64String(key)
		if actual, found := cache.getValue(hash, key); found && (model[key] == nil || !bytes.Equal(actual, model[key])) {
			t.Fatalf("step %d: %q is %q, expected %q", step, key, actual, model[key])
		}
		if random.IntN(8) == 0 {
			cache.removeRow(hash, key)
			delete(model, key)
			continue
		}
		model[key] = bytes.Repeat([]byte{byte(step)}, []int{1, 8, 8, 60, 200, 300}[random.IntN(6)])
		cache.putRow(hash, key, model[key], []int{maxWrittenRowBytes, maxReadRowBytes}[random.IntN(2)])
	}
	if !cache.isAtMaxSize() {
		t.Errorf("the cache has %d buckets, expected all %d", cache.getBucketCount(), len(cache.buckets.elements))
	}
}

func TestColdRowsDoNotEvictHotRows(t *testing.T) {
	const hotCount, accessCount = 2000, 400000
	random, cache, missCount := rand.New(rand.NewPCG(1, 1)), newTestCache(t, 256<<10), 0
	for index := range accessCount {
		// The transaction that loads a cold row also writes it.
		cacheRow(cache, getTestKey(hotCount+index), []byte("value"))
		cacheRow(cache, getTestKey(hotCount+index), []byte("later"))
		if key := getTestKey(random.IntN(hotCount)); !isCached(cache, key) {
			cacheRow(cache, key, []byte("value"))
			missCount++
		}
	}
	// Eviction of the oldest row misses 17% of the lookups.
	if missCount > accessCount*5/100 {
		t.Errorf("%d of %d lookups of hot rows missed, expected at most 5%%", missCount, accessCount)
	}
}

func TestLargeRowIsCachedOnceItIsRead(t *testing.T) {
	subject, value := newDiskSubject(t), string(make([]byte, 2*maxWrittenRowBytes))
	subject.store.Put("large", []byte(value))
	writeCheckpoint(subject, 1)
	for range 3 {
		checkValue(t, subject.store, "large", value)
	}
	if count := subject.store.GetStatistics().DiskGetCount; count != 1 {
		t.Errorf("%d lookups read the disk, expected 1", count)
	}
}

func TestConfirmationOfAHoldReadsNoTable(t *testing.T) {
	subject, value := newDiskSubject(t), string(make([]byte, 2*maxWrittenRowBytes))
	subject.store.Put(keyspace.ActiveHoldPrefix+"active", []byte(value))
	subject.store.Put(keyspace.EndedHoldPrefix+"ended", []byte("end"))
	writeCheckpoint(subject, 1)
	for range 2 {
		checkValue(t, subject.store, keyspace.ActiveHoldPrefix+"active", value)
		checkValue(t, subject.store, keyspace.EndedHoldPrefix+"active", "")
		if statistics := subject.store.GetStatistics(); statistics.DiskGetCount != 0 || statistics.CachedRowCount != 1 {
			t.Errorf("%d disk lookups and %d cached rows, expected 0 and 1", statistics.DiskGetCount, statistics.CachedRowCount)
		}
		checkValue(t, subject.store, keyspace.EndedHoldPrefix+"ended", "end")
		subject.crashStore()
		waitForWarmup(t, subject.store)
	}
}

func TestFilterKeepsItsHashesThroughGrowthAndMerge(t *testing.T) {
	const maxBytes, segmentKeyCount = 16 * firstSegmentBytes, firstSegmentBytes * 8 / segmentBitsPerKey
	for _, keyCounts := range [][2]int{{1000, segmentKeyCount * 5 / 4}, {segmentKeyCount * 5 / 4, 1000}} {
		target, source := newKeyFilter(maxBytes), newKeyFilter(maxBytes)
		random := rand.New(rand.NewPCG(1, 1))
		for index, filter := range []*keyFilter{target, source} {
			for range keyCounts[index] {
				filter.addHash(random.Uint64())
			}
		}
		addedCount := keyCounts[0] + keyCounts[1]
		for ; !target.moveBlocks(source); addedCount++ {
			target.addHash(random.Uint64())
		}
		random = rand.New(rand.NewPCG(1, 1))
		for index := range addedCount {
			if !target.mayContain(random.Uint64()) {
				t.Fatalf("key counts %v: hash %d is missing", keyCounts, index)
			}
		}
		passedCount := 0
		for range 100000 {
			if target.mayContain(random.Uint64()) {
				passedCount++
			}
		}
		if passedCount > 200 || len(target.segments) != 2 {
			t.Errorf("key counts %v: %d segments pass %d of 100,000 absent hashes, expected 2 and at most 200", keyCounts, len(target.segments), passedCount)
		}
		target.releaseMemory()
		source.releaseMemory()
	}
}

func TestMemoryFollowsTheDataWithinTheBudget(t *testing.T) {
	for _, c := range []struct{ budgetBytes, rowCount, maxExpectedBytes int }{
		{MaxMemoryBytes, 0, 12 << 20}, {MaxMemoryBytes, 100000, 64 << 20}, {8 << 20, 400000, 8 << 20},
	} {
		config := getTestConfig(vfs.NewMem())
		config.Options.MemoryBytes = c.budgetBytes
		store := openStore(t, config)
		for index := range c.rowCount {
			store.Put(fmt.Sprint(index), []byte("value"))
			if store.NeedsCheckpoint() {
				store.BeginCheckpoint(rowstore.Checkpoint{Index: uint64(index)})
				store.checkpointDuePercent.Store(100)
				waitUntil(t, "the checkpoint's table", store.checkpointJob.hasSucceeded.Load)
			}
			store.Poll()
		}
		if statistics := store.GetStatistics(); statistics.MemoryBytes > uint64(c.maxExpectedBytes) || statistics.MemoryBudgetBytes != uint64(c.budgetBytes) {
			t.Errorf("%+v: statistics are %+v", c, statistics)
		}
		requireNoError(t, store.Close())
	}
}

func TestViewSharesTheRecordsUntilItsLastReadEnds(t *testing.T) {
	store := newDiskSubject(t).store
	putRows(store, 10*runLength, "first")
	view := store.OpenView()
	if &store.views[0].buffered.buffers[0].records[0] != &store.active.records[0] {
		t.Errorf("the view has a copy of the records, expected those of the buffer")
	}
	var page *rowstore.Page
	view.BeginScan(rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 1, ByteLimit: 100}, func(result rowstore.Page) { page = &result })
	view.Close()
	putRows(store, runLength, "later")
	waitUntil(t, "the page", func() bool { store.Poll(); return page != nil })
	if isShared := store.active.recordRegion.isShared(); len(page.Rows) != 1 || string(page.Rows[0].Value) != "first" || isShared {
		t.Errorf("page is %q and isShared is %t, expected the first value and false", page, isShared)
	}
}

func TestOnlyAStoreThatExceedsMemoryWritesTableFilters(t *testing.T) {
	for rowCount, isFilterExpected := range map[int]bool{1000: false, 20000: true} {
		subject := newDiskSubject(t)
		for index := range uint64(2) {
			putRows(subject.store, rowCount, "value")
			writeCheckpoint(subject, index+1)
		}
		subject.crashStore()
		_, _, err := subject.store.readStoredValue(getTestKey(1) + "/absent")
		requireNoError(t, err)
		if skippedCount := subject.store.database.Metrics().Filter.Hits; skippedCount > 0 != isFilterExpected {
			t.Errorf("%d rows: a lookup skipped %d tables, and isFilterExpected is %t", rowCount, skippedCount, isFilterExpected)
		}
	}
}

func TestCheckpointDoesNotRepeatQueuedLookups(t *testing.T) {
	subject := newDiskSubject(t)
	store, value := subject.store, string(make([]byte, 2*maxWrittenRowBytes))
	store.Put("cold", []byte(value))
	writeCheckpoint(subject, 1)
	released, isDone := make(chan struct{}), false
	for range maxGetWorkerCount {
		store.gets.submitTask(func(context.Context) (func(), error) { <-released; return func() {}, nil })
	}
	store.BeginGet("cold", func(_ []byte, found bool) { isDone = found })
	writeCheckpoint(subject, 2)
	close(released)
	waitUntil(t, "the lookup", func() bool { store.Poll(); return isDone })
	if count := store.GetStatistics().DiskGetCount; count != 1 {
		t.Errorf("the row was read %d times, expected 1", count)
	}
}

func TestClaimReadsNoTable(t *testing.T) {
	subject, bits := newDiskSubject(t), make([]byte, 2*maxWrittenRowBytes)
	rows := map[string]kv.Row{
		"new": {Kind: kv.RowBytes, Value: bits}, "claimed": {Kind: kv.RowBytes, Value: bytes.Repeat([]byte{1}, len(bits)), Version: kv.Version{Timestamp: 1, DeltaCount: 1}},
	}
	for key, row := range rows {
		subject.store.Put(key, format.AppendRow(nil, &row))
	}
	subject.store.Put("order", format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes, Value: rows["claimed"].Value}))
	writeCheckpoint(subject, 1)
	for key, row := range rows {
		checkValue(t, subject.store, key, string(format.AppendRow(nil, &row)))
	}
	if statistics := subject.store.GetStatistics(); statistics.DiskGetCount != 0 || statistics.CachedRowCount != 2 {
		t.Errorf("%d disk lookups and %d cached rows, expected 0 and 2", statistics.DiskGetCount, statistics.CachedRowCount)
	}
}
