// Package prefetch starts loading memory into the CPU cache without waiting for it. A node shares
// its cores with many others, so most of its memory is cold whenever it is scheduled, and
// overlapping loads cost a fraction of sequential ones.
package prefetch

import "unsafe"

const lineBytes = 64

// LoadObject prefetches all of *object.
func LoadObject[T any](object *T) { prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// LoadSlice prefetches all of elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// LoadSpareCapacity prefetches the memory of the next count elements that are appended, as far as the capacity has it.
func LoadSpareCapacity[T any](elements []T, count int) {
	LoadSlice(elements[len(elements):min(cap(elements), len(elements)+count)])
}

// LoadSliceForWrite is LoadSlice for memory that another core has read, and this one is going to write.
func LoadSliceForWrite[T any](elements []T) {
	if len(elements) > 0 {
		address := unsafe.Pointer(&elements[0])
		loadLinesForWrite(address, countLines(address, uintptr(len(elements))*unsafe.Sizeof(elements[0])))
	}
}

func prefetchRange(address unsafe.Pointer, byteCount uintptr) {
	LoadLines(address, countLines(address, byteCount))
}

func countLines(address unsafe.Pointer, byteCount uintptr) int {
	return int((uintptr(address)%lineBytes+byteCount-1)/lineBytes) + 1
}
