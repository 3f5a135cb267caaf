package storage

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A step merges shrinkStepBucketCount buckets of the row cache, in about 0.2 ms, and shrinkStepInterval separates two steps.
	// All nodes of a host shrink together, so each may take only a twentieth of a core. That releases 32 MB a second.
	shrinkStepBucketCount = 256
	shrinkStepInterval    = 4 * time.Millisecond
)

// memoryShrink is the progress of LowerMemory. See journal/memory-budget.md.
type memoryShrink struct {
	// nextStepTime is the earliest time of the row cache's next step.
	nextStepTime time.Time
	// hasBoundedFilters is true once the filters have the bounds of the budget, which they may still exceed.
	hasBoundedFilters bool
	// needsCheckpoint is true if the active buffer must be emptied, for its own replacement or that of a filter.
	needsCheckpoint bool
}

// LowerMemory lowers Options.MemoryBytes to memoryBytes, but not below MinMemoryBytes. It ignores a value that is not lower.
// Later calls of Poll shrink each part that exceeds its new share, while the store and its views stay usable.
func (s *DiskStore) LowerMemory(memoryBytes int) {
	if memoryBytes = max(memoryBytes, MinMemoryBytes); memoryBytes >= s.memory.totalBytes {
		return
	}
	previous := s.memory
	s.memory, s.shrink = divideMemory(memoryBytes), &memoryShrink{}
	s.bufferCapacityBytes = min(s.bufferCapacityBytes, s.memory.bufferBytes)
	s.cache.lowerBound(s.memory.cacheBytes)
	// The reservation evicts blocks before it returns, and is never released.
	excessBytes := previous.blockCacheBytes - s.memory.blockCacheBytes
	s.jobs.Go(func() { s.blockCache.Reserve(excessBytes) })
	s.config.Wake()
}

// pollShrink requires that no state transfer is being installed.
func (s *DiskStore) pollShrink() {
	s.drainWrites()
	s.shrink.needsCheckpoint = false
	isCacheDone, areBuffersDone, areFiltersDone := s.shrinkCache(), s.shrinkBuffers(), s.shrinkFilters()
	if isCacheDone && areBuffersDone && areFiltersDone {
		s.shrink = nil
	}
}

func (s *DiskStore) shrinkCache() (isDone bool) {
	if now := time.Now(); s.cache.isOversized() && !now.Before(s.shrink.nextStepTime) {
		s.cache.runShrinkStep()
		s.shrink.nextStepTime = now.Add(shrinkStepInterval)
		time.AfterFunc(shrinkStepInterval, s.config.Wake)
	}
	return !s.cache.isOversized()
}

// shrinkBuffers replaces each oversized write buffer once it is empty.
func (s *DiskStore) shrinkBuffers() (isDone bool) {
	isOversized := func(buffer *writeBuffer) bool { return buffer.capacityBytes > s.memory.bufferBytes }
	for _, buffer := range [...]*writeBuffer{s.active, s.immutable} {
		if isOversized(buffer) && buffer.keyCount == 0 && s.checkpointJob == nil {
			buffer.releaseMemory()
			*buffer = *newWriteBuffer(s.bufferCapacityBytes, s.memory.bufferBytes)
		}
	}
	s.shrink.needsCheckpoint = s.shrink.needsCheckpoint || isOversized(s.active)
	return !isOversized(s.active) && !isOversized(s.immutable)
}

// shrinkFilters has a refresh replace each oversized filter. It waits for a warm-up or a refresh in progress, whose
// two filters must have the same segments.
func (s *DiskStore) shrinkFilters() (isDone bool) {
	if s.warmup != nil || s.refresh != nil {
		return false
	}
	if !s.shrink.hasBoundedFilters {
		s.filters[clientFilter].lowerBound(s.memory.clientFilterBytes, s.cache.reserve)
		s.filters[outcomeFilter].lowerBound(s.memory.outcomeFilterBytes, s.cache.reserve)
		s.shrink.hasBoundedFilters = true
	}
	switch {
	case !s.filters[clientFilter].isOversized() && !s.filters[outcomeFilter].isOversized():
		return true
	case s.active.keyCount == 0:
		s.beginRefresh()
	default:
		s.shrink.needsCheckpoint = true
	}
	return false
}

// lowerBound replaces the reserve too, because a warm-up may read the previous one.
func (c *rowCache) lowerBound(maxBytes int) {
	c.maxBucketCount = max(min(c.maxBucketCount, maxBytes/cacheBucketBytes), c.initialBucketCount)
	reserveBucketCount := min(c.maxBucketCount/2, c.maxBucketCount-c.initialBucketCount)
	reserve := &memoryReserve{byteCount: reserveBucketCount * cacheBucketBytes}
	if c.reserve.isOwnedBy(reserveOwnerFilter) {
		reserve.claimFor(reserveOwnerFilter)
	} else if c.getBucketCount() > c.maxBucketCount-reserveBucketCount {
		reserve.claimFor(reserveOwnerCache)
	}
	c.reserve = reserve
}

func (c *rowCache) isOversized() bool {
	return max(c.getBucketCount(), c.populatedBucketCount) > c.getMaxBucketCount()
}

// runShrinkStep merges a bounded number of the buckets above the bound, and releases up to a huge page of unused ones.
func (c *rowCache) runShrinkStep() {
	const hugePageBucketCount = hugePageBytes / cacheBucketBytes
	end, maxBucketCount := max(c.getBucketCount(), c.populatedBucketCount), c.getMaxBucketCount()
	for range min(c.getBucketCount()-maxBucketCount, shrinkStepBucketCount) {
		c.mergeBucket()
	}
	c.populatedBucketCount = end
	if start := max((end-1)/hugePageBucketCount*hugePageBucketCount, maxBucketCount); start >= c.getBucketCount() {
		c.buckets.releasePages(start, end)
		c.populatedBucketCount = start
	}
}

// mergeBucket reverses the last splitBucket. A row that does not fit is evicted, unless it was used recently.
func (c *rowCache) mergeBucket() {
	last := &c.buckets.elements[c.getBucketCount()-1]
	source := *last
	*last = cacheBucket{}
	if c.splitCount == 0 {
		c.groupCount /= 2
		c.splitCount = c.getUnsplitBucketCount()
	}
	c.splitCount--
	target, offset := &c.buckets.elements[c.splitCount], 0
	for index, size := range source.sizes[:source.rowCount] {
		key, value := source.getRow(index, offset)
		offset += int(size)
		isReferenced := source.referencedRows&(1<<index) != 0
		if !target.appendRow(source.tags[index], key, value) {
			c.load, c.rowCount = c.load-getRowLoad(size), c.rowCount-1
			if !isReferenced {
				c.evictionCount++
				continue
			}
			c.insertRow(xxhash.Sum64String(key), key, value)
		}
		if isReferenced {
			target.referencedRows |= 1 << (target.rowCount - 1)
		}
	}
}

// lowerBound keeps the segments in use, so the filter may be oversized afterwards. reserve replaces any that it had.
func (f *keyFilter) lowerBound(maxBytes int, reserve *memoryReserve) {
	hasClaimed := f.claimedBytes > 0
	f.maxBytes, f.claimedBytes, f.expansionKeyCount = maxBytes, 0, 0
	if f.reserve != nil || hasClaimed {
		f.reserve = reserve
	}
	if hasClaimed {
		f.claimReserve()
	}
	if f.isOversized() {
		f.next.releaseMemory()
	}
	// The last segment receives all further keys, so a small one would soon pass every absent key.
	if f.remainingBytes = f.maxBytes + f.claimedBytes - f.getByteCount(); f.remainingBytes < max(len(f.getLastSegment().mapping), len(f.next.mapping)) {
		f.remainingBytes = 0
	}
}

func (f *keyFilter) isOversized() bool { return f.getByteCount() > f.maxBytes+f.claimedBytes }
