package agent_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/upgrade"
)

// The growth between the upgrade and its rollback must give the added shard the old format.
func TestUpgradeWithAgents(t *testing.T) {
	t.Parallel()
	oldPath, newPath := clustertest.BuildPreviousExecutable(t), clustertest.GetExecutable(t)
	c := startClusterWithExecutable(t, oldPath, 1, 3)
	for _, m := range c.machines {
		m.installBinary(oldPath)
	}
	c.adoptCluster()
	c.waitUntilInstalled(oldPath, c.machines...)
	newDigest := c.waitUntilInstalled(newPath, c.machines...)
	c.executable = newPath
	upgradeNodes := func() { c.requireCommand("upgrade", "--build", newDigest) }
	upgrade.RunUnderPreviousClients(t, c.directory, []func(){
		upgradeNodes,
		func() { c.requireCommand("reshard", "--shards", "2") },
		func() { c.expectFormats(newFormat, oldFormat) },
		func() { c.requireCommand("upgrade", "--rollback") },
		func() { c.expectFormats(oldFormat, oldFormat) },
		upgradeNodes,
		func() { c.requireCommand("finalize") },
		func() { c.expectFormats(newFormat, newFormat) },
		func() { c.requireCommand("restart") },
	})
}
