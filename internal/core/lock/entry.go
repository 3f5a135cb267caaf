package lock

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/kv"
)

// Mode is the strength of a lock. Shared is compatible with shared, and delta with delta.
type Mode uint8

// The lock modes. ModeNone reads a key without a lock.
const (
	ModeShared Mode = iota
	ModeDelta
	ModeExclusive
	ModeNone
)

func (m Mode) isCompatible(other Mode) bool { return m == other && m != ModeExclusive }

// Entry is the leader's state of one key. It exists while a claim, an unapplied write or its contention score
// refers to it, and its row then overrides the store's.
type Entry struct {
	// Key may share the entry's memory, which is reused after the last UnpinEntry. So does a row's value.
	Key string
	// WriteBatch is the last log batch that wrote the row, and DecisionBatch the last one that
	// decided such a write. The table's user maintains both.
	WriteBatch, DecisionBatch uint64
	// BarrierReadCount is the number of barriers that read the row. The table's user maintains it.
	BarrierReadCount int32
	// PendingAttemptCount is the number of attempts that need this outcome row and have no verdict yet. The table's user maintains it.
	PendingAttemptCount int32

	hash uint64
	// shortKey stores Key if it fits, and valueBuffer stores the row's value.
	shortKey    [48]byte
	valueBuffer []byte
	row         kv.Row
	isLoaded    bool
	isHot       bool
	// needsValue is true once a step reads the value, so that no load omits it.
	needsValue bool
	// needsBits is the same for a value that is small enough for bit operations.
	needsBits bool
	// turnCount is the number of exclusive advisory locks since a reader of the key last committed.
	turnCount uint8
	// rejectedReaderCount counts the recent transactions that read the key and were rejected.
	rejectedReaderCount uint8
	contentionScore     float32
	// writeRate counts writes and decays with a nonzero contentionScore, so it equals writes per second.
	writeRate float32
	// referenceCount counts claims, pins and nonzero contention score.
	referenceCount int32
	inDoubtCount   int32
	// parkedAttemptCount is the number of parked requests with this outcome row.
	parkedAttemptCount int32
	// omittedValueBytes is the size of a large value that row lacks, or 0. The store has that value.
	omittedValueBytes int32
	// deleteCount versions the absent row. It is the key's counter in Table.deleteCounts as of the entry's
	// creation or the row's last delete, so deletes of other keys do not change it.
	deleteCount uint32
	// freeingCount rises whenever bits of the row may become free while it has waiters.
	freeingCount uint32
	// lastWriterID is the request that last committed with a delta or exclusive lock.
	lastWriterID uint64
	// builderID and builderIndex locate this entry's claim in the request under construction.
	builderID    uint64
	builderIndex int

	// holders has the prepared locks, all of one mode. Several exclusive holders form a hand-off
	// chain: each has read the result of the one before it, and is decided after it.
	holders []*claim
	// firstHolder is the memory of holders until a second one arrives.
	firstHolder [1]*claim
	// pendingDecrease (<= 0) and pendingIncrease (>= 0) sum the delta holders and reservations, modulo 2^64. Adding
	// either to the counter gives a value within its bounds.
	pendingDecrease, pendingIncrease int64
	// transientDecrease and transientIncrease are the parts of those that only the intermediate values of mixed deltas reach.
	transientDecrease, transientIncrease int64
	reservationState
	advisoryLocks
	scarcity
	returnGrouping
	// extension is nil until a holder has had bit operations or conditions.
	extension *escrowExtension
	// queue is nil while the entry has no waiter.
	queue *waitQueue
	// backlogs is nil until a request with choices has waited for the key.
	backlogs *backlogs
}

// maxPooledValueBytes keeps the buffers of large values out of the pool of entries.
const maxPooledValueBytes = 512

// resetEntry prepares an unused entry for key, and keeps its buffers.
func (e *Entry) resetEntry(key string, hash uint64) {
	*e = Entry{hash: hash, advisoryLocks: advisoryLocks{advisoryHolders: e.advisoryHolders}, valueBuffer: e.valueBuffer, extension: e.extension}
	e.holders = e.firstHolder[:0]
	if len(key) <= len(e.shortKey) {
		e.Key = unsafe.String(&e.shortKey[0], copy(e.shortKey[:], key))
	} else {
		e.Key = strings.Clone(key)
	}
}

// copyValue makes a full row independent of the memory that its value came from.
func (e *Entry) copyValue() {
	e.freeingCount++
	if e.omittedValueBytes = 0; e.row.Kind == kv.RowBytes {
		e.valueBuffer = append(e.valueBuffer[:0], e.row.Value...)
		e.row.Value = e.valueBuffer
	}
}

// getHolderMode returns the mode of the prepared locks, or ModeNone.
func (e *Entry) getHolderMode() Mode {
	switch {
	case len(e.holders) > 0:
		return e.holders[0].mode
	case e.reservationCount > 0 && !mutation.IsActive("exclusive-lock-ignores-members"):
		return ModeDelta
	default:
		return ModeNone
	}
}

func (e *Entry) hasWriter() bool {
	mode := e.getHolderMode()
	return mode == ModeDelta || mode == ModeExclusive
}

func (e *Entry) getLastHolder() *claim { return e.holders[len(e.holders)-1] }

func (e *Entry) addHolder(c *claim) {
	if c.request.isAdvisory() {
		if e.addAdvisoryHolder(c); c.mode == ModeExclusive {
			e.beginTurn()
		}
		return
	}
	c.holderIndex = int32(len(e.holders))
	if e.holders = append(e.holders, c); len(e.holders) > len(e.firstHolder) {
		e.firstHolder[0] = nil
	}
	e.reserveUnits(c, 1)
}

func (e *Entry) removeHolder(c *claim) {
	switch {
	case c.request.isAdvisory():
		e.removeAdvisoryHolder(c)
	case c.mode == ModeExclusive:
		e.holders = removeClaim(e.holders, c)
	default:
		last := e.getLastHolder()
		e.holders[c.holderIndex], last.holderIndex = last, c.holderIndex
		pool.TakeLast(&e.holders)
		e.reserveUnits(c, -1)
	}
}

// reserveUnits adds the units of c to the escrow sums if sign is 1, and removes them if it is -1.
func (e *Entry) reserveUnits(c *claim, sign int64) {
	switch {
	case c.mode != ModeDelta, mutation.IsActive("escrow-reserves-nothing") && c.isDecrease:
	case c.hasBits:
		e.reserveBits(c, sign > 0)
	case c.isMixed:
		if c.hasCondition {
			e.reserveConditions(c, sign)
		}
		lowest, highest := c.getPartialSums()
		e.pendingDecrease += sign * lowest
		e.pendingIncrease += sign * highest
		e.transientDecrease += sign * (lowest - min(c.delta, 0))
		e.transientIncrease += sign * (highest - max(c.delta, 0))
	case c.isDecrease:
		e.pendingDecrease += sign * c.delta
	default:
		e.pendingIncrease += sign * c.delta
	}
}

func removeClaim(claims []*claim, c *claim) []*claim {
	index := slices.Index(claims, c)
	return slices.Delete(claims, index, index+1)
}

// getProjectedRow returns the loaded row as it will be if the whole hand-off chain commits.
func (e *Entry) getProjectedRow() kv.Row {
	row := e.row
	for _, holder := range e.holders {
		holder.applySteps(&row, kv.UndecidedTimestamp)
	}
	return row
}
