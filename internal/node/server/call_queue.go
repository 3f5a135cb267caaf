package server

import (
	"container/list"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// unpacedCallCount calls may execute whatever the scheduling delay.
	unpacedCallCount = 128
	// A round of the dispatcher takes roundInterval plus the scheduling delay. Above maxRoundDuration, the process lacks CPU time.
	roundInterval, maxRoundDuration = time.Millisecond, 10 * time.Millisecond
	// maxQuotaPerProcessor is several times the calls that a processor can execute in roundInterval.
	maxQuotaPerProcessor = 32
	// minRefusalQuota refusals cost about as much CPU time as one executed commit.
	minRefusalQuota = 4
	// maxRetryDelay is the longest wait in the queue of a call with the default timeout.
	maxRetryDelay = session.DefaultTimeout / 2
)

// callQueue paces unary calls by the scheduling delay of the process. Goroutines have no priorities, so thousands of
// runnable calls would delay the event loops by seconds. It also paces refusals, which would otherwise take all CPU time.
// Calls that wait for a lock or a shard cause no scheduling delay, and so do not exclude others.
type callQueue struct {
	// waitForRound returns the duration of its wait.
	waitForRound func() time.Duration

	mutex          sync.Mutex
	executingCount int
	// waiting and expired have the channel of each call, which is closed to start or refuse it. The newest waiting
	// call starts first, because one that starts near its deadline is likely to end as unknown.
	waiting, expired list.List
	// quota is the number of calls that a round starts.
	quota         int
	isDispatching bool
	// dispatchStartTime is when isDispatching last became true.
	dispatchStartTime time.Time
}

func newCallQueue() *callQueue {
	return &callQueue{waitForRound: func() time.Duration {
		startTime := time.Now()
		time.Sleep(roundInterval)
		runtime.Gosched() // A goroutine that a timer wakes bypasses the run queue.
		return time.Since(startTime)
	}}
}

// beginCall returns session.ErrOverloaded if the call has not started within maxWait, or ctx has ended.
// Otherwise endCall must follow.
func (q *callQueue) beginCall(ctx context.Context, maxWait time.Duration) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.executingCount < unpacedCallCount {
		q.executingCount++
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if q.waitForRelease(waitContext, &q.waiting, q.waiting.PushFront(make(chan struct{}))) {
		return nil
	}
	q.waitForRelease(ctx, &q.expired, q.expired.PushBack(make(chan struct{})))
	return session.ErrOverloaded
}

// waitForRelease unlocks q.mutex until element has been released from calls, or ctx has ended.
func (q *callQueue) waitForRelease(ctx context.Context, calls *list.List, element *list.Element) (isReleased bool) {
	if !q.isDispatching {
		q.isDispatching, q.dispatchStartTime = true, time.Now()
		go q.dispatchCalls()
	}
	released := element.Value.(chan struct{})
	q.mutex.Unlock()
	select {
	case <-released:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-released:
		return true
	default:
		calls.Remove(element)
		return false
	}
}

// newUnpacedRefusal returns the refusal of a call that lacks the memory to wait in q. Its client waits instead,
// for between half and all of the time for which q has had a backlog.
func (q *callQueue) newUnpacedRefusal() *session.RefusedError {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refusal := *session.ErrOverloaded
	if q.isDispatching {
		delay := min(time.Since(q.dispatchStartTime), maxRetryDelay)
		refusal.RetryAfter = max(refusal.RetryAfter, delay-rand.N(delay/2+1))
	}
	return &refusal
}

func (q *callQueue) endCall() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.executingCount--
	q.executingCount += releaseCalls(&q.waiting, unpacedCallCount-q.executingCount)
}

// releaseCalls wakes up to maxCount calls from the front of calls.
func releaseCalls(calls *list.List, maxCount int) (releasedCount int) {
	for ; releasedCount < maxCount && calls.Len() > 0; releasedCount++ {
		close(calls.Remove(calls.Front()).(chan struct{}))
	}
	return releasedCount
}

func (q *callQueue) dispatchCalls() {
	for hasCalls := true; hasCalls; {
		hasCalls = q.runRound(q.waitForRound())
	}
}

func (q *callQueue) runRound(roundDuration time.Duration) (hasCalls bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if roundDuration > maxRoundDuration {
		q.quota = max(q.quota/2, 1)
	} else {
		q.quota = min(q.quota+1, maxQuotaPerProcessor*runtime.GOMAXPROCS(0))
	}
	q.executingCount += releaseCalls(&q.waiting, q.quota)
	releaseCalls(&q.expired, max(q.quota, minRefusalQuota))
	q.isDispatching = q.waiting.Len()+q.expired.Len() > 0
	return q.isDispatching
}
