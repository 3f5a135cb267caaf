package storage

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// compactionBlockingFS keeps compactions from writing until released is closed.
type compactionBlockingFS struct {
	vfs.FS
	released chan struct{}
}

func (f compactionBlockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-f.released
	}
	return f.FS.Create(name, category)
}

func TestOpenDoesNotWaitForCompaction(t *testing.T) {
	fs, released := vfs.NewCrashableMem(), make(chan struct{})
	subject := &diskSubject{t: t, store: openStore(t, getTestConfig(compactionBlockingFS{fs, released}))}
	for index := range uint64(unpacedSublevelCount) {
		putRows(subject.store, 100, fmt.Sprint(index))
		writeCheckpoint(subject, index+1)
	}
	// The timer only ends an Open that would otherwise hang.
	timer := time.AfterFunc(20*time.Second, func() { close(released) })
	reopened := openStore(t, getTestConfig(compactionBlockingFS{fs.CrashClone(vfs.CrashCloneCfg{}), released}))
	if timer.Stop() {
		close(released)
	} else {
		t.Error("Open returned only after the compaction")
	}
	waitUntil(t, "compaction without a further checkpoint", func() bool { return reopened.getSublevelCount() < maxCompactionSublevelCount })
	requireNoError(t, reopened.Close())
	requireNoError(t, subject.store.Close())
}

func TestCompactionOpensEachTableOnce(t *testing.T) {
	var mutex sync.Mutex
	openCounts := map[string]int{}
	store := openStore(t, getTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == errorfs.OpOpen && tablefile.IsTable(operation.Path) {
			openCounts[operation.Path]++
		}
		return nil
	}))))
	for range 3 {
		putRows(store, 1000, "value")
		writeUnpacedCheckpoint(t, store)
	}
	requireNoError(t, errors.Join(store.rewriteTables(t.Context()), store.Close()))
	for path, count := range openCounts {
		if count > 1 {
			t.Errorf("%s was opened %d times, expected once", path, count)
		}
	}
}
