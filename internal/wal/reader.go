package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readWindowBytes bounds one read. The syncs of every node on the disk queue behind it, and during
// a follower's catch-up the leader's event loop waits for it. The kernel's read-ahead is off,
// because it requests several MiB at once.
const readWindowBytes = 128 << 10

// frameReader reads segments through the page cache, so that applying the log after recovery needs
// no second disk read. It keeps a window of frames, because entries are read in order.
type frameReader struct {
	fs    vfs.FS
	logID uint64

	path string
	file vfs.File
	// buffer holds the frames from firstFrame to, but excluding, endFrame. cached is one of them.
	buffer               []byte
	firstFrame, endFrame uint64
	cached               frame
}

// readRange returns up to size bytes of a file. They are valid until the next call.
func (r *frameReader) readRange(path string, offset, size int64) ([]byte, error) {
	if path != r.path {
		if err := r.closeFile(); err != nil {
			return nil, err
		}
		file, err := r.fs.Open(path, vfs.RandomReadsOption)
		if err != nil {
			return nil, err
		}
		r.path, r.file = path, file
	}
	r.cached, r.endFrame, r.buffer = frame{}, 0, slices.Grow(r.buffer[:0], int(size))[:size]
	for start := int64(0); start < size; start += readWindowBytes {
		length, err := r.file.ReadAt(r.buffer[start:min(start+readWindowBytes, size)], offset+start)
		if errors.Is(err, io.EOF) {
			r.buffer = r.buffer[:start+int64(length)]
			break
		}
		if err != nil {
			return nil, fmt.Errorf("read offset %d of %s: %w", offset+start, path, err)
		}
	}
	return r.buffer, nil
}

// readEntries returns the encoded entries of a frame below unsyncedFrame. They are valid until the
// next call.
func (r *frameReader) readEntries(segment *segment, frameNumber, unsyncedFrame uint64) ([]byte, error) {
	if r.cached.number == frameNumber {
		return r.cached.entries, nil
	}
	if frameNumber < r.firstFrame || frameNumber >= r.endFrame {
		if err := r.readWindow(segment, frameNumber, unsyncedFrame); err != nil {
			return nil, err
		}
	}
	offset := segment.getFrameOffset(frameNumber)
	start := min(offset-segment.getFrameOffset(r.firstFrame), int64(len(r.buffer)))
	decoded, isValid := decodeFrame(r.buffer[start:], r.logID)
	if !isValid || decoded.number != frameNumber {
		return nil, fmt.Errorf("%w: frame %d at offset %d of %s is damaged", ErrCorrupt, frameNumber, offset, segment.path)
	}
	r.cached = decoded
	return decoded.entries, nil
}

// readWindow fills the buffer with whole synced frames of segment, from firstFrame on.
func (r *frameReader) readWindow(segment *segment, firstFrame, unsyncedFrame uint64) error {
	offset, endFrame := segment.getFrameOffset(firstFrame), firstFrame+1
	limitFrame := min(unsyncedFrame, segment.firstFrame+uint64(len(segment.boundaries)-1))
	for endFrame < limitFrame && segment.getFrameOffset(endFrame+1)-offset <= readWindowBytes {
		endFrame++
	}
	if _, err := r.readRange(segment.path, offset, segment.getFrameOffset(endFrame)-offset); err != nil {
		return err
	}
	r.firstFrame, r.endFrame = firstFrame, endFrame
	return nil
}

func (r *frameReader) closeFile() error {
	file := r.file
	r.path, r.file = "", nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// close releases the file and the buffer. The reader remains usable.
func (r *frameReader) close() error {
	r.cached, r.endFrame, r.buffer = frame{}, 0, nil
	return r.closeFile()
}
