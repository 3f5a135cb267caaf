package storage

import (
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

const (
	filterBlockBytes = 32
	// minFilterBitsPerKey is the density at which about half of the lookups of absent keys pass.
	minFilterBitsPerKey = 3
)

// filterBlock holds all the bits of its keys, so that a lookup reads one cache line.
type filterBlock [4]uint64

// keyFilter is a split-block Bloom filter of key hashes. Its size is fixed, so false positives
// rise with the key count: 0.1% at 18 bits a key, and 3% at 8.
type keyFilter struct{ region[filterBlock] }

func newKeyFilter(byteCount int) *keyFilter {
	return &keyFilter{allocateRegion[filterBlock](byteCount / filterBlockBytes)}
}

// getKeyCapacity returns the key count above which the filter rejects too few absent keys to save time.
func (f *keyFilter) getKeyCapacity() int { return len(f.mapping) * 8 / minFilterBitsPerKey }

// getFilterMask returns one bit in each 32-bit half of each word.
func getFilterMask(hash uint64) filterBlock {
	const goldenRatio = 0x9e3779b97f4a7c15
	bits := hash * goldenRatio
	getWord := func(shift uint) uint64 { return 1<<(bits>>shift&31) | 1<<(32|bits>>(shift+5)&31) }
	return filterBlock{getWord(24), getWord(34), getWord(44), getWord(54)}
}

func (f *keyFilter) getBlock(hash uint64) *filterBlock {
	return &f.elements[scaleHash(hash, len(f.elements))]
}

func (f *keyFilter) prefetchBlock(hash uint64) {
	prefetch.LoadLines(unsafe.Pointer(f.getBlock(hash)), 1)
}

func (b *filterBlock) addBits(mask filterBlock) {
	b[0] |= mask[0]
	b[1] |= mask[1]
	b[2] |= mask[2]
	b[3] |= mask[3]
}

func (f *keyFilter) addHash(hash uint64) { f.getBlock(hash).addBits(getFilterMask(hash)) }

// mayContain returns false only if hash was never added.
func (f *keyFilter) mayContain(hash uint64) bool {
	block, mask := f.getBlock(hash), getFilterMask(hash)
	return mask[0]&^block[0]|mask[1]&^block[1]|mask[2]&^block[2]|mask[3]&^block[3] == 0
}

// addFilter adds all hashes of other, which has the same size.
func (f *keyFilter) addFilter(other *keyFilter) {
	for index, block := range other.elements {
		if block != (filterBlock{}) {
			f.elements[index].addBits(block)
		}
	}
}
