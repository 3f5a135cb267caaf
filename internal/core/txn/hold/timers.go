package hold

import (
	"container/heap"
	"iter"
	"math/bits"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

// timeoutClassCount exceeds the binary logarithm of kv.MaxHoldTimeout in milliseconds.
const timeoutClassCount = 33

// holdTimers has a timer for each active hold. No method takes time in proportion to the number of
// timers that are due, because timers become due in buckets.
//
// Timeouts within a factor of two form a class, and the classes take turns. So a backlog delays only
// the holds with a similar timeout.
type holdTimers struct {
	timerTable
	// buckets has all that are not empty, and waitingHeap those among them that are not due.
	buckets     map[timerBucketKey]*timerBucket
	waitingHeap timerBucketHeap
	// due has the due buckets of each class, oldest first, and dueCount counts their timers.
	due      [timeoutClassCount][]*timerBucket
	dueCount int
	// lastClass is that of the last result of takeDueTimer.
	lastClass uint8
}

// timerBucketKey has a dueTime that is a multiple of expiryInterval.
type timerBucketKey struct {
	dueTime time.Duration
	class   int
}

type timerBucket struct {
	timerBucketKey
	timers []timerNumber
	// heapIndex is -1 once the bucket is due.
	heapIndex int
}

// timerBucketHeap implements heap.Interface.
type timerBucketHeap []*timerBucket

func (h *timerBucketHeap) Len() int           { return len(*h) }
func (h *timerBucketHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *timerBucketHeap) Swap(i, j int) {
	buckets := *h
	buckets[i], buckets[j] = buckets[j], buckets[i]
	buckets[i].heapIndex, buckets[j].heapIndex = i, j
}

func (h *timerBucketHeap) Push(element any) {
	bucket, _ := element.(*timerBucket)
	bucket.heapIndex, *h = len(*h), append(*h, bucket)
}

func (h *timerBucketHeap) Pop() any {
	bucket := pool.TakeLast((*[]*timerBucket)(h))
	bucket.heapIndex = -1
	return bucket
}

func newHoldTimers() holdTimers {
	return holdTimers{
		timerTable: timerTable{numbers: map[timerKey]timerNumber{}, longIDs: map[timerNumber]string{}},
		buckets:    map[timerBucketKey]*timerBucket{},
	}
}

// addTimer does nothing if the hold has a timer.
func (h *holdTimers) addTimer(holdID string, timeout, dueTime time.Duration) {
	if timer := h.allocateTimer(holdID); timer != nil {
		timer.class = uint8(bits.Len64(uint64(timeout.Milliseconds())))
		h.scheduleTimer(timer, dueTime)
	}
}

// scheduleTimer takes a timer that is in no bucket. It frees one that has been canceled.
func (h *holdTimers) scheduleTimer(timer *holdTimer, dueTime time.Duration) {
	if timer.isCanceled {
		h.freeTimer(timer)
		return
	}
	timer.dueTime = (dueTime + expiryInterval - 1).Truncate(expiryInterval)
	key := timerBucketKey{timer.dueTime, int(timer.class)}
	bucket := h.buckets[key]
	if bucket == nil {
		bucket = &timerBucket{timerBucketKey: key}
		h.buckets[key] = bucket
		heap.Push(&h.waitingHeap, bucket)
	} else if bucket.heapIndex < 0 {
		h.dueCount++
	}
	timer.isInBucket, timer.index, bucket.timers = true, int32(len(bucket.timers)), append(bucket.timers, timer.number)
}

func (h *holdTimers) cancelTimer(holdID string) {
	if timer := h.removeTimer(holdID); timer != nil {
		if timer.isCanceled = true; timer.isInBucket {
			h.removeFromBucket(timer)
			h.freeTimer(timer)
		}
	}
}

func (h *holdTimers) removeFromBucket(timer *holdTimer) {
	bucket := h.buckets[timerBucketKey{timer.dueTime, int(timer.class)}]
	if last := pool.TakeLast(&bucket.timers); last != timer.number {
		bucket.timers[timer.index], h.getTimer(last).index = last, timer.index
	}
	if timer.isInBucket = false; len(bucket.timers) == 0 {
		delete(h.buckets, bucket.timerBucketKey)
	}
	if bucket.heapIndex < 0 {
		h.dueCount--
	} else if len(bucket.timers) == 0 {
		heap.Remove(&h.waitingHeap, bucket.heapIndex)
	}
}

// getNextDueTime is 0 if a timer is due.
func (h *holdTimers) getNextDueTime() time.Duration {
	switch {
	case h.dueCount > 0:
		return 0
	case len(h.waitingHeap) > 0 && h.waitingHeap[0].dueTime < minParkingTime:
		return h.waitingHeap[0].dueTime
	default:
		return env.Never
	}
}

func (h *holdTimers) collectDueTimers(now time.Duration) {
	for len(h.waitingHeap) > 0 && h.waitingHeap[0].dueTime <= now {
		h.markBucketDue(h.waitingHeap[0])
	}
}

func (h *holdTimers) markBucketDue(bucket *timerBucket) {
	heap.Remove(&h.waitingHeap, bucket.heapIndex)
	h.due[bucket.class], h.dueCount = append(h.due[bucket.class], bucket), h.dueCount+len(bucket.timers)
}

// listBuckets yields the bucket of each class that has timers with dueTime.
func (h *holdTimers) listBuckets(dueTime time.Duration) iter.Seq[*timerBucket] {
	return func(yield func(*timerBucket) bool) {
		for class := range timeoutClassCount {
			if bucket := h.buckets[timerBucketKey{dueTime, class}]; bucket != nil && !yield(bucket) {
				return
			}
		}
	}
}

// takeDueTimer requires that dueCount is positive. The caller must pass the result to scheduleTimer.
func (h *holdTimers) takeDueTimer() *holdTimer {
	for {
		h.lastClass = (h.lastClass + 1) % timeoutClassCount
		for queue := &h.due[h.lastClass]; len(*queue) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
			if timers := (*queue)[0].timers; len(timers) > 0 {
				timer := h.getTimer(timers[len(timers)-1])
				h.removeFromBucket(timer)
				return timer
			}
		}
	}
}
