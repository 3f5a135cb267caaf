package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/readretry"
)

// frameReader reads segments through the page cache, for its read-ahead. It keeps the last file
// open and the last frame decoded, because entries are read in order.
type frameReader struct {
	fs    vfs.FS
	logID uint64

	path   string
	file   vfs.File
	buffer []byte
	cached frame
}

// openForReading returns a file whose persistent read errors wrap ErrCorrupt.
func openForReading(source vfs.FS, path string) (vfs.File, error) {
	return readretry.FS{FS: source, CorruptionErr: ErrCorrupt}.Open(path)
}

// readRange returns up to size bytes of a file. They are valid until the next call.
func (r *frameReader) readRange(path string, offset, size int64) ([]byte, error) {
	if path != r.path {
		if err := r.closeFile(); err != nil {
			return nil, err
		}
		file, err := openForReading(r.fs, path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err != nil {
			return nil, err
		}
		r.path, r.file = path, file
	}
	r.cached, r.buffer = frame{}, slices.Grow(r.buffer[:0], int(size))[:size]
	length, err := r.file.ReadAt(r.buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", size, offset, path, err)
	}
	return r.buffer[:length], nil
}

// readEntries returns the encoded entries of a synced frame. They are valid until the next call.
func (r *frameReader) readEntries(segment *segment, frameNumber uint64) ([]byte, error) {
	if r.cached.number == frameNumber {
		return r.cached.entries, nil
	}
	offset := segment.getFrameOffset(frameNumber)
	data, err := r.readRange(segment.path, offset, segment.getFrameOffset(frameNumber+1)-offset)
	if err != nil {
		return nil, err
	}
	decoded, isValid := decodeFrame(data, r.logID)
	if !isValid || decoded.number != frameNumber {
		return nil, fmt.Errorf("%w: frame %d at offset %d of %s is damaged", ErrCorrupt, frameNumber, offset, segment.path)
	}
	r.cached = decoded
	return decoded.entries, nil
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
	r.cached, r.buffer = frame{}, nil
	return r.closeFile()
}
