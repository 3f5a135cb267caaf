package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func newUpgradeConfig() config {
	c := newConfig(1)
	c.Cluster.StartsOnPreviousBuild = true
	return c
}

// installBuild restarts nodes one at a time, with a commit after each.
func (f *fixture) installBuild(maxFormat format.Version, nodes ...*simcluster.Node) {
	for _, node := range nodes {
		node.InstallBuild(maxFormat)
		node.Start()
		f.AwaitReadiness()
		f.commitOperations(0, kv.Put(f.NewKey("order/", 0), nil))
	}
}

// Rule: a build writes nothing of its own format before that is activated.
func TestRuleUpgradeCanBeRolledBackUntilItIsFinalized(t *testing.T) {
	runScenario(t, newUpgradeConfig(), func(f *fixture) {
		f.installBuild(simcluster.NextFormat, f.GetNodes()...)
		f.RunFor(waitTimeout)
		f.installBuild(simcluster.PreviousFormat, f.GetNodes()...)
	})
}

// Rule: a shard is raised only to a format that is active on all three replicas.
func TestRuleReplicaOfThePreviousBuildKeepsItsShardAtThatFormat(t *testing.T) {
	runScenario(t, newUpgradeConfig(), func(f *fixture) {
		nodes := f.GetNodes()
		f.installBuild(simcluster.NextFormat, nodes[0], nodes[1])
		nodes[0].ActivateFormat(simcluster.NextFormat)
		f.RunFor(waitTimeout)
		f.commitOperations(0, kv.Put(f.NewKey("order/", 0), nil))
		version, status := f.FindLeader(0).GetShardFormat(), nodes[2].GetStatus()
		f.requireTrue(version == simcluster.PreviousFormat, "the shard has format %d, expected %d", version, simcluster.PreviousFormat)
		f.requireTrue(!status.IsReady && strings.Contains(status.Reason, "a peer uses format"), "the previous build has status %+v, expected a reason", status)

		nodes[2].InstallBuild(simcluster.NextFormat)
		nodes[2].Start()
		f.waitUntil("the last replica has followed", func() bool { return nodes[2].GetShardFormat() == simcluster.NextFormat })
	})
}

// Rule: the leader's own directory counts too.
func TestRuleLeaderActivatesTheFormatBeforeItRaisesItsShard(t *testing.T) {
	runScenario(t, newUpgradeConfig(), func(f *fixture) {
		f.installBuild(simcluster.NextFormat, f.GetNodes()...)
		f.RunFor(waitTimeout)
		f.FindLeader(0).ActivationLatency = 2 * time.Second
		for _, node := range f.GetNodes() {
			node.ActivateFormat(simcluster.NextFormat)
		}
	})
}

// Rule: a replica on a new disk activates its shard's format before it stores any entry or row.
func TestRuleEmptyDiskActivatesTheFormatFirst(t *testing.T) {
	runScenario(t, newUpgradeConfig(), func(f *fixture) {
		node := f.GetNodes()[2]
		f.installBuild(simcluster.NextFormat, f.GetNodes()...)
		node.ActivateFormat(simcluster.NextFormat)
		f.FinishUpgrade(waitTimeout)
		node.WipeDisk()
		node.ActivationLatency = time.Second
		node.Start()
	})
}

// Rule: an added shard starts with the format of the others.
func TestRuleGrowthKeepsTheFormatOfTheCluster(t *testing.T) {
	runScenario(t, newUpgradeConfig(), func(f *fixture) {
		growWithFormat := func(shardCount int, expected format.Version) {
			f.reachGoal(f.StartResharder(reshard.Goal{ShardCount: shardCount}))
			version := f.FindLeader(keyspace.ShardID(shardCount - 1)).GetShardFormat()
			f.requireTrue(version == expected, "shard %d has format %d, expected %d", shardCount-1, version, expected)
		}
		f.installBuild(simcluster.NextFormat, f.GetNodes()...)
		growWithFormat(2, simcluster.PreviousFormat)
		f.installBuild(simcluster.PreviousFormat, f.GetNodes()...)
		f.installBuild(simcluster.NextFormat, f.GetNodes()...)
		f.GetNodes()[0].ActivateFormat(simcluster.NextFormat)
		f.FinishUpgrade(waitTimeout)
		growWithFormat(3, simcluster.NextFormat)
	})
}
