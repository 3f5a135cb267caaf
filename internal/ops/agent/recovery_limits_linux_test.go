package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func startPreviousReleaseCluster(t *testing.T, shardCount, hostCount int) *testCluster {
	t.Parallel()
	c := startClusterWithExecutable(t, clustertest.BuildPreviousExecutable(t), shardCount, hostCount)
	c.adoptCluster()
	return c
}

// upgradeAgents replaces the agents, and leaves the cluster unfinalized.
func (c *testCluster) upgradeAgents() {
	c.executable = ""
	for _, m := range c.machines {
		m.killAgent()
		m.executable = ""
		m.startAgent()
	}
	c.waitForAgents(c.machines...)
}

func TestRecoveryRefusesLostHostsThatAnswer(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	document, lostAddresses := c.loadDocument(), []string{formatAddress(1), formatAddress(2)}
	c.machines[1].losePower()
	// The command has reached only the first host, whose agent reaches the third.
	requestRecovery := func() error {
		_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts[:1], lostAddresses)
		return err
	}
	expectError(t, requestRecovery(), formatAddress(2)+" answers, so that host is not lost")
	c.machines[2].killAgent()
	expectError(t, requestRecovery(), "0.2 of "+formatAddress(2)+" answers, so that host is not lost")
	c.machines[2].losePower()
	requireNoError(t, requestRecovery())
}

func TestAgentsRefuseARecoveryByThePreviousRelease(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	var catalogPIDs []int
	for _, m := range c.machines[1:] {
		for _, directory := range listCatalogDirectories(m.directory) {
			catalogPIDs = append(catalogPIDs, readPID(directory, cluster.ListRunningInstances(directory)[0]))
		}
	}
	signalProcesses(t, syscall.SIGSTOP, catalogPIDs)
	_, err := runExecutable(t, clustertest.BuildPreviousExecutable(t), "cluster", "recover-catalog", c.directory)
	expectError(t, err, "of the previous release can lose confirmed changes")
	signalProcesses(t, syscall.SIGCONT, catalogPIDs)
	c.requireCommand("set", "copies_per_host=7")
	c.requireRecoveredSetting(1, 7, c.machines...)
}

// The other four hosts are a quorum, but an agent of the previous release confirms a change without one.
func TestRecoveryBesideThePreviousReleaseNeedsTheHostsOfTheCatalog(t *testing.T) {
	c := startPreviousReleaseCluster(t, 2, 6)
	document := c.loadDocument()
	losePowerAtOnce(c.machines[1], c.machines[2])
	_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts, nil)
	expectError(t, err, "the catalog on "+formatAddress(1)+","+formatAddress(2)+" may still confirm changes")
	_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts, []string{formatAddress(1), formatAddress(2)})
	requireNoError(t, err)
}

func TestPreviousReleaseReadsEachCatalogFile(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	document, path := c.loadDocument(), filepath.Join(c.directory, clusterfile.CatalogFileName)
	for name, addFormat7Content := range map[string]func(*catalog.Document){
		"forced recovery":  func(d *catalog.Document) { d.ForcedRecoveries = []catalog.ForcedRecovery{{Epoch: 1}} },
		"provisional zone": func(d *catalog.Document) { d.Hosts[0].IsZoneProvisional = true },
		"previous voters":  func(d *catalog.Document) { d.AddPreviousVoters(d.Hosts[1:]) },
		"previous voters and a provisional zone": func(d *catalog.Document) {
			d.AddPreviousVoters(d.Hosts[1:])
			d.Hosts[0].IsZoneProvisional = true
		},
		"interim catalog": func(d *catalog.Document) { d.AssignInterimCatalog(d.Catalog.ClusterID, &d.Hosts[0]) },
	} {
		edited := document.Clone()
		addFormat7Content(edited)
		requireNoError(t, c.openManagedCluster().RememberDocument(edited))
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		decoded, err := catalog.DecodeFile(content)
		if requireNoError(t, err); fmt.Sprint(*decoded) != fmt.Sprint(*edited) {
			t.Errorf("%s: the file has %+v, expected %+v", name, decoded, edited)
		}
		// A gateway of that release opens the file as its commands do.
		if _, err := runExecutable(t, clustertest.BuildPreviousExecutable(t), "cluster", "set", c.directory, "copies_per_host=7"); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Paused hosts are indistinguishable from lost ones, like those behind a partition.
func TestKnownIssueLostHostsTrustsTheOperator(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	c.joinMachine("--spare")
	outdated, majority := c.loadDocument(), c.machines[1:3]
	isolated := []*machine{c.machines[0], c.machines[3], c.machines[4]}
	for _, m := range isolated {
		c.waitUntil(func() error {
			if version := m.loadCachedDocument().Version; version != outdated.Version {
				return fmt.Errorf("host %s has the version %v, expected %v", m.address, version, outdated.Version)
			}
			return nil
		})
		m.killAgent()
	}
	c.requireCommand("set", "copies_per_host=7")
	signalProcesses(t, syscall.SIGSTOP, append(majority[0].listProcesses(), majority[1].listProcesses()...))
	for _, m := range isolated {
		m.startAgent()
	}
	isolatedSide := &testCluster{t: t, directory: isolated[0].directory}
	isolatedSide.waitForAgents(isolated...)
	upHosts := []catalog.Host{outdated.Hosts[0], outdated.Hosts[3], outdated.Hosts[4]}
	recovered, err := agent.RequestRecovery(isolatedSide.openManagedCluster(), t.Context(), outdated, upHosts, []string{formatAddress(1), formatAddress(2)})
	requireNoError(t, err)
	knownbug.ExpectFailure(t, "`recover-catalog --lost-hosts` cannot tell a partition from a loss", checkChangeIsKept(recovered))
}

// An agent of the previous release confirms a change that no other agent has.
func TestKnownIssuePreviousReleaseConfirmsWithoutAQuorum(t *testing.T) {
	c := startPreviousReleaseCluster(t, 1, 3)
	c.joinMachine("--spare")
	outdated, upgraded := c.loadDocument(), c.machines[1:]
	for _, m := range upgraded {
		m.killAgent()
	}
	c.requireCommand("set", "copies_per_host=7")
	for _, m := range c.machines {
		m.losePower()
	}
	for _, m := range upgraded {
		for _, directory := range listCatalogDirectories(m.directory) {
			requireNoError(t, os.RemoveAll(directory))
		}
	}
	otherSide := &testCluster{t: t, directory: upgraded[2].directory, machines: upgraded}
	otherSide.upgradeAgents()
	recovered, err := agent.RequestRecovery(otherSide.openManagedCluster(), t.Context(), outdated, outdated.Hosts[1:], nil)
	requireNoError(t, err)
	knownbug.ExpectFailure(t, "`recover-catalog` can lose a change by an agent of the previous release", checkChangeIsKept(recovered))
}

func TestKnownIssueInterimCatalogNeedsFormat7(t *testing.T) {
	c := startPreviousReleaseCluster(t, 1, 3)
	c.upgradeAgents()
	document := c.loadDocument()
	losePowerAtOnce(c.machines[1], c.machines[2])
	_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts[:1], []string{formatAddress(1), formatAddress(2)})
	if err != nil && !strings.Contains(err.Error(), "a catalog on one host needs") {
		t.Fatal(errors.Join(errors.New("the recovery has failed for another reason than the format"), err))
	}
	knownbug.ExpectFailure(t, "Before `cluster finalize`, `recover-catalog` needs a host in each zone", err)
}
