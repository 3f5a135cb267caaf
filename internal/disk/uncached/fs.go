// Package uncached reads and writes files without the page cache. That would hide damage on the disk until a reboot, and
// data that is not read again would evict the pages that transactions need.
package uncached

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// alignment is that of the offset, length and memory of a direct read or write.
	alignment   = 4096
	windowBytes = 256 << 10
)

// FS opens files for direct reads. On a file system without those, it reads through the page cache.
type FS struct {
	vfs.FS
	// AfterRead follows each read from the device, and may delay the caller. Its error ends the caller's read.
	AfterRead func(byteCount int) error
}

// Open implements vfs.FS. The file supports only ReadAt, Stat and Close, and is not safe for concurrent use.
func (f FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	SetDirect(opened, true)
	return &file{File: opened, afterRead: f.AfterRead, window: AllocateAligned(windowBytes)}, nil
}

// AllocateAligned returns an empty buffer for direct reads and writes. capacity must be a multiple of 4,096.
func AllocateAligned(capacity int) []byte {
	memory := make([]byte, capacity+alignment)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % alignment)
	return memory[start : start : start+capacity]
}

// file keeps the bytes from windowOffset on in window, because its callers read small blocks in order.
type file struct {
	vfs.File
	afterRead    func(byteCount int) error
	window       []byte
	windowOffset int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		if !f.hasPosition(position) {
			if err := f.loadWindow(position); err != nil {
				return byteCount, err
			} else if !f.hasPosition(position) {
				return byteCount, io.EOF
			}
		}
		byteCount += copy(buffer[byteCount:], f.window[position-f.windowOffset:])
	}
	return byteCount, nil
}

func (f *file) hasPosition(position int64) bool {
	return position >= f.windowOffset && position < f.windowOffset+int64(len(f.window))
}

func (f *file) loadWindow(position int64) error {
	f.windowOffset = position / alignment * alignment
	length, err := f.File.ReadAt(f.window[:windowBytes], f.windowOffset)
	// After a short read at the end of the file, ReadAt continues at an offset that is not aligned.
	if f.window = f.window[:length]; err != nil && !errors.Is(err, io.EOF) && length%alignment == 0 {
		return err
	}
	return f.afterRead(length)
}
