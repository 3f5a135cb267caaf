package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// expectCommitAfterReboot reboots the leader, whose handshake then depends on the exclusion of the third replica.
func (g *group) expectCommitAfterReboot() {
	g.t.Helper()
	leader := g.waitForAnyLeader()
	leader.LosePower()
	leader.Start()
	g.RunFor(2 * time.Second)
	g.commitKeys(1)
	g.expectConvergence()
}

func TestReplicaIsExcludedBesideSlowDisk(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.nodes[2].LosePower()
	g.nodes[1].SetSyncDelay(1200 * time.Millisecond)
	g.startLoad(100 * time.Millisecond)
	g.RunFor(25 * time.Second)
	if status := g.nodes[0].GetStatus(); !status.IsExclusionConfirmed {
		t.Fatalf("node 0.0 has status %+v, expected a confirmed exclusion", status)
	}
	g.isLoadActive = false
	g.nodes[1].SetSyncDelay(0)
	g.RunFor(3 * time.Second)
	g.expectCommitAfterReboot()
}

func TestReplicaThatReceivesNothingIsExcluded(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	g.DropMessages(matchTo(g.nodes[2]))
	g.RunFor(promisedSilence + time.Second)
	g.expectCommitAfterReboot()
}
