package history

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// Allocate returns length zeroed elements, on transparent huge pages if they are large. That saves
// most page faults while recording, and most TLB misses while checking.
func Allocate[T any](length int) []T {
	elements := make([]T, length)
	data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), length*int(unsafe.Sizeof(elements[0])))
	if len(data) >= hugePageBytes {
		// The advice is optional, and fails if the system page is larger than the allocator's.
		_ = unix.Madvise(data[:len(data)-len(data)%os.Getpagesize()], unix.MADV_HUGEPAGE)
	}
	return elements
}
