package catalog

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// addGroup sets the goal of one more shard, and adds its group.
func addGroup(t *testing.T, document *Document) {
	if err := document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: document.CountGroups() + 1}); err != nil {
		t.Fatal(err)
	}
	document.AddGroups(clusterfile.NewGroups{Term: 7, Metadata: "\x00\xff"}, []*Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]})
}

func TestShardingSurvivesBothEncodings(t *testing.T) {
	config := newConfig(t, 2, 3)
	document := NewDocument(config)
	addGroup(t, document)
	document.RemoveGroups(2)
	addGroup(t, document)
	document.Sharding.SlotMap = requireValue(document.GetSlotMap().WithMigration(1, keyspace.NewSlotSet(7), 1))
	document.Sharding.Goal = &clusterfile.ShardingGoal{Slots: keyspace.NewSlotSet(7, 9), Target: 1}
	if decoded := requireValue(Decode(requireValue(document.Encode()))); !reflect.DeepEqual(decoded.Sharding, document.Sharding) {
		t.Errorf("the catalog has %+v, expected %+v", decoded.Sharding, document.Sharding)
	}
	if err := requireValue(document.BuildUnmanagedConfig(config, clusterfile.Resize{})).Save(); err != nil {
		t.Fatal(err)
	}
	loaded := config.Reload()
	if !reflect.DeepEqual(loaded.GetSharding(), document.Sharding) || loaded.ShardCount != 3 || loaded.InitialShardCount != 2 {
		t.Errorf("the cluster file has %+v and %d of initially %d shards, expected %+v, 3 and 2", loaded.GetSharding(), loaded.ShardCount, loaded.InitialShardCount, document.Sharding)
	}
	if generation := loaded.Nodes[6].Generation; generation != 2 || loaded.FindNewGroups(&loaded.Nodes[6]) == nil || loaded.FindNewGroups(&loaded.Nodes[5]) != nil {
		t.Errorf("node 2.0 has generation %d, expected 2, and only its group may create directories", generation)
	}
	content := string(requireValue(os.ReadFile(config.Path)))
	for expectedText, edit := range map[string][2]string{
		"with which the cluster was created": {"shard_count: 2", "shard_count: 3"}, "group_count 1": {"group_count: 3", "group_count: 1"},
		"node 3.0 is on no host": {"group_count: 3", "group_count: 4"}, "not below 1": {"next_generation: 2", "next_generation: 1"},
		"slot": {"slot_map: ", "slot_map: A"}, "target shard is 3": {"target: 1", "target: 3"},
	} {
		if err := os.WriteFile(config.Path, []byte(strings.Replace(content, edit[0], edit[1], 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := clusterfile.Load(config.Path)
		expectError(t, err, expectedText)
	}
}

func TestChangeOfTheGroupsIsRefused(t *testing.T) {
	previous := newManagedDocument(t, 2, 3)
	addGroup(t, previous)
	previous.RemoveGroups(2)
	previous.Sharding.SlotMap = requireValue(previous.GetSlotMap().WithMigration(1, keyspace.NewSlotSet(7), 1))
	for expectedText, change := range map[string]func(*Document){
		"without sharding":              func(d *Document) { d.Sharding = nil },
		"lacks a change":                func(d *Document) { d.Sharding.SlotMap = keyspace.NewInitialMap(2) },
		"group_count 1":                 func(d *Document) { d.RemoveGroups(1) },
		"is not one of a deleted group": func(d *Document) { d.Sharding.RemovedNodes[0].DataPath = "data/0.0" },
		"has generation 1, expected at least 2": func(d *Document) {
			addGroup(t, d)
			d.Data.Replicas[6].Instance.Generation = 1
		},
	} {
		next := previous.Clone()
		change(next)
		expectError(t, ValidateChange(previous, next), expectedText)
	}
	expectError(t, previous.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: 4}), "'cluster reshard --shards 3' is unfinished")
}
