package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// MaxBranchBytes limits the cost, without the rows, of a shard's bulk branches, and separately those of its other branches. Every
// replica keeps their prepare records in memory, and copies them several times in each checkpoint.
const MaxBranchBytes = 12 << 20

// reservedBranchBytes is available beyond MaxBranchBytes, in equal shares for all coordinators.
const reservedBranchBytes = MaxBranchBytes / 2

// maxReplacedBytes is the part of MaxBranchBytes that in-doubt branches can have without reducing what is left for others.
const maxReplacedBytes = MaxBranchBytes / 2

// branchBudget counts the bytes of a participant's branches and groups. Only a new prepare is refused, before it has a lock, and
// nothing waits for the budget, so it cannot cause a deadlock.
type branchBudget struct{ small, bulk branchBytes }

// branchTotals sums branchPlan.budgetBytes. waiting is the part of total in branchWaiting, and inDoubt the part that is
// prepared for a silent coordinator.
type branchTotals struct{ total, waiting, inDoubt int }

// branchBytes counts the branches of one size class.
type branchBytes struct {
	branchTotals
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

// countBranch adds b to the total with a sign of 1, and removes it with -1.
func (u *branchBudget) countBranch(b *branch, sign int) {
	u.selectCounter(b).countBytes(b.id.GetShard(), sign*int(b.budgetBytes))
}

func (counter *branchBytes) countBytes(coordinator keyspace.ShardID, byteCount int) {
	counter.total += byteCount
	counter.byCoordinator[coordinator] += byteCount
}

// allowsMember reports whether a prepare of byteCount fits without an exception of isExceededBy, which only a branch can use.
func (u *branchBudget) allowsMember(byteCount int) bool {
	return u.small.total+byteCount <= MaxBranchBytes || mutation.IsActive("member-exceeds-the-budget")
}

func (u *branchBudget) countWaiter(b *branch, sign int) {
	u.selectCounter(b).waiting += sign * int(b.budgetBytes)
}

func (u *branchBudget) countDoubt(b *branch, sign int) {
	u.selectCounter(b).inDoubt += sign * int(b.budgetBytes)
}

// allowsWait reports whether b may enter branchWaiting. Waiters get only a part of MaxBranchBytes, so that those of one
// row cannot exclude the branches of other rows. A single waiter is never refused.
func (u *branchBudget) allowsWait(b *branch) bool {
	waitingBytes, limit := u.selectCounter(b).waiting, MaxBranchBytes/2
	if b.budgetBytes <= minimalBranchBytes {
		limit = MaxBranchBytes * 3 / 4
	}
	return waitingBytes == 0 || waitingBytes+int(b.budgetBytes) <= limit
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
