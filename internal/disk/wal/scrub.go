package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ScrubFile is a file of the log as it was during ListScrubFiles. The log may since have recycled a segment.
type ScrubFile struct {
	log  *Log
	path string
	// boundaries are those of the synced frames from firstFrame on. The header file has none.
	firstFrame uint64
	boundaries []int64
	// damagedFrame is the last one that VerifyFile could not confirm.
	damagedFrame uint64
}

// getFirstLiveFrame returns the number of the oldest synced frame that a recovery needs, once the log's changes are durable.
func (l *Log) getFirstLiveFrame() uint64 {
	if len(l.index.locations) == 0 {
		return l.syncedFrameNumber.Load()
	}
	return min(l.index.locations[0].frameNumber, l.syncedFrameNumber.Load())
}

// ListScrubFiles returns the header file and each segment with a frame that a recovery needs.
func (l *Log) ListScrubFiles() []*ScrubFile {
	files := []*ScrubFile{{log: l, path: l.segments.fs.PathJoin(l.segments.directory, headerFileName)}}
	for _, live := range l.segments.live {
		first, end := max(live.firstFrame, l.getFirstLiveFrame()), min(live.firstFrame+uint64(len(live.boundaries))-1, l.syncedFrameNumber.Load()+1)
		if first < end {
			files = append(files, &ScrubFile{log: l, path: live.path, firstFrame: first, boundaries: slices.Clone(live.boundaries[first-live.firstFrame : end-live.firstFrame+1])})
		}
	}
	return files
}

// VerifyFile reads the file from fs, and may run on any goroutine. Its error is evidence of damage only if IsLive is true afterwards.
func (f *ScrubFile) VerifyFile(fs vfs.FS) (err error) {
	reader := frameReader{fs: fs, logID: f.log.header.logID}
	defer func() { err = errors.Join(err, reader.close()) }()
	if f.boundaries == nil {
		data, err := reader.readRange(f.path, 0, blockSize)
		if err == nil && !slices.Equal(data, f.log.header.encode()) {
			err = fmt.Errorf("%w: %s has changed", ErrCorrupt, f.path)
		}
		return err
	}
	frames := &segment{path: f.path, firstFrame: f.firstFrame, boundaries: f.boundaries}
	for number := f.firstFrame; number < f.firstFrame+uint64(len(f.boundaries))-1; number++ {
		if _, readErr := reader.readEntries(frames, number); readErr != nil {
			if f.damagedFrame, err = number, readErr; !errors.Is(err, ErrCorrupt) {
				return err
			}
		}
	}
	return err
}

// IsLive reports whether the log still needs the part at which VerifyFile has failed. It runs on the log's goroutine.
func (f *ScrubFile) IsLive() bool {
	return f.boundaries == nil || f.damagedFrame >= f.log.getFirstLiveFrame()
}
