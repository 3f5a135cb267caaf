package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// interruptRemoval leaves what a 'remove-hosts' leaves that is killed while it waits, and returns once the catalog has forgotten m.
func (c *testCluster) interruptRemoval(m *machine) {
	_, err := c.openManagedCluster().DrainHosts(c.t.Context(), []string{m.address})
	requireNoError(c.t, err)
	c.waitUntil(func() error {
		for _, host := range c.loadDocument().Hosts {
			if host.Address == m.address {
				return fmt.Errorf("the catalog still has the host %+v", host)
			}
		}
		return nil
	})
}

// replaceLastMachine lets a new spare join at the address of the last machine, which has been removed.
func (c *testCluster) replaceLastMachine() {
	c.machines[len(c.machines)-1].losePower()
	c.machines = c.machines[:len(c.machines)-1]
	c.joinMachine("--spare")
}

func TestRepeatedRemovalDrainsNoNewMachine(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	address, other := c.machines[3].address, c.copyDirectory()
	c.interruptRemoval(c.machines[3])
	c.replaceLastMachine()
	c.expectFailure("another machine has joined at that address", "remove-hosts", "--hosts", address)

	// Another directory has no record, and recognizes a repetition by a host that is still leaving.
	c.requireCommand("set", "is_paused=true")
	_, err := c.openManagedCluster().Update(t.Context(), func(document *catalog.Document) error {
		document.Hosts[0].State = catalog.HostDraining
		return nil
	})
	requireNoError(t, err)
	other.expectFailure("has already begun, but not that of "+address, "remove-hosts", "--hosts", address+","+c.machines[0].address, "--timeout", "1s")
	c.requireCommand("cancel-moves")

	// The remedy of the first error removes the new machine, and a removal that has succeeded protects no successor.
	requireNoError(t, os.Remove(filepath.Join(c.directory, "run", "removals.json")))
	c.requireCommand("remove-hosts", "--hosts", address)
	c.replaceLastMachine()
	c.requireCommand("remove-hosts", "--hosts", address)
}

func TestKnownIssueAnotherCopyDoesNotRecognizeAFinishedRemoval(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	address, other := c.machines[3].address, c.copyDirectory()
	c.interruptRemoval(c.machines[3])
	c.requireCommand("remove-hosts", "--hosts", address)
	_, violation := other.runCommand("remove-hosts", "--hosts", address)
	if violation != nil {
		expectError(t, violation, "is not in the cluster")
	}
	knownbug.ExpectFailure(t, "Another copy does not recognize a finished `remove-hosts`", violation)
}

func TestKnownIssueDeadHostIsNotReplacedBesideAStoppedAgent(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	c.requireCommand("set", "replace_after=1s")
	c.waitForLayout(1, 1, 1, 0)
	c.machines[1].killAgent()
	c.machines[2].losePower()
	var violation error
	c.waitUntil(func() error {
		output, _ := c.runCommand("status") // It fails while a node is down.
		if strings.Contains(output, "the controller cannot replace or move a replica") {
			violation = fmt.Errorf("host %s is not replaced:\n%s", c.machines[2].address, output)
		} else if len(c.machines[3].listStores()) == 0 {
			return fmt.Errorf("the status is %q, expected an alert or a replacement", output)
		}
		return nil
	})
	knownbug.ExpectFailure(t, "A dead host is not replaced without a majority of the agents", violation)
}
