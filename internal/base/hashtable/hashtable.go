// Package hashtable indexes objects by a hash that the caller computes. It serves tables with frequent
// inserts and removals whose memory is rarely in the CPU cache. Unlike a Go map, it reads one cache line
// per operation, shrinks after a burst, and iterates in an order that depends only on the calls made.
// Compared with Go maps, it saves 4% of a leader's CPU time at 250,000 purchases a second, and 3%
// without prefetching. See journal/cache-misses.md.
package hashtable

import (
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

const (
	minSlotCount = 64
	// The table doubles above one value per growthRatio slots, and halves below one per shrinkRatio.
	growthRatio, shrinkRatio = 2, 32
)

type slot[T any] struct {
	hash  uint64
	value *T
}

// Table is a hash set with linear probing. The zero value is empty and ready for use.
type Table[T any] struct {
	// slots has a power of two as its length. No empty slot lies between a value and its first probe.
	slots []slot[T]
	count int
}

// Len returns the number of values.
func (t *Table[T]) Len() int { return t.count }

func (t *Table[T]) getMask() uint64 { return uint64(len(t.slots) - 1) }

// Find returns the value with this hash that satisfies isMatch, or nil.
func (t *Table[T]) Find(hash uint64, isMatch func(*T) bool) *T {
	if t.count == 0 {
		return nil
	}
	for index := hash; ; index++ {
		if s := &t.slots[index&t.getMask()]; s.value == nil || s.hash == hash && isMatch(s.value) {
			return s.value
		}
	}
}

// PrefetchSlot adds to batch the first slot that a lookup, an insertion or a removal of hash reads.
func (t *Table[T]) PrefetchSlot(batch *prefetch.Batch, hash uint64) {
	if len(t.slots) > 0 {
		batch.AddLine(unsafe.Pointer(&t.slots[hash&t.getMask()]))
	}
}

// FindAny returns a value with this hash, or nil. It reads no value, so its result can be prefetched.
func (t *Table[T]) FindAny(hash uint64) *T { return t.Find(hash, func(*T) bool { return true }) }

// Insert adds a value that is not in the table.
func (t *Table[T]) Insert(hash uint64, value *T) {
	if t.count++; t.count*growthRatio > len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minSlotCount))
	}
	t.fillSlot(slot[T]{hash, value})
}

func (t *Table[T]) fillSlot(s slot[T]) {
	index := s.hash
	for t.slots[index&t.getMask()].value != nil {
		index++
	}
	t.slots[index&t.getMask()] = s
}

// Remove deletes a value that was inserted with this hash. It panics if the value is not in the table.
func (t *Table[T]) Remove(hash uint64, value *T) {
	mask := t.getMask()
	gap := hash & mask
	for ; t.slots[gap].value != value; gap = (gap + 1) & mask {
		if t.slots[gap].value == nil {
			panic("hashtable: the removed value is not in the table")
		}
	}
	for index := (gap + 1) & mask; t.slots[index].value != nil; index = (index + 1) & mask {
		// A value moves back unless that would put it before its first probe.
		if (index-t.slots[index].hash)&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = slot[T]{}
	if t.count--; t.count*shrinkRatio < len(t.slots) && len(t.slots) > minSlotCount {
		t.resizeSlots(len(t.slots) / 2)
	}
}

func (t *Table[T]) resizeSlots(slotCount int) {
	previous := t.slots
	t.slots = make([]slot[T], slotCount)
	for _, s := range previous {
		if s.value != nil {
			t.fillSlot(s)
		}
	}
}

// Select returns the values that satisfy isSelected, or all of them if it is nil.
func (t *Table[T]) Select(isSelected func(*T) bool) []*T {
	var values []*T
	for _, s := range t.slots {
		if s.value != nil && (isSelected == nil || isSelected(s.value)) {
			values = append(values, s.value)
		}
	}
	return values
}
