package commit

import "github.com/puckett-rail/puckett/internal/core/flow"

// MaxBranchBytes limits the requests of a shard's bulk branches, and separately those of its other branches. Every
// replica keeps their prepare records in memory, and copies them several times in each checkpoint.
const MaxBranchBytes = 12 << 20

// reservedBranchBytes is available beyond MaxBranchBytes, in equal shares for all coordinators.
const reservedBranchBytes = MaxBranchBytes / 2

// branchBudget counts the bytes of a participant's branches. Only a new prepare is refused, before it has a lock, and
// nothing waits for the budget, so it cannot cause a deadlock.
type branchBudget struct{ small, bulk branchBytes }

// branchBytes counts the branches of one size class. waiting is the part of total that waits for a lock.
type branchBytes struct {
	total, waiting int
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
	u.selectCounter(b).addBytes(b, -int(b.budgetBytes))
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

// isExceededBy reports whether b, which has been added, must be refused. A single branch is never refused. Nor is
// one within its coordinator's share of reservedBranchBytes, because the in-doubt branches of others can fill the budget.
func (u *branchBudget) isExceededBy(b *branch) bool {
	counter := u.selectCounter(b)
	return counter.total > max(MaxBranchBytes, int(b.budgetBytes)) && counter.byCoordinator[b.id.GetShard()] > reservedBranchBytes/len(counter.byCoordinator)
}
