package commit

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

func TestSuccessivePartitionsLeaveOneBranchForEachCoordinator(t *testing.T) {
	e := &env.Environment{Shards: keyspace.NewInitialMap(48)}
	p := &participant{services: services{Environment: e, peers: peer.NewTable(e)}}
	env.BindShardTable(e, &p.budget.bulk.byCoordinator)
	var branches []*branch
	// leaveInDoubt prepares branches of coordinator up to the first refusal.
	leaveInDoubt := func(coordinator keyspace.ShardID, expectedCount int) {
		t.Helper()
		firstIndex := len(branches)
		for index := range expectedCount + 1 {
			b := &branch{participant: p, branchPlan: branchPlan{id: protocol.NewAttemptID(coordinator, 1, 1), budgetBytes: 1 << 20}}
			if p.budget.countBranch(b, 1); p.budget.isExceededBy(b) != (index == expectedCount) {
				t.Fatalf("branch %d of coordinator %d has the wrong verdict, expected %d accepted branches", index, coordinator, expectedCount)
			}
			if index < expectedCount {
				branches = append(branches, b)
			} else {
				p.budget.countBranch(b, -1)
			}
		}
		for _, b := range branches[firstIndex:] {
			p.budget.countDoubt(b, 1)
		}
	}
	leaveInDoubt(1, 12)
	leaveInDoubt(2, 6)
	leaveInDoubt(3, 1)
	leaveInDoubt(3, 0)
	leaveInDoubt(4, 1)
	for _, b := range branches {
		p.budget.countDoubt(b, -1)
		p.budget.countBranch(b, -1)
	}
	branches = nil
	leaveInDoubt(1, 12)
}
