package clusterfile

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestMoveReplacesACancelledPlanOfItsHostInAnotherZone(t *testing.T) {
	const addedHost = "127.0.0.4"
	config, err := New(t.TempDir(), Layout{ShardCount: 2, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err == nil {
		config, err = config.PlanResize(Resize{AddedHosts: []string{addedHost}}, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	moved := placement.Entry{Node: wire.GetNodeAddress(1, 1), Location: placement.Location{Generation: 1, Host: addedHost, HTTPPort: 9000, BinaryPort: 9001}}
	merged, err := config.MergeEntries([]placement.Entry{moved})
	if err != nil {
		t.Fatal(err)
	}
	if actual := merged.Nodes[moved.Node].Location; actual != moved.Location || len(merged.Incoming) > 0 {
		t.Errorf("the location is %+v with %d planned moves, expected %+v and none", actual, len(merged.Incoming), moved.Location)
	}
}
