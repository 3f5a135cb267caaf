package admission

import "github.com/cespare/xxhash/v2"

// The keys of lock waiters are tracked only from 1/trackingDivisor of their limit, so that short queues cost no hashing.
const trackingDivisor = 2

// lockWaitTracker counts the operations of ClassLockWait transactions by key hash. A vote does not
// name the key that blocks it, so all keys of a waiter count.
type lockWaitTracker map[uint64]int32

func (w lockWaitTracker) addTicket(ticket *Ticket) {
	for key := range ticket.candidate.ListKeys() {
		hash := xxhash.Sum64String(key)
		ticket.keyHashes = append(ticket.keyHashes, hash)
		w[hash]++
	}
}

func (w lockWaitTracker) removeTicket(ticket *Ticket) {
	for _, hash := range ticket.keyHashes {
		if w[hash]--; w[hash] == 0 {
			delete(w, hash)
		}
	}
	ticket.keyHashes = nil
}

func (w lockWaitTracker) sharesKey(t Candidate) bool {
	for key := range t.ListKeys() {
		if w[xxhash.Sum64String(key)] > 0 {
			return true
		}
	}
	return false
}

// reachesLockWaitLimit reports whether the lock waiters have 1/divisor of maxLockWaitCount or maxLockWaitBytes.
func (a *Controller) reachesLockWaitLimit(divisor int) bool {
	return a.classCounts[ClassLockWait]*divisor >= maxLockWaitCount || a.classBytes[ClassLockWait]*divisor >= maxLockWaitBytes
}

// passLockWaitLimit queues t if the lock waiters are at their limit and it shares a key with one. Transactions on other keys pass it.
func (a *Controller) passLockWaitLimit(t Candidate) {
	if (a.reachesLockWaitLimit(1) || len(a.contended.waiting) > 0) && a.lockWaits.sharesKey(t) {
		a.queueTransaction(t, &a.contended)
	} else {
		a.passPeerLimits(t)
	}
}
