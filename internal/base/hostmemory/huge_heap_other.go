//go:build !linux

package hostmemory

// ReserveHugeHeap does nothing, because only Linux has transparent huge pages.
func ReserveHugeHeap(int) (release func()) { return func() {} }
