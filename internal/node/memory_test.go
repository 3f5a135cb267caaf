package node

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestMemoryBudgetDividesTheHost(t *testing.T) {
	for _, c := range []struct {
		hostGiB, nodeCount, expectedMiB int
		isSufficient                    bool
	}{{16, 144, 25, true}, {32, 144, 99, true}, {125, 144, 529, true}, {16, 9, 1135, true}, {8, 144, 16, false}, {1024, 1, 65536, true}} {
		if budgetBytes, isSufficient := computeMemoryBudget(c.hostGiB<<30, c.nodeCount); budgetBytes>>20 != c.expectedMiB || isSufficient != c.isSufficient {
			t.Errorf("%+v: budget is %d MiB, and isSufficient is %t", c, budgetBytes>>20, isSufficient)
		}
	}
}

func TestNodesOfOneMachineAreCounted(t *testing.T) {
	for expectedCount, hosts := range map[int][]string{1: {"a", "b", "c"}, 2: {"a", "b", "c", "a", "b", "c"}, 3: {"127.0.0.1", "127.0.0.2", "localhost"}} {
		var cluster clusterfile.Config
		for _, host := range hosts {
			cluster.Nodes = append(cluster.Nodes, clusterfile.Node{Location: placement.Location{Host: host}})
		}
		if count := CountHostNodes(&cluster, 0); count != expectedCount {
			t.Errorf("hosts %v: %d nodes on the first, expected %d", hosts, count, expectedCount)
		}
	}
}
