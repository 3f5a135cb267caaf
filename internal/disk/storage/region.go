package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// maxPopulateDelay bounds a random pause before each huge page that is needed only later. Replicas under
	// the same load need their pages at the same moment, and would take all CPUs of their host.
	maxPopulateDelay = 400 * time.Millisecond
)

// region is zeroed memory outside the Go heap. It does not count toward the heap size that paces
// the garbage collector, and its pages become resident on first use.
type region[T byte | uint64 | cacheBucket | filterBlock] struct {
	elements []T
	mapping  []byte
}

// allocateRegion maps elementCount elements. Like make, it panics if memory is exhausted.
func allocateRegion[T byte | uint64 | cacheBucket | filterBlock](elementCount int) region[T] {
	var element T
	byteCount := elementCount * int(unsafe.Sizeof(element))
	mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("storage: map %d bytes: %v", byteCount, err))
	}
	adviseHugePages(mapping)
	return region[T]{elements: unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), elementCount), mapping: mapping}
}

// beginPopulate faults in the elements from start to end in the background. In a virtual machine the
// first use of a huge page can take 10 ms, which the event loop should not wait for. The region may
// be used or released meanwhile. It pauses for up to maxDelay before each page.
func (r *region[T]) beginPopulate(start, end int, maxDelay time.Duration) {
	elementBytes := len(r.mapping) / len(r.elements)
	go forEachHugePage(r.mapping[start*elementBytes&^(os.Getpagesize()-1):end*elementBytes], func(page []byte) {
		time.Sleep(rand.N(maxDelay + 1))
		populatePages(page)
	})
}

// releasePages frees the pages of the elements from start to end. Those and all later elements must be zero.
func (r *region[T]) releasePages(start, end int) {
	elementBytes, pageMask := len(r.mapping)/len(r.elements), os.Getpagesize()-1
	if startOffset, endOffset := (start*elementBytes+pageMask)&^pageMask, end*elementBytes; startOffset < endOffset {
		// After a failure the pages only stay resident.
		_ = unix.Madvise(r.mapping[startOffset:endOffset], unix.MADV_DONTNEED)
	}
}

// forEachHugePage divides a system call on mapping, which holds the lock of the address space.
func forEachHugePage(mapping []byte, advise func(page []byte)) {
	for page := range slices.Chunk(mapping, hugePageBytes) {
		advise(page)
	}
}

// releaseMemory unmaps the region in the background, if it is allocated. No slice of it may be used
// afterwards.
func (r *region[T]) releaseMemory() {
	mapping := r.mapping
	if mapping == nil {
		return
	}
	*r = region[T]{}
	go func() {
		// Munmap frees the pages if this advice fails.
		forEachHugePage(mapping, func(page []byte) { _ = unix.Madvise(page, unix.MADV_DONTNEED) })
		if err := unix.Munmap(mapping); err != nil {
			panic(fmt.Sprintf("storage: unmap %d bytes: %v", len(mapping), err))
		}
	}()
}

// scaleHash maps the high 32 bits of hash to an index below length.
func scaleHash(hash uint64, length int) int { return int((hash >> 32) * uint64(length) >> 32) }
