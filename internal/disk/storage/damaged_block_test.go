package storage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// Pebble's own checksum error would follow its search for a flipped bit.
func TestDamagedLargeBlockFailsBeforePebbleVerifiesIt(t *testing.T) {
	fs, value := vfs.NewMem(), make([]byte, 30_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	config := getTestConfig(fs)
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	store.Put("large", value)
	// The checkpoint record is in the last block, which must stay intact.
	putRows(store, 1000, "value")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitForCheckpoint(t, store)

	var scrubErr error
	for _, file := range store.ListScrubFiles() {
		requireNoError(t, file.VerifyFile(fs))
		table, err := fs.OpenReadWrite(file.path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		content, err := io.ReadAll(table)
		requireNoError(t, err)
		if offset := bytes.Index(content, value[20_000:20_032]); offset >= 0 {
			_, err = table.WriteAt(make([]byte, 512), int64(offset))
			scrubErr = file.VerifyFile(fs)
		}
		requireNoError(t, errors.Join(err, table.Close()))
	}
	_, _, readErr := store.readStoredValue("large")
	for _, err := range []error{scrubErr, readErr} {
		if err == nil || !errors.Is(store.describeError("read", err), ErrCorrupt) || !strings.Contains(err.Error(), "has the checksum") {
			t.Errorf("error is %v, expected ErrCorrupt from verifyBlock", err)
		}
	}
}

func TestCloseSkipsQueuedReads(t *testing.T) {
	const rowCount = 20_000
	// Each read of a table lowers failureCount, and none fails.
	var failureCount atomic.Int64
	store := openStore(t, getTestConfig(failTableReads(createStore(t, rowCount), &failureCount)))
	waitForWarmup(t, store)
	store.scans.submitTask(func(ctx context.Context) (func(), error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	view := store.OpenView()
	for index := 0; index < rowCount; index += 1000 {
		selection := rowstore.Range{StartKey: getTestKey(index), EndKey: rowstore.KeyLimit, RowLimit: 1000, ByteLimit: 1 << 20, IsUrgent: index%2000 == 0}
		store.BeginScan(selection, func(rowstore.Page) { t.Error("a page was delivered") })
		view.BeginRead([]string{getTestKey(index)}, 1<<20, func([][]byte) { t.Error("values were delivered") })
	}
	failureCount.Store(0)
	// Close fails if an iterator is still open.
	requireNoError(t, store.Close())
	if readCount := -failureCount.Load(); readCount != 0 {
		t.Errorf("Close has read tables %d times, expected 0", readCount)
	}
}
