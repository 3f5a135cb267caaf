package agent_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// waitForRunningMove returns once a destination copies files.
func (c *testCluster) waitForRunningMove() {
	c.waitForCommand("copying the files from", "status")
	if !slices.ContainsFunc(c.loadDocument().Data.Replicas, func(entry catalog.Replica) bool { return entry.Operation.Phase == catalog.PhaseMoving }) {
		c.t.Fatal("no data replica is moving")
	}
}

func TestCancellationAndNewRateReachRunningMoves(t *testing.T) {
	c := startManagedCluster(t, 4, 6)
	verifyKeys, drained := c.startWriter(), c.machines[3].address
	c.requireCommand("set", "copies_per_host=1")
	c.requireCommand("set", "bytes_per_second=1")
	c.expectFailure("the agents continue", "remove-hosts", "--hosts", drained, "--timeout", "1s")
	c.waitForRunningMove()
	if output := c.requireCommand("cancel-moves"); !strings.Contains(output, "Cancelled 2 moves; 0 were") {
		t.Errorf("the output is %q, expected 2 cancelled moves", output)
	}
	c.waitForLayout(2, 2, 2, 2, 2, 2)

	c.expectFailure("the agents continue", "remove-hosts", "--hosts", drained, "--timeout", "1s")
	c.waitForRunningMove()
	c.requireCommand("set", "bytes_per_second=0")
	c.waitForLayout(4, 2, 2, 0, 2, 2)
	verifyKeys(false)
}

func TestSpareTakesOverTheZoneOfARemovedDeadHost(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	dead := c.machines[2]
	c.joinMachine("--spare")
	c.machines[3].losePower()
	dead.losePower()
	c.expectFailure("zone 2 would have 0 hosts", "remove-hosts", "--hosts", dead.address)
	c.joinMachine("--spare")
	c.requireCommand("remove-hosts", "--hosts", dead.address)
	c.waitForLayout(1, 1, 0, 0, 1)
}
