// Package vmclock reports that the virtual machine has been restored from a snapshot.
//
// Linux keeps the ACPI VM generation ID to itself. But its VMClock device maps a page of the hypervisor, which can have
// a counter with the same meaning: vm_generation_counter in include/uapi/linux/vmclock-abi.h. A live migration keeps it.
package vmclock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DefaultPath is the device.
const DefaultPath = "/dev/vmclock0"

// The layout of struct vmclock_abi, which is little-endian.
const (
	magicOffset, sizeOffset, flagsOffset, generationOffset = 0, 4, 24, 104
	structBytes                                            = generationOffset + 8

	expectedMagic         = 0x4b4c4356
	flagGenerationPresent = 1 << 8
)

// Counter is the mapped generation counter. The zero value is that of a machine without one, and never changes.
type Counter struct{ value *atomic.Uint64 }

// Open maps the device at path until the process exits. It returns the zero value if the device is absent, or has no counter.
func Open(path string) (Counter, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Counter{}, nil
	} else if err != nil {
		return Counter{}, err
	}
	defer file.Close()
	// An access beyond the end of a regular file would fault.
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() < structBytes {
		return Counter{}, fmt.Errorf("%s has %d bytes, expected a VMClock device", path, info.Size())
	}
	// The driver maps only one whole page, read-only.
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return Counter{}, fmt.Errorf("map %s: %w", path, err)
	}
	order := binary.LittleEndian
	if magic := order.Uint32(page[magicOffset:]); magic != expectedMagic {
		return Counter{}, errors.Join(fmt.Errorf("%s has the magic number %#x, expected %#x of a VMClock device", path, magic, expectedMagic), unix.Munmap(page))
	}
	if order.Uint32(page[sizeOffset:]) < structBytes || order.Uint64(page[flagsOffset:])&flagGenerationPresent == 0 {
		return Counter{}, unix.Munmap(page)
	}
	return Counter{value: (*atomic.Uint64)(unsafe.Pointer(&page[generationOffset]))}, nil
}

// GetGeneration returns a value that changes with each restore. It is one load from memory. The field
// is aligned, so it needs no retry by the page's sequence count.
func (c Counter) GetGeneration() uint64 {
	if c.value == nil {
		return 0
	}
	return c.value.Load()
}
