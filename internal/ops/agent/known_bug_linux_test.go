package agent_test

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestOperatorRecoversFromTheLossOfTwoOfThreeHosts(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	losePowerAtOnce(c.machines[1], c.machines[2])
	output, err := c.runCommand("recover-catalog")
	if err != nil && !strings.Contains(output+err.Error(), "zone") {
		t.Fatalf("recover-catalog has the error %v and the output %q, expected success or a zone without a host", err, output)
	}
	knownbug.ExpectFailure(t, "With agents, no command recovers from the loss of two of three hosts", err)
}
