package admission

import (
	"container/list"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// unpacedCallCount calls of each class may execute whatever the scheduling delay.
	unpacedCallCount = 128
	// A batch counts as one call for each SmallMessageBytes, which cost about as much CPU time, up to maxCallWeight.
	maxCallWeight = 2 * unpacedCallCount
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
	startTime    time.Time

	mutex   sync.Mutex
	classes [classCount]classQueue
	// quota is the number of calls of each class that a round starts.
	quota         int
	isDispatching bool
}

// classQueue has the calls of one class.
type classQueue struct {
	// executingCount sums the weights of the calls.
	executingCount int
	// These weights have been released beyond the quotas of past rounds.
	excessWeight, excessRefusalWeight int
	// waiting and refused have a *queuedCall for each call, the oldest first.
	waiting, refused list.List
	// startedCount calls have left waiting since backlogStartTime, when it was last empty.
	startedCount     int
	backlogStartTime time.Time
	// lastRetryTime is the latest time at which a refused caller has been asked to return.
	lastRetryTime time.Time

	// backlog counts the waiting calls of HTTP/2, whose further arrivals it can refuse early. startRate counts all starts.
	backlog   flow.Backlog
	startRate flow.PeakRate
	// memoryRefusalEnd follows the last refusal for lack of memory. nextRefusalTime is the turn of the last early refusal.
	memoryRefusalEnd, nextRefusalTime time.Duration
}

type queuedCall struct {
	// released is closed to start the call or to send its refusal.
	released chan struct{}
	weight   int
	// While the oldest call is past its staleTime, the newest starts first, because one that starts near its deadline is
	// likely to end as unknown. It is zero for a refusal.
	staleTime time.Time
}

func (q *callQueue) getTime() time.Duration { return time.Since(q.startTime) }

func waitForRound() time.Duration {
	startTime := time.Now()
	time.Sleep(roundInterval)
	runtime.Gosched() // A goroutine that a timer wakes bypasses the run queue.
	return time.Since(startTime)
}

// beginCall returns false if the call has not started within maxWait, or ctx has ended. Otherwise endCall must follow.
func (q *callQueue) beginCall(ctx context.Context, class Class, weight int, isHTTP2 bool, maxWait time.Duration) (hasStarted bool) {
	calls := &q.classes[class]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if calls.executingCount < unpacedCallCount {
		calls.executingCount += weight
		calls.startRate.AddEvent(q.getTime())
		return true
	}
	if calls.waiting.Len() == 0 {
		calls.startedCount, calls.backlogStartTime, calls.lastRetryTime = 0, time.Now(), time.Time{}
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if isHTTP2 {
		calls.backlog.AddItem(q.getTime())
	}
	hasStarted = q.waitForRelease(ctx, &calls.waiting, calls.waiting.PushBack(&queuedCall{make(chan struct{}), weight, time.Now().Add(maxWait / 2)}))
	now := q.getTime()
	if isHTTP2 {
		calls.backlog.RemoveItem(now, hasStarted)
	}
	if hasStarted {
		calls.startRate.AddEvent(now)
	}
	return hasStarted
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
		q.waitForRelease(ctx, &calls.refused, calls.refused.PushBack(&queuedCall{released: make(chan struct{}), weight: 1}))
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

// waitAfterRefusals waits for the turn of refusals that have been sent already, or until ctx ends.
func (q *callQueue) waitAfterRefusals(ctx context.Context, class Class, weight int) {
	refused := &q.classes[class].refused
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waitForRelease(ctx, refused, refused.PushBack(&queuedCall{released: make(chan struct{}), weight: weight}))
}

// waitForRelease unlocks q.mutex until element has been released from calls, or ctx has ended.
func (q *callQueue) waitForRelease(ctx context.Context, calls *list.List, element *list.Element) (isReleased bool) {
	if !q.isDispatching {
		q.isDispatching = true
		go q.dispatchCalls()
	}
	released := element.Value.(*queuedCall).released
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

func (q *callQueue) endCall(class Class, weight int) {
	calls := &q.classes[class]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	calls.executingCount -= weight
	calls.startCalls(unpacedCallCount - calls.executingCount)
}

func (c *classQueue) startCalls(minWeight int) (startedWeight int) {
	waitingCount := c.waiting.Len()
	startedWeight = releaseCalls(&c.waiting, minWeight)
	c.executingCount, c.startedCount = c.executingCount+startedWeight, c.startedCount+waitingCount-c.waiting.Len()
	return startedWeight
}

// releaseCalls wakes calls until their weights reach minWeight.
func releaseCalls(calls *list.List, minWeight int) (releasedWeight int) {
	for releasedWeight < minWeight && calls.Len() > 0 {
		element := calls.Front()
		if staleTime := element.Value.(*queuedCall).staleTime; !staleTime.IsZero() && time.Now().After(staleTime) {
			element = calls.Back()
		}
		call := calls.Remove(element).(*queuedCall)
		close(call.released)
		releasedWeight += call.weight
	}
	return releasedWeight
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
		quota, refusalQuota := q.quota-calls.excessWeight, max(q.quota, minRefusalQuota)-calls.excessRefusalWeight
		calls.excessWeight = max(calls.startCalls(quota)-quota, 0)
		calls.excessRefusalWeight = max(releaseCalls(&calls.refused, refusalQuota)-refusalQuota, 0)
		hasCalls = hasCalls || calls.waiting.Len()+calls.refused.Len() > 0
	}
	q.isDispatching = hasCalls
	return hasCalls
}
