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

func TestKnownIssueOldDiskWithUnreportedExclusionWaits(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	node := g.nodes[0]
	g.DropMessages(matchExclusionReport)
	g.nodes[2].Crash()
	g.waitUntil("the leader fences 0.2", promisedSilence, func() bool { return node.GetStatus().ExcludedPeer == "0.2" })
	g.RunFor(100 * time.Millisecond)
	disk := node.CopyDisk()
	node.WipeDisk()
	g.expectConvergence()
	g.excludeNode(g.nodes[1])
	node.RestoreDisk(disk)
	node.Start()
	g.RunFor(2 * time.Second)
	knownbug.ExpectFailure(t, "An old disk with an unreported exclusion waits for a dead peer", g.checkLeaderIsElected())
	g.expectConvergence()
}

func TestKnownIssueOverrideIsForgottenWithEveryRecordOfIt(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	forced, partner, excluded := g.nodes[0], g.nodes[1], g.nodes[2]
	excluded.Crash()
	g.RunFor(promisedSilence)
	partner.Crash()
	excluded.Start()
	g.expectWait(forced, "0.2 is excluded")
	g.overrideRejoin(forced)
	g.acceptLoss()
	g.commitKeys(1)
	excluded.Crash()
	forced.ReinstallMachine()
	forced.Start()
	partner.Start()
	var violation error
	if g.checkLeaderIsElected() == nil {
		violation = fmt.Errorf("node %v leads without %v", g.FindLeader(0).Address, g.acknowledged)
	}
	knownbug.ExpectFailure(t, "A reinstalled machine with an outdated cluster file forgets an override", violation)
}
