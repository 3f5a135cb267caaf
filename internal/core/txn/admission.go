package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Limits of one leader. Past them a request is refused as overloaded before it prepares anything.
const (
	// maxActiveCount and maxActiveBytes limit the undecided transactions. They keep the work in
	// progress small enough to finish in a fraction of a second at capacity.
	maxActiveCount = 1024
	maxActiveBytes = 8 << 20
	// priorityHeadroom multiplies those limits for transactions that skip the queue.
	priorityHeadroom = 4
	maxQueuedCount   = 1 << 18
	maxQueuedBytes   = 64 << 20
	// maxSealedCount pauses admission while the log is this many full batches behind.
	maxSealedCount = 4
	// maxHeldAnswerBytes limits the answers that wait for one batch.
	maxHeldAnswerBytes = 32 << 20
	// maxWaiterCount limits the requests in lock queues, and the fetches with advisory locks.
	maxWaiterCount = 1 << 16
)

// admissionQueue holds the transactions that have not started, in arrival order.
type admissionQueue struct {
	waiting                  []*transaction
	queuedBytes, activeBytes int
}

func (c *coordinator) hasCapacity(headroom int) bool {
	return c.transactions.Len() < headroom*maxActiveCount && c.admission.activeBytes < headroom*maxActiveBytes &&
		len(c.log.sealed) < headroom*maxSealedCount
}

func (c *coordinator) submitTransaction(request *clientRequest) {
	queue := &c.admission
	// A transaction with reads may hold advisory locks, and a resolution ends an earlier request.
	// Both are work in progress.
	isInProgress := len(request.Reads) > 0 || request.Method == wire.MethodResolve
	switch {
	case len(queue.waiting) == 0 && c.hasCapacity(1) || isInProgress && c.hasCapacity(priorityHeadroom):
		c.newTransaction(request).startExecution()
	case len(queue.waiting) >= maxQueuedCount || queue.queuedBytes >= maxQueuedBytes || c.getQueueDelay() > request.Timeout/3:
		c.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
	default:
		t := c.newTransaction(request)
		queue.waiting = append(queue.waiting, t)
		queue.queuedBytes += len(t.payload)
	}
}

// getQueueDelay returns the age of the oldest queued transaction. A burst finds it low and is
// queued whole, while sustained overload raises it until arrivals are refused.
func (c *coordinator) getQueueDelay() time.Duration {
	if len(c.admission.waiting) == 0 {
		return 0
	}
	return c.now - c.admission.waiting[0].arrivalTime
}

func (c *coordinator) admitTransactions() {
	queue := &c.admission
	for len(queue.waiting) > 0 {
		t := queue.waiting[0]
		isExpired := c.now > t.getLatestStart()
		if !isExpired && !c.hasCapacity(1) {
			return
		}
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		queue.queuedBytes -= len(t.payload)
		if isExpired {
			c.sendRefusal(t.replyTo, kv.RefusalOverloaded, 0)
			t.returnToPool()
		} else {
			t.startExecution()
			c.locks.Dispatch()
		}
	}
}
