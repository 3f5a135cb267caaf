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
		return newTopology(locations, len(locations)/keyspace.ReplicaCount, 0).groups[4].relays
	}
	expected := getRelays()
	locations[1] = placement.Location{Generation: 1, Host: "host-4", BinaryPort: 7501}
	if actual := getRelays(); !slices.Equal(actual, expected) {
		t.Errorf("the relays are %v, expected %v", actual, expected)
	}
}
