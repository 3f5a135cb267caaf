package commit

import "github.com/puckett-rail/puckett/internal/core/flow"

// MaxBranchBytes limits the requests of a shard's bulk branches, and separately those of its other branches. Every
// replica keeps their prepare records in memory, and copies them several times in each checkpoint.
const MaxBranchBytes = 12 << 20

// branchBudget counts the bytes of a participant's branches. Only a new prepare is refused, before it has a lock, and
// nothing waits for the budget, so it cannot cause a deadlock.
type branchBudget struct{ smallBytes, bulkBytes int }

func (u *branchBudget) selectCounter(b *branch) *int {
	if b.budgetBytes >= flow.BulkBytes {
		return &u.bulkBytes
	}
	return &u.smallBytes
}

func (u *branchBudget) addBranch(b *branch) {
	// The request of a restored branch lacks its staged values.
	valueBytes := 0
	for index := range b.locks.Steps {
		valueBytes += len(b.locks.Steps[index].Value)
	}
	b.budgetBytes = int32(max(len(b.request), valueBytes))
	*u.selectCounter(b) += int(b.budgetBytes)
}

func (u *branchBudget) removeBranch(b *branch) { *u.selectCounter(b) -= int(b.budgetBytes) }

// isExceededBy reports whether b, which has been added, must be refused. A single branch is never refused.
func (u *branchBudget) isExceededBy(b *branch) bool {
	return *u.selectCounter(b) > max(MaxBranchBytes, int(b.budgetBytes))
}
