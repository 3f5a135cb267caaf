package storage

import (
	"slices"
	"sync/atomic"
)

// sharedRegion is the memory of a write buffer's records. The buffer, its views and their reads each have a reference.
type sharedRegion struct {
	region[byte]
	referenceCount atomic.Int32
}

func newSharedRegion(byteCount int) *sharedRegion {
	r := &sharedRegion{region: allocateRegion[byte](byteCount)}
	r.addReference()
	return r
}

func (r *sharedRegion) addReference() { r.referenceCount.Add(1) }

func (r *sharedRegion) removeReference() {
	if r.referenceCount.Add(-1) == 0 {
		r.releaseMemory()
	}
}

func (r *sharedRegion) isShared() bool { return r.referenceCount.Load() > 1 }

// sharedRecords is the content of the write buffers at one moment. It copies no record: while it has references,
// the buffers append instead of overwriting, and take new memory when they are emptied. Any goroutine may read it.
// See journal/audit-cost.md.
type sharedRecords struct {
	// buffers is newest first.
	buffers []sortedRecords
	regions []*sharedRegion
}

// shareRecords returns the content of buffers, which is newest first, with one reference.
func shareRecords(buffers ...*writeBuffer) (shared sharedRecords) {
	for _, b := range buffers {
		if len(b.records) == 0 {
			continue
		}
		// Only the last run of offsets changes.
		offsets := b.getSortedRecords().offsets
		lastRunStart := len(offsets) / runLength * runLength
		shared.buffers = append(shared.buffers, sortedRecords{b.records, slices.Clone(offsets[lastRunStart:])}, sortedRecords{b.records, offsets[:lastRunStart]})
		shared.regions, b.sharedBytes = append(shared.regions, b.recordRegion), len(b.records)
	}
	shared.addReference()
	return shared
}

func (s sharedRecords) addReference() {
	for _, r := range s.regions {
		r.addReference()
	}
}

func (s sharedRecords) removeReference() {
	for _, r := range s.regions {
		r.removeReference()
	}
}
