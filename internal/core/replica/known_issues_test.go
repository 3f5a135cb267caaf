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
	g.expectLeaderWithoutCommits()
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
	g.expectLeaderWithoutCommits()
}

// expectLeaderWithoutCommits requires that no running replica has the acknowledged keys.
func (g *group) expectLeaderWithoutCommits() {
	g.t.Helper()
	var violation error
	if g.checkLeaderIsElected() == nil {
		violation = fmt.Errorf("node %v leads without %v", g.FindLeader(0).Address, g.acknowledged)
	}
	knownbug.ExpectFailure(g.t, "A rollback of a whole machine can go unnoticed", violation)
}
