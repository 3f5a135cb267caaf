// Package prefetch starts loading memory into the CPU cache without waiting for it. A node shares
// its cores with many others, so most of its memory is cold whenever it wakes, and loads that
// overlap cost a fraction of loads that follow each other.
package prefetch

import "unsafe"

const lineBytes = 64

// Object prefetches all of *object.
func Object[T any](object *T) { loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object)) }

// Slice prefetches all of elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		loadRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

func loadRange(address unsafe.Pointer, byteCount uintptr) {
	Lines(address, int(uintptr(address)%lineBytes+byteCount-1)/lineBytes+1)
}
