package reshard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// Neither a delayed command nor a second planner with other groups may give an epoch two shard counts. So the log of the highest
// member decides the next change before any other shard hears of it: it logs either the epoch of a growth or its own retirement,
// and then refuses the other. That change precedes every other.
//
// Growth: the groups are created, every member logs the epoch, and only then the new shards are activated.
// Removal: the shards give up their slots, and retire once nothing needs them. The others log the epoch, and the groups are deleted.
// So a removal waits for feeds and cuts while its shards are still ordinary members, and a cancellation has nothing to undo.

// removedTermMargin covers the elections of a removed group between its last report and its deletion.
const removedTermMargin = 1 << 12

// getRemainingShardCount returns the count that a retirement has fixed, or else that of the goal.
func (p *planner) getRemainingShardCount() int {
	shardCount := 0
	for _, report := range p.reports {
		if report != nil && report.Role == protocol.RoleRetired {
			shardCount = min(cmp.Or(shardCount, report.RemainingShardCount), report.RemainingShardCount)
		}
	}
	return cmp.Or(shardCount, p.goal.ShardCount)
}

// isMembershipChanging reports whether the groups differ from the members, or one of them lacks the latest epoch.
func (p *planner) isMembershipChanging() bool {
	return len(p.reports) > p.Map.GetShardCount() || slices.ContainsFunc(p.reports, func(report *txn.ShardReport) bool {
		return report != nil && report.Map.GetEpoch() < p.Map.GetEpoch()
	})
}

// planMembershipChange begins only while all shards serve, because feeds and cuts wait from its first command to its last.
func (p *planner) planMembershipChange() error {
	if p.Status = p.obstacle; p.obstacle != "" {
		return nil
	}
	if p.Status = p.describeUnownedSlots(); p.Status != "" {
		return nil
	}
	members, others := p.reports[:p.Map.GetShardCount()], p.reports[p.Map.GetShardCount():]
	isJoining := func(report *txn.ShardReport) bool { return report.Role == protocol.RoleJoining }
	switch {
	case p.addEpochCommands(migration.ActionSetMembers, members, others):
		p.Status = fmt.Sprintf("changing the shard count to %d", len(members))
		if mutation.IsActive("activation-precedes-all-members") {
			p.addEpochCommands(migration.ActionActivate, members, members)
		}
	case p.addEpochCommands(migration.ActionActivate, members, members):
		p.Status = "activating the new shards"
	case slices.ContainsFunc(others, isJoining):
		return p.planGrowth()
	default:
		if p.Status = p.describeRemovalObstacle(len(members)); p.Status == "" {
			p.ObsoleteGroupCount, p.Status = len(others), fmt.Sprintf("deleting %d groups", len(others))
		}
	}
	return nil
}

// describeUnownedSlots returns "" if every slot is adopted by its owner in p.Map. Only such a map may be logged with an
// epoch: after an accepted loss, a shard would take a release in another's map for proof of an adoption.
func (p *planner) describeUnownedSlots() string {
	for shard, slots := range p.Map.DivideSlots(keyspace.SelectSlots(func(keyspace.Slot) bool { return true })) {
		if slots != nil && !p.reports[shard].Slots.ContainsSlots(slots) {
			return fmt.Sprintf("waiting for shard %d to adopt its slots", shard)
		}
	}
	return ""
}

// addEpochCommands gives p.Map to those members that lack its epoch, with the clocks and feeds of predecessors. It reports whether it added any.
func (p *planner) addEpochCommands(action migration.Action, members, predecessors []*txn.ShardReport) (hasAdded bool) {
	command := txn.ShardCommand{Action: action, Map: new(p.Map)}
	for _, report := range predecessors {
		command.Watermarks.RaiseTo(report.Watermarks)
		command.Feeds, command.RemovedTerm = append(command.Feeds, report.Feeds...), max(command.RemovedTerm, report.RemovedTerm)
		if action == migration.ActionSetMembers && report.Role != protocol.RoleJoining {
			command.RemovedTerm = max(command.RemovedTerm, report.Term+removedTermMargin)
		}
	}
	for shard, report := range members {
		if report.Map.GetEpoch() < p.Map.GetEpoch() && (report.Role == protocol.RoleJoining) == (action == migration.ActionActivate) {
			p.addCommand(shard, command)
			hasAdded = true
		}
	}
	return hasAdded
}

// planGrowth requires all reports. If the removal of another planner has come first, a cancellation deletes the new groups.
func (p *planner) planGrowth() error {
	highestMember := keyspace.ShardID(p.Map.GetShardCount() - 1)
	switch shard := slices.IndexFunc(p.reports, func(report *txn.ShardReport) bool { return report.Role == protocol.RoleRetired }); {
	case shard >= 0 && shard <= int(highestMember) && p.goal.ShardCount == 0 && p.goal.Slots == nil:
		p.ObsoleteGroupCount = len(p.reports) - p.Map.GetShardCount()
		p.Status = fmt.Sprintf("deleting %d groups", p.ObsoleteGroupCount)
		return nil
	case shard >= 0:
		return fmt.Errorf("%w: another command has retired shard %d, so the new groups cannot join", ErrInvalidGoal, shard)
	}
	err := p.planNextEpoch(len(p.reports))
	if !mutation.IsActive("growth-bypasses-the-highest-member") {
		p.Commands = slices.DeleteFunc(p.Commands, func(command txn.ShardCommand) bool { return command.Shard != highestMember })
	}
	return err
}

// planNextEpoch requires all reports.
func (p *planner) planNextEpoch(shardCount int) error {
	current := p.Map
	next, err := current.WithShardCount(shardCount)
	if err != nil {
		return err
	}
	p.Map = next
	p.addEpochCommands(migration.ActionSetMembers, p.reports[:shardCount], p.reports[shardCount:])
	p.IsChangingMembers = true
	p.Map, p.Status = current, fmt.Sprintf("changing the shard count to %d", shardCount)
	return nil
}

// describeRemovalObstacle returns "" if nothing needs the shards from shardCount on.
func (p *planner) describeRemovalObstacle(shardCount int) string {
	for offset, report := range p.reports[shardCount:] {
		if report.RemovalObstacle != "" {
			return fmt.Sprintf("shard %d is still needed: %s", shardCount+offset, report.RemovalObstacle)
		}
	}
	return ""
}

// planShardCount requires that the groups are the members.
func (p *planner) planShardCount(shardCount int) error {
	p.RemainingSlotCount = p.countMisplacedSlots(shardCount)
	if shardCount > len(p.reports) {
		p.planNewGroups(shardCount)
		return nil
	}
	if p.planEvenShares(shardCount); p.Status != "" || shardCount == len(p.reports) {
		return nil
	}
	if p.Status = p.describeRemovalObstacle(shardCount); p.Status != "" && !mutation.IsActive("needed-shard-retires") {
		return nil
	}
	for shard := len(p.reports) - 1; shard >= shardCount; shard-- {
		if p.reports[shard].Role != protocol.RoleRetired {
			p.addCommand(shard, txn.ShardCommand{Action: migration.ActionRetire, Map: new(p.Map), RemainingShardCount: shardCount})
			if p.Status = fmt.Sprintf("retiring the shards from %d on", shardCount); shard == len(p.reports)-1 {
				break
			}
		}
	}
	if p.Status = cmp.Or(p.Status, p.describeUnownedSlots()); p.Status != "" {
		return nil
	}
	return p.planNextEpoch(shardCount)
}

// planNewGroups starts their terms above those of removed groups with the same shard IDs. Otherwise attempt IDs would repeat,
// and other processes would take the new leaders for deposed ones.
func (p *planner) planNewGroups(shardCount int) {
	if p.Status = p.obstacle; p.obstacle != "" {
		return
	}
	var removedTerm uint64
	// A later format than that of the other shards would end the rollback of an upgrade.
	version := format.CurrentVersion
	for _, report := range p.reports {
		removedTerm, version = max(removedTerm, report.RemovedTerm), min(version, report.FormatVersion)
	}
	if mutation.IsActive("new-group-has-the-latest-format") {
		version = format.CurrentVersion
	}
	if mutation.IsActive("new-group-repeats-terms") {
		removedTerm = 0
	}
	p.NewGroupCount, p.NewGroupState = shardCount-len(p.reports), txn.NewJoiningState(p.Map, removedTerm+1, version)
	p.Status = fmt.Sprintf("creating %d groups", p.NewGroupCount)
}
