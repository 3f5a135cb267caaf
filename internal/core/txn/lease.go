package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// baseLease is how long an advisory lock lasts. It doubles with each abort after the first, up
	// to maxLeaseDoublings times, so that a slow client also finishes.
	baseLease         = 200 * time.Millisecond
	maxLeaseDoublings = 4

	// While others wait, the lock of a first attempt lasts only for the mean time that locks are held,
	// plus holdDeviationCount mean deviations. See journal/client-isolation.md.
	holdDeviationCount = 4
	minContendedLease  = lock.WoundGrace
	// holdWeight is the inverse weight of a sample in the moving averages.
	holdWeight = 16
	// minHoldSampleCount samples are required to shorten a lease.
	minHoldSampleCount = 4
)

func getLease(abortCount int) time.Duration {
	return baseLease << min(max(abortCount-1, 0), maxLeaseDoublings)
}

// leaseTracker learns how long the clients of a leader hold advisory locks. A lock that expires is
// not a sample, so abandoned locks do not lengthen leases. Slow clients do, through their reruns.
type leaseTracker struct {
	meanHold, holdDeviation time.Duration
	sampleCount             int
	// expiredTimes sums the leases that each client has let expire since it last released a lock.
	expiredTimes map[wire.Address]time.Duration
	// suspects have reached baseLease since the last takeSilentClients.
	suspects []wire.Address
}

// getContendedLease returns the time after which any waiter may revoke a lock.
func (t *leaseTracker) getContendedLease(abortCount int) time.Duration {
	if abortCount > 0 || t.sampleCount < minHoldSampleCount {
		return getLease(abortCount)
	}
	return min(max(t.meanHold+max(holdDeviationCount*t.holdDeviation, t.meanHold/2), minContendedLease), baseLease)
}

// recordRelease notes that client has ended a lock after holdTime.
func (t *leaseTracker) recordRelease(client wire.Address, holdTime time.Duration) {
	t.sampleCount = min(t.sampleCount+1, holdWeight)
	difference := holdTime - t.meanHold
	t.meanHold += difference / time.Duration(t.sampleCount)
	t.holdDeviation += (difference.Abs() - t.holdDeviation) / time.Duration(t.sampleCount)
	delete(t.expiredTimes, client)
}

// recordExpiry notes that a lock of client has expired after holdTime.
func (t *leaseTracker) recordExpiry(client wire.Address, holdTime time.Duration) {
	if t.expiredTimes[client] += holdTime; t.expiredTimes[client] >= baseLease && !slices.Contains(t.suspects, client) {
		t.suspects = append(t.suspects, client)
	}
}

// takeSilentClients returns the clients whose expired leases add up to baseLease, and restarts their sums.
func (t *leaseTracker) takeSilentClients() []wire.Address {
	clients := slices.DeleteFunc(t.suspects, func(client wire.Address) bool { return t.expiredTimes[client] < baseLease })
	for _, client := range clients {
		delete(t.expiredTimes, client)
	}
	t.suspects = nil
	return clients
}
