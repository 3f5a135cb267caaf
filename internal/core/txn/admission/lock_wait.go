package admission

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// The keys of lock waiters are tracked only from 1/trackingDivisor of their limit, so that short queues cost no hashing.
const trackingDivisor = 2

// lockWaitTracker counts waiting transactions by the hash of the key that blocked them first. If that is
// unknown, all keys of a waiter count.
type lockWaitTracker map[uint64]int32

func (w lockWaitTracker) addTicket(ticket *Ticket, blockingKey string) {
	keys := slices.Values([]string{blockingKey})
	if blockingKey == "" {
		keys = ticket.candidate.ListKeys()
	}
	for key := range keys {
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

// markSharedKey reports whether t needs a key that blocks a waiter, and records its hash in the ticket.
func (w lockWaitTracker) markSharedKey(t Candidate) (isShared bool) {
	for key := range t.ListKeys() {
		if hash := xxhash.Sum64String(key); w[hash] > 0 {
			t.GetTicket().blockingHash = hash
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
	if (a.reachesLockWaitLimit(1) || len(a.contended.waiting) > 0) && a.lockWaits.markSharedKey(t) {
		a.queueTransaction(t, &a.contended)
	} else {
		a.passPeerLimits(t)
	}
}

// beginBulkWait lets bulk transactions on other keys start as if the one of ticket had ended.
func (a *Controller) beginBulkWait(ticket *Ticket, blockingKey string) {
	if !ticket.isBulkWaiter {
		ticket.isBulkWaiter, a.bulkWaitBytes = true, a.bulkWaitBytes+int(ticket.bulkBytes)
		a.bulkWaitCost += int(ticket.payloadBytes)
		a.bulkWaits.addTicket(ticket, blockingKey)
		var keyHash uint64
		if blockingKey != "" {
			keyHash = xxhash.Sum64String(blockingKey)
		}
		a.reportBulkWait(ticket.candidate, keyHash)
	}
}

// reportBulkWait lets the client of t send bulk commits on other keys in its place.
func (a *Controller) reportBulkWait(t Candidate, blockingKeyHash uint64) {
	a.SendResponse(t.GetReplyAddress(), &wire.Response{Code: wire.CodeLoading, BlockingKeyHash: blockingKeyHash})
}

func (a *Controller) endLockWait(ticket *Ticket) {
	if ticket.isBulkWaiter {
		ticket.isBulkWaiter, a.bulkWaitBytes = false, a.bulkWaitBytes-int(ticket.bulkBytes)
		a.bulkWaitCost -= int(ticket.payloadBytes)
		a.bulkWaits.removeTicket(ticket)
		a.mayHaveUnblockedBulk = true
	} else {
		a.lockWaits.removeTicket(ticket)
	}
}

// passBulkWaiters starts t, for which there is capacity without the waiters. If it needs the key that blocks one of them, they count too.
func (a *Controller) passBulkWaiters(t Candidate) {
	if len(a.bulkWaits) > 0 && a.bulkWaits.markSharedKey(t) {
		a.reportBulkWait(t, t.GetTicket().blockingHash)
		a.startOrQueue(t, &a.contendedBulk, a.hasBulkCapacity(false))
	} else {
		a.StartTransaction(t)
	}
}

// promoteUnblockedBulk moves the oldest transaction of contendedBulk that passBulkWaiters would now start to the
// head of that queue. It returns false if there is none.
func (a *Controller) promoteUnblockedBulk() bool {
	if !a.mayHaveUnblockedBulk || !a.hasBulkCapacity(true) {
		return false
	}
	waiting := a.contendedBulk.waiting
	for index, t := range waiting {
		if ticket := t.GetTicket(); a.bulkWaits[ticket.blockingHash] == 0 && !a.isExpired(ticket) && !a.bulkWaits.markSharedKey(t) {
			copy(waiting[1:], waiting[:index])
			waiting[0] = t
			return true
		}
	}
	a.mayHaveUnblockedBulk = false
	return false
}
