package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// testOrder is too large for the cache when it is written, and small enough once it has been read.
var testOrder = strings.Repeat("o", maxWrittenRowBytes)

func formatTestID(idTime time.Time, number, version int) string {
	return fmt.Sprintf("%s-%d000-8000-%012x", format.FormatIDTime(uint64(idTime.UnixMilli())), version, number)
}

// listPurchaseKeys returns the keys of the order and the outcome of transactionID.
func listPurchaseKeys(transactionID string) []string {
	return []string{"order/{" + transactionID + "}", keyspace.OutcomePrefix + transactionID}
}

// purchaseWriter writes purchases whose IDs are a millisecond apart, from a day ago.
type purchaseWriter struct {
	t       *testing.T
	store   *DiskStore
	version int
	ids     []string
}

func newPurchaseWriter(t *testing.T, version int) *purchaseWriter {
	t.Helper()
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = 2 << 20
	w := &purchaseWriter{t: t, store: openStore(t, config), version: version}
	t.Cleanup(func() { requireNoError(t, w.store.Close()) })
	return w
}

func (w *purchaseWriter) writePurchase(transactionID string) {
	w.ids = append(w.ids, transactionID)
	for _, key := range listPurchaseKeys(transactionID) {
		w.store.Put(key, []byte(testOrder))
	}
}

// writePurchases calls afterCheckpoint after every 10,000.
func (w *purchaseWriter) writePurchases(count int, afterCheckpoint func()) {
	for startTime := time.Now().Add(-24 * time.Hour); count > 0; count-- {
		if w.writePurchase(formatTestID(startTime.Add(time.Duration(len(w.ids))*time.Millisecond), len(w.ids), w.version)); count%10000 == 1 {
			writeUnpacedCheckpoint(w.t, w.store)
			afterCheckpoint()
		}
	}
}

func (w *purchaseWriter) reopenStore() {
	writeUnpacedCheckpoint(w.t, w.store)
	requireNoError(w.t, w.store.Close())
	w.store = openStore(w.t, w.store.config)
	waitForWarmup(w.t, w.store)
}

func (w *purchaseWriter) waitForRefresh() {
	waitUntil(w.t, "the end of the refresh", func() bool { w.store.Poll(); return w.store.refresh == nil })
}

// checkLookups verifies that memory denies no written key, and that it denies 99% of new ones.
func (w *purchaseWriter) checkLookups(expectsFilter bool) {
	w.t.Helper()
	for _, transactionID := range w.ids {
		for _, key := range listPurchaseKeys(transactionID) {
			if _, presence := w.store.GetCached(key); presence == rowstore.Absent {
				w.t.Fatalf("the stored key %q is reported as absent", key)
			}
		}
	}
	const newIDCount = 1000
	diskCount := 0
	for number := range newIDCount {
		for _, key := range listPurchaseKeys(formatTestID(time.Now(), 1e9+number, w.version)) {
			if _, presence := w.store.GetCached(key); presence != rowstore.Absent {
				diskCount++
			}
		}
	}
	if (diskCount <= 2*newIDCount/100) != expectsFilter {
		w.t.Errorf("%d of %d new keys need the disk, and expectsFilter is %t", diskCount, 2*newIDCount, expectsFilter)
	}
}

func TestWarmupOmitsOldIDs(t *testing.T) {
	w := newPurchaseWriter(t, 7)
	w.writePurchases(40000, func() {})
	// The omitted range also has keys of other shapes. Keys from a clock that is ahead follow it.
	for _, transactionID := range []string{w.ids[30000][:20], formatTestID(time.Now(), 1, 7), formatTestID(time.Now().Add(time.Hour), 1, 7), "z"} {
		w.writePurchase(transactionID)
	}
	w.reopenStore()
	w.checkLookups(true)
	for index, filter := range w.store.filters {
		if filter.segments[0].keyCount > 3*minOmittedRowCount {
			t.Errorf("filter %d has %d keys, expected at most %d", index, filter.segments[0].keyCount, 3*minOmittedRowCount)
		}
	}

	// A read caches the order, which the filter does not have.
	key := listPurchaseKeys(w.ids[30000])[0]
	checkValue(t, w.store, key, testOrder)
	w.store.Put(key, []byte(testOrder+"changed"))
	checkValue(t, w.store, key, testOrder+"changed")
}

func TestWarmupCachesCountersWithOldIDs(t *testing.T) {
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = 16 << 20
	w := &purchaseWriter{t: t, store: openStore(t, config)}
	defer func() { requireNoError(t, w.store.Close()) }()
	const walletCount = 4 * minOmittedRowCount
	for number := range walletCount {
		w.store.Put("w/"+formatTestID(time.Now().Add(-time.Hour), number, 7), []byte("balance"))
	}
	if w.reopenStore(); w.store.cache.rowCount < walletCount*9/10 {
		t.Errorf("%d of %d wallets are cached, expected nearly all", w.store.cache.rowCount, walletCount)
	}
}

func TestFullFilterIsRefreshed(t *testing.T) {
	// Without a refresh, these purchases leave 3 and 4 bits for each key.
	const purchaseCount = 300000
	for version, expectsFilter := range map[int]bool{7: true, 4: false} {
		w, refreshCount, hasFailed := newPurchaseWriter(t, version), 0, map[int]bool{}
		w.writePurchases(purchaseCount, func() {
			if refresh := w.store.refresh; refresh != nil {
				// Only the replacement gets a key that is written after the checkpoint and read before the next.
				w.writePurchase(fmt.Sprint("during refresh ", len(w.ids)))
				w.store.drainWrites()
				if refresh.filterIndex == outcomeFilter {
					refreshCount++
				}
				if w.waitForRefresh(); !expectsFilter && hasFailed[refresh.filterIndex] {
					t.Errorf("filter %d was refreshed again, expected no refresh after one that left it full", refresh.filterIndex)
				}
				hasFailed[refresh.filterIndex] = !refresh.loaded.isComplete
			}
		})
		w.checkLookups(expectsFilter)
		if !expectsFilter && refreshCount > 1 {
			t.Errorf("%d refreshes of an outcome filter without a UUIDv7, expected at most one", refreshCount)
		}
	}
}

func TestStateTransferEndsARefresh(t *testing.T) {
	w := newPurchaseWriter(t, 7)
	for !w.store.filters[clientFilter].isFull() {
		w.writePurchase(formatTestID(time.Now().Add(-time.Hour), len(w.ids), 7))
	}
	source := NewMemoryStore(0)
	source.Put("transferred", []byte(testOrder))
	source.BeginCheckpoint(rowstore.Checkpoint{Index: 9})
	source.CompleteCheckpoint()
	writer := stageStateTransfer(t, source, source.OpenStateTransfer(), w.store)
	if w.store.BeginCheckpoint(rowstore.Checkpoint{Index: 1}); w.store.refresh == nil {
		t.Fatal("a checkpoint with a full filter has begun no refresh")
	}
	installStateTransfer(t, w.store, writer)
	waitForWarmup(t, w.store)
	w.waitForRefresh()
	checkValue(t, w.store, "transferred", testOrder)
}

func TestRandomIDsOutgrowTheOutcomeFilterIntoTheReserve(t *testing.T) {
	// The filter's own bound leaves these purchases 6 bits each, and the orders are too many for the other filter.
	const purchaseCount, walletCount = 220000, 1000
	w := newPurchaseWriter(t, 4)
	for number := range walletCount {
		w.store.Put(fmt.Sprint("w/", number), []byte("balance"))
	}
	checkStore := func(phase string) {
		if w.checkLookups(true); w.store.cache.rowCount < walletCount*9/10 {
			t.Errorf("%s: %d of %d wallets are cached, expected nearly all", phase, w.store.cache.rowCount, walletCount)
		}
	}
	w.writePurchases(purchaseCount, w.waitForRefresh)
	checkStore("before the restart")
	w.reopenStore()
	checkStore("after the restart")
	if keyCount := w.store.filters[clientFilter].segments[0].keyCount; keyCount > 3*minOmittedRowCount {
		t.Errorf("the warm-up has read %d client keys, expected at most %d", keyCount, 3*minOmittedRowCount)
	}

	putRows(w.store, 100000, "counter")
	w.store.drainWrites()
	if cacheBytes := w.store.cache.getBucketCount() * cacheBucketBytes; cacheBytes > w.store.memory.cacheBytes/2 {
		t.Errorf("the cache has %d bytes, expected at most half of %d", cacheBytes, w.store.memory.cacheBytes)
	}
}

func TestFilterCannotClaimTheReserveOfALargeCache(t *testing.T) {
	w := newPurchaseWriter(t, 4)
	putRows(w.store, 100000, "counter")
	w.store.drainWrites()
	filter := w.store.filters[outcomeFilter]
	if filter.permitReserve(w.store.cache.reserve); filter.claimReserve() {
		t.Errorf("the filter has claimed %d bytes that the cache uses", filter.claimedBytes)
	}
}
