package clusterfile

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const addedHost = "127.0.0.4"

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newPlannedConfig returns a cluster of three hosts, with moves of the nodes 0.0 and 1.0 to addedHost.
func newPlannedConfig(t *testing.T) *Config {
	config := requireValue(New(t.TempDir(), Layout{ShardCount: 4, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}}))
	content := config.CloneContent()
	content.Hosts = append(content.Hosts, HostEntry{Address: addedHost, Zone: new(0), Incoming: []NodeEntry{
		{ID: "0.0", HTTPPort: 7400, BinaryPort: 7401, Generation: 1}, {ID: "1.0", HTTPPort: 7402, BinaryPort: 7403, Generation: 1},
	}})
	return requireValue(Build(config.Path, content))
}

func TestMoveReplacesACancelledPlanOfItsHostInAnotherZone(t *testing.T) {
	config := newPlannedConfig(t)
	moved := placement.Entry{Node: wire.GetNodeAddress(1, 1), Location: placement.Location{Generation: 1, Host: addedHost, HTTPPort: 9000, BinaryPort: 9001}}
	merged, err := config.MergeEntries([]placement.Entry{moved})
	if err != nil {
		t.Fatal(err)
	}
	if actual := merged.Nodes[moved.Node].Location; actual != moved.Location || len(merged.Incoming) > 0 {
		t.Errorf("the location is %+v with %d planned moves, expected %+v and none", actual, len(merged.Incoming), moved.Location)
	}
}

func TestLoadAppliesSavedMoves(t *testing.T) {
	planned := newPlannedConfig(t)
	first := planned.Incoming[0]
	if err := errors.Join(planned.Save(), planned.SaveMoves([]placement.Entry{first.GetEntry()}), planned.SaveMoves(nil)); err != nil {
		t.Fatal(err)
	}
	if loaded := requireValue(Load(planned.Path)); loaded.Nodes[first.Address] != first || len(loaded.Incoming) != 1 {
		t.Errorf("node is %+v with %d pending moves, expected %+v and 1", loaded.Nodes[first.Address], len(loaded.Incoming), first)
	}
	moves := string(requireValue(os.ReadFile(getMoveCachePath(planned.Path))))
	for _, content := range []string{"{", strings.Replace(moves, planned.ClusterID.String(), ID(1).String(), 1), strings.Replace(moves, "127.0.0.4", "a b", 1)} {
		if err := os.WriteFile(getMoveCachePath(planned.Path), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if loaded := requireValue(Load(planned.Path)); !slices.Equal(loaded.Nodes, planned.Nodes) {
			t.Errorf("the moves %q were applied, expected them to be ignored", content)
		}
	}
}

func TestMoveCacheOmitsTheGenerationOfNewGroups(t *testing.T) {
	initial := requireValue(New(t.TempDir(), Layout{ShardCount: 2}))
	content := initial.CloneContent()
	content.Hosts[0].Nodes[3].Generation = 2
	content.Sharding = &Sharding{GroupCount: 2, SlotMap: initial.GetKeyspace(), NextGeneration: 2, NewGroups: &NewGroups{FirstShard: 1, Generation: 2}}
	growing := requireValue(Build(initial.Path, content))
	if err := errors.Join(growing.Save(), growing.SaveMoves(nil), initial.Save()); err != nil {
		t.Fatal(err)
	}
	if loaded := requireValue(Load(initial.Path)); !slices.Equal(loaded.Nodes, initial.Nodes) {
		t.Errorf("the nodes are %+v, expected %+v", loaded.Nodes, initial.Nodes)
	}
}
