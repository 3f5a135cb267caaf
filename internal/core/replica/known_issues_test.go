package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func (g *group) checkLeaderIsElected() error {
	if !g.RunUntil(10*time.Second, func() bool { return g.FindLeader(0) != nil }) {
		return errors.New("two connected replicas have elected no leader within 10 s")
	}
	return nil
}

func TestKnownIssueExcludedReplicaCannotReplaceSurvivor(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].Crash()
	g.RunFor(promisedSilence)
	g.nodes[0].Crash()
	g.nodes[2].Start()
	knownbug.ExpectFailure(t, "An excluded replica cannot replace a failed one", g.checkLeaderIsElected())
	g.expectConvergence()
}

func TestKnownIssueRebootedReplicaWaitsForDeadPeer(t *testing.T) {
	for name, injectFaults := range map[string]func(g *group, node, dead *simcluster.Node){
		"before the exclusion": func(_ *group, node, dead *simcluster.Node) {
			dead.Crash()
			node.LosePower()
		},
		"during a move": func(_ *group, node, dead *simcluster.Node) {
			node.MoveReplica(matchNothing)
			dead.Crash()
		},
		"lagging partner": func(g *group, node, dead *simcluster.Node) {
			appends := g.DropMessages(matchTo(g.nodes[1]), matchAppend)
			g.commitKeys(3)
			dead.Crash()
			g.RunFor(promisedSilence)
			node.WipeDisk()
			appends.Remove()
		},
		"reinstalled machine": func(g *group, node, dead *simcluster.Node) {
			g.excludeNode(dead)
			node.ReinstallMachine()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			injectFaults(g, g.nodes[0], g.nodes[2])
			g.nodes[0].Start()
			knownbug.ExpectFailure(t, "A replica that cannot prove its disk waits for a dead peer", g.checkLeaderIsElected())
			g.expectConvergence()
		})
	}
}

// The marker of the image also matches the later copy of the disk, and the lagging peer knows of no write after that copy.
func TestKnownIssueRollbackWithoutEvidenceLosesCommits(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, node, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
	image := node.CopyMachine()
	g.commitKeys(5)
	g.expectConvergence()
	lagging.Crash()
	disk := node.CopyDisk()
	g.acceptLoss()
	g.commitKeys(1)
	leader.Crash()
	g.AllowForks(0)
	node.RestoreMachine(image)
	node.RestoreDisk(disk)
	node.Start()
	lagging.Start()
	g.expectLeaderWithoutCommits(node, lagging)
}

func matchEverything(*simcluster.Message) bool { return true }

func TestKnownIssueRestoredMemoryLosesCommits(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	leader, node, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
	isRestored := false
	lagging.Crash()
	memoryImage := node.CloneMachine(func(*simcluster.Message) bool { return isRestored })
	memoryImage.Start()
	memoryImage.Pause()
	node.Start()
	g.acceptLoss()
	g.commitKeys(1)
	leader.Crash()
	node.Crash()
	g.AllowForks(0)
	// A message that the leader had sent would reveal the rollback.
	g.RunFor(time.Second)
	isRestored = true
	memoryImage.Resume()
	lagging.Start()
	g.expectLeaderWithoutCommits(memoryImage, lagging)
}

// Both former instances return with their disks and markers from before either move.
func TestKnownIssueTwoFormerInstancesLoseCommits(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	formerInstances := []*simcluster.Node{g.nodes[1].MoveReplica(matchEverything), g.nodes[2].MoveReplica(matchEverything)}
	g.commitAndStopAll()
	for _, former := range formerInstances {
		former.Start()
	}
	g.expectLeaderWithoutCommits(formerInstances...)
}

// The copy of the former instance has a confirmed exclusion, so its reply suffices for a peer with an empty disk.
func TestKnownIssueFormerInstanceBesideAnEmptyDiskLosesCommits(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied := g.nodes[0]
	g.excludeNode(g.nodes[2])
	former := g.nodes[1].MoveReplica(matchEverything)
	g.commitAndStopAll()
	emptied.WipeDisk()
	emptied.Start()
	former.Start()
	g.expectLeaderWithoutCommits(emptied, former)
}

// commitAndStopAll heals the group, commits the only acknowledged key, and stops the current instances.
func (g *group) commitAndStopAll() {
	g.t.Helper()
	g.expectConvergence()
	g.acceptLoss()
	g.commitKeys(1)
	for _, node := range g.nodes {
		node.Crash()
	}
	g.AllowForks(0)
}

func TestKnownIssueRollbackOfTheRecordOfALoss(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	forced, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
	disk := forced.CopyDisk()
	g.overrideExclusion(forced, partner, excluded)
	excluded.Crash()
	forced.ReinstallMachine()
	forced.RestoreDisk(disk)
	forced.Start()
	partner.Start()
	g.expectLeaderWithoutCommits(forced, partner)
}

// No machine record shows that the copy is outdated. One from a catch-up passes exactly as a complete one does.
func TestKnownIssueCopyWithoutEvidenceBesideAnEmptyDiskLosesCommits(t *testing.T) {
	for _, isCatchingUp := range []bool{false, true} {
		t.Run(fmt.Sprint("catching up ", isCatchingUp), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			emptied, restored, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
			if isCatchingUp {
				g.startCatchUp(restored)
			}
			disk := restored.CopyDisk()
			g.expectConvergence()
			g.acceptLoss()
			lagging.Crash()
			g.commitKeys(1)
			// An append that is still in transit would reach the lagging replica.
			g.RunFor(time.Second)
			g.AllowForks(0)
			emptied.WipeDisk()
			restored.LosePower()
			restored.RestoreDisk(disk)
			g.HealFaults()
			knownbug.ExpectFailure(t, "A copy of a running node can pass after a power loss", g.checkAcknowledgedKeys(g.waitForAnyLeader()))
		})
	}
}

// expectLeaderWithoutCommits expects that one of nodes serves without an acknowledged key.
func (g *group) expectLeaderWithoutCommits(nodes ...*simcluster.Node) {
	g.t.Helper()
	var violation error
	g.RunUntil(10*time.Second, func() bool {
		for _, node := range nodes {
			for key := range g.acknowledged {
				if _, isFound := node.Store.PeekValue(key); !isFound && node.GetStatus().IsServing {
					violation = fmt.Errorf("node %v serves without the acknowledged %s", node.Address, key)
				}
			}
		}
		return violation != nil
	})
	knownbug.ExpectFailure(g.t, "A rollback of a whole machine can go unnoticed", violation)
}
