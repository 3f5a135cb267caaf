package lock

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/pool"
)

// A waiter for units has precedence: younger deltas of its direction stay behind it. One that awaits votes or has failed has none.
// In a burst on a scarce counter those are nearly all of the queue, so the others have lists of their own, and no delta scans the queue.

// precedence selects one of waitQueue.precedingWaiters, or none.
type precedence uint8

const (
	precedesNone precedence = iota
	precedesIncreases
	precedesDecreases
)

func getPrecedence(isDecrease bool) precedence {
	if isDecrease {
		return precedesDecreases
	}
	return precedesIncreases
}

// updatePrecedence follows each change of a request's state, verdict or deferral, while its claims have their queues.
func (r *Request) updatePrecedence() {
	hasPrecedence := r.state == stateWaiting && !r.AwaitsVotes() && !r.HasFailed()
	for index := range r.claims {
		c, next := &r.claims[index], precedesNone
		if hasPrecedence && c.needsUnits && c.mode == ModeDelta {
			next = getPrecedence(c.isDecrease)
		}
		if next != c.precedence {
			c.entry.queue.changePrecedence(c, next)
		}
	}
}

func (q *waitQueue) changePrecedence(c *claim, next precedence) {
	if c.precedence != precedesNone {
		waiters := &q.precedingWaiters[c.precedence-precedesIncreases]
		if index := findByAge(*waiters, c); index == 0 {
			pool.TakeFirst(waiters)
		} else {
			*waiters = slices.Delete(*waiters, index, index+1)
		}
	}
	if c.precedence = next; next != precedesNone {
		waiters := &q.precedingWaiters[next-precedesIncreases]
		*waiters = slices.Insert(*waiters, findByAge(*waiters, c), c)
	}
}

// findPrecedingWaiter returns the oldest request with precedence in one direction, if it is older than c.
func (c *claim) findPrecedingWaiter(isDecrease bool) *Request {
	waiters := c.entry.queue.precedingWaiters[getPrecedence(isDecrease)-precedesIncreases]
	if len(waiters) == 0 || !waiters[0].request.isOlderThan(c.request) {
		return nil
	}
	return waiters[0].request
}
