package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// testSubject is a Store with the controls that differ between its implementations.
type testSubject interface {
	getStore() rowstore.Store
	// completeCheckpoint returns once no checkpoint is in progress.
	completeCheckpoint()
	// crashStore replaces the store with the one that a restart after a power loss opens.
	crashStore()
}

func forEachSubject(t *testing.T, test func(t *testing.T, newSubject func(*testing.T) testSubject)) {
	t.Run("memory", func(t *testing.T) {
		test(t, func(*testing.T) testSubject { return &memorySubject{NewMemoryStore(1000)} })
	})
	t.Run("disk", func(t *testing.T) {
		test(t, func(t *testing.T) testSubject { return newDiskSubject(t) })
	})
}

type memorySubject struct{ store *MemoryStore }

func (s *memorySubject) getStore() rowstore.Store { return s.store }
func (s *memorySubject) completeCheckpoint()      { s.store.CompleteCheckpoint() }
func (s *memorySubject) crashStore()              { s.store = s.store.CloneDurable() }

// diskSubject has the least memory that a store accepts, so that most rows are on disk only.
type diskSubject struct {
	t     *testing.T
	fs    *vfs.MemFS
	store *DiskStore
}

func getTestConfig(fs vfs.FS) Config {
	return Config{FS: fs, Directory: "store", Identity: "test 0.0", Options: Options{MemoryBytes: MinMemoryBytes}}
}

func newDiskSubject(t *testing.T) *diskSubject {
	subject := &diskSubject{t: t, fs: vfs.NewCrashableMem()}
	subject.store = openStore(t, getTestConfig(subject.fs))
	t.Cleanup(func() { requireNoError(t, subject.store.Close()) })
	return subject
}

func (s *diskSubject) getStore() rowstore.Store { return s.store }

func (s *diskSubject) completeCheckpoint() { waitForCheckpoint(s.t, s.store) }

func (s *diskSubject) crashStore() {
	s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(s.t, s.store.Close())
	s.store = openStore(s.t, getTestConfig(s.fs))
}

func openStore(tb testing.TB, config Config) *DiskStore {
	tb.Helper()
	store, err := Open(config)
	requireNoError(tb, err)
	return store
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func waitUntil(tb testing.TB, description string, isDone func() bool) {
	tb.Helper()
	const timeout = time.Minute
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout of %v waiting for %s", timeout, description)
		}
	}
}

func waitForCheckpoint(tb testing.TB, store *DiskStore) {
	tb.Helper()
	waitUntil(tb, "the checkpoint", func() bool {
		store.Poll()
		return !store.IsCheckpointing()
	})
}

func waitForWarmup(tb testing.TB, store *DiskStore) {
	tb.Helper()
	waitUntil(tb, "the warm-up", func() bool {
		store.Poll()
		return store.warmup == nil
	})
}

func getTestKey(index int) string { return fmt.Sprintf("row/%06d", index) }

func putRows(store rowstore.Store, count int, value string) {
	for index := range count {
		store.Put(getTestKey(index), []byte(value))
	}
}

func writeCheckpoint(subject testSubject, index uint64) rowstore.Checkpoint {
	checkpoint := rowstore.Checkpoint{Index: index, Term: 1, Metadata: []byte("metadata")}
	subject.getStore().BeginCheckpoint(checkpoint)
	subject.completeCheckpoint()
	return checkpoint
}

func computeDigest(tb testing.TB, store rowstore.Store, appliedIndex uint64) rowstore.Digest {
	result := make(chan rowstore.Digest, 1)
	store.BeginDigest(appliedIndex, func(digest rowstore.Digest) { result <- digest })
	waitUntil(tb, "the digest", func() bool { store.Poll(); return len(result) > 0 })
	return <-result
}

// stageStateTransfer copies reader, which belongs to source, to a staged state transfer of target, and closes it.
func stageStateTransfer(tb testing.TB, source rowstore.Store, reader rowstore.StateTransferReader, target rowstore.Store) rowstore.StateTransferWriter {
	defer reader.Close()
	writer := target.StageStateTransfer(reader.GetCheckpoint())
	isComplete := false
	var writeChunk func(chunk []byte, isLast bool)
	writeChunk = func(chunk []byte, isLast bool) {
		requireNoError(tb, writer.WriteChunk(chunk, isLast))
		if isComplete = isLast; !isLast {
			reader.BeginChunk(chunk[:0], 4<<10, writeChunk)
		}
	}
	reader.BeginChunk(nil, 4<<10, writeChunk)
	waitUntil(tb, "the last chunk", func() bool { source.Poll(); return isComplete })
	waitUntil(tb, "the staged state transfer", writer.IsStaged)
	return writer
}

func installStateTransfer(tb testing.TB, store rowstore.Store, writer rowstore.StateTransferWriter) {
	isInstalled := false
	writer.BeginInstall(func() { isInstalled = true })
	waitUntil(tb, "the installed state transfer", func() bool { store.Poll(); return isInstalled })
}

func readPage(tb testing.TB, store rowstore.Store, scanner rowstore.Scanner, selection rowstore.Range) rowstore.Page {
	var page *rowstore.Page
	scanner.BeginScan(selection, func(result rowstore.Page) { page = &result })
	waitUntil(tb, "the page", func() bool { store.Poll(); return page != nil })
	return *page
}

// scanRows returns all rows of a range, in pages of rowLimit rows.
func scanRows(tb testing.TB, store rowstore.Store, scanner rowstore.Scanner, startKey, endKey string, rowLimit int) (rows []rowstore.Row) {
	for {
		page := readPage(tb, store, scanner, rowstore.Range{StartKey: startKey, EndKey: endKey, RowLimit: rowLimit, ByteLimit: 100 * rowLimit})
		if len(page.Rows) > rowLimit || page.NextKey != "" && page.NextKey <= startKey {
			tb.Fatalf("page from %q has %d rows and the next key %q, expected at most %d and a higher key", startKey, len(page.Rows), page.NextKey, rowLimit)
		}
		if rows, startKey = append(rows, page.Rows...), page.NextKey; startKey == "" {
			return rows
		}
	}
}

// scanRowsInReverse is scanRows with reverse pages. It returns the rows in ascending order too.
func scanRowsInReverse(tb testing.TB, store rowstore.Store, scanner rowstore.Scanner, startKey, endKey string, rowLimit int) (rows []rowstore.Row) {
	for {
		page := readPage(tb, store, scanner, rowstore.Range{StartKey: startKey, EndKey: endKey, RowLimit: rowLimit, ByteLimit: 100 * rowLimit, IsReverse: true})
		if len(page.Rows) > rowLimit || page.NextKey != "" && page.NextKey >= endKey {
			tb.Fatalf("page below %q has %d rows and the next key %q, expected at most %d and a lower key", endKey, len(page.Rows), page.NextKey, rowLimit)
		}
		if rows, endKey = append(rows, page.Rows...), page.NextKey; endKey == "" {
			slices.Reverse(rows)
			return rows
		}
	}
}
