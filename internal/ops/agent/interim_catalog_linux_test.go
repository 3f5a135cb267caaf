package agent_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestOperatorRecoversFromTheLossOfTwoOfThreeHosts(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	losePowerAtOnce(c.machines[1], c.machines[2])
	c.expectOutput("the catalog is on one host", "recover-catalog")
	c.waitUntil(func() error {
		if output, _ := c.runCommand("status"); !strings.Contains(output, "the controller has stopped") {
			return fmt.Errorf("the status is %q, expected a stopped controller", output)
		}
		return nil
	})
	c.joinMachine("--spare")
	c.joinMachine("--spare")
	c.requireCommand("recover-catalog")
	if c.loadDocument().HasInterimCatalog() {
		t.Fatal("the catalog is on one host, expected one in each zone")
	}
	for index := 1; index <= 2; index++ {
		c.requireCommand("replace-host", c.machines[index].address, c.machines[index+2].address, "--accept-data-loss")
	}
	c.waitForLayout(1, 0, 0, 1, 1)
}
