package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// Every commit needs the leader's disk then, so an election would only add its slow syncs.
func TestHealthKeepsLeaderWithSlowDiskWhileAFollowerIsDown(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	g.nodes[2].Crash()
	g.nodes[0].SetSyncDelay(700 * time.Millisecond)
	g.expectTransferCount(15*time.Second, 0)
	g.nodes[2].Start()
	g.expectTransferCount(10*time.Second, 1)
}
