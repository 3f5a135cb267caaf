package lock

import (
	"slices"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/kv"
)

// These functions start to load memory into the CPU cache. Each reads what the one before it has loaded.

// maxPrefetchedValueBytes leaves the rest of a long value to the hardware, which follows a copy.
const maxPrefetchedValueBytes = 256

// PrefetchKey adds to batch what PinKey reads first, and returns the hash for PrefetchEntry.
func (t *Table) PrefetchKey(batch *prefetch.Batch, key string) (hash uint64) {
	hash = hashKey(key)
	t.entries.PrefetchSlot(batch, hash)
	batch.AddLine(unsafe.Pointer(&t.deleteCounts[hash%deleteBucketCount]))
	return hash
}

// PrefetchEntry loads the entry that probably belongs to the key with hash, if there is one.
func (t *Table) PrefetchEntry(hash uint64) (isFound bool) {
	entry := t.entries.FindAny(hash)
	if entry != nil {
		prefetch.LoadObject(entry)
	}
	return entry != nil
}

// PrefetchClaims loads the steps and claims that lie outside the request, or the memory for the next ones.
func (r *Request) PrefetchClaims() {
	const typicalClaimCount = 2
	if cap(r.Steps) > len(r.firstStep) {
		prefetch.LoadSlice(r.Steps[:max(len(r.Steps), 1)])
	}
	if cap(r.claims) > len(r.firstClaim) {
		prefetch.LoadSlice(r.claims[:max(len(r.claims), typicalClaimCount)])
	}
}

// PrefetchEntries loads the entries of the request's keys.
func (r *Request) PrefetchEntries() {
	for index := range r.claims {
		prefetch.LoadObject(r.claims[index].entry)
	}
}

// PrefetchValues loads the memory of the values in the entries of the request's keys.
func (r *Request) PrefetchValues() {
	for index := range r.claims {
		r.claims[index].entry.prefetchValue()
	}
}

func (e *Entry) prefetchValue() {
	prefetch.LoadSlice(e.valueBuffer[:min(cap(e.valueBuffer), maxPrefetchedValueBytes)])
}

// visitPrefetched calls visit for each entry, once a group of them and then what prefetchMore names for those have been prefetched.
func (t *Table) visitPrefetched(entries []*Entry, prefetchMore, visit func(*Entry)) {
	const groupLength = 32
	for group := range slices.Chunk(entries, groupLength) {
		for _, entry := range group {
			prefetch.LoadObject(entry)
		}
		for _, entry := range group {
			prefetchMore(entry)
		}
		t.prefetches.Flush()
		for _, entry := range group {
			visit(entry)
		}
	}
}

// VisitRows calls visit with the result of GetRow for each entry.
func (t *Table) VisitRows(entries []*Entry, visit func(key string, row *kv.Row)) {
	t.visitPrefetched(entries, func(entry *Entry) {
		if entry.row.Kind == kv.RowBytes {
			entry.prefetchValue()
		}
	}, func(entry *Entry) { visit(entry.Key, t.GetRow(entry)) })
}

// UnpinEntries calls UnpinEntry for each entry.
func (t *Table) UnpinEntries(entries []*Entry) {
	t.visitPrefetched(entries, func(entry *Entry) {
		if entry.referenceCount == 1 {
			t.entries.PrefetchSlot(&t.prefetches, entry.hash)
		}
	}, t.UnpinEntry)
}
