package exchange

import (
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

// A request ID is, from the highest bits: the slot's generation, the slot's index, the send number.
const (
	sendNumberBits  = 4
	sendNumberCount = 1 << sendNumberBits
	slotIndexBits   = 24
)

const (
	// SweepInterval is the minimum time between two sweeps, and so the resolution of deadlines.
	SweepInterval = 4 * time.Millisecond
	// maxRetainedSlotCount limits the slots that an empty table keeps after a burst.
	maxRetainedSlotCount = 16384
	// maxRetainedPayloadBytes limits the buffer that a free slot keeps.
	maxRetainedPayloadBytes = 1024
)

// exchangeTable allocates exchanges, finds them by request ID, and tracks when each is due. Nearly
// all exchanges finish before they are due, so it keeps no timer heap: it sweeps a dense array when
// the earliest time that it has recorded passes (journal/client-deadlines.md).
type exchangeTable struct {
	slots []*exchange
	// dueTimes is parallel to slots, and is Never for a free slot.
	dueTimes    []time.Duration
	freeIndexes []int32
	sweepTime   time.Duration
	// firstGeneration is the generation of a new slot. It exceeds that of every discarded slot.
	firstGeneration uint64
	// answeredIndexes are the slots of the responses that are about to be handled. They serve only prefetching.
	answeredIndexes []int
	prefetches      prefetch.Batch
}

func (t *exchangeTable) getCount() int { return len(t.slots) - len(t.freeIndexes) }

// CountRequests returns the number of requests that have no final response.
func (r *Router) CountRequests() int { return r.exchanges.getCount() }

func (t *exchangeTable) allocateExchange() *exchange {
	if last := len(t.freeIndexes) - 1; last >= 0 {
		e := t.slots[t.freeIndexes[last]]
		t.freeIndexes = t.freeIndexes[:last]
		t.prefetchFreeSlots()
		return e
	}
	e := &exchange{slotIndex: int32(len(t.slots)), generation: t.firstGeneration}
	t.slots, t.dueTimes = append(t.slots, e), append(t.dueTimes, Never)
	return e
}

func (t *exchangeTable) freeExchange(e *exchange) {
	payload := e.payload[:0]
	if cap(payload) > maxRetainedPayloadBytes {
		payload = nil
	}
	*e = exchange{slotIndex: e.slotIndex, generation: e.generation + 1, payload: payload}
	t.dueTimes[e.slotIndex] = Never
	t.freeIndexes = append(t.freeIndexes, e.slotIndex)
}

func (e *exchange) getRequestID(sendNumber uint8) uint64 {
	return (e.generation<<slotIndexBits|uint64(e.slotIndex))<<sendNumberBits | uint64(sendNumber)
}

func getSlotIndex(requestID uint64) int {
	return int(requestID >> sendNumberBits % (1 << slotIndexBits))
}

// prefetchFreeSlots loads the payload of the next exchange to be allocated, and the exchange after that.
func (t *exchangeTable) prefetchFreeSlots() {
	const typicalPayloadBytes = 256
	if count := len(t.freeIndexes); count >= 2 {
		next := t.slots[t.freeIndexes[count-1]]
		prefetch.LoadSlice(next.payload[:min(cap(next.payload), typicalPayloadBytes)])
		prefetch.LoadObject(t.slots[t.freeIndexes[count-2]])
	}
}

func (t *exchangeTable) prefetchExchange(requestID uint64) {
	const maxAnsweredCount = 256
	if index := getSlotIndex(requestID); index < len(t.slots) && len(t.answeredIndexes) < maxAnsweredCount {
		t.answeredIndexes = append(t.answeredIndexes, index)
		t.prefetches.AddLine(unsafe.Pointer(&t.slots[index]))
		t.prefetches.AddLine(unsafe.Pointer(&t.dueTimes[index]))
	}
}

// prefetchAnswered follows the pointers from the slots of answeredIndexes one level at a time.
func (t *exchangeTable) prefetchAnswered() {
	t.prefetches.Flush()
	for _, index := range t.answeredIndexes {
		prefetch.LoadObject(t.slots[index])
	}
	for _, index := range t.answeredIndexes {
		e := t.slots[index]
		// The second word of an interface points to its value, which is a closure for a callback.
		t.prefetches.AddLine((*[2]unsafe.Pointer)(unsafe.Pointer(&e.Handler))[1])
	}
	t.prefetches.Flush()
	t.answeredIndexes = t.answeredIndexes[:0]
}

// findExchange returns nil if the exchange of requestID has finished.
func (t *exchangeTable) findExchange(requestID uint64) (e *exchange, sendNumber uint8) {
	if len(t.answeredIndexes) > 0 {
		t.prefetchAnswered()
	}
	sendNumber = uint8(requestID % sendNumberCount)
	index := getSlotIndex(requestID)
	if index >= len(t.slots) || t.slots[index].state == stateFree || t.slots[index].getRequestID(sendNumber) != requestID {
		return nil, 0
	}
	return t.slots[index], sendNumber
}

// setDueTime schedules e for dueTime, or for its deadline if that is earlier.
func (t *exchangeTable) setDueTime(e *exchange, dueTime time.Duration) {
	dueTime = min(dueTime, e.Deadline)
	t.dueTimes[e.slotIndex] = dueTime
	t.sweepTime = min(t.sweepTime, dueTime)
}

// visitDue calls visit for each due exchange. visit must reschedule or free it.
func (t *exchangeTable) visitDue(now time.Duration, visit func(*exchange)) {
	if now < t.sweepTime {
		return
	}
	t.sweepTime = Never
	earliest := Never
	for index := range len(t.dueTimes) {
		if t.dueTimes[index] <= now {
			visit(t.slots[index])
		}
		earliest = min(earliest, t.dueTimes[index])
	}
	t.sweepTime = max(min(t.sweepTime, earliest), now+SweepInterval)
	if t.getCount() == 0 && len(t.slots) > maxRetainedSlotCount {
		t.discardSlots()
	}
}

func (t *exchangeTable) discardSlots() {
	for _, e := range t.slots {
		t.firstGeneration = max(t.firstGeneration, e.generation)
	}
	t.slots, t.dueTimes, t.freeIndexes, t.answeredIndexes = nil, nil, nil, nil
}

// visitAll calls visit for each unfinished exchange.
func (t *exchangeTable) visitAll(visit func(*exchange)) {
	for _, e := range t.slots {
		if e.state != stateFree {
			visit(e)
		}
	}
}

// exchangeList is an intrusive FIFO list. An exchange is in at most one list.
type exchangeList struct {
	first, last *exchange
	// byteCount is the sum of the members' sizes.
	byteCount int
}

func (l *exchangeList) pushExchange(e *exchange) {
	e.previous, e.next = l.last, nil
	if l.last == nil {
		l.first = e
	} else {
		l.last.next = e
	}
	l.last = e
	l.byteCount += int(e.size)
}

func (l *exchangeList) removeExchange(e *exchange) {
	if e.previous == nil {
		l.first = e.next
	} else {
		e.previous.next = e.next
	}
	if e.next == nil {
		l.last = e.previous
	} else {
		e.next.previous = e.previous
	}
	l.byteCount -= int(e.size)
}
