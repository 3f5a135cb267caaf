package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// planStep plans for a command whose cluster file has groupCount groups.
func (f *fixture) planStep(goal reshard.Goal, groupCount int) (reshard.Step, error) {
	reports := make([]*txn.ShardReport, groupCount)
	for shard := range reports {
		reports[shard] = f.getReport(keyspace.ShardID(shard))
	}
	return reshard.PlanStep(goal, reports)
}

func (f *fixture) executeSteps(steps ...reshard.Step) {
	for _, step := range steps {
		for _, command := range step.Commands {
			f.FindLeader(command.Shard).ExecuteShardCommand(command)
		}
		f.RunFor(200 * time.Millisecond)
	}
}

// planGrowthAndRemoval returns the first steps of two commands, neither of which has seen the other. Shard 1 has no slots.
func (f *fixture) planGrowthAndRemoval() (growth, removal reshard.Step) {
	f.createCounter("counter/", 0, 10)
	f.reachGoal(f.StartResharder(reshard.Goal{Slots: keyspace.NewInitialMap(2).GetShardSlots(1)}))
	f.RunFor(2 * time.Second)
	f.createGroups(3)
	growth, growthErr := f.planStep(reshard.Goal{ShardCount: 3}, 3)
	removal, removalErr := f.planStep(reshard.Goal{ShardCount: 1}, 2)
	f.requireTrue(errors.Join(growthErr, removalErr) == nil && len(growth.Commands) > 0 && len(removal.Commands) > 0, "the steps are %+v and %+v, expected commands", growth, removal)
	return growth, removal
}

func TestMembershipRefusesAGrowthAfterAConcurrentRetirement(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		growth, removal := f.planGrowthAndRemoval()
		f.executeSteps(removal, growth)
		for shard := range keyspace.ShardID(2) {
			f.requireTrue(f.getReport(shard).Map.GetEpoch() == 0, "shard %d has logged the growth beside the retired shard 1", shard)
		}
		_, err := f.planStep(reshard.Goal{ShardCount: 3}, 3)
		f.requireTrue(errors.Is(err, reshard.ErrInvalidGoal), "the growth has the error %v, expected ErrInvalidGoal", err)
		f.reachGoal(f.StartResharder(reshard.Goal{}))
		f.requireTrue(f.GetGroupCount() == 1, "%d groups remain after the cancellation, expected 1", f.GetGroupCount())
	})
}

func TestMembershipRefusesARetirementAfterAConcurrentGrowth(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 2, func(f *fixture) {
		growth, removal := f.planGrowthAndRemoval()
		f.executeSteps(growth, removal)
		f.requireTrue(f.getReport(1).Role == protocol.RoleActive, "shard 1 has the report %+v, expected RoleActive", f.getReport(1))
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 3}))
	})
}
