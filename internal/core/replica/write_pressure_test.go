package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestLeaderAtItsWriteLimitLeavesOnlyForAFasterStore(t *testing.T) {
	g := startGroupOnHosts(t, simcluster.Config{})
	g.nodes[0].Store.WritePressure = rowstore.PressureAtLimit
	g.nodes[1].Store.WritePressure, g.nodes[2].Store.WritePressure = rowstore.PressureLatent, rowstore.PressureAtLimit
	g.expectTransferCount(15*time.Second, 0)
	g.nodes[2].Store.WritePressure = rowstore.PressureNone
	g.expectTransferCount(5*time.Second, 1)
	if leader := g.FindLeader(0); leader != g.nodes[2] {
		t.Fatalf("node %v leads, expected %v", leader.Address, g.nodes[2].Address)
	}
	// Neither a slow follower nor the return to the preferred one moves this leader.
	g.nodes[0].Store.WritePressure = rowstore.PressureRecent
	g.expectTransferCount(15*time.Second, 1)
	g.nodes[0].Store.WritePressure = rowstore.PressureLatent
	g.waitForLeader(g.nodes[0], 10*time.Second)
}
