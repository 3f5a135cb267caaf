package hold

import (
	"container/heap"
	"math/bits"
	"strings"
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
	// timers has each timer until it is canceled, also while it is in no bucket.
	timers map[string]*holdTimer
	// added are the timers whose delay has yet to start. The time of an input is that of its iteration's first
	// input, which a pause of the process can precede by any duration. So only startDelays starts a delay.
	added []*holdTimer
	// waiting and waitingHeap have the buckets that are not due. None is empty.
	waiting     map[timerBucketKey]*timerBucket
	waitingHeap timerBucketHeap
	// due has the due buckets of each class, oldest first, and dueCount counts their timers.
	due      [timeoutClassCount][]*timerBucket
	dueCount int
	// lastClass is that of the last result of takeDueTimer.
	lastClass uint8
}

type holdTimer struct {
	holdID string
	delay  time.Duration
	// Unless bucket is nil, the timer is at index in its timers.
	bucket     *timerBucket
	index      int32
	class      uint8
	isCanceled bool
}

// timerBucketKey has a dueTime that is a multiple of expiryInterval.
type timerBucketKey struct {
	dueTime time.Duration
	class   int
}

type timerBucket struct {
	timerBucketKey
	timers []*holdTimer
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
	return holdTimers{timers: map[string]*holdTimer{}, waiting: map[timerBucketKey]*timerBucket{}}
}

// addTimer does nothing if the hold has a timer.
func (h *holdTimers) addTimer(holdID string, timeout, delay time.Duration) {
	if h.timers[holdID] == nil {
		timer := &holdTimer{holdID: strings.Clone(holdID), delay: delay, class: uint8(bits.Len64(uint64(timeout.Milliseconds())))}
		h.timers[timer.holdID], h.added = timer, append(h.added, timer)
	}
}

func (h *holdTimers) startDelays(now time.Duration) {
	for len(h.added) > 0 {
		if timer := pool.TakeLast(&h.added); !timer.isCanceled {
			h.scheduleTimer(timer, now+timer.delay)
		}
	}
}

// scheduleTimer takes a timer that is in no bucket.
func (h *holdTimers) scheduleTimer(timer *holdTimer, dueTime time.Duration) {
	key := timerBucketKey{(dueTime + expiryInterval - 1).Truncate(expiryInterval), int(timer.class)}
	bucket := h.waiting[key]
	if bucket == nil {
		bucket = &timerBucket{timerBucketKey: key}
		h.waiting[key] = bucket
		heap.Push(&h.waitingHeap, bucket)
	}
	timer.bucket, timer.index, bucket.timers = bucket, int32(len(bucket.timers)), append(bucket.timers, timer)
}

func (h *holdTimers) cancelTimer(holdID string) {
	if timer := h.timers[holdID]; timer != nil {
		delete(h.timers, holdID)
		if timer.isCanceled = true; timer.bucket != nil {
			h.removeFromBucket(timer)
		}
	}
}

func (h *holdTimers) removeFromBucket(timer *holdTimer) {
	bucket := timer.bucket
	if last := pool.TakeLast(&bucket.timers); last != timer {
		bucket.timers[timer.index], last.index = last, timer.index
	}
	if timer.bucket = nil; bucket.heapIndex < 0 {
		h.dueCount--
	} else if len(bucket.timers) == 0 {
		h.endWait(bucket)
	}
}

func (h *holdTimers) endWait(bucket *timerBucket) {
	delete(h.waiting, bucket.timerBucketKey)
	heap.Remove(&h.waitingHeap, bucket.heapIndex)
}

// getNextDueTime is 0 if a timer is due.
func (h *holdTimers) getNextDueTime() time.Duration {
	switch {
	case h.dueCount > 0:
		return 0
	case len(h.waitingHeap) > 0:
		return h.waitingHeap[0].dueTime
	default:
		return env.Never
	}
}

func (h *holdTimers) collectDueTimers(now time.Duration) {
	for len(h.waitingHeap) > 0 && h.waitingHeap[0].dueTime <= now {
		bucket := h.waitingHeap[0]
		h.endWait(bucket)
		h.due[bucket.class], h.dueCount = append(h.due[bucket.class], bucket), h.dueCount+len(bucket.timers)
	}
}

// takeDueTimer requires that dueCount is positive. The caller cancels the timer or schedules it again.
func (h *holdTimers) takeDueTimer() *holdTimer {
	for {
		h.lastClass = (h.lastClass + 1) % timeoutClassCount
		for queue := &h.due[h.lastClass]; len(*queue) > 0; (*queue)[0], *queue = nil, (*queue)[1:] {
			if timers := (*queue)[0].timers; len(timers) > 0 {
				timer := timers[len(timers)-1]
				h.removeFromBucket(timer)
				return timer
			}
		}
	}
}
