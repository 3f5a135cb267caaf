//go:build !linux

package hostmemory

// ReserveHugeHeap does nothing, because only Linux has transparent huge pages.
func ReserveHugeHeap(int) (release func()) { return func() {} }

// HeapPopulator does nothing, for the same reason.
type HeapPopulator struct{}

// PopulateAhead does nothing.
func (*HeapPopulator) PopulateAhead(uint64) {}
