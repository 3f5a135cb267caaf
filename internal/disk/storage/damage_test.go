package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// failTableReads returns a file system on which each read of a table fails with EIO while failureCount is positive, and lowers it.
func failTableReads(fs vfs.FS, failureCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && tablefile.IsTable(operation.Path) && failureCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))
}

func TestOnlyAPersistentReadErrorIsCorruption(t *testing.T) {
	const rowCount = 100
	var failureCount atomic.Int64
	fs := failTableReads(createStore(t, rowCount), &failureCount)
	failureCount.Store(2)
	requireNoError(t, readAllRows(t, fs, rowCount))
	failureCount.Store(1 << 40)
	if err := readAllRows(t, fs, rowCount); !errors.Is(err, ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		t.Errorf("error is %v, expected ErrCorrupt and EIO", err)
	}
}

func TestDamageInOptionalWorkLeavesTheStoreUsable(t *testing.T) {
	const rowCount = 100_000
	for name, beginWork := range map[string]func(t *testing.T, store *DiskStore){
		"warm-up": func(_ *testing.T, store *DiskStore) { store.SetWarmupPace(rowstore.WarmupBackground) },
		"state transfer": func(t *testing.T, store *DiskStore) {
			reader := store.OpenStateTransfer()
			reader.BeginChunk(nil, 1<<30, func([]byte, bool) { t.Error("a chunk was delivered") })
			t.Cleanup(reader.Close)
		},
		"optional page": func(t *testing.T, store *DiskStore) {
			selection := rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: rowCount, ByteLimit: 1 << 30, IsOptional: true}
			store.OpenView().BeginScan(selection, func(rowstore.Page) { t.Error("a page was delivered") })
		},
		"digest": func(t *testing.T, store *DiskStore) {
			store.BeginDigest(1, func(rowstore.Digest) { t.Error("a digest was delivered") })
		},
		"compaction": func(_ *testing.T, store *DiskStore) { store.startOptionalJob("rewrite tables", store.rewriteTables) },
	} {
		t.Run(name, func(t *testing.T) {
			var failureCount atomic.Int64
			var damage, fatal fatalRecorder
			config := getTestConfig(failTableReads(createStore(t, rowCount), &failureCount))
			config.OnDamage, config.OnFatal = damage.recordError, fatal.recordError
			// The warm-up stops at its full queue of pages, until the first Poll.
			store := openStore(t, config)
			t.Cleanup(func() {
				if requireNoError(t, store.Close()); fatal.first.Load() != nil {
					t.Errorf("the store has failed: %v", *fatal.first.Load())
				}
			})
			if name != "warm-up" {
				waitForWarmup(t, store)
			}
			failureCount.Store(1 << 40)
			beginWork(t, store)
			waitUntil(t, "an error", func() bool { store.Poll(); return damage.first.Load() != nil || fatal.first.Load() != nil })
			failureCount.Store(0)
			if waitForWarmup(t, store); damage.first.Load() == nil || !errors.Is(*damage.first.Load(), ErrCorrupt) {
				t.Fatal("OnDamage has not received ErrCorrupt")
			}
			for index := 0; index < rowCount; index += 1000 {
				checkValue(t, store, getTestKey(index), "value")
			}
		})
	}
}

func TestPeriodicRewriteContinuesAfterTransientDamage(t *testing.T) {
	var failureCount atomic.Int64
	var damage fatalRecorder
	config := getTestConfig(failTableReads(createStore(t, 100_000), &failureCount))
	config.OnDamage, config.Options.RewriteInterval = damage.recordError, 20*time.Millisecond
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	waitForWarmup(t, store)
	failureCount.Store(1 << 40)
	waitUntil(t, "damage", func() bool { return damage.first.Load() != nil })
	failureCount.Store(0)
	intactTime := time.Now()
	waitUntil(t, "a later rewrite", func() bool {
		startTime := store.rewriteStartTime.Load()
		return startTime != nil && startTime.After(intactTime)
	})
}
