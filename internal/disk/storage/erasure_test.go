package storage

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

func TestRewriteRemovesTombstonesOfTheLastLevel(t *testing.T) {
	store := openStore(t, getTestConfig(vfs.NewMem()))
	defer func() { requireNoError(t, store.Close()) }()
	store.Put("kept", []byte("value"))
	store.Put("deleted", []byte("value"))
	store.Delete("deleted")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitForCheckpoint(t, store)
	countTombstones := func() (count uint64) {
		levels, err := store.database.SSTables(pebble.WithProperties())
		requireNoError(t, err)
		for _, tables := range levels {
			for _, table := range tables {
				count += table.Properties.NumDeletions
			}
		}
		return count
	}
	countBefore := countTombstones()
	requireNoError(t, store.rewriteTables(t.Context()))
	if countAfter := countTombstones(); countBefore != 1 || countAfter != 0 {
		t.Errorf("%d tombstones before the rewrite and %d after it, expected 1 and 0", countBefore, countAfter)
	}
	checkValue(t, store, "kept", "value")
}

func TestCheckpointThatDelaysErasureDoesNotPause(t *testing.T) {
	for interval, expectsPause := range map[time.Duration]bool{0: true, 1000 * time.Hour: true, 4 * time.Hour: false} {
		store := &DiskStore{config: Config{Options: Options{RewriteInterval: interval}}}
		pacer := store.newCheckpointPacer(t.Context(), time.Now().Add(-time.Hour), func() int { return 50 })
		pacer.getMinDelay(time.Millisecond)
		if percent, delay := pacer.getBacklogPercent(), pacer.getMinDelay(time.Second); (percent < 100) != expectsPause || (delay > 0) != expectsPause {
			t.Errorf("RewriteInterval %v: after an hour the backlog is %d%%, and the pause on a congested disk %v", interval, percent, delay)
		}
	}
}

// compactionObserverFS calls onOutput before a compaction creates a table.
type compactionObserverFS struct {
	vfs.FS
	onOutput func()
}

func (f *compactionObserverFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		f.onOutput()
	}
	return f.FS.Create(name, category)
}

func TestRewriteThatDelaysErasureDoesNotPause(t *testing.T) {
	// The rewrite stays in progress until its pauses have ended.
	var hasOutput atomic.Bool
	resumed := make(chan struct{})
	config := getTestConfig(&compactionObserverFS{FS: vfs.NewMem(), onOutput: func() {
		hasOutput.Store(true)
		<-resumed
	}})
	config.Options.RewriteInterval = 100 * time.Millisecond
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	defer close(resumed)
	store.Put("kept", []byte("value"))
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitUntil(t, "the rewrite has no pauses", func() bool { return hasOutput.Load() && store.getCompactionBacklogPercent() >= 100 })
}

func TestWarmupThatDelaysErasureDoesNotPause(t *testing.T) {
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = 64 << 20
	store := openStore(t, config)
	// With a pause of 1 s for each of these rows, the warm-up would exceed the timeout of waitForWarmup.
	for index := range 100 {
		store.Put(getTestKey(index), make([]byte, chunkBytes))
		if index%20 == 19 {
			store.BeginCheckpoint(rowstore.Checkpoint{Index: uint64(index)})
			waitForCheckpoint(t, store)
		}
	}
	requireNoError(t, store.Close())
	config.Options.RewriteInterval, config.WarmupBytesPerSecond = 100*time.Millisecond, chunkBytes
	store = openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	started := store.warmup
	store.SetWarmupPace(rowstore.WarmupPaused)
	if waitForWarmup(t, store); !started.isUrgent.Load() {
		t.Error("the paused warm-up has ended, but isUrgent is false")
	}
}

// countTablesWith counts the files whose table contains text. A compressed file does not show that itself.
func countTablesWith(t *testing.T, store *DiskStore, text string) (count int) {
	t.Helper()
	fs := tablefile.FS{FS: store.config.FS}
	names, err := fs.List(store.getDatabaseDirectory())
	requireNoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !tablefile.IsTable(name) }) {
		file, err := fs.Open(fs.PathJoin(store.getDatabaseDirectory(), name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		if requireNoError(t, errors.Join(err, file.Close())); bytes.Contains(content, []byte(text)) {
			count++
		}
	}
	return count
}

func TestRewriteErasesRowsOfCompressedTables(t *testing.T) {
	const deletedValue, keptValue = "the deleted value", "the kept value"
	store := openStore(t, getTestConfig(vfs.NewMem()))
	defer func() { requireNoError(t, store.Close()) }()
	putRows(store, 1000, keptValue)
	store.Put(getTestKey(500), []byte(deletedValue))
	writeUnpacedCheckpoint(t, store)
	store.Delete(getTestKey(500))
	writeUnpacedCheckpoint(t, store)
	if count, fileBytes := countTablesWith(t, store, deletedValue), store.GetStatistics().CheckpointBytes; count != 1 || fileBytes > 1000*uint64(len(keptValue)) {
		t.Fatalf("%d tables have the value, and the files %d bytes; expected 1 compressed table", count, fileBytes)
	}
	requireNoError(t, store.rewriteTables(t.Context()))
	waitUntil(t, "the erasure", func() bool { return countTablesWith(t, store, deletedValue) == 0 })
	if count := countTablesWith(t, store, keptValue); count != 1 {
		t.Errorf("%d tables have the other rows, expected 1", count)
	}
}
