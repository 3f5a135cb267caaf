package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func matchNothing(*simcluster.Message) bool { return false }

func (g *group) waitForRetirement(former *simcluster.Node) {
	g.t.Helper()
	g.waitUntil("the former holder has retired", 2*time.Second, func() bool { return former.GetStatus().IsRetired })
}

// The new instance has every entry that the former one acknowledged, so the leader needs no new term.
func TestMoveOfFollowerKeepsTheTerm(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.startLoad(4 * time.Millisecond)
	g.RunFor(time.Second)
	term := g.nodes[0].GetStatus().Term
	g.nodes[1].MoveReplica(matchNothing)
	g.RunFor(200 * time.Millisecond)
	g.nodes[1].Start()
	g.RunFor(time.Second)
	g.expectConvergence()
	if status := g.nodes[1].GetStatus(); status.Term != term || status.StateTransferInstallCount > 0 {
		t.Errorf("status is %+v, expected term %d and no state transfer", status, term)
	}
}

// The only other copy of the last commits is on a disk that is lost during the move.
func TestMoveIsNoLossOfData(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.DropMessages(matchTo(g.nodes[2]), matchAppend)
	g.commitKeys(5)
	g.nodes[1].MoveReplica(matchNothing)
	g.nodes[0].WipeDisk()
	g.expectConvergence()
}

// The former instance starts with a disk and a marker that are current, with an old disk, or with none.
func TestFormerInstanceNeverReturns(t *testing.T) {
	restorers := map[string]func(former *simcluster.Node, oldDisk simcluster.Disk){
		"trusted disk": func(*simcluster.Node, simcluster.Disk) {},
		"old disk":     func(former *simcluster.Node, oldDisk simcluster.Disk) { former.RestoreDisk(oldDisk) },
		"empty disk":   func(former *simcluster.Node, _ simcluster.Disk) { former.WipeDisk() },
	}
	for name, restoreDisk := range restorers {
		for number := range 3 {
			t.Run(fmt.Sprintf("%s/replica=%d", name, number), func(t *testing.T) {
				g := startGroup(t, simcluster.Config{})
				node, isFormerReachable := g.nodes[number], false
				oldDisk := node.CopyDisk()
				g.commitKeys(3)
				former := node.MoveReplica(func(*simcluster.Message) bool { return isFormerReachable })
				g.expectConvergence()
				incarnation := node.GetStatus().Incarnation

				// Both peers restart, and then reach only the former instance.
				for _, peer := range g.nodes {
					peer.Crash()
					if peer != node {
						peer.Start()
					}
				}
				restoreDisk(former, oldDisk)
				isFormerReachable = true
				former.Start()
				g.waitForRetirement(former)
				g.commitKeys(3)

				former.Crash()
				g.expectConvergence()
				if actual := node.GetStatus().Incarnation; actual != incarnation {
					t.Errorf("the new holder has incarnation %d, expected %d", actual, incarnation)
				}
			})
		}
	}
}

// The former instance still leads when the new one starts, and its messages keep arriving.
func TestFormerLeaderCommitsNothingAfterTheTakeover(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[0]
	former := node.MoveReplica(func(m *simcluster.Message) bool {
		return m.GetName() != "handshake-reply" && m.GetName() != "handshake-notice"
	})
	former.Start()
	g.waitUntil("the former holder leads", 2*time.Second, func() bool { return former.GetStatus().IsServing })
	node.WipeDisk()
	g.startAndAwaitHandshake(node)
	key := g.proposeKey(former)
	g.RunFor(2 * time.Second)
	if g.acknowledged[key] {
		t.Errorf("the former holder committed %s after the takeover", key)
	}
	former.Crash()
	g.expectConvergence()
}

// A retired instance has no current data, so a peer that lost its disk must not rejoin on its reply.
func TestRetiredInstanceSendsNothing(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node, isFormerReachable := g.nodes[1], false
	former := node.MoveReplica(func(*simcluster.Message) bool { return isFormerReachable })
	g.expectConvergence()
	node.Pause()
	isFormerReachable = true
	former.Start()
	g.waitForRetirement(former)
	g.RunFor(100 * time.Millisecond)
	sent := g.ObserveMessages(matchFrom(former))
	g.nodes[2].LosePower()
	g.nodes[2].Start()
	g.RunFor(2 * time.Second)
	if len(sent.Messages) > 0 {
		t.Errorf("the retired holder sent %s, expected nothing", sent.Messages[0].GetName())
	}
	if err := former.Replica.OverrideRejoin(former.GetClock()); err == nil || former.GetStatus().Role != replica.RoleJoining {
		t.Errorf("the override returned %v with role %s, expected an error", err, former.GetStatus().Role)
	}
	former.Crash()
	g.expectConvergence()
}

// A stale cluster file starts the former instance on the directory of the new one.
func TestInstanceRetiresOnDiskOfLaterGeneration(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[1]
	former := node.MoveReplica(func(*simcluster.Message) bool { return true })
	g.expectConvergence()
	node.Crash()
	former.RestoreDisk(node.CopyDisk())
	former.Start()
	g.waitForRetirement(former)
	former.Crash()
	g.expectConvergence()
}
