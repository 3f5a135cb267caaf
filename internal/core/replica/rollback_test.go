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
	responses := g.ObserveMessages(matchFrom(node))
	g.DeliverMessage(oldAppends.Messages[0])
	g.RunFor(20 * time.Millisecond)
	if len(responses.Messages) != 1 || responses.Messages[0].GetName() != "progress-notice" {
		t.Errorf("%d responses, expected only a progress notice", len(responses.Messages))
	}
	g.expectConvergence()
}
