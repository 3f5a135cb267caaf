package tablefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// footer is the end of a compressed table's file.
type footer struct{ tableBytes, indexBytes int64 }

// readFooter returns false if file, of fileBytes, is not compressed.
func readFooter(file vfs.File, fileBytes int64) (end footer, isCompressed bool, err error) {
	if fileBytes < footerBytes {
		return footer{}, false, nil
	}
	data := make([]byte, footerBytes)
	if err := readFully(file, data, fileBytes-footerBytes); err != nil || string(data[footerBytes-len(fileMagic):]) != fileMagic {
		return footer{}, false, err
	}
	end = footer{tableBytes: int64(binary.LittleEndian.Uint64(data)), indexBytes: int64(binary.LittleEndian.Uint64(data[wordBytes:]))}
	if end.tableBytes < 0 || end.indexBytes < 0 || end.indexBytes > fileBytes-footerBytes {
		return footer{}, false, fmt.Errorf("%w: the footer has a table of %d bytes and an index of %d, in a file of %d", ErrCorrupt, end.tableBytes, end.indexBytes, fileBytes)
	}
	return end, true, nil
}

func readFully(file vfs.File, buffer []byte, offset int64) error {
	byteCount, err := file.ReadAt(buffer, offset)
	switch {
	case byteCount == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: the file is truncated: read %d of %d bytes at offset %d", ErrCorrupt, byteCount, len(buffer), offset)
	}
	return err
}

// blockPosition has the offsets of a block in the table, and of its frame in the file.
type blockPosition struct{ tableOffset, fileOffset uint32 }

// readIndex returns the position of each block that has a frame, and then that of the rest of the table.
func readIndex(file vfs.File, fileBytes int64, end footer) ([]blockPosition, error) {
	indexOffset := fileBytes - footerBytes - end.indexBytes
	data := make([]byte, end.indexBytes+footerBytes)
	if err := readFully(file, data, indexOffset); err != nil {
		return nil, err
	}
	checksumOffset := end.indexBytes + 2*wordBytes
	if actual, expected := xxhash.Sum64(data[:checksumOffset]), binary.LittleEndian.Uint64(data[checksumOffset:]); actual != expected {
		return nil, fmt.Errorf("%w: the index has the checksum %x, expected %x", ErrCorrupt, actual, expected)
	}
	const typicalEntryBytes = 4
	positions, last := make([]blockPosition, 1, 1+end.indexBytes/typicalEntryBytes), blockPosition{}
	r := codec.NewReader(data[:end.indexBytes])
	for r.HasMore() {
		last.tableOffset += uint32(r.ReadBounded(maxFramedBytes - int(last.tableOffset)))
		last.fileOffset += uint32(r.ReadBounded(math.MaxUint32 - int(last.fileOffset)))
		positions = append(positions, last)
	}
	if restBytes := indexOffset - int64(last.fileOffset); r.Finish() != nil || restBytes < 0 || int64(last.tableOffset)+restBytes != end.tableBytes {
		return nil, fmt.Errorf("%w: the index has %d bytes of blocks and leaves %d, expected %d in all", ErrCorrupt, last.tableOffset, restBytes, end.tableBytes)
	}
	return positions, nil
}

// reader reads a compressed table. Any number of goroutines may call ReadAt.
type reader struct {
	vfs.File
	name      string
	info      tableInfo
	positions []blockPosition
	// readOffset is where Read continues.
	readOffset int64
}

// tableInfo describes a compressed file with the size of its table.
type tableInfo struct {
	vfs.FileInfo
	tableBytes int64
}

func (i tableInfo) Size() int64 { return i.tableBytes }

// readScratch is the memory of one ReadAt.
type readScratch struct {
	decoder      blockDecoder
	frame, block []byte
}

var readScratches = sync.Pool{New: func() any { return new(readScratch) }}

// findPosition returns the index in positions of the block with offset, or the last index.
func (r *reader) findPosition(offset int64) int {
	return sort.Search(len(r.positions), func(index int) bool { return int64(r.positions[index].tableOffset) > offset }) - 1
}

func (r *reader) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("read table %s: offset is %d, expected at least 0", r.name, offset)
	}
	available := buffer[:max(min(int64(len(buffer)), r.info.tableBytes-offset), 0)]
	for index := r.findPosition(offset); byteCount < len(available); index++ {
		position, part := r.positions[index], available[byteCount:]
		skippedBytes := offset + int64(byteCount) - int64(position.tableOffset)
		if index == len(r.positions)-1 {
			err = readFully(r.File, part, int64(position.fileOffset)+skippedBytes)
		} else {
			part, err = r.readBlockPart(part, index, int(skippedBytes))
		}
		if err != nil {
			return byteCount, fmt.Errorf("read table %s at offset %d: %w", r.name, position.fileOffset, err)
		}
		byteCount += len(part)
	}
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

// readBlockPart fills the start of buffer with the block at index, without its first skippedBytes, and returns that start.
func (r *reader) readBlockPart(buffer []byte, index, skippedBytes int) ([]byte, error) {
	scratch := readScratches.Get().(*readScratch)
	defer readScratches.Put(scratch)
	start, end := r.positions[index], r.positions[index+1]
	frameBytes, blockBytes := int(end.fileOffset-start.fileOffset), int(end.tableOffset-start.tableOffset)
	scratch.frame = slices.Grow(scratch.frame[:0], frameBytes)[:frameBytes]
	if err := readFully(r.File, scratch.frame, int64(start.fileOffset)); err != nil {
		return nil, err
	}
	block, isWhole := buffer, skippedBytes == 0 && len(buffer) >= blockBytes
	if !isWhole {
		scratch.block = slices.Grow(scratch.block[:0], blockBytes)
		block = scratch.block
	}
	if err := scratch.decoder.decodeFrame(block[:blockBytes], scratch.frame); err != nil {
		return nil, fmt.Errorf("%w: frame of %d bytes: %w", ErrCorrupt, frameBytes, err)
	}
	if isWhole {
		return buffer[:blockBytes], nil
	}
	return buffer[:copy(buffer, block[skippedBytes:blockBytes])], nil
}

func (r *reader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadAt(buffer, r.readOffset)
	r.readOffset += int64(byteCount)
	return byteCount, err
}

func (r *reader) Stat() (vfs.FileInfo, error) { return r.info, nil }

// Prefetch covers the frames of the range.
func (r *reader) Prefetch(offset, length int64) error {
	start, end := r.positions[r.findPosition(offset)], r.positions[r.findPosition(offset+length)]
	if start == end {
		return nil
	}
	return r.File.Prefetch(int64(start.fileOffset), int64(end.fileOffset-start.fileOffset))
}
