package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
)

func (f *fixture) listShardReports() (reports []*txn.ShardReport) {
	for shard := range keyspace.ShardID(f.GetGroupCount()) {
		reports = append(reports, f.getReport(shard))
	}
	return reports
}

func (f *fixture) executeShardCommands(commands []txn.ShardCommand) {
	for _, command := range commands {
		f.FindLeader(command.Shard).ExecuteShardCommand(command)
	}
	f.RunFor(time.Second)
}

// completeEpoch requires that all shardCount members have epoch 1 once reshard.PlanEpochCompletion has no command, and that a snapshot opens.
func (f *fixture) completeEpoch(shardCount int) {
	for range 2 {
		f.executeShardCommands(reshard.PlanEpochCompletion(f.listShardReports()))
	}
	reports := f.listShardReports()
	for shard, report := range reports[:shardCount] {
		f.requireTrue(report.Map.GetEpoch() == 1, "shard %d has epoch %d, expected 1", shard, report.Map.GetEpoch())
	}
	commands := reshard.PlanEpochCompletion(reports)
	f.requireTrue(len(commands) == 0, "the complete epoch has the commands %+v, expected none", commands)
	f.closeSnapshot(f.openSnapshot())
}

// The resharder stops once one shard has logged the new shard count.
func TestEpochCompletionFinishesAGrowth(t *testing.T) {
	runSeeds(t, newHandoverConfig(2), 3, func(f *fixture) {
		f.closeSnapshot(f.openSnapshot())
		f.createGroups(4)
		commands := reshard.PlanEpochCompletion(f.listShardReports())
		f.requireTrue(len(commands) == 0, "the groups that no log has admitted have the commands %+v, expected none", commands)
		resharder := f.StartResharder(reshard.Goal{})
		f.waitUntil("shard 1 has the new epoch", func() bool { return f.getReport(1).Map.GetEpoch() == 1 })
		resharder.Stop()
		f.completeEpoch(4)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 4}))
		f.closeSnapshot(f.openSnapshot())
	})
}

func TestEpochCompletionFinishesAShrink(t *testing.T) {
	runSeeds(t, newHandoverConfig(3), 3, func(f *fixture) {
		f.createCounter("counter/", 2, 1)
		for stepCount := 0; f.getReport(1).Map.GetEpoch() == 0; stepCount++ {
			step, err := reshard.PlanStep(reshard.Goal{ShardCount: 2}, f.listShardReports())
			f.requireTrue(err == nil && stepCount < 100, "step %d has the status %q and the error %v", stepCount, step.Status, err)
			if len(step.Commands) == 2 && step.Commands[0].Action == migration.ActionSetMembers {
				step.Commands = step.Commands[1:]
			}
			f.executeShardCommands(step.Commands)
		}
		f.requireTrue(f.getReport(0).Map.GetEpoch() == 0, "shard 0 has the new epoch, expected that its command was lost")
		commands := reshard.PlanEpochCompletion(f.listShardReports()[:2])
		f.requireTrue(len(commands) == 0, "without the report of the removed group the commands are %+v, expected none", commands)
		f.completeEpoch(2)
		f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: 2}))
	})
}

// Three empty machines create a joining group again, with its first report. The shard has no slots, but has had some.
func TestEpochCompletionRefusesAGroupAfterAMigration(t *testing.T) {
	runSeeds(t, newHandoverConfig(1), 1, func(f *fixture) {
		counter := f.createCounter("counter/", 0, 1)
		f.createGroups(2)
		joining := f.getReport(1)
		f.reachGoal(f.StartResharder(reshard.Goal{}))
		f.handOverKeys(1, counter)
		f.handOverKeys(0, counter)
		commands := reshard.PlanEpochCompletion([]*txn.ShardReport{f.getReport(0), joining})
		f.requireTrue(len(commands) == 0, "the commands are %+v, expected none", commands)
	})
}
