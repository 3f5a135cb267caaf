package lock

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/pool"
)

// maxScannedHolderCount is the number of advisory holders above which an entry indexes them by owner.
const maxScannedHolderCount = 16

// advisoryCounts has the number of advisory locks in each mode.
type advisoryCounts struct{ sharedCount, exclusiveCount int32 }

func (a *advisoryCounts) countLock(mode Mode, change int32) {
	if mode == ModeShared {
		a.sharedCount += change
	} else {
		a.exclusiveCount += change
	}
}

// advisoryLocks is the set of an entry's advisory locks. Tens of thousands of reads can share one key, so
// adding, finding and removing a holder take constant time.
type advisoryLocks struct {
	// advisoryHolders is unordered.
	advisoryHolders []*claim
	totalCounts     advisoryCounts
	// ownerCounts is nil until there are more than maxScannedHolderCount holders, and again once there are none.
	ownerCounts map[Owner]advisoryCounts
}

func (a *advisoryLocks) addAdvisoryHolder(c *claim) {
	c.holderIndex = int32(len(a.advisoryHolders))
	a.advisoryHolders = append(a.advisoryHolders, c)
	a.totalCounts.countLock(c.mode, 1)
	switch {
	case a.ownerCounts != nil:
		a.updateOwnerCounts(c, 1)
	case len(a.advisoryHolders) > maxScannedHolderCount:
		a.ownerCounts = map[Owner]advisoryCounts{}
		for _, holder := range a.advisoryHolders {
			a.updateOwnerCounts(holder, 1)
		}
	}
}

func (a *advisoryLocks) removeAdvisoryHolder(c *claim) {
	last := a.advisoryHolders[len(a.advisoryHolders)-1]
	a.advisoryHolders[c.holderIndex], last.holderIndex = last, c.holderIndex
	pool.TakeLast(&a.advisoryHolders)
	a.totalCounts.countLock(c.mode, -1)
	if len(a.advisoryHolders) == 0 {
		a.ownerCounts = nil
	} else if a.ownerCounts != nil {
		a.updateOwnerCounts(c, -1)
	}
}

func (a *advisoryLocks) updateOwnerCounts(c *claim, change int32) {
	owner := c.request.Owner
	counts := a.ownerCounts[owner]
	if counts.countLock(c.mode, change); counts == (advisoryCounts{}) {
		delete(a.ownerCounts, owner)
	} else {
		a.ownerCounts[owner] = counts
	}
}

func (a *advisoryLocks) countOwnedLocks(owner Owner) (counts advisoryCounts) {
	if a.ownerCounts != nil {
		return a.ownerCounts[owner]
	}
	for _, holder := range a.advisoryHolders {
		if holder.request.Owner == owner {
			counts.countLock(holder.mode, 1)
		}
	}
	return counts
}

// hasAdvisoryConflict reports whether another owner has an advisory lock that is incompatible with c.
func (a *advisoryLocks) hasAdvisoryConflict(c *claim) bool {
	if len(a.advisoryHolders) == 0 {
		return false
	}
	owned := a.countOwnedLocks(c.request.Owner)
	return a.totalCounts.exclusiveCount > owned.exclusiveCount || c.mode != ModeShared && a.totalCounts.sharedCount > owned.sharedCount
}

// BlocksWaiters reports whether the owner of the built request has an advisory lock on one of its keys that has a queue.
func (r *Request) BlocksWaiters() bool {
	for index := range r.claims {
		if c := &r.claims[index]; c.entry.queue != nil && c.hasAdvisoryLock() {
			return true
		}
	}
	return false
}

// hasAdvisoryHolder searches backward, because a request that has just been granted is the last holder.
func (a *advisoryLocks) hasAdvisoryHolder(r *Request) bool {
	if a.countOwnedLocks(r.Owner) == (advisoryCounts{}) {
		return false
	}
	for _, holder := range slices.Backward(a.advisoryHolders) {
		if holder.request == r {
			return true
		}
	}
	return false
}
