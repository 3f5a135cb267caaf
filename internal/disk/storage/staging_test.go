package storage

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestOpenRemovesStagedTablesBeforeItNeedsSpace(t *testing.T) {
	fs := createStore(t, 10)
	stagedPath := fs.PathJoin(getTestConfig(fs).Directory, "staging", "1-0.sst")
	file, err := fs.Create(stagedPath, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	requireNoError(t, file.Close())
	store := openStore(t, getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			if _, err := fs.Stat(stagedPath); err == nil {
				return syscall.ENOSPC
			}
		}
		return nil
	}))))
	checkValue(t, store, getTestKey(0), "value")
	requireNoError(t, store.Close())
}

func TestAbortRemovesStagedTablesWhileAWriteWaitsForSpace(t *testing.T) {
	fs := createStore(t, 10)
	var isWaiting atomic.Bool
	hasSpace := make(chan struct{})
	store := openStore(t, getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "staging") {
			isWaiting.Store(true)
			<-hasSpace
		}
		return nil
	}))))
	freeSpace := sync.OnceFunc(func() { close(hasSpace) })
	defer func() {
		freeSpace()
		requireNoError(t, store.Close())
	}()
	var chunk []byte
	for index := range 10 {
		chunk = appendRow(chunk, fmt.Sprint("key", index), []byte("value"))
	}
	writer := store.StageStateTransfer(rowstore.Checkpoint{Index: 2})
	requireNoError(t, writer.WriteChunk(chunk, true))
	waitUntil(t, "the write to wait", isWaiting.Load)
	writer.Abort()
	waitUntil(t, "the removal of the staged table", func() bool {
		names, err := fs.List(store.getStagingDirectory())
		return err == nil && len(names) == 0
	})
	nextWriter := store.StageStateTransfer(rowstore.Checkpoint{Index: 3})
	defer nextWriter.Abort()
	if nextWriter.CanWrite() {
		t.Error("CanWrite is true while the job of an aborted transfer waits for space, expected false")
	}
	freeSpace()
	waitUntil(t, "the next writer to accept chunks", nextWriter.CanWrite)
}
