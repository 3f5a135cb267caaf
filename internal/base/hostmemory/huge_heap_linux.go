package hostmemory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// startupHeapBytes bounds the heap of a process that has only initialized its packages and read its configuration.
	startupHeapBytes = 8 << 20
	// A heap that allocates less than minPopulatedAllocationBytes between two calls of PopulateAhead seldom needs a new page.
	minPopulatedAllocationBytes = 1 << 20
)

// hugeHeapStart and hugeHeapBytes describe the range of the last ReserveHugeHeap.
var hugeHeapStart, hugeHeapBytes atomic.Uintptr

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
	hugeHeapStart.Store(start)
	hugeHeapBytes.Store(uintptr(byteCount))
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

// HeapPopulator makes the pages of the huge heap resident before the allocator reaches them. The first use of one
// takes several milliseconds in a virtual machine, which an event loop must not wait for. The zero value is ready for use.
type HeapPopulator struct{ allocatedBytes uint64 }

// PopulateAhead covers twice the allocations since the previous call, unless the next collection precedes them.
// ballastBytes of the heap lie outside the range of ReserveHugeHeap.
func (p *HeapPopulator) PopulateAhead(ballastBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
	}
	metrics.Read(samples)
	allocatedBytes, goalBytes, objectBytes, unusedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
	recentBytes := allocatedBytes - p.allocatedBytes
	isFirstCall := p.allocatedBytes == 0
	if p.allocatedBytes = allocatedBytes; isFirstCall || recentBytes < minPopulatedAllocationBytes {
		return
	}
	expectedBytes := max(min(objectBytes+2*recentBytes, goalBytes)+unusedBytes, ballastBytes) - ballastBytes
	for offset := uintptr(0); offset < min(uintptr(expectedBytes), hugeHeapBytes.Load()); offset += hugePageBytes {
		// The advice changes no content. One page at a time keeps other threads from waiting long for the address space.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, hugeHeapStart.Load()+offset, hugePageBytes, unix.MADV_POPULATE_WRITE)
	}
}
