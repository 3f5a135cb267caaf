package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
