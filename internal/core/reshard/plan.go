// Package reshard decides the next steps towards another shard count, or another owner of some slots.
//
// It has no state: PlanStep derives them from a Goal and the shards' reports. Its caller repeats it until the goal is reached, and may
// crash at any time. Commands may be lost, repeated or delayed, and reports may be stale, because each shard checks a command
// against its own log. See journal/slot-migration.md.
package reshard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// Goal is a ShardCount with even shares of the slots, or else the Target of Slots. The zero value cancels the migrations that
// have not released their slots. Every goal first completes a change of the shard count that has begun.
type Goal struct {
	ShardCount int               `json:"shard_count,omitempty"`
	Slots      *keyspace.SlotSet `json:"slots,omitempty"`
	Target     keyspace.ShardID  `json:"target,omitempty"`
	// MaxMigrationCount, unless it is 0, limits the concurrent migrations.
	MaxMigrationCount int `json:"max_migration_count,omitempty"`
}

// Step is the result of PlanStep.
type Step struct {
	// Map is the merge of all reports. It is zero if there is none. The caller must store one with a later epoch before it sends
	// Commands: after an accepted loss, the nodes may learn the shard count from nowhere else.
	Map keyspace.Map
	// Commands go to the leaders of their shards, in any order.
	Commands []txn.ShardCommand
	// NewGroupCount groups must be added after the highest, in one atomic change. Each replica starts from the checkpoint NewGroupState.
	NewGroupCount int
	NewGroupState *txn.InitialState
	// The highest ObsoleteGroupCount groups must be deleted, in one atomic change.
	ObsoleteGroupCount int

	// RemainingSlotCount estimates the slots that have yet to reach their shard. MigrationCount migrations are in progress.
	RemainingSlotCount, MigrationCount int
	// Status says what the step does or waits for. It is empty if IsDone.
	Status string
	// IsChangingMembers is true from the first command that has a new epoch until all members have that. Feeds and cuts wait meanwhile.
	IsChangingMembers bool
	// IsDone is true if the goal is reached. Former owners may still be deleting their copies of rows.
	IsDone bool
}

// ErrInvalidGoal is wrapped by the error of a goal that the cluster cannot reach.
var ErrInvalidGoal = errors.New("invalid goal")

// planner is the state of one call of PlanStep.
type planner struct {
	Step
	goal Goal
	// reports has an element for each group, which is nil if its leader is silent or accepts no command.
	reports []*txn.ShardReport
	// obstacle describes the first such group.
	obstacle string
}

// PlanStep returns what to do next. reports has an element for each existing group, in the order of shards, which is nil if its leader
// has not answered. An error wraps ErrInvalidGoal or keyspace.ErrMapConflict.
func PlanStep(goal Goal, reports []*txn.ShardReport) (Step, error) {
	p := &planner{goal: goal}
	if err := p.readReports(reports); err != nil {
		return Step{}, err
	}
	if p.Map.GetShardCount() == 0 {
		return Step{Status: p.obstacle}, nil
	}
	if p.Map.GetShardCount() > len(reports) {
		// All reports are stale, or the caller's list of groups is.
		return Step{Status: fmt.Sprintf("epoch %d has %d shards, but only %d groups are known", p.Map.GetEpoch(), p.Map.GetShardCount(), len(reports))}, nil
	}
	if err := p.validateGoal(); err != nil {
		return Step{}, err
	}
	var err error
	switch shardCount := p.getRemainingShardCount(); {
	case p.isMembershipChanging():
		if goal.ShardCount != 0 {
			p.RemainingSlotCount = p.countMisplacedSlots(goal.ShardCount)
		}
		err = p.planMembershipChange()
	case shardCount != 0:
		err = p.planShardCount(shardCount)
	case goal.Slots != nil:
		p.planTargetSlots()
	default:
		p.planCancellation()
	}
	p.IsDone = p.Status == ""
	p.IsChangingMembers = p.IsChangingMembers || slices.ContainsFunc(reports[:p.Map.GetShardCount()], func(report *txn.ShardReport) bool {
		return report != nil && report.Map.GetEpoch() < p.Map.GetEpoch()
	})
	return p.Step, err
}

func (p *planner) readReports(reports []*txn.ShardReport) (err error) {
	for shard, report := range reports {
		switch {
		case report == nil:
			p.obstacle = cmp.Or(p.obstacle, fmt.Sprintf("waiting for the leader of shard %d", shard))
		case p.Map.GetShardCount() == 0:
			p.Map = report.Map
		default:
			if p.Map, _, err = p.Map.MergeWith(report.Map); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
		}
		if report != nil && report.Obstacle != "" {
			p.obstacle, report = cmp.Or(p.obstacle, report.Obstacle), nil
		}
		if p.reports = append(p.reports, report); isSource(report) {
			p.MigrationCount++
		}
	}
	return nil
}

func (p *planner) validateGoal() error {
	switch goal := p.goal; {
	case goal.ShardCount < 0 || goal.ShardCount > keyspace.SlotCount:
		return fmt.Errorf("%w: the shard count is %d, expected 1 to %d", ErrInvalidGoal, goal.ShardCount, keyspace.SlotCount)
	case goal.Slots != nil && goal.ShardCount != 0:
		return fmt.Errorf("%w: it has both slots and a shard count", ErrInvalidGoal)
	case goal.Slots != nil && int(goal.Target) >= len(p.reports):
		return fmt.Errorf("%w: the target is shard %d, expected one below %d", ErrInvalidGoal, goal.Target, len(p.reports))
	}
	for _, report := range p.reports {
		for index := 0; report != nil && index < len(report.Feeds); index++ {
			if feed := &report.Feeds[index].Feed; p.goal.ShardCount != 0 && p.goal.ShardCount < min(feed.PartitionCount, p.Map.GetShardCount()) {
				return fmt.Errorf("%w: feed %q has %d partitions, so the shard count cannot be %d", ErrInvalidGoal, feed.Name, feed.PartitionCount, p.goal.ShardCount)
			}
		}
	}
	return nil
}

// isSource reports whether the shard of report, which may be nil, has a migration that its target has not confirmed.
func isSource(report *txn.ShardReport) bool {
	return report != nil && (report.Phase == protocol.MigrationExporting || report.Phase == protocol.MigrationReleased)
}

func (p *planner) addCommand(shard int, command txn.ShardCommand) {
	command.Shard = keyspace.ShardID(shard)
	p.Commands = append(p.Commands, command)
}

func (p *planner) planCancellation() {
	for shard, report := range p.reports {
		if isSource(report) {
			p.addCommand(shard, txn.ShardCommand{Action: migration.ActionCancel, Migration: report.Migration})
			p.Status = fmt.Sprintf("ending %d migrations", p.MigrationCount)
		}
	}
	p.Status = cmp.Or(p.Status, p.obstacle)
}
