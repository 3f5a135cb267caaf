package datadir

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/storage"
)

// limitedFile accepts two bytes of each write, and fails the rest with err.
type limitedFile struct {
	vfs.File
	content []byte
	err     error
}

func (f *limitedFile) Write(data []byte) (int, error) {
	length := min(len(data), 2)
	f.content = append(f.content, data[:length]...)
	if length < len(data) {
		return length, f.err
	}
	return length, nil
}

func TestOnlyShortagesAreRetried(t *testing.T) {
	for _, c := range []struct {
		writeError, expectedError error
		expectedContent           string
	}{
		{syscall.ENOSPC, nil, "abcde"},
		{syscall.EDQUOT, nil, "abcde"},
		{syscall.EMFILE, nil, "abcde"},
		{syscall.ENFILE, nil, "abcde"},
		{syscall.EIO, syscall.EIO, "ab"},
	} {
		inner, fs := &limitedFile{File: vfs.NewMemFile(nil), err: c.writeError}, &RetryingFS{logger: slog.New(slog.DiscardHandler)}
		length, err := (&retryingFile{File: inner, fs: fs}).Write([]byte("abcde"))
		if !errors.Is(err, c.expectedError) || string(inner.content[:length]) != c.expectedContent || length != len(inner.content) || fs.IsFull() {
			t.Errorf("%v: length %d, content %q and error %v, expected %q and %v",
				c.writeError, length, inner.content, err, c.expectedContent, c.expectedError)
		}
	}
}

func TestAbortedStateTransferStopsWaitingForSpace(t *testing.T) {
	var hasSpace atomic.Bool
	fs := &RetryingFS{logger: slog.New(slog.DiscardHandler), FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "staging") && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))}
	store, err := storage.Open(storage.Config{FS: fs, Directory: t.TempDir(), Identity: "test"})
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		hasSpace.Store(true)
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	}()
	waitForFullState := func(expected bool) {
		for deadline := time.Now().Add(30 * time.Second); fs.IsFull() != expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("isFull is %v after 30 s", !expected)
			}
		}
	}
	writer := store.StageStateTransfer(rowstore.Checkpoint{Index: 2})
	if err := writer.WriteChunk(nil, true); err != nil {
		t.Fatal(err)
	}
	waitForFullState(true)
	writer.Abort()
	waitForFullState(false)
}
