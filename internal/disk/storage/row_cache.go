package storage

import (
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	cacheBucketBytes    = 512
	cacheBucketRowCount = 24
	// maxCachedRowBytes admits counters, and keeps orders and other large rows from evicting them.
	maxCachedRowBytes = 80
	// A cache starts at 1/512 of its bound, and grows eightfold up to three times.
	cacheGrowthShift = 3
	cacheGrowthCount = 3
	// nextSizeRowsPerBucket is about half of the load at which the first bucket overflows.
	nextSizeRowsPerBucket = 4
)

// cacheBucket stores its rows inline, oldest first. A row is its key length in one byte, the key
// and the value. A lookup reads the header's cache line and then that of the row.
type cacheBucket struct {
	rowCount uint8
	// tags has the low byte of each row's key hash.
	tags  [cacheBucketRowCount]uint8
	sizes [cacheBucketRowCount]uint8
	data  [cacheBucketBytes - 1 - 2*cacheBucketRowCount]byte
}

// findRow returns the index and data offset of key's row. If there is none, index is rowCount
// and offset is the end of the data.
func (b *cacheBucket) findRow(tag uint8, key string) (index, offset int) {
	for ; index < int(b.rowCount); index++ {
		if b.tags[index] == tag {
			if rowKey, _ := b.getRow(index, offset); rowKey == key {
				break
			}
		}
		offset += int(b.sizes[index])
	}
	return index, offset
}

func (b *cacheBucket) getRow(index, offset int) (key string, value []byte) {
	keyEnd, end := offset+1+int(b.data[offset]), offset+int(b.sizes[index])
	return viewString(b.data[offset+1 : keyEnd]), b.data[keyEnd:end:end]
}

func (b *cacheBucket) getDataLength() int {
	length := 0
	for _, size := range b.sizes[:b.rowCount] {
		length += int(size)
	}
	return length
}

func (b *cacheBucket) removeRow(index, offset int) {
	copy(b.data[offset:], b.data[offset+int(b.sizes[index]):b.getDataLength()])
	copy(b.tags[index:], b.tags[index+1:])
	copy(b.sizes[index:], b.sizes[index+1:])
	b.rowCount--
}

// appendRow adds a row and returns true, or returns false if it does not fit.
func (b *cacheBucket) appendRow(tag uint8, key string, value []byte) bool {
	offset, size := b.getDataLength(), 1+len(key)+len(value)
	if b.rowCount == cacheBucketRowCount || offset+size > len(b.data) {
		return false
	}
	b.tags[b.rowCount], b.sizes[b.rowCount], b.data[offset] = tag, uint8(size), uint8(len(key))
	copy(b.data[offset+1:], key)
	copy(b.data[offset+1+len(key):], value)
	b.rowCount++
	return true
}

// rowCache is a set-associative cache of small rows. It holds no pointers and needs no allocator.
// Invariant: a cached row has the current value of its key, so any row may be evicted.
type rowCache struct {
	buckets region[cacheBucket]
	// nextBuckets is the next size. It is allocated early, so that its pages are resident in time.
	nextBuckets    region[cacheBucket]
	maxBucketCount int
	// sizeShift is the base-2 logarithm of maxBucketCount over the current bucket count.
	sizeShift     int
	rowCount      uint64
	evictionCount uint64
}

func newRowCache(maxBytes int) *rowCache {
	cache := &rowCache{maxBucketCount: maxBytes / cacheBucketBytes, sizeShift: cacheGrowthShift * cacheGrowthCount}
	cache.buckets = cache.allocateBuckets(cache.sizeShift)
	return cache
}

func (c *rowCache) allocateBuckets(sizeShift int) region[cacheBucket] {
	return allocateRegion[cacheBucket](max(c.maxBucketCount>>sizeShift, 1))
}

func (c *rowCache) releaseMemory() {
	c.buckets.releaseMemory()
	c.nextBuckets.releaseMemory()
}

// isCacheableKey excludes outcome rows, which are written once and seldom read.
func isCacheableKey(key string) bool { return !strings.HasPrefix(key, keyspace.OutcomePrefix) }

func isCacheableSize(key string, value []byte) bool { return len(key)+len(value) <= maxCachedRowBytes }

func (c *rowCache) getBucket(hash uint64) *cacheBucket {
	return &c.buckets.elements[scaleHash(hash, len(c.buckets.elements))]
}

// prefetchBucket starts to load the header of a bucket, and if withRows is true, most of its rows.
func (c *rowCache) prefetchBucket(hash uint64, withRows bool) {
	const typicalLineCount = 5
	lineCount := 1
	if withRows {
		lineCount = typicalLineCount
	}
	prefetch.LoadLines(unsafe.Pointer(c.getBucket(hash)), lineCount)
}

func (c *rowCache) getValue(hash uint64, key string) (value []byte, found bool) {
	bucket := c.getBucket(hash)
	index, offset := bucket.findRow(uint8(hash), key)
	if index == int(bucket.rowCount) {
		return nil, false
	}
	_, value = bucket.getRow(index, offset)
	return value, true
}

// putRow caches a row if it is cacheable, and drops any earlier value. The arguments must not
// share the memory of the cache.
func (c *rowCache) putRow(hash uint64, key string, value []byte) {
	if !isCacheableKey(key) {
		return
	}
	if cached, found := c.getValue(hash, key); found {
		if len(cached) == len(value) {
			copy(cached, value)
			return
		}
		c.removeRow(hash, key)
	}
	if isCacheableSize(key, value) {
		c.insertRow(hash, key, value)
	}
}

func (c *rowCache) removeRow(hash uint64, key string) {
	bucket := c.getBucket(hash)
	if index, offset := bucket.findRow(uint8(hash), key); index < int(bucket.rowCount) {
		bucket.removeRow(index, offset)
		c.rowCount--
	}
}

// insertRow adds a row that is not cached. A full bucket grows the cache or, at its bound, evicts
// the bucket's oldest rows.
func (c *rowCache) insertRow(hash uint64, key string, value []byte) {
	for !c.getBucket(hash).appendRow(uint8(hash), key, value) {
		if c.sizeShift > 0 {
			c.growBuckets()
			continue
		}
		c.getBucket(hash).removeRow(0, 0)
		c.rowCount--
		c.evictionCount++
	}
	c.rowCount++
	if c.sizeShift > 0 && c.rowCount > uint64(nextSizeRowsPerBucket*len(c.buckets.elements)) {
		c.prepareNextSize()
	}
}

func (c *rowCache) prepareNextSize() {
	if c.nextBuckets.mapping == nil {
		c.nextBuckets = c.allocateBuckets(c.sizeShift - cacheGrowthShift)
		c.nextBuckets.beginPopulate(len(c.nextBuckets.mapping))
	}
}

func (c *rowCache) growBuckets() {
	c.prepareNextSize()
	previous := c.buckets
	c.buckets, c.nextBuckets = c.nextBuckets, region[cacheBucket]{}
	c.sizeShift, c.rowCount = c.sizeShift-cacheGrowthShift, 0
	for bucketIndex := range previous.elements {
		bucket, offset := &previous.elements[bucketIndex], 0
		for index, size := range bucket.sizes[:bucket.rowCount] {
			key, value := bucket.getRow(index, offset)
			c.insertRow(xxhash.Sum64String(key), key, value)
			offset += int(size)
		}
	}
	previous.releaseMemory()
}

func (c *rowCache) removeAllRows() {
	clear(c.buckets.elements)
	c.rowCount = 0
}
