package cluster_test

import (
	"strings"
	"testing"
)

func TestShrinkNamesTheSeedsThatItCloses(t *testing.T) {
	i := newInstallation(t, 2, 6)
	i.requireCommand("up")
	output, err := i.runCommand("reshard", "--shards", "1")
	requireNoError(t, err)
	for _, node := range i.config.GetAllNodes() {
		if isNamed := strings.Contains(output, i.config.GetURL(node)+" is closed"); isNamed != (node.GetShard() == 1) {
			t.Errorf("the output is %q, expected only the URLs of shard 1, and node %v has %s", output, node, i.config.GetURL(node))
		}
	}
}
