package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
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
	writeSaleCheckpoints(t, store, model, checkpointCount)
	waitUntil(t, "the end of the compactions", func() bool {
		return store.getSublevelCount() < maxCompactionSublevelCount && store.database.Metrics().Compact.NumInProgress == 0
	})
	total := store.database.Metrics().Total()
	t.Logf("checkpoints wrote %d bytes, and compactions %d", total.TableBytesIngested, total.TableBytesCompacted)
	if total.TableBytesCompacted == 0 || total.TableBytesCompacted > total.TableBytesIngested/2 {
		t.Errorf("compactions wrote %d bytes after checkpoints of %d, expected some and at most half", total.TableBytesCompacted, total.TableBytesIngested)
	}

	requireRowsAfterCrash(t, store, fs, model)
}

// writeSaleCheckpoints writes the same sales to store and model. Each checkpoint has enough rows for an appended range.
func writeSaleCheckpoints(t *testing.T, store *DiskStore, model rowstore.Store, checkpointCount int) {
	t.Helper()
	writer := saleWriter{stores: []rowstore.Store{store, model}, random: rand.New(rand.NewPCG(1, 2))}
	for range checkpointCount {
		writer.writeSales(minAppendedRowCount * 5 / 4)
		writeUnpacedCheckpoint(t, store)
	}
}

// requireRowsAfterCrash closes store, whose writes must all be in a checkpoint.
func requireRowsAfterCrash(t *testing.T, store *DiskStore, fs *vfs.MemFS, model rowstore.Store) {
	t.Helper()
	config := store.config
	config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, store.Close())
	store = openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	if actual, expected := computeDigest(t, store, 1), computeDigest(t, model, 1); actual != expected {
		t.Errorf("the digest after a crash is %+v, expected %+v", actual, expected)
	}
}

func TestSmallTablesAreConsolidated(t *testing.T) {
	const checkpointCount = minCompactionSublevelCount - 1
	fs := vfs.NewCrashableMem()
	config := getTestConfig(fs)
	config.Options.MemoryBytes, config.maxSmallTableCount = DefaultMemoryBytes, 2*checkpointCount-2
	store, model := openStore(t, config), NewMemoryStore(0)
	writeSaleCheckpoints(t, store, model, checkpointCount)
	waitUntil(t, "a consolidation", func() bool {
		sendSignal(store.compactionCredits)
		levels := store.database.Metrics().Levels
		return levels[len(levels)-1].TablesCount < checkpointCount/2
	})
	requireRowsAfterCrash(t, store, fs, model)
}

func TestSelectSmallTables(t *testing.T) {
	const small, large = smallTableBytes - 1, smallTableBytes
	tests := []struct {
		name          string
		sizes         []uint64
		maxCount      int
		expectedCount int
	}{
		{"within the limit", []uint64{1, 1, 1, 1}, 4, 0},
		{"above the limit", []uint64{1, 1, 1, 1, 1}, 4, 5},
		{"separated by large tables", []uint64{1, 1, 1, large, 1, 1, 1}, 4, 0},
		{"longest range", []uint64{1, 1, 1, 1, large, 1, 1, 1, 1, 1}, 4, 5},
		{"bounded bytes", []uint64{small, small, small, small, small, small}, 4, maxConsolidationBytes / small},
	}
	for _, test := range tests {
		level := make([]pebble.SSTableInfo, len(test.sizes))
		for index, size := range test.sizes {
			level[index].Size = size
		}
		if selected := selectSmallTables(level, test.maxCount); len(selected) != test.expectedCount {
			t.Errorf("%s: %d tables were selected, expected %d", test.name, len(selected), test.expectedCount)
		}
	}
}

// TestRewriteErasesRowsOfSplitTables covers a table that an ingestion has divided without a rewrite of its file.
func TestRewriteErasesRowsOfSplitTables(t *testing.T) {
	fs := vfs.NewCrashableMem()
	config := getTestConfig(fs)
	config.Options.MemoryBytes = DefaultMemoryBytes
	store, model := openStore(t, config), NewMemoryStore(0)
	writer := saleWriter{stores: []rowstore.Store{store, model}, random: rand.New(rand.NewPCG(1, 2))}
	store.Put("a/erased", []byte("value"))
	writeUnpacedCheckpoint(t, store)
	store.Delete("a/erased")
	writer.writeSales(2 * minAppendedRowCount)
	writeUnpacedCheckpoint(t, store)
	levels, err := store.database.SSTables()
	requireNoError(t, err)
	index := slices.IndexFunc(levels[len(levels)-1], func(table pebble.SSTableInfo) bool { return table.Virtual })
	if index < 0 {
		t.Fatal("the last level has no split table")
	}
	path := fs.PathJoin(store.getDatabaseDirectory(), levels[len(levels)-1][index].BackingSSTNum.String()+".sst")
	_, err = fs.Stat(path)
	requireNoError(t, err)
	requireNoError(t, store.rewriteTables(t.Context()))
	waitUntil(t, "the removal of "+path, func() bool { _, err := fs.Stat(path); return errors.Is(err, os.ErrNotExist) })
	requireRowsAfterCrash(t, store, fs, model)
}

func TestOnlyScatteredRowsGetTableFilters(t *testing.T) {
	for _, isScattered := range []bool{false, true} {
		config := getTestConfig(vfs.NewMem())
		config.Options.MemoryBytes = DefaultMemoryBytes
		store, random := openStore(t, config), rand.New(rand.NewPCG(1, 2))
		for number := range 3 * 2 * minAppendedRowCount {
			id := number
			if isScattered {
				id = random.IntN(1e9)
			}
			store.Put(formatOrderKey(id), make([]byte, maxWrittenRowBytes))
			if store.Put(fmt.Sprint("w/", random.IntN(1e6)), nil); (number+1)%(2*minAppendedRowCount) == 0 {
				writeUnpacedCheckpoint(t, store)
			}
		}
		levels, err := store.database.SSTables(pebble.WithProperties())
		requireNoError(t, err)
		hasFilter := slices.ContainsFunc(levels[0], func(table pebble.SSTableInfo) bool { return table.Properties.FilterSize > 0 })
		if hasFilter != isScattered {
			t.Errorf("isScattered is %t, and hasFilter of level 0 is %t", isScattered, hasFilter)
		}
		requireNoError(t, store.Close())
	}
}
