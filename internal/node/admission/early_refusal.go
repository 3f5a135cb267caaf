package admission

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
)

const (
	// An early refusal is sent at once while a class has at most refusalsPerCall for each call that it starts, or
	// minRefusalRate each second, beyond those of refusalBurstTime. That leaves about nine tenths of the CPU time to the calls.
	refusalsPerCall, minRefusalRate, refusalBurstTime = 4, 5000, 200 * time.Millisecond
	// Further ones wait for their turn, which slows the callers that ignore the retry delay, but for at most
	// maxRefusalDelay and 1/refusalDelayDivisor of their timeout.
	maxRefusalDelay, refusalDelayDivisor = 2 * time.Second, 4
)

// MayRefuseEarly is false if RefuseEarly would accept any call of class.
func (c *Controller) MayRefuseEarly(class Class) bool {
	if classDescriptors[class].kind != kindUnary {
		return false
	}
	calls := &c.queue.classes[class]
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	return calls.backlog.GetCount() > 0 || c.queue.getTime() < calls.memoryRefusalEnd
}

// RefuseEarly decides on a unary HTTP/2 call before it has a goroutine, because a refusal by its handler costs about as much
// as its execution. It returns a retryDelay of 0 if the call should proceed to Admit. Otherwise the refusal is due after sendDelay.
func (c *Controller) RefuseEarly(class Class, timeout time.Duration) (retryDelay, sendDelay time.Duration) {
	_, availableBytes := c.memory.getUsage(class)
	calls := &c.queue.classes[class]
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	now := c.queue.getTime()
	if now < calls.memoryRefusalEnd && availableBytes < CallOverheadBytes {
		calls.backlog.RecordRefusal(now)
		retryDelay = calls.backlog.GetRetryDelay(now)
	} else if retryDelay = calls.backlog.CheckArrival(now, timeout); retryDelay == 0 {
		return 0, 0
	}
	interval := time.Duration(float64(time.Second) / max(refusalsPerCall*calls.startRate.GetRate(now), minRefusalRate))
	calls.nextRefusalTime = min(max(calls.nextRefusalTime, now-refusalBurstTime)+interval, now+maxRefusalDelay)
	return retryDelay.Round(flow.MinRetryDelay), min(max(calls.nextRefusalTime-now, 0), timeout/refusalDelayDivisor)
}

// recordMemoryRefusal refuses the calls of class early while it stays full, until one may evict stalled calls again.
func (q *callQueue) recordMemoryRefusal(class Class) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.classes[class].memoryRefusalEnd = q.getTime() + evictionInterval
}
