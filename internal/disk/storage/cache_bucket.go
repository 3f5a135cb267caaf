package storage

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

// getOffset returns the data offset of the row at index, which may be rowCount.
func (b *cacheBucket) getOffset(index int) int {
	offset := 0
	for _, size := range b.sizes[:index] {
		offset += int(size)
	}
	return offset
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
