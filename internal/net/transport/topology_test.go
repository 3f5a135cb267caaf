package transport

import (
	"fmt"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestArrivingNodeDoesNotChangeTheRelaysOfItsHost(t *testing.T) {
	const hostCount = 6
	locations := make([]placement.Location, 24*keyspace.ReplicaCount)
	for node := range locations {
		locations[node] = placement.Location{Host: fmt.Sprint("host-", node%hostCount), BinaryPort: 7401 + 2*(node/hostCount)}
	}
	getRelays := func() []wire.Address {
		return newTopology(locations, len(locations)/keyspace.ReplicaCount, 0, nil).groups[4].relays
	}
	expected := getRelays()
	locations[1] = placement.Location{Generation: 1, Host: "host-4", BinaryPort: 7501}
	if actual := getRelays(); !slices.Equal(actual, expected) {
		t.Errorf("the relays are %v, expected %v", actual, expected)
	}
}

// The pace of a relay is divided among the leaders that it expects, in a substitute zone too.
func TestTopologyOfALeaderZoneExpectsAllNodesOfAHostToLead(t *testing.T) {
	const shardCount = 48
	var locations []placement.Location
	for node := range wire.Address(shardCount * keyspace.ReplicaCount) {
		locations = append(locations, placement.Location{Host: fmt.Sprint("host", node.GetReplica())})
	}
	groups := newTopology(locations, shardCount, 0, new(1)).groups
	if len(groups) != 9 || slices.ContainsFunc(groups, func(group relayGroup) bool { return group.leaderCount != 16 }) {
		t.Errorf("groups are %+v, expected 9 with 16 leaders each", groups)
	}
}
