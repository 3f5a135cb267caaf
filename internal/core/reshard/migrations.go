package reshard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// A share counts as even within 1/shareToleranceDivisor, because a migration scans its whole source, however few slots it has.
const shareToleranceDivisor = 32

// share is the number of slots that each of shardCount shards should own.
type share struct{ shardCount, minCount, maxCount, tolerance int }

func newShare(shardCount int) share {
	minCount := keyspace.SlotCount / shardCount
	return share{shardCount, minCount, (keyspace.SlotCount + shardCount - 1) / shardCount, minCount / shareToleranceDivisor}
}

// countMovedSlots returns the number of slots that source should give to target, which have sourceCount and targetCount.
func (s share) countMovedSlots(source, sourceCount, targetCount int) int {
	room := s.maxCount - targetCount
	switch {
	case source >= s.shardCount && sourceCount <= room+s.tolerance:
		return sourceCount
	case source >= s.shardCount:
		return room
	case sourceCount <= s.maxCount+s.tolerance && targetCount >= s.minCount-s.tolerance:
		return 0
	default:
		return min(sourceCount-s.minCount, room, (sourceCount-targetCount)/2)
	}
}

// countOwnedSlots returns the number of slots of each group in p.Map.
func (p *planner) countOwnedSlots() []int {
	slotCounts := make([]int, len(p.reports))
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		slotCounts[p.Map.GetSlotShard(slot)]++
	}
	return slotCounts
}

// countMisplacedSlots returns the slots of the shards from shardCount on, and those above the share of the others.
func (p *planner) countMisplacedSlots(shardCount int) (slotCount int) {
	s := newShare(shardCount)
	for shard, ownedCount := range p.countOwnedSlots() {
		if shard >= shardCount {
			slotCount += ownedCount
		} else if ownedCount > s.maxCount+s.tolerance {
			slotCount += ownedCount - s.maxCount
		}
	}
	return slotCount
}

// planEvenShares pairs the shards that have the most slots with those that have the fewest. It leaves Status empty if
// all have their share, and those from shardCount on have none.
func (p *planner) planEvenShares(shardCount int) {
	s, slotCounts := newShare(shardCount), p.countOwnedSlots()
	var sources []int
	for shard := range p.reports {
		sources = append(sources, shard)
	}
	targets := slices.Clone(sources[:shardCount])
	slices.SortStableFunc(targets, func(a, b int) int { return cmp.Compare(slotCounts[a], slotCounts[b]) })
	slices.SortStableFunc(sources, func(a, b int) int {
		return cmp.Or(cmp.Compare(min(b/shardCount, 1), min(a/shardCount, 1)), cmp.Compare(slotCounts[b], slotCounts[a]))
	})
	// A busy shard takes its turn in the pairing, so that no other exchanges a few slots with its partner meanwhile.
	isPaired := make([]bool, len(p.reports))
	for shard, report := range p.reports {
		if isSource(report) && int(report.Migration.Target) < len(isPaired) {
			isPaired[shard], isPaired[report.Migration.Target] = true, true
		}
	}
	isEven := p.MigrationCount == 0
	for _, source := range sources {
		targets = slices.DeleteFunc(targets, func(target int) bool { return isPaired[target] })
		if isPaired[source] || len(targets) == 0 || slotCounts[source] == 0 {
			continue
		}
		movedCount := s.countMovedSlots(source, slotCounts[source], slotCounts[targets[0]])
		if movedCount <= 0 || movedCount <= s.tolerance && movedCount < slotCounts[source] && !isEven {
			continue
		}
		owned := slices.Collect(p.Map.GetShardSlots(keyspace.ShardID(source)).IterateSlots())
		p.addExport(source, targets[0], keyspace.NewSlotSet(owned[len(owned)-movedCount:]...))
		isPaired[source], isPaired[targets[0]], isEven = true, true, false
	}
	if p.Status = p.obstacle; !isEven && p.obstacle == "" {
		p.Status = p.describeMigrations()
	}
}

// planTargetSlots begins one migration after another, since they share their target.
func (p *planner) planTargetSlots() {
	target := p.reports[p.goal.Target]
	if target == nil {
		p.Status = p.obstacle
		return
	}
	missingSlots := p.goal.Slots.ExcludeSlots(target.Slots)
	if p.RemainingSlotCount = missingSlots.CountSlots(); p.RemainingSlotCount == 0 {
		return
	}
	hasSource := slices.ContainsFunc(p.reports, func(report *txn.ShardReport) bool {
		return isSource(report) && report.Migration.Target == p.goal.Target
	})
	for source, slots := range p.Map.DivideSlots(missingSlots) {
		if slots != nil && source != int(p.goal.Target) && !hasSource && len(p.Commands) == 0 {
			p.addExport(source, int(p.goal.Target), slots)
		}
	}
	if p.Status = p.describeMigrations(); !hasSource && len(p.Commands) == 0 {
		p.Status = cmp.Or(p.obstacle, p.Status)
	}
}

func (p *planner) describeMigrations() string {
	if shard := slices.IndexFunc(p.reports, func(report *txn.ShardReport) bool { return report != nil && report.HasExpiredExport }); shard >= 0 {
		return fmt.Sprintf("repeating a migration from shard %d that has outlasted a twelfth of erasure_time; raise erasure_time if this continues", shard)
	}
	if migrationCount := p.MigrationCount + len(p.Commands); migrationCount > 0 {
		return fmt.Sprintf("running %d migrations", migrationCount)
	}
	return "waiting for the deletion of migrated rows"
}

// addExport does nothing unless the source may export, the target is idle, and another migration is allowed.
func (p *planner) addExport(source, target int, slots *keyspace.SlotSet) {
	from, to := p.reports[source], p.reports[target]
	if from == nil || to == nil || from.Phase != protocol.MigrationIdle && !from.MayExport || to.Phase != protocol.MigrationIdle ||
		p.goal.MaxMigrationCount > 0 && p.MigrationCount+len(p.Commands) >= p.goal.MaxMigrationCount {
		return
	}
	if limit := from.MaxExportSlotCount; limit > 0 && slots.CountSlots() > limit {
		slots = keyspace.NewSlotSet(slices.Collect(slots.IterateSlots())[:limit]...)
	}
	// Pairs may share an ID: it need only rise for each shard and for each slot.
	lastID := max(from.LastID, to.LastID)
	for slot := range slots.IterateSlots() {
		lastID = max(lastID, p.Map.GetSlotVersion(slot))
	}
	export := protocol.Migration{ID: lastID + 1, Source: keyspace.ShardID(source), Target: keyspace.ShardID(target), Slots: slots}
	p.addCommand(source, txn.ShardCommand{Action: migration.ActionExport, Migration: export})
}
