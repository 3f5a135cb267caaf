package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// saleWriter writes rows like a sale: orders and outcomes of nearly ascending IDs, and counters on both sides of the orders.
type saleWriter struct {
	stores    []rowstore.Store
	random    *rand.Rand
	saleCount int
}

func formatOrderKey(id int) string { return fmt.Sprintf("order/%09d", id) }

func (w *saleWriter) writeSales(saleCount int) {
	for range saleCount {
		w.saleCount++
		id, value := 1000*w.saleCount+w.random.IntN(100000), fmt.Appendf(nil, "%x%x%x", w.random.Uint64(), w.random.Uint64(), w.random.Uint64())
		counterKey := fmt.Sprintf("%c/%d", "aw"[w.random.IntN(2)], w.random.IntN(2000))
		for _, store := range w.stores {
			store.Put(formatOrderKey(id), value)
			store.Put(fmt.Sprintf("\xff%09d", id), value[:32])
			store.Put(counterKey, value[:4])
		}
	}
}

func writeUnpacedCheckpoint(t *testing.T, store *DiskStore) {
	t.Helper()
	store.BeginCheckpoint(rowstore.Checkpoint{Index: store.checkpoint.Index + 1})
	store.checkpointDuePercent.Store(100)
	<-store.checkpointJob.done
	waitForCheckpoint(t, store)
}

func TestCompactionsDoNotRewriteAppendedRows(t *testing.T) {
	const checkpointCount = 2*maxCompactionSublevelCount + 2
	fs := vfs.NewCrashableMem()
	config := getTestConfig(fs)
	config.Options.MemoryBytes = DefaultMemoryBytes
	store, model := openStore(t, config), NewMemoryStore(0)
	writer := saleWriter{stores: []rowstore.Store{store, model}, random: rand.New(rand.NewPCG(1, 2))}
	for range checkpointCount {
		writer.writeSales(minAppendedRowCount * 5 / 4)
		writeUnpacedCheckpoint(t, store)
	}
	waitUntil(t, "the end of the compactions", func() bool {
		return store.getSublevelCount() < maxCompactionSublevelCount && store.database.Metrics().Compact.NumInProgress == 0
	})
	total := store.database.Metrics().Total()
	t.Logf("checkpoints wrote %d bytes, and compactions %d", total.TableBytesIngested, total.TableBytesCompacted)
	if total.TableBytesCompacted == 0 || total.TableBytesCompacted > total.TableBytesIngested/4 {
		t.Errorf("compactions wrote %d bytes after checkpoints of %d, expected some and at most a quarter", total.TableBytesCompacted, total.TableBytesIngested)
	}

	config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, store.Close())
	store = openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	if actual, expected := computeDigest(t, store, 1), computeDigest(t, model, 1); actual != expected {
		t.Errorf("the digest after a crash is %+v, expected %+v", actual, expected)
	}
}
