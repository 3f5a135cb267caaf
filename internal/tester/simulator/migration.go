package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// reshardInterval is the period of a Resharder's steps.
	reshardInterval = 10 * time.Millisecond
	// goalTimeout outlasts the backups and snapshots of dead clients, which delay the removal of a shard.
	goalTimeout = max(cut.OpenCutTimeout, kv.SnapshotIdleTimeout) + 2*recoveryTimeout
	// maxDrawnShardCount bounds the goals of a random run.
	maxDrawnShardCount = 5
)

// Resharder executes reshard.PlanStep periodically, as the controller of a cluster does.
type Resharder struct {
	// Goal may change at any time. LastStep and Err are the result of its last plan.
	Goal     reshard.Goal
	LastStep reshard.Step
	Err      error

	scenario *Scenario
	// random, unless it is nil, loses reports and delays commands.
	random    *rand.Rand
	isStopped bool
}

// StartResharder returns a Resharder that works towards goal until Stop.
func (s *Scenario) StartResharder(goal reshard.Goal) *Resharder {
	r := &Resharder{Goal: goal, scenario: s}
	r.repeatSteps()
	return r
}

// Stop ends the steps, like a crash of the controller.
func (r *Resharder) Stop() { r.isStopped = true }

// AwaitGoal runs until Goal is reached or refused, and stops r. It is a violation if that takes too long.
func (r *Resharder) AwaitGoal() {
	r.LastStep, r.Err = reshard.Step{}, nil
	if s := r.scenario; !s.RunUntil(goalTimeout, func() bool { return r.LastStep.IsDone || r.Err != nil }) {
		s.Fail(fmt.Errorf("liveness: the goal %+v is not reached: %s", r.Goal, r.LastStep.Status))
	}
	r.Stop()
}

func (r *Resharder) repeatSteps() {
	if r.isStopped {
		return
	}
	s, reports := r.scenario, make([]*txn.ShardReport, r.scenario.GetGroupCount())
	for shard := range reports {
		// Of two leaders, either may answer.
		for _, node := range s.GetGroup(keyspace.ShardID(shard)) {
			if report := node.GetShardReport(); report != nil && (reports[shard] == nil || r.drawFault(2)) {
				reports[shard] = report
			}
		}
		if r.drawFault(50) {
			reports[shard] = nil
		}
	}
	if r.LastStep, r.Err = reshard.PlanStep(r.Goal, reports); r.Err != nil && !errors.Is(r.Err, reshard.ErrInvalidGoal) {
		s.Fail(fmt.Errorf("plan the goal %+v: %w", r.Goal, r.Err))
	}
	if stored, _, err := s.StoredSlotMap.MergeWith(r.LastStep.Map); err == nil && stored.GetEpoch() > s.StoredSlotMap.GetEpoch() {
		s.StoredSlotMap = stored
	}
	for _, command := range r.LastStep.Commands {
		r.sendCommand(command)
	}
	s.AddGroups(r.LastStep.NewGroupCount, r.LastStep.NewGroupState)
	s.DeleteGroups(r.LastStep.ObsoleteGroupCount)
	s.ScheduleAction(reshardInterval, r.repeatSteps)
}

// drawFault is true once in period calls, if r has faults.
func (r *Resharder) drawFault(period int) bool { return r.random != nil && r.random.IntN(period) == 0 }

func (r *Resharder) sendCommand(command txn.ShardCommand) {
	var delay time.Duration
	if r.drawFault(4) {
		delay = time.Duration(r.random.Int64N(int64(2*time.Second) >> r.random.IntN(8)))
	}
	r.scenario.ScheduleAction(delay, func() {
		for _, node := range r.scenario.GetGroup(command.Shard) {
			if !r.isStopped && node.IsRunning() {
				node.ExecuteShardCommand(command)
			}
		}
	})
}

// scheduleMigrations draws one goal after another until the result is called, in a healed cluster. That requires the last goal to be reached.
func (r *run) scheduleMigrations() (finishMigrations func()) {
	return r.scheduleGoals(r.getMinShardCount())
}

// scheduleGoals is scheduleMigrations with at least minShardCount shards.
func (r *run) scheduleGoals(minShardCount int) (finishMigrations func()) {
	if !r.config.HasMigrations {
		return func() {}
	}
	// The source is separate from that of the run, whose other draws it must not affect.
	random := rand.New(rand.NewPCG(r.config.Cluster.Seed, 4))
	resharder, changesShardCount := r.StartResharder(reshard.Goal{}), random.IntN(2) == 0 || r.GetGroupCount() == 1
	resharder.random, r.isResharding = random, true
	var changeGoal func()
	changeGoal = func() {
		if r.isHealing {
			return
		}
		// Most goals last until they are reached.
		if resharder.LastStep.IsDone || resharder.Err != nil || random.IntN(40) == 0 {
			resharder.Goal, resharder.LastStep = r.drawGoal(random, changesShardCount, minShardCount), reshard.Step{}
			r.Logf("the goal is %+v", resharder.Goal)
		}
		r.ScheduleAction(simcluster.DrawOne(random, reshardInterval, reshardInterval, 10*reshardInterval), changeGoal)
	}
	changeGoal()
	return func() {
		if resharder.random = nil; slices.ContainsFunc(r.GetNodes(), supportsMigrations) {
			resharder.AwaitGoal()
			// A refused goal can leave a change of the shard count unfinished.
			r.StartResharder(reshard.Goal{}).AwaitGoal()
			r.AwaitReadiness()
		}
		resharder.Stop()
		r.isResharding = false
	}
}

func supportsMigrations(node *simcluster.Node) bool {
	return node.GetShardFormat().Supports(format.FeatureMigrations)
}

// getMinShardCount returns the lowest count that the run can have, which bounds the partitions of its feeds.
func (r *run) getMinShardCount() int {
	if !r.config.HasMigrations {
		return r.shards.GetShardCount()
	}
	return min(1+int(simcluster.GetFeatureSeed(r.config.Cluster.Seed, "minimum shard count")%11/4), r.shards.GetShardCount())
}

// drawGoal selects a large share of all slots, so that it has some of the few keys of a run.
func (r *run) drawGoal(random *rand.Rand, changesShardCount bool, minShardCount int) reshard.Goal {
	switch kind := random.IntN(10); {
	case kind == 0:
		return reshard.Goal{}
	case kind < 6 && changesShardCount:
		return reshard.Goal{ShardCount: max(1+random.IntN(maxDrawnShardCount), minShardCount), MaxMigrationCount: random.IntN(3)}
	}
	const blockSlotCount = 64
	blockMask := random.Uint64() | simcluster.DrawOne(random, 0, random.Uint64(), ^uint64(0))
	slots := keyspace.SelectSlots(func(slot keyspace.Slot) bool { return blockMask>>(slot/blockSlotCount)&1 != 0 })
	if latest := r.GetLatestSlotMap(); random.IntN(2) == 0 {
		slots = slots.ExcludeSlots(latest.GetShardSlots(keyspace.ShardID(random.IntN(latest.GetShardCount()))))
	}
	return reshard.Goal{Slots: slots, Target: keyspace.ShardID(random.IntN(r.GetGroupCount()))}
}

// AwaitPurges requires that every slot has one owner, and that no node keeps a migration, an outbox, or a row of another shard.
func (s *Scenario) AwaitPurges() {
	if !s.config.HasMigrations {
		return
	}
	s.pollNodes(func(node *simcluster.Node) error {
		state := node.GetMigrationState()
		if state.Phase != protocol.MigrationIdle || state.Ownership.Role != protocol.RoleActive {
			return fmt.Errorf("has the role %d and the migration %+v, expected an active shard without one", state.Ownership.Role, state.MigrationRecord)
		}
		if expected := s.mergeAppliedMaps().GetShardSlots(node.Address.GetShard()); *state.Ownership.Slots != *expected {
			return fmt.Errorf("owns the slots %v, expected %v", state.Ownership.Slots, expected)
		}
		rows := node.CollectRows(func(key string) bool {
			return strings.HasPrefix(key, migration.OutboxPrefix) || keyspace.GetKeyClass(key) != keyspace.SystemKey && !state.Ownership.Slots.ContainsKey(key)
		})
		if len(rows) > 0 {
			return fmt.Errorf("keeps the rows %q after all migrations", rows)
		}
		return nil
	})
}

// mergeAppliedMaps requires that all nodes run. Unlike GetLatestSlotMap, it omits what an accepted loss has abandoned.
func (s *Scenario) mergeAppliedMaps() keyspace.Map {
	merged := s.shards
	for _, node := range s.GetNodes() {
		if next, _, err := merged.MergeWith(node.GetMigrationState().Ownership.Map); err == nil {
			merged = next
		}
	}
	return merged
}
