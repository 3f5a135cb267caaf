package reshard

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// newReports returns those of idle shards with the map shards.
func newReports(shards keyspace.Map) (reports []*txn.ShardReport) {
	for shard := range keyspace.ShardID(shards.GetShardCount()) {
		reports = append(reports, &txn.ShardReport{Map: shards, Slots: shards.GetShardSlots(shard)})
	}
	return reports
}

// runMigrations completes the migrations of each step at once, until a step has none. It returns their number, and that of their slots.
func runMigrations(t *testing.T, shards *keyspace.Map, goal Goal) (migrationCount, slotCount int) {
	t.Helper()
	for {
		step, err := PlanStep(goal, newReports(*shards))
		if err != nil || migrationCount > 4*shards.GetShardCount() || goal.MaxMigrationCount > 0 && len(step.Commands) > goal.MaxMigrationCount {
			t.Fatalf("after %d migrations, the goal %+v has %d commands and error %v", migrationCount, goal, len(step.Commands), err)
		}
		if len(step.Commands) == 0 || step.Commands[0].Action != migration.ActionExport {
			return migrationCount, slotCount
		}
		for _, command := range step.Commands {
			m := command.Migration
			if *shards, err = shards.WithMigration(m.ID, m.Slots, m.Target); err != nil {
				t.Fatal(err)
			}
			migrationCount, slotCount = migrationCount+1, slotCount+m.Slots.CountSlots()
		}
	}
}

// changeShardCount requires even shares, and that no slot migrates without need.
func changeShardCount(t *testing.T, shards *keyspace.Map, shardCount int) (migrationCount int) {
	t.Helper()
	previousCount := shards.GetShardCount()
	if shardCount > previousCount {
		*shards, _ = shards.WithShardCount(shardCount)
	}
	migrationCount, slotCount := runMigrations(t, shards, Goal{ShardCount: shardCount})
	var err error
	if *shards, err = shards.WithShardCount(shardCount); err != nil {
		t.Fatalf("%d to %d shards: %v", previousCount, shardCount, err)
	}
	expectedShare := float64(keyspace.SlotCount) / float64(shardCount)
	for shard := range keyspace.ShardID(shardCount) {
		if share := float64(shards.GetShardSlots(shard).CountSlots()); share < 0.96*expectedShare-1 || share > 1.04*expectedShare+1 {
			t.Errorf("%d to %d shards: shard %d has %v slots, expected about %v", previousCount, shardCount, shard, share, expectedShare)
		}
	}
	if expected := keyspace.SlotCount - keyspace.SlotCount*min(previousCount, shardCount)/max(previousCount, shardCount); slotCount > expected+keyspace.SlotCount/20 {
		t.Errorf("%d to %d shards: %d slots have migrated, expected about %d", previousCount, shardCount, slotCount, expected)
	}
	return migrationCount
}

func TestEveryShardCountGetsEvenShares(t *testing.T) {
	shardCounts := []int{1, 2, 3, 4, 6, 7, 12, 47, 48}
	for _, first := range shardCounts {
		for _, second := range shardCounts {
			shards := keyspace.NewInitialMap(first)
			changeShardCount(t, &shards, second)
			changeShardCount(t, &shards, first)
		}
	}
}

func TestDoublingAndHalvingTakeOneMigrationForEachPair(t *testing.T) {
	shards := keyspace.NewInitialMap(24)
	for _, shardCount := range []int{48, 24} {
		if migrationCount := changeShardCount(t, &shards, shardCount); migrationCount != 24 {
			t.Errorf("the change to %d shards takes %d migrations, expected 24", shardCount, migrationCount)
		}
	}
}

func TestSlotsReachTheirTargetAndSharesCanBeRestored(t *testing.T) {
	shards, slots := keyspace.NewInitialMap(4), keyspace.SelectSlots(func(slot keyspace.Slot) bool { return slot%2 == 0 })
	if migrationCount, _ := runMigrations(t, &shards, Goal{Slots: slots, Target: 2}); migrationCount != 3 || !shards.GetShardSlots(2).ContainsSlots(slots) {
		t.Errorf("after %d migrations shard 2 has the slots %v, expected 3 and all even ones", migrationCount, shards.GetShardSlots(2))
	}
	if _, slotCount := runMigrations(t, &shards, Goal{ShardCount: 4, MaxMigrationCount: 1}); slotCount != 3*512 {
		t.Errorf("%d slots have returned, expected %d", slotCount, 3*512)
	}
}

func TestSilentShardDelaysOnlyTheGoalsThatNeedIt(t *testing.T) {
	reports := newReports(keyspace.NewInitialMap(3))
	reports[2] = nil
	if step, err := PlanStep(Goal{Slots: keyspace.NewSlotSet(0), Target: 1}, reports); err != nil || len(step.Commands) != 1 {
		t.Errorf("step is %+v with error %v, expected an export", step, err)
	}
	for _, goal := range []Goal{{}, {ShardCount: 3}, {ShardCount: 4}, {Slots: keyspace.NewSlotSet(0), Target: 2}, {Slots: keyspace.NewSlotSet(4095)}} {
		if step, err := PlanStep(goal, reports); err != nil || len(step.Commands)+step.NewGroupCount > 0 || !strings.Contains(step.Status, "shard 2") {
			t.Errorf("the goal %+v has the step %+v and error %v, expected a wait for shard 2", goal, step, err)
		}
	}
}

func TestInvalidGoalIsRefused(t *testing.T) {
	slots := keyspace.NewSlotSet(0)
	for _, goal := range []Goal{{ShardCount: -1}, {ShardCount: keyspace.SlotCount + 1}, {ShardCount: 2, Slots: slots}, {Slots: slots, Target: 3}} {
		if _, err := PlanStep(goal, newReports(keyspace.NewInitialMap(3))); !errors.Is(err, ErrInvalidGoal) {
			t.Errorf("the goal %+v has the error %v, expected ErrInvalidGoal", goal, err)
		}
	}
}

func TestCommandsAndReportsSurviveJSON(t *testing.T) {
	shards, _ := keyspace.NewInitialMap(2).WithMigration(3, keyspace.NewSlotSet(7), 1)
	watermarks, export := protocol.Watermarks{Clock: 1<<63 + 1, MinIDTime: 2, HighestCutoff: 3}, protocol.Migration{ID: 4, Source: 1, Slots: keyspace.NewSlotSet(7, 8, 4095)}
	feeds := []feed.ShardFeed{{Shard: 1, Feed: format.Feed{
		Feed: kv.Feed{Name: "all", Prefixes: []string{"é"}, PartitionCount: 2}, HasOutcomes: true, Start: 5, Acknowledged: format.FeedCheckpoint{Timestamp: 6, TransactionID: "id"},
	}}}
	for _, expected := range []any{
		&txn.ShardCommand{Action: migration.ActionExport, Migration: export},
		&txn.ShardCommand{Action: migration.ActionActivate, Map: &shards, Watermarks: watermarks, Feeds: feeds, RemovedTerm: 9},
		&txn.ShardReport{Map: shards, Slots: &keyspace.SlotSet{}, Role: protocol.RoleRetired, Watermarks: watermarks, Feeds: feeds},
		&txn.ShardReport{Map: shards, Slots: export.Slots, Phase: protocol.MigrationReleased, Migration: export},
	} {
		actual := reflect.New(reflect.TypeOf(expected).Elem()).Interface()
		encoded, err := json.Marshal(expected)
		if err = errors.Join(err, json.Unmarshal(encoded, actual)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s is decoded as %+v with error %v, expected %+v", encoded, actual, err, expected)
		}
	}
}

func TestExportAfterAFullOutboxHasFewerSlots(t *testing.T) {
	shards := keyspace.NewInitialMap(2)
	reports := newReports(shards)
	reports[0].MaxExportSlotCount = 100
	step, err := PlanStep(Goal{Slots: shards.GetShardSlots(0), Target: 1}, reports)
	if err != nil || len(step.Commands) != 1 || step.Commands[0].Migration.Slots.CountSlots() != 100 {
		t.Errorf("commands are %+v and the error is %v, expected one export of 100 slots", step.Commands, err)
	}
}
