package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestDiskRolledBackWithMarkerRejoins(t *testing.T) {
	for number := range 3 {
		t.Run(fmt.Sprintf("replica=%d", number), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			node := g.nodes[number]
			image, incarnation := node.CopyMachine(), node.GetStatus().Incarnation
			g.commitKeys(5)
			g.expectConvergence()
			node.RestoreMachine(image)
			g.expectConvergence()
			if actual := node.GetStatus().Incarnation; actual <= incarnation {
				t.Errorf("incarnation is %d, expected a handshake to raise it above %d", actual, incarnation)
			}
		})
	}
}

// The only peer that is up lacks the latest commits. It has restarted, and a follower has its
// evidence only from the leader's headers.
func TestRolledBackReplicaDoesNotPairWithLaggingPeer(t *testing.T) {
	for number := range 2 {
		t.Run(fmt.Sprintf("replica=%d", number), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			node, other, lagging := g.nodes[number], g.nodes[1-number], g.nodes[2]
			image := node.CopyMachine()
			g.commitKeys(5)
			g.expectConvergence()
			g.DropMessages(matchTo(lagging), matchAppend)
			g.commitKeys(3)
			other.Crash()
			lagging.Crash()
			node.RestoreMachine(image)
			// Restarts without a peer must not conceal the rollback.
			for range 3 {
				node.Crash()
				node.Start()
				g.RunFor(time.Second)
			}
			lagging.Start()
			g.expectNoLeader(3 * time.Second)
			g.expectWait(node, "missing from "+other.Address.String())
			g.expectConvergence()
		})
	}
}

// Entries of earlier terms do not count as progress, so only the commit index reveals this rollback.
func TestRollbackDuringCatchUpRejoins(t *testing.T) {
	g := startGroup(t, simcluster.Config{Options: replica.Options{MessageBytes: 200}})
	leader, node := g.nodes[0], g.nodes[2]
	appends := g.DropMessages(matchTo(node), matchAppend)
	g.commitKeys(30)
	leader.Crash()
	leader.Start()
	g.waitForLeader(leader, 5*time.Second)
	g.RunFor(time.Second)
	image, before := node.CopyMachine(), node.GetStatus()
	appends.Remove()
	g.waitUntil("the follower has part of the log", time.Second, func() bool { return node.GetStatus().LastIndex > before.LastIndex+5 })
	g.DropMessages(matchTo(node), matchAppend)
	g.RunFor(time.Second)
	node.RestoreMachine(image)
	node.Start()
	g.waitUntil("the follower repeats its handshake", 2*time.Second, func() bool { return node.GetStatus().Incarnation > before.Incarnation })
	g.expectConvergence()
}

// A process whose memory is restored sends what a delayed message also has: an outdated progress.
func TestMessageWithOutdatedProgressGetsOnlyNotice(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	oldAppends := g.ObserveMessages(matchTo(node), matchAppend)
	g.commitKeys(5)
	g.DropMessages(matchTo(node))
	g.RunFor(20 * time.Millisecond)
	responses := g.ObserveMessages(matchFrom(node), matchProtocol)
	g.DeliverMessage(oldAppends.Messages[0])
	g.RunFor(20 * time.Millisecond)
	if len(responses.Messages) != 1 || responses.Messages[0].GetName() != "progress-notice" {
		t.Errorf("%d responses, expected only a progress notice", len(responses.Messages))
	}
	g.expectConvergence()
}

// The leader is dead, so no handshake completes. 'cluster replace-host' then relies on IsMissingData.
func TestMissingDataIsReportedAcrossReboots(t *testing.T) {
	for name, injectFault := range map[string]func(g *group, node *simcluster.Node, old simcluster.Disk, restoreMachine func()){
		"none":       nil,
		"empty disk": func(_ *group, node *simcluster.Node, _ simcluster.Disk, _ func()) { node.WipeDisk() },
		"older store": func(_ *group, node *simcluster.Node, old simcluster.Disk, _ func()) {
			node.RestoreStore(old)
			node.LosePower()
		},
		"rolled back": func(_ *group, _ *simcluster.Node, _ simcluster.Disk, restoreMachine func()) { restoreMachine() },
		"older than the marker": func(_ *group, node *simcluster.Node, old simcluster.Disk, _ func()) {
			node.RestoreDisk(old)
		},
		"partly caught up": func(g *group, node *simcluster.Node, old simcluster.Disk, _ func()) {
			oldIndex := node.GetStatus().LastIndex - 50
			node.RestoreDisk(old)
			node.Start()
			g.waitUntil("the follower has part of the log", 5*time.Second, func() bool { return node.GetStatus().LastIndex > oldIndex+5 })
			node.LosePower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{Options: replica.Options{MessageBytes: 40}}
			if name == "older store" {
				config.CheckpointWriteCount, config.Options.RetainedLogBytes = 5, 1
			}
			g := startGroup(t, config)
			node := g.nodes[1]
			disk, image := node.CopyDisk(), node.CopyMachine()
			g.commitKeys(50)
			g.expectConvergence()
			if injectFault != nil {
				injectFault(g, node, disk, func() { node.RestoreMachine(image) })
			}
			g.nodes[0].LosePower()
			for rebootCount := range 3 {
				node.Start()
				g.RunFor(3 * time.Second)
				if status := node.GetStatus(); status.IsMissingData != (injectFault != nil) {
					t.Fatalf("IsMissingData is %t after %d reboots, with the reason %q", status.IsMissingData, rebootCount, status.Reason)
				}
				node.LosePower()
			}
		})
	}
}
