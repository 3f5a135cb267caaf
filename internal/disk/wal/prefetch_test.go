package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestPrefetchReadsEachSegmentInTheBackground(t *testing.T) {
	var isCounting atomic.Bool
	readPaths := make(chan string)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isCounting.Load() {
			readPaths <- operation.Path
		}
		return nil
	}))
	log := openTestLog(t, Config{FS: fs, Directory: "/log"})
	defer log.requireClose()
	const first, last = 3, 25
	writeFrames(log, 1, 30)
	var expectedPaths []string
	for index := uint64(first); index <= last; index++ {
		if path := log.segments.findSegment(log.index.getLocation(index).frameNumber).path; len(expectedPaths) == 0 || path != expectedPaths[len(expectedPaths)-1] {
			expectedPaths = append(expectedPaths, path)
		}
	}
	isCounting.Store(true)
	log.Prefetch(first, last)
	for _, expected := range expectedPaths {
		if !log.IsPrefetching() {
			t.Fatalf("the prefetch ended before it read %s", expected)
		}
		if actual := <-readPaths; actual != expected {
			t.Errorf("read %s, expected %s", actual, expected)
		}
	}
	for log.IsPrefetching() {
		<-log.wakeups
	}
	if len(expectedPaths) < 3 {
		t.Errorf("the entries are in %d segments, expected at least 3", len(expectedPaths))
	}
}
