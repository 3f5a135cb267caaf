package read

import (
	"maps"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// BaseLease is how long an advisory lock lasts. It doubles with each abort after the first, up
	// to maxLeaseDoublings times, so that a slow client also finishes.
	BaseLease         = 200 * time.Millisecond
	maxLeaseDoublings = 4

	// While others wait, the lock of a first attempt lasts only for the mean time that locks are held,
	// plus leaseDeviationCount mean deviations. See journal/client-isolation.md.
	leaseDeviationCount = 4
	minContendedLease   = lock.WoundGrace
	// Lock times have a long tail, so that lease is lenientLeaseFactor times longer, except during
	// the strictPeriod that follows the expiry of such a lock.
	lenientLeaseFactor = 8
	strictPeriod       = 10 * time.Second
	// minSilence exceeds the interval at which a client probes a leader that has not answered it.
	minSilence = 150 * time.Millisecond
	// lockTimeWeight is the inverse weight of a sample in the moving averages.
	lockTimeWeight = 16
	// minLockTimeSampleCount samples are required to shorten a lease.
	minLockTimeSampleCount = 4
)

func getLease(abortCount int) time.Duration {
	return BaseLease << min(max(abortCount-1, 0), maxLeaseDoublings)
}

// lockTimeEstimate learns how long clients hold advisory locks. A lock that expires is not a sample, so
// abandoned locks do not lengthen leases. Slow clients do, through their reruns.
type lockTimeEstimate struct {
	mean, deviation time.Duration
	sampleCount     int
	strictEnd       time.Duration
}

func (e *lockTimeEstimate) addSample(lockTime time.Duration) {
	e.sampleCount = min(e.sampleCount+1, lockTimeWeight)
	difference := lockTime - e.mean
	e.mean += difference / time.Duration(e.sampleCount)
	e.deviation += (difference.Abs() - e.deviation) / time.Duration(e.sampleCount)
}

// getContendedLease returns the time after which any waiter may revoke a lock.
func (e *lockTimeEstimate) getContendedLease(now time.Duration, abortCount int) time.Duration {
	if abortCount > 0 || e.sampleCount < minLockTimeSampleCount {
		return getLease(abortCount)
	}
	lease := max(e.mean+max(leaseDeviationCount*e.deviation, e.mean/2), minContendedLease)
	if now >= e.strictEnd {
		lease *= lenientLeaseFactor
	}
	return min(lease, BaseLease)
}

// recordExpiry does not extend a strict period, whose own expiries could otherwise sustain it.
func (e *lockTimeEstimate) recordExpiry(now time.Duration) {
	if now >= e.strictEnd {
		e.strictEnd = now + strictPeriod
	}
}

// leaseTracker is what a leader knows of its clients' use of advisory locks.
type leaseTracker struct {
	// A fetch from several shards holds its locks longer, because it also waits for the other shards.
	singleShard, multiShard lockTimeEstimate
	// expiredTimes sums the leases that each client has let expire since it last released a lock.
	expiredTimes map[wire.Address]time.Duration
	// requestTimes has the time of each client's last request, for at least minSilence.
	requestTimes map[wire.Address]time.Duration
	// suspects have reached BaseLease since the last takeSilentClients.
	suspects []wire.Address
	// overdueAttempts have let a lease expire while another request waited. The value is when the attempt is forgotten.
	overdueAttempts map[attemptKey]time.Duration
}

// attemptKey identifies one attempt of a read-then-write transaction or read.
type attemptKey struct {
	owner      lock.Owner
	abortCount int
}

func (t *leaseTracker) isOverdue(attempt attemptKey, now time.Duration) bool {
	return now < t.overdueAttempts[attempt]
}

// markOverdue makes isOverdue true for one lease from now.
func (t *leaseTracker) markOverdue(attempt attemptKey, now time.Duration) {
	t.overdueAttempts[attempt] = now + getLease(attempt.abortCount)
}

func (t *leaseTracker) forgetIdleAttempts(now time.Duration) {
	maps.DeleteFunc(t.overdueAttempts, func(_ attemptKey, endTime time.Duration) bool { return now >= endTime })
}

func (t *leaseTracker) getEstimate(isMultiShard bool) *lockTimeEstimate {
	if isMultiShard {
		return &t.multiShard
	}
	return &t.singleShard
}

// forgetClient notes that client has released a lock or disconnected.
func (t *leaseTracker) forgetClient(client wire.Address) { delete(t.expiredTimes, client) }

// recordExpiry notes that a lock of client has expired after lockTime.
func (t *leaseTracker) recordExpiry(client wire.Address, lockTime time.Duration) {
	if t.expiredTimes[client] += lockTime; t.expiredTimes[client] >= BaseLease && !slices.Contains(t.suspects, client) {
		t.suspects = append(t.suspects, client)
	}
}

// takeSilentClients returns the clients whose expired leases add up to BaseLease and that have sent nothing for minSilence,
// and restarts their sums. The leases of a live client expire too, while its transactions wait at other shards.
func (t *leaseTracker) takeSilentClients(now time.Duration) []wire.Address {
	maps.DeleteFunc(t.requestTimes, func(_ wire.Address, requestTime time.Duration) bool { return now-requestTime >= minSilence })
	clients := slices.DeleteFunc(t.suspects, func(client wire.Address) bool {
		_, isLive := t.requestTimes[client]
		return isLive || t.expiredTimes[client] < BaseLease
	})
	for _, client := range clients {
		delete(t.expiredTimes, client)
	}
	t.suspects = nil
	return clients
}
