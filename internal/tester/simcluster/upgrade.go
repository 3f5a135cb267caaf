package simcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A run with Config.StartsOnPreviousBuild mixes two builds. Both run this code, limited to their formats.
const (
	PreviousFormat = format.PreviousVersion
	NextFormat     = format.CurrentVersion
)

// upgradeFaultKinds are added to the others in such a run.
var upgradeFaultKinds = []faultKind{(*faultInjector).switchBuild, (*faultInjector).switchBuild, (*faultInjector).finalizeUpgrade}

// formatState is a node's build, and the format that is active in its data directory.
type formatState struct {
	maxFormat, activeFormat format.Version
	// ActivationLatency, unless it is 0, is the typical duration of ActivateFormat.
	ActivationLatency time.Duration
}

func newFormatState(config *Config) formatState {
	if config.StartsOnPreviousBuild {
		return formatState{maxFormat: PreviousFormat, activeFormat: cmp.Or(config.InitialFormat, PreviousFormat)}
	}
	return formatState{maxFormat: format.CurrentVersion, activeFormat: format.CurrentVersion}
}

// getAddedFormatState returns the state of a node whose shard is created with version. It has the build of another node.
func (c *Cluster) getAddedFormatState(address wire.Address, version format.Version) formatState {
	if c.isFinalized {
		return formatState{maxFormat: NextFormat, activeFormat: version}
	}
	return formatState{maxFormat: max(version, c.nodes[address.GetReplica()].maxFormat), activeFormat: version}
}

// InstallBuild kills the process. From its next start on, it supports the formats up to maxFormat.
func (n *Node) InstallBuild(maxFormat format.Version) {
	n.Crash()
	n.cluster.Logf("%v gets the build of format %d", n.Address, maxFormat)
	n.maxFormat = maxFormat
}

// ActivateFormat starts to write version to the data directory of a running node, as a finalization does. A crash may undo it.
func (n *Node) ActivateFormat(version format.Version) {
	handler := n.loopHandler
	if handler == nil || version <= max(n.activeFormat, handler.activatingFormat) || version > n.maxFormat {
		return
	}
	handler.activatingFormat, n.cluster.isFinalized = version, n.cluster.isFinalized || version == NextFormat
	// The write is often slower than a state transfer, so that a replica which does not wait for it stores the format first.
	latency := cmp.Or(n.ActivationLatency, DrawOne(n.cluster.random, n.cluster.config.SyncLatency, 200*time.Millisecond))
	n.scheduleDiskWork(latency, func() {
		n.cluster.Logf("%v activates format %d", n.Address, version)
		n.activeFormat = max(n.activeFormat, version)
		n.receiveInput(func() { n.Replica.ActivateFormat(version) })
	})
}

// GetShardFormat returns the version of the log that the running node has applied, or 0.
func (n *Node) GetShardFormat() format.Version {
	if engine, isReal := n.Engine.(*txn.Engine); isReal {
		return engine.GetFormatVersion()
	}
	return 0
}

// trackFormat follows a peer's activation, and fails the run if the previous build could open files that it cannot read.
func (n *Node) trackFormat() {
	n.ActivateFormat(n.Replica.GetRequestedFormat())
	if version := n.GetShardFormat(); version > n.activeFormat {
		n.cluster.Fail(fmt.Errorf("node %v has applied format %d, but only format %d is active in its directory", n.Address, version, n.activeFormat))
	}
}

// switchBuild upgrades a node, or rolls it back.
func (f *faultInjector) switchBuild() func() {
	if f.isFinalized {
		return nil
	}
	node := f.drawNode()
	node.InstallBuild(PreviousFormat + NextFormat - node.maxFormat)
	return node.Start
}

// finalizeUpgrade upgrades the remaining nodes, and then activates the format on some. Their peers follow.
func (f *faultInjector) finalizeUpgrade() func() {
	if !f.isFinalized && f.now < f.endTime-f.duration*2/3 {
		return nil // The first third of a run is for mixed builds.
	}
	f.isFinalized = true
	for _, node := range f.nodes {
		if wasRunning := node.IsRunning(); node.maxFormat < NextFormat {
			if node.InstallBuild(NextFormat); wasRunning {
				f.scheduleUndoAfter(f.drawDelay(time.Second), node.Start)
			}
		}
	}
	for _, node := range f.nodes {
		if f.random.IntN(2) == 0 {
			f.scheduleUndoAfter(f.drawDelay(time.Second), func() { node.ActivateFormat(NextFormat) })
		}
	}
	return nil
}

// FinishUpgrade requires a cluster without faults. After a finalization, one activation in each shard must raise all its
// replicas within timeout. Without one, no node may have left the format of its start.
func (c *Cluster) FinishUpgrade(timeout time.Duration) {
	expected := newFormatState(&c.config).activeFormat
	if c.isFinalized {
		expected = NextFormat
		for shard := range keyspace.ShardID(c.GetGroupCount()) {
			DrawOne(c.random, c.GetGroup(shard)...).ActivateFormat(expected)
		}
	}
	isDifferent := func(node *Node) bool { return node.GetShardFormat() != expected }
	if c.config.StartsOnPreviousBuild && !c.RunUntil(timeout, func() bool { return !slices.ContainsFunc(c.nodes, isDifferent) }) && c.err == nil {
		node := c.nodes[slices.IndexFunc(c.nodes, isDifferent)]
		c.Fail(fmt.Errorf("liveness: node %v has applied format %d, expected %d", node.Address, node.GetShardFormat(), expected))
	}
}
