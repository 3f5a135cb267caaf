package storage

import (
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	filterBlockBytes = 32
	// A filter starts with one segment of firstSegmentBytes, and each further one is segmentGrowthFactor
	// times as large as the one before.
	firstSegmentBytes   = 4 << 20
	segmentGrowthFactor = 4
	// segmentBitsPerKey is the density at which a segment is full, and passes 0.1% of absent keys.
	segmentBitsPerKey = 18
	// degradedBitsPerKey is the density at which 3% of absent keys pass.
	degradedBitsPerKey = 8
	// saturatedBitsPerKey is the density at which about half of them pass, so that the filter saves no time.
	saturatedBitsPerKey = 4
	// mergeStepBlockCount is the number of blocks that one step of a merge reads, in about 0.1 ms.
	mergeStepBlockCount = 8192
)

// filterBlock holds all the bits of its keys, so that a lookup reads one cache line.
type filterBlock [4]uint64

// getFilterMask returns one bit in each 32-bit half of each word.
func getFilterMask(hash uint64) filterBlock {
	const goldenRatio = 0x9e3779b97f4a7c15
	bits := hash * goldenRatio
	getWord := func(shift uint) uint64 { return 1<<(bits>>shift&31) | 1<<(32|bits>>(shift+5)&31) }
	return filterBlock{getWord(24), getWord(34), getWord(44), getWord(54)}
}

func (b *filterBlock) hasBits(mask filterBlock) bool {
	return mask[0]&^b[0]|mask[1]&^b[1]|mask[2]&^b[2]|mask[3]&^b[3] == 0
}

func (b *filterBlock) addBits(mask filterBlock) {
	b[0] |= mask[0]
	b[1] |= mask[1]
	b[2] |= mask[2]
	b[3] |= mask[3]
}

// filterSegment is a split-block Bloom filter of key hashes.
type filterSegment struct {
	region[filterBlock]
	// keyCount is the number of hashes that have set a bit.
	keyCount int
}

func (s *filterSegment) getBlock(hash uint64) *filterBlock {
	return &s.elements[scaleHash(hash, len(s.elements))]
}

func (s *filterSegment) hasFewerBitsPerKey(bitCount int) bool {
	return len(s.mapping)*8 < s.keyCount*bitCount
}

// keyFilter is a scalable Bloom filter: a list of segments, of which the last receives new keys. At
// its memory bound it adds no segment, and false positives rise with the key count.
type keyFilter struct {
	segments []filterSegment
	// isComplete is true if the filter has every key of its class in the store, except in omittedRanges.
	isComplete    bool
	omittedRanges keyRanges
	// replacement, unless it is nil, receives each added hash too. See filterRefresh.
	replacement *keyFilter
	// addCount counts the calls of addHash, and must reach minRefreshAddCount before a refresh.
	addCount, minRefreshAddCount int
	creationTime                 time.Time
	// next follows the last segment. It is allocated early, so that its pages are resident in time.
	next region[filterBlock]
	// remainingBytes is the part of maxBytes that is not allocated.
	maxBytes, remainingBytes int
	// reserve, unless it is nil, is claimed once the filter is full. claimedBytes of it then raise the bound.
	reserve      *memoryReserve
	claimedBytes int
	// expansionKeyCount is the key count of the last segment at which expandSegments has work.
	expansionKeyCount int
	// mergedBlockCount is the progress of moveBlocks in the last segment.
	mergedBlockCount int
}

// The indexes of keyFilters.
const (
	clientFilter = iota
	outcomeFilter
)

// filterRanges has the keys of each filter.
var filterRanges = [...]struct{ startKey, endKey string }{clientFilter: {minKey, minOutcomeKey}, outcomeFilter: {minOutcomeKey, rowstore.KeyLimit}}

// keyFilters has one filter for outcome rows and one for all others. Every new transaction looks up
// an absent outcome row, so no number of client rows may saturate that filter.
type keyFilters [2]*keyFilter

func newKeyFilters(memory memoryBudget) keyFilters {
	return keyFilters{clientFilter: newKeyFilter(memory.clientFilterBytes), outcomeFilter: newKeyFilter(memory.outcomeFilterBytes)}
}

func (f *keyFilters) selectFilter(key string) *keyFilter {
	if isOutcomeKey(key) {
		return f[outcomeFilter]
	}
	return f[clientFilter]
}

func (f *keyFilters) releaseMemory() {
	for _, filter := range f {
		filter.releaseMemory()
	}
}

func newKeyFilter(maxBytes int) *keyFilter {
	filter := &keyFilter{maxBytes: maxBytes, remainingBytes: maxBytes, creationTime: time.Now()}
	filter.segments = []filterSegment{{region: filter.allocateSegment(firstSegmentBytes)}}
	return filter
}

// allocateSegment takes all remaining bytes if they are too few for a further segment of byteCount.
func (f *keyFilter) allocateSegment(byteCount int) region[filterBlock] {
	if f.remainingBytes < 2*byteCount || f.claimedBytes > 0 {
		byteCount = f.remainingBytes
	}
	f.remainingBytes -= byteCount
	return allocateRegion[filterBlock](byteCount / filterBlockBytes)
}

func (f *keyFilter) getLastSegment() *filterSegment { return &f.segments[len(f.segments)-1] }

// isDegraded reports whether the filter is at its bound, and passes many absent keys.
func (f *keyFilter) isDegraded() bool {
	return f.getLastSegment().hasFewerBitsPerKey(degradedBitsPerKey)
}

// isFull reports whether the filter is at its bound, so that each further key raises its false positives.
func (f *keyFilter) isFull() bool {
	return f.remainingBytes == 0 && f.next.mapping == nil && f.getLastSegment().hasFewerBitsPerKey(segmentBitsPerKey)
}

// getKeyCount returns the number of keys that the filter has at its bound with a density of bitsPerKey.
func (f *keyFilter) getKeyCount(bitsPerKey int) int {
	return (f.maxBytes + f.claimedBytes) * 8 / bitsPerKey
}

func (f *keyFilter) getByteCount() int {
	byteCount := len(f.next.mapping)
	for index := range f.segments {
		byteCount += len(f.segments[index].mapping)
	}
	return byteCount
}

// prefetchBlock adds the block that addHash modifies.
func (f *keyFilter) prefetchBlock(batch *prefetch.Batch, hash uint64) {
	batch.AddLine(unsafe.Pointer(f.getLastSegment().getBlock(hash)))
}

// prefetchAllBlocks adds the blocks that mayContain reads.
func (f *keyFilter) prefetchAllBlocks(batch *prefetch.Batch, hash uint64) {
	for index := range f.segments {
		batch.AddLine(unsafe.Pointer(f.segments[index].getBlock(hash)))
	}
}

func (f *keyFilter) addHash(hash uint64) {
	if f.addCount++; f.replacement != nil {
		f.replacement.addHash(hash)
	}
	segment, mask := f.getLastSegment(), getFilterMask(hash)
	if block := segment.getBlock(hash); !block.hasBits(mask) {
		block.addBits(mask)
		if segment.keyCount++; segment.keyCount > f.expansionKeyCount {
			f.expandSegments()
		}
	}
}

// expandSegments allocates the next segment when the last is at least half full, and starts to use it when the
// last is full. The first point is random, so that the replicas of a host do not fault in their segments together.
func (f *keyFilter) expandSegments() {
	last := f.getLastSegment()
	capacity := len(last.mapping) * 8 / segmentBitsPerKey
	switch {
	case last.keyCount <= capacity/2:
		f.expansionKeyCount = capacity/2 + rand.IntN(capacity*3/8+1)
	case f.next.mapping == nil && f.remainingBytes == 0 && last.keyCount <= capacity:
		f.expansionKeyCount = capacity
	case f.next.mapping == nil && f.remainingBytes == 0 && !f.claimReserve():
		f.expansionKeyCount = last.keyCount + capacity
	case f.next.mapping == nil:
		f.next = f.allocateSegment(len(last.mapping) * segmentGrowthFactor)
		f.next.beginPopulate(0, len(f.next.elements), maxPopulateDelay)
		f.expansionKeyCount = max(capacity, last.keyCount+capacity/8)
	default:
		f.segments = append(f.segments, filterSegment{region: f.next})
		f.next, f.expansionKeyCount = region[filterBlock]{}, 0
	}
}

// permitReserve lets the filter exceed its own bound.
func (f *keyFilter) permitReserve(reserve *memoryReserve) {
	f.reserve, f.expansionKeyCount = reserve, 0
}

func (f *keyFilter) claimReserve() (isClaimed bool) {
	if f.reserve == nil || f.claimedBytes > 0 || f.reserve.byteCount == 0 || !f.reserve.claimFor(reserveOwnerFilter) {
		return false
	}
	f.claimedBytes = min(f.reserve.byteCount, maxReserveFactor*f.maxBytes)
	f.remainingBytes = f.claimedBytes
	return true
}

// mayContain returns false only if hash was never added.
func (f *keyFilter) mayContain(hash uint64) bool {
	mask := getFilterMask(hash)
	for index := range f.segments {
		if f.segments[index].getBlock(hash).hasBits(mask) {
			return true
		}
	}
	return false
}

// lacksKey returns true only if the store does not have key.
func (f *keyFilter) lacksKey(hash uint64, key string) bool {
	return f.isComplete && !f.mayContain(hash) && !f.omittedRanges.containsKey(key)
}

// moveBlocks moves a bounded part of source, which has the same memory bound, into f. Once it
// returns true, f has all hashes of source, and is complete. Only releaseMemory and moveBlocks may be called on source.
func (f *keyFilter) moveBlocks(source *keyFilter) (isDone bool) {
	if segmentCount := len(f.segments); len(source.segments) > segmentCount {
		f.segments, source.segments = append(f.segments, source.segments[segmentCount:]...), source.segments[:segmentCount]
		f.next, source.next = source.next, f.next
		f.remainingBytes, f.claimedBytes, f.expansionKeyCount = source.remainingBytes, source.claimedBytes, 0
	}
	index := len(source.segments) - 1
	from, to := &source.segments[index], &f.segments[index]
	start := source.mergedBlockCount
	source.mergedBlockCount = min(start+mergeStepBlockCount, len(from.elements))
	for offset, block := range from.elements[start:source.mergedBlockCount] {
		if block != (filterBlock{}) {
			to.elements[start+offset].addBits(block)
		}
	}
	if source.mergedBlockCount == len(from.elements) {
		to.keyCount += from.keyCount
		from.releaseMemory()
		source.segments, source.mergedBlockCount = source.segments[:index], 0
	}
	f.isComplete, f.omittedRanges = len(source.segments) == 0, source.omittedRanges
	return f.isComplete
}

func (f *keyFilter) releaseMemory() {
	for index := range f.segments {
		f.segments[index].releaseMemory()
	}
	f.next.releaseMemory()
}
