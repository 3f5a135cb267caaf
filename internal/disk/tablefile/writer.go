package tablefile

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

const (
	// A table of up to maxPlainTableBytes takes one block of the disk in any case, and is written as it is.
	maxPlainTableBytes = 4 << 10
	// minPendingBytes exceeds most blocks, so that few are parsed before they are complete.
	minPendingBytes = 40 << 10
	// maxFramedBytes is the highest offset of a blockPosition. A table's further blocks stay uncompressed.
	maxFramedBytes = math.MaxInt32
)

var errFinished = errors.New("write to a table after its sync")

// writer compresses the table that is written to it.
type writer struct {
	vfs.File
	encoder blockEncoder
	// pending has the bytes after the last frame's block. They are encoded once they reach requiredBytes.
	pending       []byte
	requiredBytes int
	frames, index []byte
	tableBytes    int64
	// framedBytes is the size of the blocks that have a frame.
	framedBytes int
	// hasLastFrame is true once the rest of the table is written as it is, and isFinished after the footer.
	hasLastFrame, isFinished bool
}

// NewWriter returns a file that writes a compressed table to file. Its first Sync or SyncData completes the table.
func NewWriter(file vfs.File) vfs.File { return &writer{File: file, requiredBytes: minPendingBytes} }

func (w *writer) Write(data []byte) (int, error) {
	if w.isFinished {
		return 0, errFinished
	}
	if w.tableBytes += int64(len(data)); w.hasLastFrame {
		return w.File.Write(data)
	}
	if w.pending = append(w.pending, data...); len(w.pending) < 2*w.requiredBytes {
		return len(data), nil
	}
	return len(data), w.writeFrames(false)
}

// writeFrames writes the blocks of pending that are probably complete, or with isEnd all of pending.
func (w *writer) writeFrames(isEnd bool) error {
	remaining := w.pending
	for w.frames = w.frames[:0]; !w.hasLastFrame && (isEnd || len(remaining) >= w.requiredBytes); {
		frames, blockBytes, err := w.encoder.appendFrame(w.frames, remaining)
		switch {
		case errors.Is(err, errIncompleteBlock) && !isEnd:
			w.requiredBytes = len(remaining) + 1
		case err != nil, blockBytes > maxFramedBytes-w.framedBytes:
			w.frames, remaining, w.hasLastFrame = append(w.frames, remaining...), nil, true
		default:
			w.index = codec.AppendCount(codec.AppendCount(w.index, blockBytes), len(frames)-len(w.frames))
			w.frames, remaining, w.requiredBytes = frames, remaining[blockBytes:], minPendingBytes
			w.framedBytes += blockBytes
		}
	}
	w.pending = append(w.pending[:0], remaining...)
	_, err := w.File.Write(w.frames)
	return err
}

func (w *writer) finishTable() error {
	if w.isFinished {
		return nil
	}
	if w.tableBytes <= maxPlainTableBytes {
		_, err := w.File.Write(w.pending)
		w.isFinished = err == nil
		return err
	}
	if err := w.writeFrames(true); err != nil {
		return err
	}
	end := binary.LittleEndian.AppendUint64(w.index, uint64(w.tableBytes))
	end = binary.LittleEndian.AppendUint64(end, uint64(len(w.index)))
	end = binary.LittleEndian.AppendUint64(end, xxhash.Sum64(end))
	_, err := w.File.Write(append(end, fileMagic...))
	w.isFinished = err == nil
	return err
}

func (w *writer) Sync() error {
	if err := w.finishTable(); err != nil {
		return err
	}
	return w.File.Sync()
}

func (w *writer) SyncData() error { return w.Sync() }

// SyncTo does nothing, because its offset is not one of the file.
func (w *writer) SyncTo(int64) (fullSync bool, err error) { return false, nil }
