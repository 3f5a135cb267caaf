package clusterfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newThreeHostConfig(t *testing.T, shardCount int) *Config {
	return requireValue(New(t.TempDir(), Layout{ShardCount: shardCount, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}}))
}

func checkBalance(config *Config) error {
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

func expectSeedsStay(t *testing.T, planned *Config) {
	for _, destination := range planned.Incoming {
		if source := planned.Nodes[destination.Address]; source.HTTPPort == DefaultBasePort && !slices.Contains(planned.GetResize().RemovedHosts, source.Host) {
			t.Fatalf("'%v' closes the seed address %s", planned.GetResize(), source.HTTPAddress)
		}
	}
}

func drawResize(random *rand.Rand, hosts []string) (resize Resize) {
	if random.IntN(2) == 0 {
		random.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
		return Resize{RemovedHosts: hosts[:1+random.IntN(3)]}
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
		recoveryEpoch := []*Config{config}
		for range 12 {
			resize := drawResize(random, config.GetHosts())
			planned, err := config.PlanResize(resize, 0)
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
	planned := requireValue(newThreeHostConfig(t, 48).PlanResize(Resize{AddedHosts: []string{"127.0.0.4", "127.0.0.5", "127.0.0.6"}}, 0))
	if len(planned.Incoming) != 72 {
		t.Errorf("%d moves, expected 72", len(planned.Incoming))
	}
}

func TestLoadAppliesSavedMoves(t *testing.T) {
	planned := requireValue(newThreeHostConfig(t, 4).PlanResize(Resize{AddedHosts: []string{"127.0.0.4"}}, 0))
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
