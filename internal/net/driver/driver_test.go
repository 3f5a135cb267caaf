package driver

import (
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestLeadersOfOneHostShareOneLoop(t *testing.T) {
	var locations []placement.Location
	for node := range 6 * keyspace.ReplicaCount {
		locations = append(locations, placement.Location{Host: []string{"a", "b", "c"}[node%keyspace.ReplicaCount]})
	}
	if actual, expected := divideShards(locations, 3, placement.GetPreferredLeader), []int{0, 1, 2, 0, 1, 2}; !slices.Equal(actual, expected) {
		t.Fatalf("loop indexes %v, expected %v", actual, expected)
	}
	if actual, expected := divideShards(locations, 2, placement.GetPreferredLeader), []int{0, 0, 1, 0, 1, 1}; !slices.Equal(actual, expected) {
		t.Fatalf("loop indexes %v, expected %v", actual, expected)
	}
}

func TestLoopsFollowTheHostsOfTheLeaderZone(t *testing.T) {
	var locations []placement.Location
	for host := range strings.FieldsSeq("a c e  b c e  a d f  b d f") {
		locations = append(locations, placement.Location{Host: host})
	}
	cluster := clusterfile.Config{Tuning: map[string]string{"leader_zone": "0"}}
	if actual, expected := divideShards(locations, 2, cluster.GetPreferredLeader), []int{0, 1, 0, 1}; !slices.Equal(actual, expected) {
		t.Fatalf("loop indexes %v, expected %v", actual, expected)
	}
}
