// Package lock is the lock table of one shard leader: prepared locks with escrow, advisory locks,
// wait queues and hot-key detection. It is deterministic, does no I/O, and lives for one term.
//
// Safety comes only from read validation and prepared locks. Advisory locks, queues, contention score and
// priorities decide who goes next.
//
// Waits are ordered by request age. A request waits behind every older conflicting waiter, and
// the oldest waiter of a key wounds the younger holders in its way, so the oldest request always
// makes progress.
package lock

import (
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/hashtable"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// deleteBucketCount is the number of delete counters that version absent rows.
const deleteBucketCount = 4096

// Table holds the entries of all keys in use.
type Table struct {
	term uint64
	// slotMap has the versions of the owned slots.
	slotMap   *keyspace.Map
	rows      RowSource
	getTraits RowClassifier
	entries   hashtable.Table[Entry]
	pool      pool.Pool[Entry]
	lastID    uint64
	gap       DeltaCountGap
	slotLoad  slotLoadCounter
	// deleteCounts, indexed by key hash, makes a read of an absent row detect an insert that was
	// followed by a delete, even if the key has no entry in between.
	deleteCounts [deleteBucketCount]uint32

	// loads has the requests that wait for each row that is being read from the disk.
	loads map[*Entry][]requestReference
	// loadedRequests have received their last row since the last DispatchEvents.
	loadedRequests []requestReference
	writeBudget    int32
	bitRowSizes    bitRowEstimate

	queues           []*waitQueue
	changedQueues    []*waitQueue
	incompleteQueues []*waitQueue
	// changeNumber counts the changes of all queues.
	changeNumber uint64
	// changedBacklogs have lost a queued request, and have parked ones.
	changedBacklogs []*backlog
	// unparkedCount is the number of parked requests that were evaluated since DispatchLongQueues began.
	unparkedCount       int
	groupingWaiterCount int
	// successors are the holders whose predecessor in a hand-off chain has finished.
	successors       []requestReference
	scratch          []requestReference
	waiterCount      int
	contendedEntries []*Entry
	// evictionIndex starts the next sample of replaceContendedEntry.
	evictionIndex int
	lastDecayTime time.Duration
	commitTime    time.Duration
	// checksIntermediateValues is the argument of SetChecksIntermediateValues.
	checksIntermediateValues bool
	// ownValue and mergedValue are the memory of a row's value after a request's own bit operations, and with the reserved bits.
	ownValue, mergedValue []byte
	unitScratch           []int
	// projections is empty except while resolveSteps runs.
	projections      map[*claim]projection
	keyScratch       []byte
	prefetches       prefetch.Batch
	bitOperationPool pool.Pool[reservedBitOperation]
}

// requestReference refers to a request that its user may release and reuse in the meantime.
type requestReference struct {
	request *Request
	id      uint64
}

func (r *Request) getReference() requestReference { return requestReference{r, r.id} }

func (f requestReference) isInState(state requestState) bool {
	return f.request.id == f.id && f.request.state == state
}

// NewTable returns an empty table for a leader of term.
func NewTable(term uint64, rows RowSource, getTraits RowClassifier) *Table {
	return &Table{
		term: term, slotMap: &keyspace.Map{}, rows: rows, getTraits: getTraits, loads: map[*Entry][]requestReference{}, groupingWaiterCount: defaultGroupingWaiterCount,
		projections: map[*claim]projection{},
	}
}

// SetSlotMap makes tokens have the versions of the slots in slotMap, which the caller keeps current.
func (t *Table) SetSlotMap(slotMap *keyspace.Map) { t.slotMap = slotMap }

func hashKey(key string) uint64 {
	// The low bits of the xxhash select the shard, so they hardly differ between its keys. Indexing by
	// the high bits halves the time of a bulk load. See journal/cache-misses.md.
	return bits.ReverseBytes64(xxhash.Sum64String(key))
}

func (t *Table) findEntry(key string) (entry *Entry, hash uint64) {
	hash = hashKey(key)
	return t.entries.Find(hash, func(entry *Entry) bool { return entry.Key == key }), hash
}

// PinKey returns the entry of key, and keeps it in the table until UnpinEntry.
func (t *Table) PinKey(key string) *Entry {
	t.slotLoad.countAccess(key)
	entry, hash := t.findEntry(key)
	if entry == nil {
		entry = t.pool.Get()
		entry.resetEntry(key, hash)
		entry.deleteCount = *t.getDeleteCount(entry)
		t.entries.Insert(hash, entry)
	}
	entry.referenceCount++
	return entry
}

// PinEntry keeps entry in the table until UnpinEntry.
func (t *Table) PinEntry(entry *Entry) { entry.referenceCount++ }

// UnpinEntry undoes one PinEntry or PinKey.
func (t *Table) UnpinEntry(entry *Entry) {
	if entry.referenceCount--; entry.referenceCount == 0 {
		t.entries.Remove(entry.hash, entry)
		if cap(entry.valueBuffer) > maxPooledValueBytes {
			// Pooled requests and batches still point to the entry.
			entry.valueBuffer, entry.row.Value, entry.extension = nil, nil, nil
		}
		t.pool.Put(entry)
	} else if cap(entry.valueBuffer) > maxEagerValueBytes && entry.referenceCount == 1 && entry.contentionScore != 0 {
		t.dropValue(entry)
	}
}

// GetRow returns the row of entry after all decided writes. It may lack a large value.
func (t *Table) GetRow(entry *Entry) *kv.Row {
	if !entry.isLoaded {
		t.setLoadedRow(entry, t.rows.GetRow(entry.Key), false)
	}
	return &entry.row
}

// SetRow replaces the row of an entry that has no holder but the caller.
func (t *Table) SetRow(entry *Entry, row kv.Row) {
	entry.row, entry.isLoaded, entry.lastWriterID = row, true, 0
	entry.copyValue()
}

func (t *Table) getDeleteCount(entry *Entry) *uint32 {
	return &t.deleteCounts[entry.hash%deleteBucketCount]
}

// BuildClaims derives the claims of a transaction's request from its exported fields.
func (t *Table) BuildClaims(r *Request) {
	t.assignID(r)
	if r.ValueBudget = t.writeBudget; r.OutcomeKey != "" {
		t.getClaim(r, r.OutcomeKey).mode = ModeExclusive
	}
	for index := range r.Reads {
		read := &r.Reads[index]
		c := t.getClaim(r, read.Key)
		if c.read != nil && *c.read != read.Token {
			// Two different reads of one key cannot both be current.
			r.isInvalidated = true
		}
		c.read = &read.Token
	}
	for index := 0; index < len(r.Steps); index++ {
		step := &r.Steps[index]
		if step.Kind.HasSelection() && step.isChoice() {
			index += t.addChoice(r, index) - 1
			continue
		}
		c := t.getClaim(r, step.Key)
		c.addStep(int32(index))
		step.claimIndex = uint16(c.entry.builderIndex)
		if needsValue := t.needsValue(step); needsValue || c.hasBits {
			c.requestValue(needsValue)
		}
	}
	for index := range r.claims {
		c := &r.claims[index]
		if r.Purpose == PurposeDryRun && c.read != nil {
			c.mode = ModeShared
			if mutation.IsActive("trial-validates-no-read") {
				c.read = nil
			}
		}
		if c.mode == ModeDelta && c.isMixed {
			c.classifyMixedDelta()
		}
		if c.mode == ModeDelta && c.entry.referenceCount > 1 {
			// Another reference means that this delta overlaps with other work on the key.
			t.addContention(c.entry, deltaWeight)
			c.countRequestedUnits()
		}
	}
}

func (t *Table) assignID(r *Request) {
	t.lastID++
	r.id = t.lastID
}

// getClaim returns the claim of r on key, adding a shared one if there is none. The pointer is
// valid until the next call.
func (t *Table) getClaim(r *Request, key string) *claim {
	entry := t.PinKey(key)
	if entry.builderID == r.id {
		entry.referenceCount--
	} else {
		entry.builderID, entry.builderIndex = r.id, len(r.claims)
		r.claims = append(r.claims, claim{request: r, entry: entry, firstStep: noStep})
	}
	return &r.claims[entry.builderIndex]
}

// AcquireLocks evaluates a built request for the first time.
func (t *Table) AcquireLocks(r *Request, now time.Duration) Verdict {
	verdict := t.evaluateRequest(r)
	switch {
	case verdict <= Waiting && r.defersContendedLocks():
		r.state, verdict = stateDeferred, Waiting
	case verdict == Granted:
		t.grantLocks(r)
	case verdict == Waiting && r.Policy.MayRedirect && r.HasChoices() && r.NeedsHotKey():
		// Entering the queues of all candidates would cost more than the evaluation.
	case verdict == Waiting && r.HasChoices():
		r.waitingSince = now
		t.beginChoiceWait(r)
	case verdict == Waiting:
		r.waitingSince = now
		t.enqueueRequest(r)
	}
	return verdict
}

// RestoreLocks gives a built request the locks that it held under an earlier leader. Its Failure must
// be that of the original grant. It replaces the call of HandleLoaded that BeginLoads may have left due.
func (t *Table) RestoreLocks(r *Request) {
	for index := range r.claims {
		c := &r.claims[index]
		if c.mode == ModeDelta && !c.hasBits && t.GetRow(c.entry).Kind != kv.RowCounter {
			c.mode = ModeExclusive
		}
	}
	t.grantLocks(r)
}

func (t *Table) grantLocks(r *Request) {
	if r.HasChoices() {
		r.finishChoices()
	}
	if r.HasFailed() {
		t.lowerModes(r)
	}
	r.state = stateHolding
	for index := range r.claims {
		c := &r.claims[index]
		if mutation.IsActive("drop-read-locks-at-prepare") && c.mode == ModeShared && !r.isAdvisory() {
			c.mode = ModeNone
		}
		if c.mode != ModeNone {
			c.entry.addHolder(c)
		}
	}
}

// lowerModes reduces the locks of a failed request, which writes only its outcome row. Its reads and
// its failed guard need only stay as they are until the decision. So do its control rows.
func (t *Table) lowerModes(r *Request) {
	keepsCandidates := r.hasFailedOnCandidate()
	for index := range r.claims {
		switch c := &r.claims[index]; {
		case index == 0 && r.OutcomeKey != "":
		case !r.keepsLocksOnFailure() || c.read == nil && c.entry.Key != r.Failure.Key && (!c.isCandidate || !keepsCandidates) && !t.getTraits(c.entry.Key).IsControlRow:
			c.mode = ModeNone
		case c.entry.getHolderMode() != ModeExclusive:
			c.mode = ModeShared
		}
	}
}

// Write is the change that a committing request makes to one row.
type Write struct {
	claim *claim
	// usage replaces the steps of a block.
	usage *BlockUsage
	// reservation replaces claim.
	reservation *Reservation
	gap         *DeltaCountGap
}

// GetEntry returns the entry of the row.
func (w Write) GetEntry() *Entry { return w.claim.entry }

// ApplyTo makes the change to row, which is the entry's row or an earlier state of it that differs
// only by deltas.
func (w Write) ApplyTo(row *kv.Row, timestamp uint64) {
	previous := row.Version
	if w.reservation != nil {
		w.reservation.applyTo(row)
	} else if w.usage != nil {
		row.Counter += w.usage.Delta
		if mutation.IsActive("block-counts-as-one-addition") {
			row.Version.DeltaCount++
			return
		}
		row.Version.DeltaCount += w.usage.Count
	} else if failure := w.claim.applySteps(row, timestamp); failure.Reason != kv.FailureNone {
		panic("commit: operation on locked key " + failure.Key + " failed with " + failure.Reason.String())
	}
	w.gap.skipCounts(row, previous)
}

// CommitWrites applies the steps of a holder at timestamp and releases it. It calls beforeWrite for each
// row that it is about to change.
func (t *Table) CommitWrites(r *Request, timestamp uint64, beforeWrite func(Write, uint64)) {
	for index := range r.claims {
		c := &r.claims[index]
		entry := c.entry
		if c.mode == ModeDelta || c.mode == ModeExclusive {
			entry.lastWriterID = r.id
		}
		if c.read != nil {
			entry.turnCount, entry.rejectedReaderCount = 0, entry.rejectedReaderCount/2
		}
		if !c.hasWrite {
			continue
		}
		entry.writeRate++
		write := Write{claim: c, gap: &t.gap}
		beforeWrite(write, timestamp)
		if c.hasBits && c.mode == ModeDelta {
			c.commitBits(&t.gap)
			continue
		}
		if c.isBlind() {
			entry.isLoaded = true
		}
		write.ApplyTo(t.GetRow(entry), timestamp)
		entry.copyValue()
		if !entry.row.Exists() && !mutation.IsActive("absent-row-has-no-version") {
			*t.getDeleteCount(entry)++
			entry.deleteCount = *t.getDeleteCount(entry)
		}
	}
	t.releaseLocks(r, true)
}

// ReleaseRequest ends a built request in any state, without writing.
func (t *Table) ReleaseRequest(r *Request) { t.releaseLocks(r, false) }

func (t *Table) releaseLocks(r *Request, hasCommitted bool) {
	switch r.state {
	case stateIdle, stateLoading, stateDeferred:
	case stateWaiting:
		t.dequeueRequest(r)
	case stateParked:
		t.unparkRequest(r)
	case stateHolding:
		t.SetDoubt(r, kv.RefusalNone)
		for index := range r.claims {
			if c := &r.claims[index]; c.mode != ModeNone {
				t.notifySuccessors(c, hasCommitted)
				c.entry.removeHolder(c)
				t.markChanged(c.entry)
			}
		}
	}
	for index := range r.claims {
		t.UnpinEntry(r.claims[index].entry)
	}
	r.id, r.state, r.pendingLoadCount, r.claims = 0, stateIdle, 0, r.claims[:0]
}

// SetDoubt marks a holder as in doubt: requests that need it to finish are refused with reason.
// RefusalNone removes the mark.
func (t *Table) SetDoubt(r *Request, reason kv.RefusalReason) {
	wasInDoubt, isInDoubt := r.doubt != kv.RefusalNone, reason != kv.RefusalNone
	r.doubt = reason
	if wasInDoubt == isInDoubt {
		return
	}
	for index := range r.claims {
		switch c := &r.claims[index]; {
		case c.mode == ModeNone:
		case isInDoubt:
			c.entry.inDoubtCount++
			t.markChanged(c.entry)
		default:
			c.entry.inDoubtCount--
		}
	}
}
