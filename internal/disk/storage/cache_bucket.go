package storage

import (
	"encoding/binary"
	"math/bits"
)

const (
	cacheBucketBytes     = 512
	cacheBucketRowCount  = 24
	cacheBucketDataBytes = cacheBucketBytes - 6 - 2*cacheBucketRowCount
)

// cacheBucket stores its rows inline, oldest first. A row is its key length in one byte, the key
// and the value. A lookup reads the header's cache line and then that of the row.
type cacheBucket struct {
	// referencedRows has one bit for each row that was used since the eviction hand last passed it.
	referencedRows uint32
	rowCount       uint8
	// hand is the index of the next candidate for eviction.
	hand uint8
	// tags has the low byte of each row's key hash.
	tags  [cacheBucketRowCount]uint8
	sizes [cacheBucketRowCount]uint8
	data  [cacheBucketDataBytes]byte
}

// findRow returns the index and data offset of key's row. If there is none, index is rowCount.
func (b *cacheBucket) findRow(tag uint8, key string) (index, offset int) {
	for matches := b.matchTag(tag); matches != 0; matches &= matches - 1 {
		index = bits.TrailingZeros32(matches)
		offset = b.getOffset(index)
		if rowKey, _ := b.getRow(index, offset); rowKey == key {
			return index, offset
		}
	}
	return int(b.rowCount), 0
}

// matchTag returns a bit for each row with tag. Like getOffset it handles 8 rows in a word, because the end of a loop over the rows is unpredictable.
func (b *cacheBucket) matchTag(tag uint8) uint32 {
	const lowBits, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	repeated := uint64(tag) * 0x0101010101010101
	matchWord := func(tags []uint8) uint32 {
		differences := binary.LittleEndian.Uint64(tags) ^ repeated
		return uint32(^(differences&lowBits + lowBits | differences | lowBits) * gatherFactor >> 56)
	}
	return (matchWord(b.tags[:]) | matchWord(b.tags[8:])<<8 | matchWord(b.tags[16:])<<16) & (1<<(b.rowCount%32) - 1)
}

// guessRow returns the data of the first row with tag, or nil. It reads only the header.
func (b *cacheBucket) guessRow(tag uint8) []byte {
	matches := b.matchTag(tag)
	if matches == 0 {
		return nil
	}
	index := bits.TrailingZeros32(matches)
	return b.data[b.getOffset(index):][:b.sizes[index]]
}

func (b *cacheBucket) getRow(index, offset int) (key string, value []byte) {
	keyEnd, end := offset+1+int(b.data[offset]), offset+int(b.sizes[index])
	return viewString(b.data[offset+1 : keyEnd]), b.data[keyEnd:end:end]
}

// getOffset returns the data offset of the row at index, which may be rowCount.
func (b *cacheBucket) getOffset(index int) int {
	const evenBytes = 0x00ff00ff00ff00ff
	sumPairs := func(start int) uint64 {
		sizes := binary.LittleEndian.Uint64(b.sizes[start:]) & (1<<uint(8*max(index-start, 0)) - 1)
		return sizes&evenBytes + sizes>>8&evenBytes
	}
	return int((sumPairs(0) + sumPairs(8) + sumPairs(16)) * 0x0001000100010001 >> 48)
}

// markReferenced ignores the newest row, because the transaction that loads a row also uses it.
func (b *cacheBucket) markReferenced(index int) {
	if index+1 < int(b.rowCount) {
		b.referencedRows |= 1 << index
	}
}

// selectVictim returns the index of the row to evict, by the SIEVE algorithm. It returns the newest
// row, which markReferenced ignores, only if there is no other.
func (b *cacheBucket) selectVictim() int {
	for ; ; b.hand++ {
		if b.hand+1 >= b.rowCount {
			b.hand = 0
		}
		if b.referencedRows&(1<<b.hand) == 0 {
			return int(b.hand)
		}
		b.referencedRows &^= 1 << b.hand
	}
}

func (b *cacheBucket) removeRow(index, offset int) {
	copy(b.data[offset:], b.data[offset+int(b.sizes[index]):b.getOffset(int(b.rowCount))])
	copy(b.tags[index:], b.tags[index+1:])
	copy(b.sizes[index:], b.sizes[index+1:])
	olderRows := uint32(1)<<index - 1
	b.referencedRows = b.referencedRows&olderRows | b.referencedRows>>1&^olderRows
	b.rowCount--
}

// appendRow adds a row and returns true, or returns false if it does not fit.
func (b *cacheBucket) appendRow(tag uint8, key string, value []byte) bool {
	offset, size := b.getOffset(int(b.rowCount)), 1+len(key)+len(value)
	if b.rowCount == cacheBucketRowCount || offset+size > len(b.data) {
		return false
	}
	b.tags[b.rowCount], b.sizes[b.rowCount], b.data[offset] = tag, uint8(size), uint8(len(key))
	copy(b.data[offset+1:], key)
	copy(b.data[offset+1+len(key):], value)
	b.rowCount++
	return true
}
