package hostmemory

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// startupHeapBytes bounds the heap of a process that has only initialized its packages and read its configuration.
	startupHeapBytes = 8 << 20
)

// ReserveHugeHeap requests transparent huge pages for the next byteCount bytes of the Go heap, and for the heap of
// a process that has just started. The range is unavailable until the caller calls release, so a ballast
// that is allocated before then lies outside it. No page becomes resident before its first use.
//
// The allocator prefers low addresses, so it fills the range first. A process that shares its cores has no TLB
// entries when it wakes, and in a virtual machine each miss walks two page tables. See journal/huge-heap.md.
func ReserveHugeHeap(byteCount int) (release func()) {
	reservation := make([]byte, byteCount)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(reservation)))
	start := address &^ (hugePageBytes - 1)
	// The advice is optional and changes no content. It fails without kernel support, and skips unmapped addresses.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start-startupHeapBytes, startupHeapBytes+uintptr(byteCount), unix.MADV_HUGEPAGE)
	return func() {
		runtime.KeepAlive(reservation)
		reservation = nil
		debug.FreeOSMemory()
		for page := start - startupHeapBytes; page <= start; page += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}
