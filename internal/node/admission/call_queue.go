package admission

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
	// unpacedCallCount calls of each class may execute whatever the scheduling delay.
	unpacedCallCount = 128
	// A round of the dispatcher takes roundInterval plus the scheduling delay. Above maxRoundDuration, the process lacks CPU time.
	roundInterval, maxRoundDuration = time.Millisecond, 10 * time.Millisecond
	// maxQuotaPerProcessor is several times the calls that a processor can execute in roundInterval.
	maxQuotaPerProcessor = 32
	// minRefusalQuota refusals cost about as much CPU time as one executed commit.
	minRefusalQuota = 4
	// maxRetryDelay bounds the retry delay of a refusal.
	maxRetryDelay = 30 * time.Second
)

// callQueue paces unary calls by the scheduling delay of the process. Goroutines have no priorities, so thousands of
// runnable calls would delay the event loops by seconds. It also paces refusals, which would otherwise take all CPU time.
// Calls that wait for a lock or a shard cause no scheduling delay, and so do not exclude others.
type callQueue struct {
	// waitForRound returns the duration of its wait.
	waitForRound func() time.Duration

	mutex   sync.Mutex
	classes [classCount]classQueue
	// quota is the number of calls of each class that a round starts.
	quota         int
	isDispatching bool
}

// classQueue has the calls of one class.
type classQueue struct {
	executingCount int
	// waiting and refused have the channel of each call, which is closed to start it or to send its refusal. The newest
	// waiting call starts first, because one that starts near its deadline is likely to end as unknown.
	waiting, refused list.List
	// startedCount calls have left waiting since backlogStartTime, when it was last empty.
	startedCount     int
	backlogStartTime time.Time
	// lastRetryTime is the latest time at which a refused caller has been asked to return.
	lastRetryTime time.Time
}

func waitForRound() time.Duration {
	startTime := time.Now()
	time.Sleep(roundInterval)
	runtime.Gosched() // A goroutine that a timer wakes bypasses the run queue.
	return time.Since(startTime)
}

// beginCall returns false if the call has not started within maxWait, or ctx has ended. Otherwise endCall must follow.
func (q *callQueue) beginCall(ctx context.Context, class Class, maxWait time.Duration) (hasStarted bool) {
	calls := &q.classes[class]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if calls.executingCount < unpacedCallCount {
		calls.executingCount++
		return true
	}
	if calls.waiting.Len() == 0 {
		calls.startedCount, calls.backlogStartTime, calls.lastRetryTime = 0, time.Now(), time.Time{}
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	return q.waitForRelease(ctx, &calls.waiting, calls.waiting.PushFront(make(chan struct{})))
}

// refuseCall waits for the turn of a call that will not execute, for at most maxWait, and returns its refusal.
//
// However many callers there are, the retry delays make them return at the rate at which calls start. Their number
// then costs neither memory nor CPU time.
func (q *callQueue) refuseCall(ctx context.Context, class Class, maxWait time.Duration) *session.RefusedError {
	calls, refusal := &q.classes[class], *session.ErrOverloaded
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if maxWait > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		q.waitForRelease(ctx, &calls.refused, calls.refused.PushBack(make(chan struct{})))
	}
	if calls.waiting.Len() == 0 {
		return &refusal
	}
	now := time.Now()
	delay := max(calls.lastRetryTime.Sub(now), 0) + now.Sub(calls.backlogStartTime)/time.Duration(calls.startedCount+1)
	if delay <= maxRetryDelay {
		calls.lastRetryTime = now.Add(delay)
	} else {
		delay = maxRetryDelay - rand.N(maxRetryDelay/2)
	}
	refusal.RetryAfter = max(refusal.RetryAfter, delay)
	return &refusal
}

// waitForRelease unlocks q.mutex until element has been released from calls, or ctx has ended.
func (q *callQueue) waitForRelease(ctx context.Context, calls *list.List, element *list.Element) (isReleased bool) {
	if !q.isDispatching {
		q.isDispatching = true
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

func (q *callQueue) endCall(class Class) {
	calls := &q.classes[class]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	calls.executingCount--
	calls.startCalls(unpacedCallCount - calls.executingCount)
}

func (c *classQueue) startCalls(maxCount int) {
	count := releaseCalls(&c.waiting, maxCount)
	c.executingCount, c.startedCount = c.executingCount+count, c.startedCount+count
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
	for class := range q.classes {
		calls := &q.classes[class]
		calls.startCalls(q.quota)
		releaseCalls(&calls.refused, max(q.quota, minRefusalQuota))
		hasCalls = hasCalls || calls.waiting.Len()+calls.refused.Len() > 0
	}
	q.isDispatching = hasCalls
	return hasCalls
}
