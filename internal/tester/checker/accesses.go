package checker

import (
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// This file replays each key in the order of the timestamps, and reduces its steps to what the
// scheduler needs. An error here can cause a false alarm, but not a pass.

type accessKind uint8

const (
	// accessExclusive is any write other than accessDelta.
	accessExclusive accessKind = iota
	// accessShared depends on the exact row.
	accessShared
	// accessDelta is additions to an existing counter, or bit operations. If they have both signs, no partial sum may overflow.
	accessDelta
	// accessRejectedDelta is such operations that caused a rejection or were skipped, or a failed check of an existing row.
	accessRejectedDelta
	accessBounds
	accessKindCount
)

// conflicts says which pairs of accesses keep the order of their timestamps. The others may be
// exchanged if the counter permits it.
var conflicts = [accessKindCount][accessKindCount]bool{
	accessExclusive:     {accessExclusive: true, accessShared: true, accessDelta: true, accessRejectedDelta: true},
	accessShared:        {accessExclusive: true, accessDelta: true},
	accessDelta:         {accessExclusive: true, accessShared: true},
	accessRejectedDelta: {accessExclusive: true},
}

// headroomFactor is how many more additions of its size a counter must permit for an addition to
// count as far from the limit.
const headroomFactor = 64

// rowState is a row as far as bounds, additions and bit operations can distinguish it.
type rowState struct {
	value     int64
	isCounter bool
	// content is maintained only in a queue with details.
	content history.Content
}

func getRowState(row *history.Row) rowState {
	return rowState{value: row.Counter, isCounter: row.Kind == kv.RowCounter, content: row.Value.Content}
}

// access is what one node requires of one key, and what it does to it.
type access struct {
	// lowest and highest delimit the counters that the access accepts.
	lowest, highest int64
	// number is the sum of an accessDelta modulo 2^64, or the counter after an accessExclusive.
	number int64
	node   nodeIndex
	kind   accessKind
	flags  accessFlags
}

type accessFlags uint8

const (
	flagAcceptsNonCounter accessFlags = 1 << iota
	flagLeavesCounter
	flagDecrease
	// flagMixed marks additions of both signs.
	flagMixed
	flagNearLimit
	flagScheduled
	flagModelled
)

func (a *access) hasFlag(flag accessFlags) bool { return a.flags&flag != 0 }

func (a *access) setFlag(flag accessFlags, isSet bool) {
	if a.flags &^= flag; isSet {
		a.flags |= flag
	}
}

func (a *access) isWrite() bool { return a.kind == accessExclusive || a.kind == accessDelta }

func (a *access) acceptsCounter(state rowState) bool {
	if !state.isCounter {
		return a.hasFlag(flagAcceptsNonCounter)
	}
	return a.lowest <= state.value && state.value <= a.highest
}

// keyQueue has the accesses of one key in the order of their timestamps.
//
// Invariant: starting from state, the unscheduled accesses are valid in that order.
type keyQueue struct {
	key      string
	accesses []access
	// details is nil, or has one element for each access.
	details []accessDetail
	// head is the index of the first unscheduled access. No access from end on has ever been scheduled.
	head, end uint32
	state     rowState
}

// accessReference locates the access of an item. It is zero if the item has none.
type accessReference struct {
	// queueNumber is the index of the queue plus one.
	queueNumber, index uint32
}

// accessTable has the accesses of all keys on which the order matters.
type accessTable struct {
	mutex  sync.Mutex
	queues []keyQueue
	// references has one element for each item of each node.
	references []accessReference
}

// queueBuilder is the state of the reduction of one key.
type queueBuilder struct {
	key          string
	initial, row history.Row
	accesses     []access
	details      []accessDetail
	// template is that of the modelled accesses since the last exclusive one.
	template          *history.Row
	hasModelledAccess bool
	// locations has the item of each of accesses, whose nodes are looked up only if the queue is kept.
	locations []location
	// isSequential is true while each access was invoked after the previous one had completed.
	isSequential bool
	previous     callTime
}

func (c *check) loadAccesses() *accessTable {
	table := &accessTable{references: history.Allocate[accessReference](c.itemCount)}
	c.groupEvents(grouping{
		kinds: stepKinds | 1<<history.KindInitialRow,
		emit:  (*worker).emitProposedEvents, needsConflict: true,
		visit: func(w *worker, events []event) (collisions []event) {
			collisions = w.visitKeyEvents(events, w.beginQueue, w.loadInitialRow, w.addAccess)
			if w.builder.dependsOnOrder() {
				w.addQueue(table)
			}
			return collisions
		},
	})
	return table
}

// emitProposedEvents gives an initial row the sort key 0, and the items of a step a higher one in the order of their timestamps.
func (w *worker) emitProposedEvents(emit emitter) {
	if w.record.Kind == history.KindInitialRow {
		emit(w.record.Entries[0].Key, 0, 0, directionNone)
	} else if s, isStep := w.getStep(&w.record); isStep && !w.isFinalRead(s.Record) {
		s.visitItems(func(key string, timestamp uint64, item int) {
			emit(key, max(timestamp+1, timestamp), item, s.getDirection(item))
		})
	}
}

// getDirection returns directionNone unless the item is an operation of a commit.
func (s step) getDirection(item int) direction {
	if s.request == nil || item < len(s.request.Reads) || s.Outcome.Status != kv.StatusCommitted {
		return directionNone
	}
	return getOperationDirection(&s.request.Operations[item-len(s.request.Reads)])
}

// getOperationDirection counts a claim as a decrease of the free bits.
func getOperationDirection(operation *history.Operation) direction {
	isPlainAddition := operation.Kind == kv.OperationAdd && !operation.Create && !operation.HasResultBounds
	switch {
	case isPlainAddition && operation.Number < 0, operation.Kind == kv.OperationClaimBits:
		return directionDecrease
	case isPlainAddition, operation.Kind == kv.OperationReleaseBits:
		return directionIncrease
	}
	return directionNone
}

func (w *worker) beginQueue(key string) {
	b := &w.builder
	*b = queueBuilder{key: key, accesses: b.accesses[:0], details: b.details[:0], locations: b.locations[:0], isSequential: true}
	if initial := w.findInitialRange(key); initial != nil {
		b.initial, b.row = initial.row, initial.row
	}
}

func (w *worker) loadInitialRow(record *history.Record) {
	w.builder.initial, w.builder.row = record.Entries[0].Row, record.Entries[0].Row
}

func (w *worker) addAccess(s step, e event) {
	b := &w.builder
	before := b.row
	a := access{lowest: math.MinInt64, highest: math.MaxInt64, kind: accessShared, flags: flagAcceptsNonCounter}
	switch {
	case s.applyToKey(b.key, e.getItem(), &b.row) != nil:
		// The step keeps its position, where the final replay reports it.
		a.setExclusive(&b.row)
	case s.Kind == history.KindBounds:
		a.setBounds(&s.Bounds[e.getItem()].Bounds)
	case s.request != nil && !a.setTransaction(s, b.key, &before, &b.row):
		return
	}
	if s.Kind == history.KindRead && len(b.accesses) > 0 && b.previous.position == s.Position {
		// A read names the key twice.
		return
	}
	if len(b.accesses) > 0 && (s.Generator != b.previous.generator || s.Invoked <= b.previous.time) {
		b.isSequential = false
	}
	b.previous = getCompletion(s.Record)
	b.addDetail(&a, &before)
	b.accesses, b.locations = append(b.accesses, a), append(b.locations, e.location)
}

func (a *access) setExclusive(after *history.Row) {
	a.kind, a.number = accessExclusive, after.Counter
	a.setFlag(flagLeavesCounter, after.Kind == kv.RowCounter)
}

func (a *access) setBounds(bounds *kv.Bounds) {
	a.kind, a.lowest, a.highest = accessBounds, bounds.Lowest, bounds.Highest
	if !bounds.MayBeCounter {
		a.lowest, a.highest = math.MaxInt64, math.MinInt64
	}
	a.setFlag(flagAcceptsNonCounter, bounds.MayBeMissing)
}

// isFailedCheck reports whether the last of operations is the first on its key, and is a failed check
// of absence or of a version. The store may reject it while additions continue.
func isFailedCheck(operations []history.Operation, reason kv.FailureReason) bool {
	lastIndex := len(operations) - 1
	return (reason == kv.FailureRowExists || reason == kv.FailureVersionMismatch) &&
		slices.IndexFunc(operations, func(operation history.Operation) bool { return operation.Key == operations[lastIndex].Key }) == lastIndex
}

// setTransaction classifies what a transaction does to key. It returns false if the transaction is
// valid with any row.
func (a *access) setTransaction(s step, key string, before, after *history.Row) bool {
	operations, isCommitted := s.request.Operations, s.Outcome.Status == kv.StatusCommitted
	if !isCommitted {
		if operations = operations[:s.findFailedOperation(key)+1]; len(operations) == 0 {
			return true
		}
	}
	isRead := slices.ContainsFunc(s.request.Reads, func(read history.Entry) bool { return read.Key == key })
	if !isRead && a.setModelled(operations, key, before, after) {
		return true
	}
	summary := summarizeOperations(operations, key)
	isDelta := summary.isAddition && summary.isWrite && !isRead && before.Kind == kv.RowCounter && (!summary.isMixed() || summary.magnitude <= math.MaxInt64)
	switch {
	case isDelta && isCommitted:
		a.setDelta(&summary, before, after)
	case isDelta && s.Outcome.Failure.Reason == kv.FailureCounterReplaced,
		!isCommitted && !isRead && before.Kind != kv.RowAbsent && isFailedCheck(operations, s.Outcome.Failure.Reason):
		a.kind = accessRejectedDelta
	case isDelta && summary.isMixed():
		a.setRejectedMixedDelta(summarizeOperations(operations[:len(operations)-1], key), summary.sum, before)
	case isDelta:
		a.setRejectedDelta(&summary, before)
	case isCommitted && summary.isWrite:
		a.setExclusive(after)
	}
	return isCommitted || isRead || !summary.isBlind
}

func (a *access) setDelta(summary *operationSummary, before, after *history.Row) {
	a.kind, a.number = accessDelta, after.Counter-before.Counter
	headroom := uint64(after.Max - after.Counter)
	a.lowest, a.highest = before.Min, before.Max-a.number
	if summary.hasDecrease {
		headroom = uint64(after.Counter - after.Min)
		a.lowest, a.highest = before.Min-a.number, before.Max
	}
	a.setFlag(flagDecrease, summary.hasDecrease)
	if summary.isMixed() {
		headroom = min(headroom, uint64(after.Max-after.Counter))
		a.lowest, a.highest = before.Min-summary.lowestSum, before.Max-summary.highestSum
		a.setFlag(flagDecrease, a.number < 0)
		a.setFlag(flagMixed, true)
	}
	a.setFlag(flagNearLimit, headroom/headroomFactor < summary.magnitude)
}

func (a *access) setRejectedDelta(summary *operationSummary, row *history.Row) {
	a.kind = accessRejectedDelta
	span := int64(min(summary.magnitude-1, uint64(row.Max-row.Min)))
	if summary.hasDecrease {
		a.highest = row.Min + span
	} else {
		a.lowest = row.Max - span
	}
}

// setRejectedMixedDelta describes additions with sum, of which the last failed after those of passed.
func (a *access) setRejectedMixedDelta(passed operationSummary, sum int64, row *history.Row) {
	a.setRejectedDelta(&operationSummary{hasDecrease: sum < 0, magnitude: uint64(max(sum, -sum))}, row)
	a.lowest, a.highest = max(a.lowest, row.Min-passed.lowestSum), min(a.highest, row.Max-passed.highestSum)
}

// operationSummary describes the operations of one request on one key.
type operationSummary struct {
	// isAddition is true if all are additions, and hasOtherWrite if one is a write other than an addition or a bit operation.
	isWrite, isAddition, hasOtherWrite bool
	// isSkipped is true if an add_first has skipped the key.
	isSkipped bool
	// isBlind is true if the result of the first is independent of the row.
	isBlind                  bool
	hasIncrease, hasDecrease bool
	// magnitude is the saturating sum of the absolute values of the additions.
	magnitude uint64
	// sum is that of the additions, and lowestSum and highestSum delimit their partial sums. They can overflow unless magnitude is an int64.
	sum, lowestSum, highestSum int64
}

func (s *operationSummary) isMixed() bool { return s.hasIncrease && s.hasDecrease }

func summarizeOperations(operations []history.Operation, key string) operationSummary {
	summary, isFirst := operationSummary{isAddition: true}, true
	for index := range operations {
		operation := &operations[index]
		if operation.Key != key {
			continue
		}
		kind := operation.Kind
		// The row that stands for a hold has no deadline.
		if kind == kv.OperationExtendHold || operation.IsSkipped {
			kind, summary.isSkipped = kv.OperationCheckExists, summary.isSkipped || operation.IsSkipped
		}
		if isFirst {
			isReplacement := kind == kv.OperationPut || kind == kv.OperationPutCounter || kind == kv.OperationDelete
			summary.isBlind, isFirst = isReplacement && !operation.KeepsMin && !operation.KeepsMax && !operation.IsHeld && !operation.IsReversal, false
		}
		summary.isWrite = summary.isWrite || kind.IsWrite()
		if kind != kv.OperationAdd {
			summary.isAddition, summary.hasOtherWrite = false, summary.hasOtherWrite || kind.IsWrite() && !isBitOperation(kind)
			continue
		}
		summary.sum += operation.Number
		summary.lowestSum, summary.highestSum = min(summary.lowestSum, summary.sum), max(summary.highestSum, summary.sum)
		magnitude := uint64(operation.Number)
		if operation.Number < 0 {
			summary.hasDecrease, magnitude = true, -magnitude
		} else {
			summary.hasIncrease = true
		}
		sum, carry := bits.Add64(summary.magnitude, magnitude, 0)
		summary.magnitude = sum | -carry
	}
	return summary
}

// dependsOnOrder is false if every order that agrees with real time is valid on the key.
func (b *queueBuilder) dependsOnOrder() bool {
	if b.isSequential {
		return false
	}
	first := &b.accesses[0]
	return slices.ContainsFunc(b.accesses, func(a access) bool {
		if first.kind == accessDelta {
			return a.kind != accessDelta || a.hasFlag(flagMixed) || a.hasFlag(flagDecrease) != first.hasFlag(flagDecrease)
		}
		return a.isWrite()
	})
}

func (w *worker) addQueue(t *accessTable) {
	b := &w.builder
	queue := keyQueue{key: strings.Clone(b.key), accesses: slices.Clone(b.accesses), state: getRowState(&b.initial)}
	if b.hasModelledAccess {
		queue.details = slices.Clone(b.details)
	}
	t.mutex.Lock()
	t.queues = append(t.queues, queue)
	queueNumber := uint32(len(t.queues))
	t.mutex.Unlock()
	for index, l := range b.locations {
		queue.accesses[index].node = w.findNode(l)
		n := &w.nodes[queue.accesses[index].node]
		t.references[n.firstItem+uint32(l-n.location)] = accessReference{queueNumber: queueNumber, index: uint32(index)}
	}
}
