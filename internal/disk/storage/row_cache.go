package storage

import (
	"math/bits"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// maxWrittenRowBytes admits counters to the cache when they are written, and keeps orders and
	// other large rows, which are seldom read, from evicting them.
	maxWrittenRowBytes = 80
	// maxReadRowBytes is the limit for a row that was read from the disk. It is half of a bucket.
	maxReadRowBytes = cacheBucketDataBytes/2 - 1

	// A cache starts with 2^(initialBucketBits-1) to 2^initialBucketBits buckets.
	initialBucketBits = 8
	// splitHashShift skips the bits of a hash that select the tag and the shard.
	splitHashShift = 12
	// maxMeanBucketLoad is the mean load, in bytes, above which buckets are split. About one row in
	// 10,000 then finds its bucket full.
	maxMeanBucketLoad = 8 * minRowLoad
	// minRowLoad is the load of a row so small that a bucket runs out of tags before data.
	minRowLoad = cacheBucketDataBytes / cacheBucketRowCount
	// populateAheadBuckets is the number of unused buckets that a growing cache keeps resident, at most.
	populateAheadBuckets = 8 * hugePageBytes / cacheBucketBytes
)

// rowCache is a set-associative cache of small rows. It holds no pointers and needs no allocator.
// It grows by linear hashing, one bucket at a time, so its memory follows its rows and no call
// moves more than a few of them.
//
// Invariant: a cached row has the current value of its key, so any row may be evicted.
type rowCache struct {
	// buckets has capacity for the largest size, initialBucketCount times a power of two.
	buckets            region[cacheBucket]
	initialBucketCount int
	// maxBucketCount is the length of buckets, until lowerBound.
	maxBucketCount int
	// reserve stands for the second half of maxBucketCount.
	reserve *memoryReserve
	// The cache has been doubled until it had initialBucketCount * groupCount buckets. The first
	// splitCount of them have been split again.
	groupCount, splitCount int
	populatedBucketCount   int
	// load is the sum of getRowLoad over the rows.
	load          int
	rowCount      uint64
	evictionCount uint64
}

func newRowCache(maxBytes int) *rowCache {
	maxBucketCount := maxBytes / cacheBucketBytes
	doublingCount := max(bits.Len(uint(maxBucketCount))-initialBucketBits, 0)
	initialBucketCount := maxBucketCount >> doublingCount
	reserve := &memoryReserve{}
	if doublingCount > 0 {
		reserve.byteCount = initialBucketCount << (doublingCount - 1) * cacheBucketBytes
	}
	return &rowCache{
		buckets:            allocateRegion[cacheBucket](initialBucketCount << doublingCount),
		initialBucketCount: initialBucketCount, maxBucketCount: initialBucketCount << doublingCount, groupCount: 1, reserve: reserve,
	}
}

// minOutcomeKey starts the rows that are never cached: the ends of holds, feed blocks and the outcomes of
// transactions. They are written once, and almost every lookup of one finds it absent.
const minOutcomeKey = keyspace.EndedHoldPrefix

func isOutcomeKey(key string) bool {
	return keyspace.GetKeyClass(key) != keyspace.ClientKey && key >= minOutcomeKey
}

// isCachedOnWrite admits larger active holds than other rows, because each is read and then deleted. So it does with rows of
// bits: a claim that misses one waits for the disk, and then loads all the coaches of its train.
func isCachedOnWrite(key string, value []byte) bool {
	byteCount := len(key) + len(value)
	return byteCount <= maxWrittenRowBytes || byteCount <= maxReadRowBytes && (strings.HasPrefix(key, keyspace.ActiveHoldPrefix) || format.IsBitRow(value))
}

func getRowLoad(size uint8) int { return max(int(size), minRowLoad) }

func (c *rowCache) getUnsplitBucketCount() int { return c.initialBucketCount * c.groupCount }

func (c *rowCache) getBucketCount() int { return c.getUnsplitBucketCount() + c.splitCount }

// isAtMaxSize reports whether the cache can no longer grow.
func (c *rowCache) isAtMaxSize() bool { return c.getBucketCount() >= c.getMaxBucketCount() }

func (c *rowCache) getMaxBucketCount() int {
	if c.reserve.isOwnedBy(reserveOwnerFilter) {
		return c.maxBucketCount - c.reserve.byteCount/cacheBucketBytes
	}
	return c.maxBucketCount
}

// claimGrowth reports whether the cache may split a bucket.
func (c *rowCache) claimGrowth() bool {
	return !c.isAtMaxSize() && (c.getBucketCount() < c.maxBucketCount-c.reserve.byteCount/cacheBucketBytes || c.reserve.claimFor(reserveOwnerCache))
}

// isOverflowing reports whether the cache is so full that it evicts many rows.
func (c *rowCache) isOverflowing() bool { return c.load > 2*maxMeanBucketLoad*c.getMaxBucketCount() }

func (c *rowCache) getBucket(hash uint64) *cacheBucket {
	groupBits := int(uint32(hash) >> splitHashShift)
	index := scaleHash(hash, c.initialBucketCount) + c.initialBucketCount*(groupBits&(c.groupCount-1))
	if index < c.splitCount {
		index += c.initialBucketCount * (groupBits & c.groupCount)
	}
	return &c.buckets.elements[index]
}

// prefetchBucket starts to load the header of a bucket together with most of its rows, for a single lookup.
func (c *rowCache) prefetchBucket(hash uint64) {
	const typicalLineCount = 5
	prefetch.LoadLines(unsafe.Pointer(c.getBucket(hash)), typicalLineCount)
}

// prefetchRow reads the header of a bucket, and adds the row that hash probably has, or else the memory of a new row.
func (c *rowCache) prefetchRow(batch *prefetch.Batch, hash uint64) {
	bucket := c.getBucket(hash)
	if row := bucket.guessRow(uint8(hash)); row != nil {
		batch.AddEnds(row)
	} else {
		batch.AddLine(unsafe.Pointer(&bucket.data[min(bucket.getOffset(int(bucket.rowCount)), len(bucket.data)-1)]))
	}
}

func (c *rowCache) getValue(hash uint64, key string) (value []byte, found bool) {
	bucket := c.getBucket(hash)
	index, offset := bucket.findRow(uint8(hash), key)
	if index == int(bucket.rowCount) {
		return nil, false
	}
	bucket.markReferenced(index)
	_, value = bucket.getRow(index, offset)
	return value, true
}

// putRow drops any earlier value of key. It caches the row if its key and value have at most
// maxRowBytes, or if the key was cached and the row fits. The arguments must not share the memory
// of the cache.
func (c *rowCache) putRow(hash uint64, key string, value []byte, maxRowBytes int) (wasCached bool) {
	if isOutcomeKey(key) {
		return false
	}
	cached, wasCached := c.getValue(hash, key)
	if wasCached {
		if len(cached) == len(value) {
			copy(cached, value)
			return true
		}
		c.removeRow(hash, key)
		maxRowBytes = maxReadRowBytes
	}
	if len(key)+len(value) <= maxRowBytes {
		c.insertRow(hash, key, value)
	}
	return wasCached
}

func (c *rowCache) removeRow(hash uint64, key string) {
	bucket := c.getBucket(hash)
	if index, offset := bucket.findRow(uint8(hash), key); index < int(bucket.rowCount) {
		c.removeBucketRow(bucket, index, offset)
	}
}

func (c *rowCache) removeBucketRow(bucket *cacheBucket, index, offset int) {
	c.load -= getRowLoad(bucket.sizes[index])
	c.rowCount--
	bucket.removeRow(index, offset)
}

// insertRow adds a row that is not cached, and evicts rows of its bucket until it fits.
func (c *rowCache) insertRow(hash uint64, key string, value []byte) {
	bucket := c.getBucket(hash)
	for !bucket.appendRow(uint8(hash), key, value) {
		victim := bucket.selectVictim()
		c.removeBucketRow(bucket, victim, bucket.getOffset(victim))
		c.evictionCount++
	}
	c.load += getRowLoad(bucket.sizes[bucket.rowCount-1])
	c.rowCount++
	// Unsplit buckets have twice the load of the others, so a doubling proceeds with every insertion.
	if c.load > maxMeanBucketLoad*c.getUnsplitBucketCount() && c.claimGrowth() {
		c.splitBucket()
	}
}

// splitBucket divides the rows of the next bucket between it and a new one.
func (c *rowCache) splitBucket() {
	c.populateAhead()
	source := c.buckets.elements[c.splitCount]
	c.buckets.elements[c.splitCount] = cacheBucket{}
	if c.splitCount++; c.splitCount == c.getUnsplitBucketCount() {
		c.groupCount, c.splitCount = 2*c.groupCount, 0
	}
	offset := 0
	for index, size := range source.sizes[:source.rowCount] {
		key, value := source.getRow(index, offset)
		c.getBucket(xxhash.Sum64String(key)).appendRow(source.tags[index], key, value)
		offset += int(size)
	}
}

func (c *rowCache) populateAhead() {
	bucketCount := c.getBucketCount()
	aheadCount := min(bucketCount/2, populateAheadBuckets)
	if end := min(bucketCount+aheadCount, c.getMaxBucketCount()); c.populatedBucketCount < min(bucketCount+aheadCount/2, end) {
		c.buckets.beginPopulate(c.populatedBucketCount, end, 0)
		c.populatedBucketCount = end
	}
}
