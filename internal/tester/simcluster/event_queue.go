package simcluster

import (
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// event delivers message, or else calls action.
type event struct {
	time     time.Duration
	sequence uint64
	message  *Message
	action   func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap in order of time and then insertion. Unlike container/heap, it
// does not allocate for each event.
type eventQueue struct {
	heap      []event
	pushCount uint64
}

func (q *eventQueue) getNextTime() time.Duration {
	if len(q.heap) == 0 {
		return never
	}
	return q.heap[0].time
}

func (q *eventQueue) pushEvent(added event) {
	q.pushCount++
	added.sequence = q.pushCount
	index := len(q.heap)
	q.heap = append(q.heap, added)
	for ; index > 0 && added.isBefore(&q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index] = q.heap[(index-1)/2]
	}
	q.heap[index] = added
}

func (q *eventQueue) popEvent() event {
	length := len(q.heap) - 1
	first, moved := q.heap[0], q.heap[length]
	index := 0
	for child := 1; child < length; child = 2*index + 1 {
		if child+1 < length && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&moved) {
			break
		}
		q.heap[index], index = q.heap[child], child
	}
	q.heap[index] = moved
	q.heap = q.heap[:length]
	return first
}
