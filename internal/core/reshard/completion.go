package reshard

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// PlanEpochCompletion returns the commands of PlanStep that give a logged epoch to the members that lack it. It needs no goal, and
// begins no change, migration or deletion, so a node may send them without an operator. reports is the argument of PlanStep.
func PlanEpochCompletion(reports []*txn.ShardReport) []txn.ShardCommand {
	p := &planner{}
	if err := p.readReports(reports); err != nil || p.obstacle != "" || p.Map.GetShardCount() > len(reports) {
		return nil
	}
	lagging := slices.DeleteFunc(slices.Clone(reports[:p.Map.GetShardCount()]), func(report *txn.ShardReport) bool {
		return report.Map.GetEpoch() == p.Map.GetEpoch()
	})
	if len(lagging) == 0 || slices.ContainsFunc(lagging, p.needsOperator) || p.planMembershipChange() != nil {
		return nil
	}
	return p.Commands
}

// needsOperator reports whether p.reports cannot prove that the epoch of p.Map is safe for the member with report.
func (p *planner) needsOperator(report *txn.ShardReport) bool {
	if report.Role != protocol.RoleJoining {
		// The member inherits the clocks and feeds of each removed group.
		formerCount := report.Map.GetShardCount()
		return formerCount > len(p.reports) || slices.ContainsFunc(p.reports[min(formerCount, p.Map.GetShardCount()):formerCount], func(removed *txn.ShardReport) bool {
			return removed.Role != protocol.RoleRetired
		})
	}
	// After a migration, the group may be the empty replacement of one that has had slots and feed entries.
	admitted, err := report.Map.WithShardCount(p.Map.GetShardCount())
	return (err != nil || !admitted.IsEqualTo(p.Map)) && !mutation.IsActive("completion-activates-a-recreated-group")
}
