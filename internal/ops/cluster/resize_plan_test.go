package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newThreeHostConfig(t *testing.T, shardCount int) *clusterfile.Config {
	return requireValue(clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: shardCount, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}}))
}

func checkBalance(config *clusterfile.Config) error {
	for zone := range keyspace.ReplicaCount {
		var nodeCounts, leaderCounts []int
		for _, host := range config.GetHosts() {
			nodes := requireValue(config.GetHostNodes(host))
			if nodes[0].GetReplica() != zone {
				continue
			}
			nodeCounts, leaderCounts = append(nodeCounts, len(nodes)), append(leaderCounts, 0)
			for _, node := range nodes {
				if keyspace.GetPreferredLeader(node.GetShard()) == zone {
					leaderCounts[len(leaderCounts)-1]++
				}
			}
		}
		if slices.Max(nodeCounts)-slices.Min(nodeCounts) > 1 || slices.Max(leaderCounts)-slices.Min(leaderCounts) > 1 {
			return fmt.Errorf("zone %d has node counts %v and leader counts %v, expected at most 1 apart", zone, nodeCounts, leaderCounts)
		}
	}
	return nil
}

func expectSeedsStay(t *testing.T, planned *clusterfile.Config) {
	for _, destination := range planned.Incoming {
		if source := planned.Nodes[destination.Address]; source.HTTPPort == clusterfile.DefaultBasePort && !slices.Contains(planned.GetResize().RemovedHosts, source.Host) {
			t.Fatalf("'%v' closes the seed address %s", planned.GetResize(), source.HTTPAddress)
		}
	}
}

func drawResize(random *rand.Rand, hosts []string) (resize clusterfile.Resize) {
	if random.IntN(2) == 0 {
		random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
		return clusterfile.Resize{RemovedHosts: hosts[:1+random.IntN(3)]}
	}
	for _, number := range random.Perm(24)[:1+random.IntN(9)] {
		if host := fmt.Sprintf("127.0.0.%d", 1+number); !slices.Contains(hosts, host) {
			resize.AddedHosts = append(resize.AddedHosts, host)
		}
	}
	return resize
}

// A file from any earlier time gives the current locations once it is merged with the moves.
func TestRandomResizesStayBalanced(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		config := newThreeHostConfig(t, 1+random.IntN(60))
		recoveryEpoch := []*clusterfile.Config{config}
		for range 12 {
			resize := drawResize(random, config.GetHosts())
			planned, err := PlanResize(config, resize, 0)
			if err != nil && (strings.Contains(err.Error(), "would have") || strings.Contains(err.Error(), "no hosts")) {
				continue
			}
			expectSeedsStay(t, requireValue(planned, err))
			config = requireValue(requireValue(planned.CompleteMoves()).ClearResize())
			recoveryEpoch = append(recoveryEpoch, planned, config)
			if err := checkBalance(config); err != nil {
				t.Fatalf("seed %d, after %v: %v", seed, resize, err)
			}
			if slices.ContainsFunc(resize.RemovedHosts, func(host string) bool { return slices.Contains(config.GetHosts(), host) }) {
				t.Fatalf("seed %d: the hosts after %v are %v", seed, resize, config.GetHosts())
			}
		}
		for _, earlier := range recoveryEpoch {
			merged := requireValue(earlier.MergeEntries(config.NewPlacementTable().GetRevision().GetMovedEntries(nil)))
			if !slices.Equal(merged.Nodes, config.Nodes) || len(merged.Incoming) > 0 {
				t.Fatalf("seed %d: an earlier file has the nodes %v after the merge, expected %v", seed, merged.Nodes, config.Nodes)
			}
		}
	}
}

func TestGrowthMovesOnlyWhatTheNewHostsHold(t *testing.T) {
	planned := requireValue(PlanResize(newThreeHostConfig(t, 48), clusterfile.Resize{AddedHosts: []string{"127.0.0.4", "127.0.0.5", "127.0.0.6"}}, 0))
	if len(planned.Incoming) != 72 {
		t.Errorf("%d moves, expected 72", len(planned.Incoming))
	}
}

func TestFollowersOfOneHostAreSpread(t *testing.T) {
	for _, c := range []struct{ shardCount, initialHostCount, hostCount, maxFollowerCount int }{
		{48, 6, 6, 4}, {48, 12, 12, 1}, {96, 24, 24, 1}, {192, 48, 48, 1}, {100, 9, 9, 5}, {48, 6, 12, 1}, {96, 3, 24, 1},
	} {
		var hosts []string
		for index := range c.hostCount {
			hosts = append(hosts, fmt.Sprintf("127.0.0.%d", index+1))
		}
		config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: c.shardCount, Hosts: hosts[:c.initialHostCount]})
		if err == nil && c.hostCount > c.initialHostCount {
			if config, err = PlanResize(config, clusterfile.Resize{AddedHosts: hosts[c.initialHostCount:]}, 0); err == nil {
				config, err = config.CompleteMoves()
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		followerCounts := map[[2]string]int{}
		for shard := range keyspace.ShardID(c.shardCount) {
			leader := placement.GetPreferredLeader(shard)
			for _, follower := range leader.ListPeers() {
				followerCounts[[2]string{config.Nodes[leader].Host, config.Nodes[follower].Host}]++
			}
		}
		if actual := slices.Max(slices.Collect(maps.Values(followerCounts))); actual > c.maxFollowerCount {
			t.Errorf("%+v: one host has %d followers of another's leaders", c, actual)
		}
	}
}
