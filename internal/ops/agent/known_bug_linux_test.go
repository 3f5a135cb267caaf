package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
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

func TestInterruptedRecoveryKeepsLaterChanges(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	recovered, recovering := c.loadDocument(), c.machines[0]
	// These steps leave the document of an agent that is killed just after it has stored the new epoch.
	recovering.killAgent()
	recovered.Version = catalog.Version{Epoch: 2, Revision: recovered.Version.Revision + 1}
	requireNoError(t, recovered.AssignCatalog(clusterfile.NewID(), func(*catalog.Host) bool { return true }))
	content, err := recovered.Encode()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(recovering.directory, "catalog.json"), content, 0o600))

	c.requireCommand("set", "copies_per_host=7")
	recovering.startAgent()
	host, err := recovered.GetHostByAddress(c.machines[1].address)
	requireNoError(t, err)
	var cached *catalog.Document
	c.waitUntil(func() (err error) {
		if cached, err = agent.NewClient(&pki.Credentials{}).GetCachedDocument(t.Context(), host); err == nil && cached.Version.Epoch != 2 {
			err = fmt.Errorf("the epoch is %d, expected 2", cached.Version.Epoch)
		}
		return err
	})
	var violation error
	if actual := cached.Settings.CopiesPerHost; actual != 7 {
		violation = fmt.Errorf("copies_per_host is %d, expected 7", actual)
	}
	knownbug.ExpectFailure(t, "An interrupted `recover-catalog` can undo later changes of the catalog", violation)
}
