package clusterfile

import (
	"maps"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestFollowersOfOneHostAreSpread(t *testing.T) {
	for _, c := range []struct{ shardCount, hostCount, maxFollowerCount int }{
		{48, 6, 4}, {48, 12, 1}, {96, 24, 1}, {192, 48, 1}, {100, 9, 5},
	} {
		hosts, followerCounts := chooseHosts(c.shardCount, c.hostCount), map[[2]int]int{}
		for shard := range keyspace.ShardID(c.shardCount) {
			leader := wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
			for _, follower := range leader.ListPeers() {
				followerCounts[[2]int{hosts[leader], hosts[follower]}]++
			}
		}
		if actual := slices.Max(slices.Collect(maps.Values(followerCounts))); actual > c.maxFollowerCount {
			t.Errorf("%d shards on %d hosts: one host has %d followers of another's leaders, expected at most %d", c.shardCount, c.hostCount, actual, c.maxFollowerCount)
		}
	}
}
