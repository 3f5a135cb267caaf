package commit

import (
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/kv"
)

// MaxBranchBytes limits the requests of a shard's bulk branches, and separately those of its other branches. Every
// replica keeps their prepare records in memory, and copies them several times in each checkpoint.
const MaxBranchBytes = 12 << 20

// reservedBranchBytes is available beyond MaxBranchBytes, in equal shares for all coordinators.
const reservedBranchBytes = MaxBranchBytes / 2

// maxReplacedBytes is the part of MaxBranchBytes that in-doubt branches can have without reducing what is left for others.
const maxReplacedBytes = MaxBranchBytes / 2

// branchBudget counts the bytes of a participant's branches. Only a new prepare is refused, before it has a lock, and
// nothing waits for the budget, so it cannot cause a deadlock.
type branchBudget struct{ small, bulk branchBytes }

// branchBytes counts the branches of one size class. waiting is the part of total that waits for a lock, and
// inDoubt the part that is prepared for a silent coordinator.
type branchBytes struct {
	total, waiting, inDoubt int
	// byCoordinator divides total by the coordinators' shards.
	byCoordinator []int
}

// minimalBranchBytes is the size up to which a branch has a larger share for waiting, so that larger ones cannot exclude it.
const minimalBranchBytes = 1 << 10

func (u *branchBudget) selectCounter(b *branch) *branchBytes {
	if b.budgetBytes >= flow.BulkBytes {
		return &u.bulk
	}
	return &u.small
}

func (u *branchBudget) addBranch(b *branch) {
	// The request of a restored branch lacks its staged values.
	valueBytes := 0
	for index := range b.locks.Steps {
		valueBytes += len(b.locks.Steps[index].Value)
	}
	b.budgetBytes = int32(max(len(b.request), valueBytes))
	u.selectCounter(b).addBytes(b, int(b.budgetBytes))
}

func (c *branchBytes) addBytes(b *branch, byteCount int) {
	if c.byCoordinator == nil {
		c.byCoordinator = make([]int, b.participant.Shards.ShardCount)
	}
	c.total += byteCount
	c.byCoordinator[b.id.GetShard()] += byteCount
}

func (u *branchBudget) removeBranch(b *branch) {
	u.endWait(b)
	u.setDoubt(b, false)
	u.selectCounter(b).addBytes(b, -int(b.budgetBytes))
}

func (u *branchBudget) setDoubt(b *branch, isInDoubt bool) {
	counter := u.selectCounter(b)
	if b.isCountedAsInDoubt {
		counter.inDoubt -= int(b.budgetBytes)
	}
	if b.isCountedAsInDoubt = isInDoubt; isInDoubt {
		counter.inDoubt += int(b.budgetBytes)
	}
}

// beginWait reports whether b may wait for a lock. Waiters get only a part of MaxBranchBytes, so that those of one
// row cannot exclude the branches of other rows. A single waiter is never refused.
func (u *branchBudget) beginWait(b *branch) bool {
	u.endWait(b)
	counter, limit := u.selectCounter(b), MaxBranchBytes/2
	if b.budgetBytes <= minimalBranchBytes {
		limit = MaxBranchBytes * 3 / 4
	}
	b.isCountedAsWaiting = true
	counter.waiting += int(b.budgetBytes)
	return counter.waiting <= max(limit, int(b.budgetBytes))
}

func (u *branchBudget) endWait(b *branch) {
	if b.isCountedAsWaiting {
		b.isCountedAsWaiting = false
		u.selectCounter(b).waiting -= int(b.budgetBytes)
	}
}

// isExceededBy reports whether b, which has been added, must be refused.
//
// In-doubt branches return no bytes. So one within its coordinator's share of reservedBranchBytes is never refused, nor is the
// only one that is not in doubt. A coordinator cannot repeat that exception, which bounds the total over any number of partitions.
func (u *branchBudget) isExceededBy(b *branch) bool {
	counter := u.selectCounter(b)
	coordinatorBytes, limit := counter.byCoordinator[b.id.GetShard()], MaxBranchBytes
	if b.participant.peers.GetRefusal(b.id.GetShard()) == kv.RefusalNone {
		limit += min(counter.inDoubt, maxReplacedBytes)
	}
	isOnlyBranch := max(counter.total-counter.inDoubt, coordinatorBytes) == int(b.budgetBytes)
	return counter.total > limit && !isOnlyBranch && coordinatorBytes > reservedBranchBytes/len(counter.byCoordinator)
}
