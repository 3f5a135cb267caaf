package lock

import (
	"fmt"
	"iter"
	"math"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// Scope selects the keys of a fetch that take advisory locks.
type Scope uint8

// The scopes.
const (
	ScopeNone Scope = iota
	// ScopeContended locks the keys that are hot, or on which an optimistic read is about to go stale.
	ScopeContended
	ScopeAll
)

// BuildFetch derives the claims of a request with PurposeFetch or PurposeFetchForDryRun, in mode, on those keys that
// scope selects. It copies their rows, which must have ResidencyFull, because the cache may evict them during a wait.
func (t *Table) BuildFetch(r *Request, keys []string, mode Mode, scope Scope) {
	t.assignID(r)
	for _, key := range keys {
		c := t.getClaim(r, key)
		entry := c.entry
		isContended := entry.hasWriter() || entry.queue != nil ||
			len(entry.advisoryHolders) > 0 && !entry.advisoryHolders[0].mode.isCompatible(mode)
		// Reruns make a key hot before their next conflict, which matters once a new leader has no scores.
		if isContended || r.Policy.Rerun != RerunNone {
			t.addContention(entry, waitWeight)
		}
		c.mode = ModeNone
		if scope == ScopeAll || scope == ScopeContended && (isContended || entry.isHot) {
			c.mode = mode
		}
	}
	if r.ValueBudget = math.MaxInt32; !t.LoadCachedRows(r) {
		panic(fmt.Sprintf("fetch of %d keys: a row is not in memory", len(keys)))
	}
}

// HasLocks reports whether any key of the request is locked or will be.
func (r *Request) HasLocks() bool {
	for index := range r.claims {
		if r.claims[index].mode != ModeNone {
			return true
		}
	}
	return false
}

// HasQueuedKey reports whether another request waits for a key that the holder r locks.
func (r *Request) HasQueuedKey() bool {
	for index := range r.claims {
		if c := &r.claims[index]; c.mode != ModeNone && c.entry.queue != nil {
			return true
		}
	}
	return false
}

// StopsHotDeltas reports whether the request locks a hot key that has undecided deltas.
func (r *Request) StopsHotDeltas() bool {
	for index := range r.claims {
		c := &r.claims[index]
		hasDeltas := c.entry.getHolderMode() == ModeDelta || c.entry.queue != nil && len(c.entry.queue.waiters[ModeDelta]) > 0
		if c.mode != ModeNone && c.entry.isHot && hasDeltas {
			return true
		}
	}
	return false
}

// FetchRow reads one key of a granted advisory request, and returns its entry too.
func (t *Table) FetchRow(r *Request, key string) (FetchedRow, *Entry) {
	entry, _ := t.findEntry(key)
	fetched := FetchedRow{Row: *t.GetRow(entry), Token: t.getToken(entry), IsLocked: entry.hasAdvisoryHolder(r)}
	if entry.isHot {
		fetched.ContentionScore = uint64(entry.contentionScore) + 1
	}
	if fetched.IsLocked && r.Purpose == PurposeFetchForDryRun && entry.rejectsReaders() {
		// Only this shard knows that the commit should begin with a dry run.
		fetched.ContentionScore += maxContentionScore
	}
	if fetched.IsLocked && entry.hasWriter() {
		fetched.Row, fetched.Token = entry.getProjectedRow(), t.getHandoffToken(entry, entry.getLastHolder().request.id)
		fetched.Row.Version = kv.Version{}
		// The reader can join the chain only if this shard coordinates its commit.
		fetched.ContentionScore += maxContentionScore
	}
	return fetched, entry
}

func (t *Table) getToken(entry *Entry) ReadSetToken {
	row := t.GetRow(entry)
	if !row.Exists() {
		if mutation.IsActive("absent-version-omits-term") {
			return ReadSetToken{Count: uint64(entry.deleteCount) << 1}
		}
		return t.newToken(entry, 0, uint64(entry.deleteCount)<<1)
	}
	return t.newToken(entry, row.Version.Timestamp, row.Version.DeltaCount)
}

// newToken includes the slot's version, because two owners of a slot can have the same term and the same counts.
func (t *Table) newToken(entry *Entry, timestamp, count uint64) ReadSetToken {
	token := ReadSetToken{Term: t.term, Timestamp: timestamp, Count: count}
	if !mutation.IsActive("token-omits-slot-version") {
		token.SlotVersion = t.slotMap.GetKeyVersion(entry.Key)
	}
	return token
}

// isReadCurrent reports whether token describes the entry's row, and no writer is prepared.
func (t *Table) isReadCurrent(entry *Entry, token ReadSetToken) bool {
	if entry.hasWriter() {
		return false
	}
	return token == t.getToken(entry) || entry.lastWriterID != 0 && token == t.getHandoffToken(entry, entry.lastWriterID)
}

// ValidateReads reports whether all reads are current and have no prepared writer.
//
// It takes no lock, so it needs every row to have been committed when it was fetched, and rejects a
// handed-off one. Otherwise a reader could see writer W's result here, validate another shard
// before W's prepare arrives there, and validate this shard after W has committed.
func (t *Table) ValidateReads(reads []ReadStamp) bool {
	areCurrent := true
	for _, read := range reads {
		entry := t.PinKey(read.Key)
		if entry.hasWriter() && !mutation.IsActive("read-ignores-prepared-writer") || read.Token != t.getToken(entry) {
			t.addContention(entry, conflictWeight)
			areCurrent = false
		}
		t.UnpinEntry(entry)
	}
	return areCurrent
}

// PeekRow returns the row of key after all decided writes, and whether a writer is prepared. The
// row's value is valid until the next call.
func (t *Table) PeekRow(key string) (row kv.Row, hasWriter bool) {
	entry := t.PinKey(key)
	defer t.UnpinEntry(entry)
	return *t.GetRow(entry), entry.hasWriter()
}

// HasWaiter reports whether a request that needs key is queued, for that key or for another, or is a pending or parked attempt.
func (t *Table) HasWaiter(key string) bool {
	entry := t.PinKey(key)
	defer t.UnpinEntry(entry)
	return entry.queue != nil || entry.PendingAttemptCount > 0 || entry.parkedAttemptCount > 0
}

// AreReadsUsable reports whether the reads of a built request can still pass validation.
func (t *Table) AreReadsUsable(r *Request) bool {
	for index := range r.claims {
		if !t.isReadUsable(&r.claims[index]) {
			return false
		}
	}
	return true
}

// isReadUsable reports whether the claim has no read, a current one, or one handed off by the
// entry's last holder.
func (t *Table) isReadUsable(c *claim) bool {
	return c.read == nil || t.isReadCurrent(c.entry, *c.read) || t.isHandoffToken(c.entry, *c.read) || mutation.IsActive("skip-validation")
}

// ListWriters yields the requests with a prepared delta or exclusive lock on the entry.
func (e *Entry) ListWriters() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		for index := 0; e.hasWriter() && index < len(e.holders) && yield(e.holders[index].request); index++ {
		}
	}
}

// GetLastOperation returns the last step of the request on the row.
func (w Write) GetLastOperation() *kv.Operation {
	return &w.claim.request.Steps[w.claim.lastStep].Operation
}

// GetDelta returns the sum and number of the additions or bit operations of a write under a delta lock, and otherwise 0, 0.
func (w Write) GetDelta() (sum int64, count uint64) {
	if w.reservation != nil {
		return w.reservation.delta, 1
	}
	if w.usage != nil {
		return w.usage.Delta, w.usage.Count
	}
	c := w.claim
	if c.mode != ModeDelta {
		return 0, 0
	}
	for step := range c.listSteps() {
		if step.Role != StepSkipped {
			count++
		}
	}
	return c.delta, count
}

// KeepFullRow gives a pinned entry its row with the value, unless that would wait for the disk.
func (t *Table) KeepFullRow(entry *Entry) (isInMemory bool) {
	row, isInMemory := t.PeekFullRow(entry)
	if isInMemory && !entry.hasFullRow() {
		t.setLoadedRow(entry, row, true)
	}
	return isInMemory
}
