package wal

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// prefetchChunkBytes is the size of a read that the syncs of other logs can wait behind.
const prefetchChunkBytes = 128 << 10

// prefetcher loads frames into the page cache, which direct writes bypass.
type prefetcher struct {
	fs           vfs.FS
	wake         func()
	paceRecovery func(byteCount int)
	isRunning    atomic.Bool
	task         sync.WaitGroup
}

type fileRange struct {
	path        string
	offset, end int64
}

// Prefetch starts to load the synced entries from first to last, so that ReadData need not wait for
// the disk. IsPrefetching must be false.
func (l *Log) Prefetch(first, last uint64) {
	var ranges []fileRange
	for number, lastNumber := l.index.getLocation(first).frameNumber, l.index.getLocation(last).frameNumber; number <= lastNumber; {
		owner := l.segments.findSegment(number)
		endNumber := min(lastNumber+1, owner.firstFrame+uint64(len(owner.boundaries))-1)
		ranges = append(ranges, fileRange{owner.path, owner.getFrameOffset(number), owner.getFrameOffset(endNumber)})
		number = endNumber
	}
	p := &l.prefetcher
	p.isRunning.Store(true)
	p.task.Go(func() {
		for _, loaded := range ranges {
			p.loadRange(loaded, nil)
		}
		if p.isRunning.Store(false); p.wake != nil {
			p.wake()
		}
	})
}

// IsPrefetching reports whether a Prefetch is in progress.
func (l *Log) IsPrefetching() bool { return l.prefetcher.isRunning.Load() }

// loadRange ignores errors: the segment may have been removed, and ReadData reports all others.
func (p *prefetcher) loadRange(loaded fileRange, paceRead func(byteCount int)) {
	// Read-ahead would fill the disk's queue, and continue in the next ReadData.
	file, err := p.fs.Open(loaded.path, vfs.RandomReadsOption)
	if err != nil {
		return
	}
	buffer := make([]byte, min(prefetchChunkBytes, loaded.end-loaded.offset))
	for offset := loaded.offset; offset < loaded.end && err == nil; offset += prefetchChunkBytes {
		chunk := buffer[:min(prefetchChunkBytes, loaded.end-offset)]
		if paceRead != nil {
			paceRead(len(chunk))
		}
		_, err = file.ReadAt(chunk, offset)
	}
	_ = file.Close()
}
