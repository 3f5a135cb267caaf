package cluster

import "testing"

func TestNiceValueGrowsWithTheNodesPerCore(t *testing.T) {
	for _, c := range []struct{ nodeCount, coreCount, expected int }{{0, 8, 5}, {6, 32, 5}, {144, 32, 10}, {144, 8, 12}, {144, 1, 12}} {
		if actual := computeNiceValue(c.nodeCount, c.coreCount); actual != c.expected {
			t.Errorf("nice value for %d nodes on %d cores is %d, expected %d", c.nodeCount, c.coreCount, actual, c.expected)
		}
	}
}
