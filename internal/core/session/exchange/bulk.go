package exchange

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Leaders delay bulk commits behind small ones. So that small ones do not wait behind them here, bulk
// commits have their own list in the send queue, their own maxInFlightBytes, and half of Config.MaxQueuedBytes.
//
// A bulk commit that waits for a lock at its leader leaves that limit, so that those on other keys pass it. Each
// blocking key has its own limit instead, which keeps its waiters from filling the leader's queue.

// blockedRetryInterval is the time after which a commit that has reached the limit of a blocking key tries again.
const blockedRetryInterval = 20 * time.Millisecond

func (e *exchange) isBulk() bool { return e.hasBulkCost }

func hasBulkCost(request *wire.Request, byteCount int) bool {
	if body, isDecoded := request.Body.(*wire.CommitRequest); isDecoded {
		byteCount += cost.MeasureOperations(body.Operations)
	}
	return byteCount >= flow.BulkBytes && request.GetMethod() == wire.MethodCommit
}

// getInFlightList returns the list that holds e while it is in flight.
func (r *route) getInFlightList(e *exchange) *exchangeList {
	switch {
	case e.isBulkWaiter:
		return &r.bulkWaiters
	case e.isBulk():
		return &r.bulkInFlight
	default:
		return &r.inFlight
	}
}

// beginBulkWait notes that the leader has received e, which waits for the key with blockingKeyHash.
func (r *route) beginBulkWait(e *exchange, blockingKeyHash uint64) {
	r.removeInFlight(e)
	e.isBulkWaiter, e.blockingKeyHash = true, blockingKeyHash
	r.bulkWaiters.pushExchange(e)
	r.waitingBytes[blockingKeyHash] += int(e.size)
}

func (r *route) removeInFlight(e *exchange) {
	r.getInFlightList(e).removeExchange(e)
	if !e.isBulkWaiter {
		return
	}
	e.isBulkWaiter = false
	if r.waitingBytes[e.blockingKeyHash] -= int(e.size); r.waitingBytes[e.blockingKeyHash] == 0 {
		delete(r.waitingBytes, e.blockingKeyHash)
	}
}

// needsBlockedKey reports whether the queued e has a key whose waiters have reached maxInFlightBytes.
func (r *Router) needsBlockedKey(route *route, e *exchange) bool {
	if e.blockingKeyHash != 0 && route.waitingBytes[e.blockingKeyHash] >= maxInFlightBytes {
		return true
	}
	if route.bulkWaiters.byteCount < maxInFlightBytes || r.request.Decode(e.payload) != nil {
		return false
	}
	for _, operation := range r.request.Body.(*wire.CommitRequest).Operations {
		for key := range operation.ListKeys() {
			if keyHash := xxhash.Sum64String(key); route.waitingBytes[keyHash] >= maxInFlightBytes {
				e.blockingKeyHash = keyHash
				return true
			}
		}
	}
	return false
}

// sendQueuedBulk is sendQueued for bulk commits.
func (r *Router) sendQueuedBulk(route *route) {
	for route.bulk.first != nil && route.isServing && route.bulkInFlight.byteCount < maxInFlightBytes {
		now, e := r.config.Clock(), route.bulk.first
		switch {
		case !e.isUnknown() && e.Deadline-now < e.timeout/3:
			r.failExchange(e, kv.RefusalOverloaded)
		case r.needsBlockedKey(route, e):
			r.detachExchange(e)
			r.exchanges.setDueTime(e, now+blockedRetryInterval)
		default:
			route.dequeueExchange(now, e, true)
			r.resendExchange(route, e)
		}
	}
}
