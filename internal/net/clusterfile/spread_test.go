package clusterfile

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func TestFollowersOfOneHostAreSpread(t *testing.T) {
	for _, c := range []struct{ shardCount, initialHostCount, hostCount, maxFollowerCount int }{
		{48, 6, 6, 4}, {48, 12, 12, 1}, {96, 24, 24, 1}, {192, 48, 48, 1}, {100, 9, 9, 5}, {48, 6, 12, 1}, {96, 3, 24, 1},
	} {
		var hosts []string
		for index := range c.hostCount {
			hosts = append(hosts, fmt.Sprintf("127.0.0.%d", index+1))
		}
		config, err := New(t.TempDir(), Layout{ShardCount: c.shardCount, Hosts: hosts[:c.initialHostCount]})
		if err == nil && c.hostCount > c.initialHostCount {
			if config, err = config.PlanResize(Resize{AddedHosts: hosts[c.initialHostCount:]}, 0); err == nil {
				config, err = config.CompleteMoves()
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		followerCounts := map[[2]string]int{}
		for shard := range keyspace.ShardID(c.shardCount) {
			leader := getPreferredLeader(shard)
			for _, follower := range leader.ListPeers() {
				followerCounts[[2]string{config.Nodes[leader].Host, config.Nodes[follower].Host}]++
			}
		}
		if actual := slices.Max(slices.Collect(maps.Values(followerCounts))); actual > c.maxFollowerCount {
			t.Errorf("%+v: one host has %d followers of another's leaders", c, actual)
		}
	}
}
