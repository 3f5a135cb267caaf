package wal

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSegmentDeletedAfterOpenIsCorruption(t *testing.T) {
	log := openTestLog(t, Config{Directory: t.TempDir()})
	defer log.requireClose()
	writeFrames(log, 1, 4)
	path, _ := log.locateFrame(2)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if _, err := log.ReadData(2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v, expected %v", err, ErrCorrupt)
	}
}

func TestOnlyAPersistentReadErrorIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	log := openTestLog(t, Config{FS: fs, Directory: "log"})
	writeFrames(log, 1, 4)
	segmentPath, _ := log.locateFrame(2)
	log.requireClose()
	for _, path := range []string{segmentPath, filepath.Join("log", headerFileName)} {
		for failureCount, expectedErr := range map[int]error{1: nil, 1 << 30: ErrCorrupt} {
			var counter atomic.Int64
			opened, err := tryOpenTestLog(t, Config{Directory: "log", FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isRead && operation.Path == path && counter.Add(1) <= int64(failureCount) {
					return syscall.EIO
				}
				return nil
			}))})
			if !errors.Is(err, expectedErr) || counter.Load() == 0 {
				t.Errorf("%d failed reads of %s: error %v after %d reads, expected %v", failureCount, path, err, counter.Load(), expectedErr)
			}
			if err == nil {
				opened.requireClose()
			}
		}
	}
}
