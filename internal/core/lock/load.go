package lock

import "github.com/puckett-rail/puckett/kv"

// RowSource has the applied rows. The table copies the values that it returns.
type RowSource interface {
	// GetCachedRow returns false if only the disk has the row.
	GetCachedRow(key string) (row kv.Row, isCached bool)
	// BeginLoad starts to read the row from the disk. It never calls onDone before it returns.
	BeginLoad(key string, onDone func(kv.Row))
	// GetRow waits for the disk if it must. It serves only rows that BeginLoads could not foresee.
	GetRow(key string) kv.Row
}

// CountValueBytes sums the values of keys, unless reading one would wait for the disk. It copies nothing.
func (t *Table) CountValueBytes(keys []string) (byteCount int, areInMemory bool) {
	for _, key := range keys {
		if entry, _ := t.findEntry(key); entry != nil && entry.isLoaded {
			byteCount += len(entry.row.Value)
		} else if row, isCached := t.rows.GetCachedRow(key); isCached {
			byteCount += len(row.Value)
		} else {
			return 0, false
		}
	}
	return byteCount, true
}

// BuildLoad derives the claims of a request that only keeps the rows of keys in the table.
func (t *Table) BuildLoad(r *Request, keys []string) {
	t.assignID(r)
	for _, key := range keys {
		t.getClaim(r, key).mode = ModeNone
	}
}

// needsLoad reports whether the claim reads a row that the entry does not have.
func (c *claim) needsLoad() bool { return !c.entry.isLoaded && (c.read != nil || !c.isBlind()) }

// LoadCachedRows reports whether a built request has all the rows that it reads, after taking those
// that are in memory.
func (t *Table) LoadCachedRows(r *Request) (isComplete bool) {
	isComplete = true
	for index := range r.claims {
		if c := &r.claims[index]; !c.needsLoad() {
			continue
		} else if row, isCached := t.rows.GetCachedRow(c.entry.Key); isCached {
			c.entry.setLoadedRow(row)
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
	for index := range r.claims {
		if c := &r.claims[index]; c.needsLoad() {
			t.beginLoad(r, c.entry)
		}
	}
}

func (t *Table) beginLoad(r *Request, entry *Entry) {
	r.state = stateLoading
	r.pendingLoadCount++
	waiters, isLoading := t.loads[entry]
	t.loads[entry] = append(waiters, r.getReference())
	if !isLoading {
		t.PinEntry(entry)
		t.rows.BeginLoad(entry.Key, func(row kv.Row) { t.finishLoad(entry, row) })
	}
}

// finishLoad ignores row if a blind write has set the entry's row meanwhile, because the store
// does not have that write until its batch is applied.
func (t *Table) finishLoad(entry *Entry, row kv.Row) {
	if !entry.isLoaded {
		entry.setLoadedRow(row)
	}
	for _, waiter := range t.loads[entry] {
		if !waiter.isInState(stateLoading) {
			continue
		}
		if waiter.request.pendingLoadCount--; waiter.request.pendingLoadCount == 0 {
			t.loadedRequests = append(t.loadedRequests, waiter)
		}
	}
	delete(t.loads, entry)
	t.UnpinEntry(entry)
}

// dispatchLoaded continues the request that has waited longest since its rows arrived.
func (t *Table) dispatchLoaded() {
	loaded := t.loadedRequests[0]
	t.loadedRequests = t.loadedRequests[1:]
	if loaded.isInState(stateLoading) {
		loaded.request.state = stateIdle
		loaded.request.Handler.HandleLoaded()
	}
}

func (e *Entry) setLoadedRow(row kv.Row) {
	e.row, e.isLoaded = row, true
	e.copyValue()
}
