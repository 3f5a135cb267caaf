package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestAgentThatCannotStoreTheDocumentDeletesItsSupersededReplica(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	full := c.machines[3]
	cachePath := filepath.Join(full.directory, clusterfile.CatalogFileName)
	pids := full.listProcesses()
	signalProcesses(t, syscall.SIGSTOP, pids)
	blockFile(t, cachePath)
	c.updateDocument(func(d *catalog.Document) { requireNoError(t, d.DrainHosts([]string{full.address})) })
	c.waitForLayout(2, 1, 1, 0, 1, 1)
	signalProcesses(t, syscall.SIGCONT, pids)
	c.waitForDeletion(full)
	requireNoError(t, os.Remove(cachePath))
	requireNoError(t, full.agent.Wait())
}

func TestAgentThatKnowsNoCurrentHostReceivesTheDocument(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	spare := c.machines[3]
	spare.killAgent()
	// The spare's document has the addresses of an earlier set of hosts, on which nothing listens.
	cached := spare.loadCachedDocument()
	for index := range cached.Hosts[:3] {
		cached.Hosts[index].Address = formatAddress(20 + index)
	}
	content, err := cached.Encode()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(spare.directory, clusterfile.CatalogFileName), content, 0o600))
	c.requireCommand("set", "copies_per_host=3")
	spare.startAgent()
	c.waitUntil(func() error {
		if actual := spare.loadCachedDocument().Settings.CopiesPerHost; actual != 3 {
			return fmt.Errorf("the spare's document has copies_per_host=%d, expected 3", actual)
		}
		return nil
	})
}
