package prefetch

import "unsafe"

// Batch collects cache lines, and prefetches them with consecutive instructions. A prefetch that misses the TLB does not retire
// before its page walk ends, so only those within a few hundred instructions overlap. The zero value is empty. See journal/purchase-cost.md.
type Batch struct {
	count int
	// addresses do not keep their objects alive, which a prefetch does not need.
	addresses [64]uintptr
}

// AddLine adds the cache line of address. It flushes a full batch.
func (b *Batch) AddLine(address unsafe.Pointer) { b.addAddress(uintptr(address)) }

func (b *Batch) addAddress(address uintptr) {
	b.addresses[uint(b.count)%uint(len(b.addresses))] = address
	if b.count++; b.count == len(b.addresses) {
		b.Flush()
	}
}

// AddEnds adds the first and the last cache line of data, which must not be empty.
func (b *Batch) AddEnds(data []byte) {
	b.AddLine(unsafe.Pointer(&data[0]))
	b.AddLine(unsafe.Pointer(&data[len(data)-1]))
}

// Flush prefetches the lines, and empties the batch.
func (b *Batch) Flush() {
	if b.count > 0 {
		loadAddresses(&b.addresses[0], b.count)
		b.count = 0
	}
}
