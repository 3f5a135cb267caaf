package lock

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/kv"
)

// RowSource has the applied rows. The table copies the values that it returns.
type RowSource interface {
	// GetCachedRow returns false if only the disk has the row.
	GetCachedRow(key string) (row kv.Row, isCached bool)
	// BeginLoad starts to read the row from the disk. It never calls onDone before it returns.
	BeginLoad(key string, onDone func(kv.Row))
	// GetRow waits for the disk if it must. The table calls it only for rows that are cached.
	GetRow(key string) kv.Row
}

// maxEagerValueBytes is the largest value that every load keeps. An entry has a larger one only if it was
// written, a step reads it, its RowTraits keep it, or a request has a budget for it.
const maxEagerValueBytes = 2 << 10

// Residency is the part of some rows that is in memory.
type Residency uint8

// The residencies.
const (
	ResidencyNone Residency = iota
	// ResidencyMetadata is all but some values, whose sizes are known.
	ResidencyMetadata
	ResidencyFull
)

// hasFullRow reports whether the entry has its row with the value.
func (e *Entry) hasFullRow() bool { return e.isLoaded && e.omittedValueBytes == 0 }

// CountValueBytes sums the values of keys, unless the result is ResidencyNone. It copies nothing.
func (t *Table) CountValueBytes(keys []string) (byteCount int, residency Residency) {
	residency = ResidencyFull
	for _, key := range keys {
		if entry, _ := t.findEntry(key); entry != nil && entry.hasFullRow() {
			byteCount += len(entry.row.Value)
		} else if row, isCached := t.rows.GetCachedRow(key); isCached {
			byteCount += len(row.Value)
		} else if entry != nil && entry.isLoaded {
			byteCount, residency = byteCount+int(entry.omittedValueBytes), ResidencyMetadata
		} else {
			return 0, ResidencyNone
		}
	}
	return byteCount, residency
}

// PeekFullRow returns the row of entry with its value, which is valid until the next call, unless
// that would wait for the disk.
func (t *Table) PeekFullRow(entry *Entry) (row kv.Row, isInMemory bool) {
	if entry.hasFullRow() {
		return entry.row, true
	}
	return t.rows.GetCachedRow(entry.Key)
}

// BuildLoad derives the claims of a request that only keeps the rows of keys in the table.
func (t *Table) BuildLoad(r *Request, keys []string) {
	t.assignID(r)
	r.Purpose = PurposeLoad
	for _, key := range keys {
		t.getClaim(r, key).mode = ModeNone
	}
}

// SetWriteBudget sets the ValueBudget of each transaction that BuildClaims builds from now on.
func (t *Table) SetWriteBudget(byteCount int32) { t.writeBudget = byteCount }

// ListPartialKeys returns the keys of the entries that lack their row or its value.
func (t *Table) ListPartialKeys() (keys []string) {
	for _, entry := range t.entries.Select(func(entry *Entry) bool { return !entry.hasFullRow() }) {
		keys = append(keys, entry.Key)
	}
	return keys
}

// needsLoad reports whether the entry lacks a row that the claim reads, or a value within its budget.
func (c *claim) needsLoad() bool {
	if entry := c.entry; entry.isLoaded {
		return entry.omittedValueBytes != 0 && (entry.needsValueOfSize(int(entry.omittedValueBytes)) || entry.omittedValueBytes <= c.request.ValueBudget)
	}
	return c.read != nil || !c.isBlind() || c.request.ValueBudget > 0
}

// CountBitRowBytes returns the size of the value if a bit operation has named the row, and otherwise 0.
func (e *Entry) CountBitRowBytes() int {
	if !e.needsBits {
		return 0
	}
	return len(e.row.Value)
}

func (e *Entry) needsValueOfSize(byteCount int) bool {
	return e.needsValue || e.needsBits && byteCount <= kv.MaxBitRowBytes
}

// chargeValue takes a large value from the budget, and reports whether it fits.
func (r *Request) chargeValue(value []byte) (fitsBudget bool) {
	if len(value) <= maxEagerValueBytes || len(value) > int(r.ValueBudget) {
		return false
	}
	r.ValueBudget -= int32(len(value))
	return true
}

// requestValue makes loads keep the value of the claim's row: with needsValue in any case, and otherwise for bit operations.
func (c *claim) requestValue(needsValue bool) {
	c.entry.needsValue, c.entry.needsBits, c.request.readsValues = c.entry.needsValue || needsValue, c.entry.needsBits || c.hasBits, true
}

// ReadsValues reports whether a step of the built request may need the whole value of its row.
func (r *Request) ReadsValues() bool { return r.readsValues }

// MeasureRows returns the cost of the values that the steps of a built request load, search or log. It copies only those without a
// cost. Of those that only the disk has, it estimates the rows of bit operations and omits the others.
func (t *Table) MeasureRows(r *Request) (byteCount int) {
	for index := range r.claims {
		c := &r.claims[index]
		entry := c.entry
		valueBytes := max(len(entry.row.Value), int(entry.omittedValueBytes))
		if !entry.isLoaded && (entry.needsValue || entry.needsBits) && c.needsLoad() {
			row, isCached := t.rows.GetCachedRow(entry.Key)
			if valueBytes = len(row.Value); isCached && cost.GetRowBytes(valueBytes) == 0 {
				t.setLoadedRow(entry, row, false)
			} else if !isCached && entry.needsBits {
				valueBytes = t.bitRowSizes.getBytes()
			}
		}
		if entry.needsValueOfSize(valueBytes) {
			byteCount += cost.GetRowBytes(valueBytes)
		}
	}
	return byteCount
}

// CountOutcomeBytes returns the size of the recorded outcome that a loaded request will find, or 0.
func (r *Request) CountOutcomeBytes() int {
	if r.OutcomeKey == "" {
		return 0
	}
	return len(r.GetOutcomeEntry().row.Value)
}

// dropValue frees the large value of an entry that only its contention score keeps. The store has the same row.
func (t *Table) dropValue(entry *Entry) {
	entry.needsValue, entry.needsBits, entry.valueBuffer, entry.extension = false, false, nil, nil
	if entry.hasFullRow() {
		t.setLoadedRow(entry, entry.row, false)
	}
}

// LoadCachedRows reports whether a built request has all the rows that it reads, after taking those
// that are in memory.
func (t *Table) LoadCachedRows(r *Request) (isComplete bool) {
	isComplete = true
	for index := range r.claims {
		if c := &r.claims[index]; !c.needsLoad() {
			continue
		} else if row, isCached := t.rows.GetCachedRow(c.entry.Key); isCached {
			t.setLoadedRow(c.entry, row, r.chargeValue(row.Value))
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// BeginLoads starts to read the rows that LoadCachedRows has just found missing. DispatchEvents calls
// Handler.HandleLoaded when they have arrived. Meanwhile the request holds nothing and is in no
// queue, so it delays no other request, and ReleaseRequest ends it.
func (t *Table) BeginLoads(r *Request) {
	r.state = stateLoading
	for index := range r.claims {
		if c := &r.claims[index]; c.needsLoad() {
			t.beginLoad(r, c.entry)
		}
	}
	if r.pendingLoadCount == 0 { // Cached values have taken the budget of the missing ones.
		t.loadedRequests = append(t.loadedRequests, r.getReference())
	}
}

func (t *Table) beginLoad(r *Request, entry *Entry) {
	r.pendingLoadCount++
	waiters, isLoading := t.loads[entry]
	t.loads[entry] = append(waiters, r.getReference())
	if !isLoading {
		t.PinEntry(entry)
		t.rows.BeginLoad(entry.Key, func(row kv.Row) { t.finishLoad(entry, row) })
	}
}

// finishLoad ignores row if a write has set the entry's row meanwhile, because the store does not
// have that write until its batch is applied.
func (t *Table) finishLoad(entry *Entry, row kv.Row) {
	if entry.needsBits {
		t.bitRowSizes.recordBytes(len(row.Value))
	}
	keepsLargeValue := false
	for _, waiter := range t.loads[entry] {
		if !waiter.isInState(stateLoading) {
			continue
		}
		keepsLargeValue = waiter.request.chargeValue(row.Value) || keepsLargeValue
		if waiter.request.pendingLoadCount--; waiter.request.pendingLoadCount == 0 {
			t.loadedRequests = append(t.loadedRequests, waiter)
		}
	}
	if !entry.hasFullRow() || mutation.IsActive("load-overwrites-later-write") {
		t.setLoadedRow(entry, row, keepsLargeValue)
	}
	delete(t.loads, entry)
	t.UnpinEntry(entry)
}

// dispatchLoaded continues the request that has waited longest since its rows arrived.
func (t *Table) dispatchLoaded() {
	if loaded := pool.TakeFirst(&t.loadedRequests); loaded.isInState(stateLoading) {
		loaded.request.state = stateIdle
		loaded.request.Handler.HandleLoaded()
	}
}

func (t *Table) setLoadedRow(entry *Entry, row kv.Row, keepsLargeValue bool) {
	entry.row, entry.isLoaded = row, true
	if len(row.Value) > maxEagerValueBytes && !keepsLargeValue && !entry.needsValueOfSize(len(row.Value)) {
		if residentBytes := t.getTraits(entry.Key).ResidentBytes; residentBytes < len(row.Value) {
			entry.row.Value, entry.omittedValueBytes = append([]byte(nil), row.Value[:residentBytes]...), int32(len(row.Value))
			if residentBytes == 0 && len(row.Value) > kv.MaxBitRowBytes {
				entry.row.Value = zeroBytes[:]
			}
			return
		}
	}
	entry.copyValue()
}
