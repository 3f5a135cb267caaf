package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestFollowerIsReadyOnlyNearTheLeadersCommitIndex(t *testing.T) {
	g, missedIndex := startLaggingGroup(t, simcluster.Config{})
	follower := g.nodes[2]
	follower.Start()
	g.waitUntil("the follower is ready", time.Minute, func() bool { return follower.GetStatus().IsReady })
	// The load commits about 330 entries a second.
	const maxLagEntryCount = 500
	if index, leaderIndex := follower.GetStatus().CommitIndex, g.nodes[0].GetStatus().CommitIndex; index < missedIndex || index+maxLagEntryCount < leaderIndex {
		t.Fatalf("ready at index %d of %d, expected at least %d and a lag of at most %d", index, leaderIndex, missedIndex, maxLagEntryCount)
	}
	g.measureCatchUp()
	for _, node := range g.nodes[1:] {
		if g.RunUntil(3*time.Second, func() bool { return !node.GetStatus().IsReady }) {
			t.Errorf("node %v is not ready under load: %s", node.Address, node.GetStatus().Reason)
		}
	}
}
