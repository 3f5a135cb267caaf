package storage

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

const (
	// bufferBytesPerSlot sizes the index for rows that average 43 bytes or more.
	bufferBytesPerSlot = 32
	// bufferHeadroomBytes is address space for the log entry that takes a buffer past its bound.
	bufferHeadroomBytes = 8 << 20
	slotOffsetMask      = 1<<32 - 1
	// Above fastWriteRate, in bytes a second, writes would reach a huge page before its delayed population.
	fastWriteRate = 8 << 20
)

// writeBuffer holds the latest write to each key since a checkpoint began. It has a hash index
// for lookups and sorted runs for ordered iteration.
type writeBuffer struct {
	records recordArena
	// slots is a linear-probing table. A used slot has the high 32 bits of the key hash above the
	// record offset plus 1.
	slots    []uint64
	keyCount int
	order    sortedRuns
	// The records below sharedBytes must not change while recordRegion is shared.
	sharedBytes int

	capacityBytes int
	// populatedBytes and populatedSlotCount are the parts of the regions that have been made resident.
	populatedBytes, populatedSlotCount int
	// lastUsedBytes was the size of the records when populatedBytes grew at lastPopulateTime.
	lastUsedBytes    int
	lastPopulateTime time.Time
	// records and slots start in these regions, and move to the Go heap if they outgrow them.
	recordRegion *sharedRegion
	slotRegion   region[uint64]
}

// getBufferMemoryBytes returns the size of the records and the index of a full buffer.
func getBufferMemoryBytes(capacityBytes int) int {
	return capacityBytes + capacityBytes/bufferBytesPerSlot*8
}

func newWriteBuffer(capacityBytes, maxCapacityBytes int) *writeBuffer {
	buffer := &writeBuffer{
		recordRegion: newSharedRegion(maxCapacityBytes + bufferHeadroomBytes),
		slotRegion:   allocateRegion[uint64](maxCapacityBytes / bufferBytesPerSlot),
	}
	buffer.slots = buffer.slotRegion.elements[:capacityBytes/bufferBytesPerSlot]
	buffer.removeAllRecords(capacityBytes)
	return buffer
}

// beginPopulate makes the index resident, and the records up to one or two huge pages beyond usedBytes.
// The whole capacity at once would take all CPUs of a host whose nodes start together.
func (b *writeBuffer) beginPopulate(usedBytes int) {
	if slotCount := b.capacityBytes / bufferBytesPerSlot; b.populatedSlotCount < slotCount {
		b.slotRegion.beginPopulate(b.populatedSlotCount, slotCount, maxPopulateDelay)
		b.populatedSlotCount = slotCount
	}
	end := min((usedBytes/hugePageBytes+2)*hugePageBytes, b.capacityBytes)
	if b.populatedBytes >= end {
		return
	}
	start, maxDelay := b.populatedBytes, maxPopulateDelay
	if float64(usedBytes-b.lastUsedBytes) > fastWriteRate*time.Since(b.lastPopulateTime).Seconds() {
		start, end, maxDelay = min(usedBytes, start), min(end+2*hugePageBytes, b.capacityBytes), 0
	}
	b.recordRegion.beginPopulate(start, end, maxDelay)
	b.populatedBytes, b.lastUsedBytes, b.lastPopulateTime = end, usedBytes, time.Now()
}

func (b *writeBuffer) getMemoryBytes() int {
	return max(b.populatedBytes, len(b.records)) + 8*b.populatedSlotCount
}

func (b *writeBuffer) releaseMemory() {
	b.recordRegion.removeReference()
	b.slotRegion.releaseMemory()
}

// removeAllRecords also raises the capacity to minCapacityBytes.
func (b *writeBuffer) removeAllRecords(minCapacityBytes int) {
	if b.sharedBytes = 0; b.recordRegion.isShared() {
		next := newSharedRegion(len(b.recordRegion.elements))
		b.recordRegion.removeReference()
		b.recordRegion, b.populatedBytes, b.order.offsets = next, 0, nil
	}
	if b.keyCount > 0 {
		clear(b.slots)
	}
	// An index for a new capacity is not resident yet.
	slotCount := min(max(len(b.slots), b.populatedSlotCount), len(b.slotRegion.elements))
	b.records, b.slots, b.keyCount = b.recordRegion.elements[:0], b.slotRegion.elements[:slotCount], 0
	b.order.removeAllOffsets()
	b.extendCapacity(minCapacityBytes)
}

// extendCapacity raises the capacity to minCapacityBytes. The index follows once the buffer is emptied, or its keys need that.
// The event loop would otherwise rehash them, and wait for several milliseconds for each new huge page.
func (b *writeBuffer) extendCapacity(minCapacityBytes int) {
	b.capacityBytes = max(b.capacityBytes, minCapacityBytes)
}

// getFillPercent returns how close the records or the index are to their bound. It may exceed 100.
func (b *writeBuffer) getFillPercent() int { return b.getFillPercentOf(b.capacityBytes) }

func (b *writeBuffer) getFillPercentOf(capacityBytes int) int {
	keyCapacity := capacityBytes / bufferBytesPerSlot * 3 / 4
	return max(len(b.records)*100/capacityBytes, b.keyCount*100/keyCapacity)
}

func getSlotOffset(slot uint64) uint32 { return uint32(slot) - 1 }

func (b *writeBuffer) getFirstSlot(hash uint64) *uint64 {
	return &b.slots[scaleHash(hash, len(b.slots))]
}

// prefetchRecord adds the start of the record in the first slot of hash, if that is probably the record of its key.
func (b *writeBuffer) prefetchRecord(batch *prefetch.Batch, hash uint64) {
	const typicalRecordBytes = 32
	if slot := *b.getFirstSlot(hash); slot != 0 && (slot^hash)&^slotOffsetMask == 0 {
		record := b.records[getSlotOffset(slot):]
		batch.AddEnds(record[:min(len(record), typicalRecordBytes)])
	}
}

// findSlot returns the slot of key, or the empty slot where it belongs.
func (b *writeBuffer) findSlot(hash uint64, key string) *uint64 {
	for index := scaleHash(hash, len(b.slots)); ; index++ {
		if index == len(b.slots) {
			index = 0
		}
		slot := &b.slots[index]
		if *slot == 0 || (*slot^hash)&^slotOffsetMask == 0 && b.records.getKey(getSlotOffset(*slot)) == key {
			return slot
		}
	}
}

// findRecord returns the offset of the latest record of key.
func (b *writeBuffer) findRecord(hash uint64, key string) (offset uint32, found bool) {
	if b.keyCount == 0 {
		return 0, false
	}
	slot := *b.findSlot(hash, key)
	return getSlotOffset(slot), slot != 0
}

// putRecord records a row, or a tombstone with a nil value.
func (b *writeBuffer) putRecord(hash uint64, key string, value []byte, isDeleted bool) {
	if b.keyCount >= len(b.slots)*3/4 {
		b.growIndex()
	}
	slot := b.findSlot(hash, key)
	if *slot == 0 {
		b.keyCount++
	} else if b.replaceValue(getSlotOffset(*slot), value, isDeleted) {
		return
	}
	offset := b.records.appendRecord(key, value, isDeleted)
	*slot = hash&^slotOffsetMask | uint64(offset+1)
	b.order.addOffset(b.records, offset)
}

func (b *writeBuffer) replaceValue(offset uint32, value []byte, isDeleted bool) bool {
	isShared := int(offset) < b.sharedBytes && b.recordRegion.isShared()
	return !isShared && b.records.replaceValue(offset, value, isDeleted)
}

// growIndex gives the index its size for the capacity. Beyond that, it doubles an index that is nearly full on the Go heap.
func (b *writeBuffer) growIndex() {
	var empty []uint64
	switch slotCount := b.capacityBytes / bufferBytesPerSlot; {
	case len(b.slots) < slotCount:
		empty = b.slotRegion.elements[:slotCount]
	case b.keyCount >= len(b.slots)*7/8:
		empty = make([]uint64, 2*len(b.slots))
	default:
		return
	}
	previous := slices.Clone(b.slots)
	clear(b.slots)
	b.slots = empty
	for _, slot := range previous {
		if slot == 0 {
			continue
		}
		index := scaleHash(slot, len(empty))
		for empty[index] != 0 {
			index = (index + 1) % len(empty)
		}
		empty[index] = slot
	}
}

// getSortedRecords returns a view that is valid until the next write. If no write follows, any
// goroutine may read it.
func (b *writeBuffer) getSortedRecords() sortedRecords {
	return sortedRecords{records: b.records, offsets: b.order.getSortedOffsets(b.records)}
}

// sortedRecords is the content of a writeBuffer. Each runLength offsets are sorted by key, and then newest first.
type sortedRecords struct {
	records recordArena
	offsets []uint32
}

// appendRecord requires a key above all others.
func (s *sortedRecords) appendRecord(key string, value []byte, isDeleted bool) {
	s.offsets = append(s.offsets, s.records.appendRecord(key, value, isDeleted))
}
