package agent_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// copyDirectory returns c as an operator with a copy of its directory sees it.
func (c *testCluster) copyDirectory() *testCluster {
	copied := &testCluster{t: c.t, directory: c.t.TempDir(), machines: c.machines}
	requireNoError(c.t, os.CopyFS(copied.directory, os.DirFS(c.directory)))
	return copied
}

func (m *machine) loadCachedDocument() *catalog.Document {
	content, err := os.ReadFile(filepath.Join(m.directory, clusterfile.CatalogFileName))
	requireNoError(m.t, err)
	document, err := catalog.DecodeFile(content)
	requireNoError(m.t, err)
	return document
}

func (m *machine) readHostFile() string {
	content, err := os.ReadFile(filepath.Join(m.directory, "host.json"))
	requireNoError(m.t, err)
	return string(content)
}

func TestCopyFromBeforeTheAdoptionCannotBypassTheCatalog(t *testing.T) {
	c := startUnmanagedCluster(t, 2, 3, "--tls")
	outdated := c.copyDirectory()
	c.adoptCluster()
	c.waitForLayout(2, 2, 2)
	for _, m := range c.machines {
		m.killAgent()
	}
	const expectedText = "run 'puckett cluster adopt' on that directory"
	outdated.expectFailure(expectedText, "add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	outdated.expectFailure(expectedText, "cancel-moves")
	outdated.expectFailure(expectedText, "token add", "reports", "--role", "read")
	outdated.expectFailure(expectedText, "certificate renew")
	outdated.expectFailure(expectedText, "token revoke", "read")
	outdated.expectFailure(expectedText, "token revoke", "read", "--local")
	outdated.expectFailure(expectedText, "force-rejoin", "0.0", "--accept-data-loss")
	outdated.expectFailure(expectedText, "restart", "--host", "127.0.0.3")
	c.machines[2].losePower()
	t.Cleanup(func() { requireNoError(t, cluster.KillAllInstances(outdated.directory)) })
	outdated.expectFailure(expectedText, "up", "--host", "127.0.0.3")
	outdated.expectFailure(expectedText, "replace-host", "127.0.0.3", "127.0.0.4", "--accept-data-loss")
	c.machines[0].startAgent()
	c.waitUntil(func() error {
		if _, err := outdated.runCommand("adopt"); !agent.IsManaged(outdated.directory) {
			return fmt.Errorf("the copy has no %s beside a dead host: %w", clusterfile.CatalogFileName, err)
		}
		return nil
	})
}

// waitForAdoptionFailure repeats an adoption that must not succeed, until its error has expectedText.
func (c *testCluster) waitForAdoptionFailure(expectedText string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if _, err := c.runCommand("adopt"); err == nil {
			c.t.Fatalf("adopt has succeeded, expected an error with %q", expectedText)
		} else if !strings.Contains(err.Error(), expectedText) {
			return err
		}
		return nil
	})
}

func TestAdoptionRefusesCopiedDirectories(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	// This copy has the unused data directories of 'cluster init'.
	misplaced := newMachine(t, c.machines[0].address)
	requireNoError(t, os.CopyFS(misplaced.directory, os.DirFS(c.directory)))
	for _, m := range []*machine{misplaced, c.machines[1], c.machines[2]} {
		m.startAgent()
	}
	c.waitForAdoptionFailure("start the agent in the directory of its nodes")
	misplaced.killAgent()

	hostPath, outdated := filepath.Join(c.machines[0].directory, "host.json"), c.copyDirectory()
	content := []byte(c.machines[1].readHostFile())
	requireNoError(t, errors.Join(os.WriteFile(hostPath, content, 0o600), os.WriteFile(filepath.Join(outdated.directory, "host.json"), content, 0o600)))
	c.machines[0].startAgent()
	c.waitForAdoptionFailure("have copies of one host.json")
	c.machines[0].killAgent()
	requireNoError(t, os.Remove(hostPath))
	c.adoptCluster()
	outdated.waitForAdoptionFailure("delete that file")
}

func TestConcurrentAdoptionsCreateOneCatalog(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3)
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	for index, m := range c.machines {
		m.startAgent()
		c.waitUntil(func() error {
			connection, err := net.Dial("tcp", catalog.NewDocument(config).Hosts[index].GetAgentAddress())
			if err != nil {
				return err
			}
			_, err = os.Stat(filepath.Join(m.directory, "host.json"))
			return errors.Join(err, connection.Close())
		})
	}
	// Concurrent commands could each reach another agent first. So none gets a document before that with the lowest ID has it.
	first := slices.MinFunc(c.machines, func(a, b *machine) int { return strings.Compare(a.readHostFile(), b.readHostFile()) })
	unwritablePath := filepath.Join(first.directory, clusterfile.CatalogFileName)
	requireNoError(t, os.Mkdir(unwritablePath, 0o700))
	c.waitForAdoptionFailure("repeat the command")
	requireNoError(t, os.Remove(unwritablePath))
	for _, m := range c.machines {
		if agent.IsManaged(m.directory) {
			t.Fatalf("host %s has a catalog that host %s has refused", m.address, first.address)
		}
	}

	copies := make([]*testCluster, 16)
	for index := range copies {
		copies[index] = c.copyDirectory()
	}
	var adoptions sync.WaitGroup
	for _, copied := range copies {
		adoptions.Go(func() { _, _ = agent.Adopt(t.Context(), copied.directory) }) // One that fails asks for a repetition.
	}
	adoptions.Wait()
	c.adoptCluster()
	for _, m := range c.machines {
		if actual, expected := m.loadCachedDocument().Catalog.ClusterID, c.loadDocument().Catalog.ClusterID; actual != expected {
			t.Fatalf("host %s has the catalog %v, expected %v", m.address, actual, expected)
		}
	}
	c.waitForLayout(1, 1, 1)
	for _, m := range c.machines {
		if paths := listCatalogDirectories(m.directory); len(paths) != 1 {
			t.Errorf("host %s has the catalog directories %v, expected 1", m.address, paths)
		}
	}
}

func TestRefusedClaimOfAnEpochIsNoConflict(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(t, err)
	document := c.loadDocument()
	candidate := document.Clone()
	candidate.Catalog.ClusterID = clusterfile.NewID()
	accepted, err := agent.ClaimEpoch(managed, t.Context(), candidate.Clone(), document.Hosts)
	requireNoError(t, err)
	if accepted.Catalog.ClusterID != document.Catalog.ClusterID {
		t.Fatalf("claimEpoch returned the catalog %v, expected %v", accepted.Catalog.ClusterID, document.Catalog.ClusterID)
	}
	// A command whose preparation preceded the claim of another sends its candidate. A change may reach any agent, so each gets it.
	for _, host := range document.Hosts {
		if err := managed.SendCandidate(t.Context(), &host, candidate); err == nil || !strings.Contains(err.Error(), "two commands") {
			t.Fatalf("host %s answers the candidate with the error %v, expected the refusal of a second catalog", host.Address, err)
		}
	}
	c.requireCommand("set", "replace_after=6m")
}

func TestRecoveryResolvesTwoCatalogsOfOneEpoch(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	m := c.machines[2]
	m.killAgent()
	document := m.loadCachedDocument()
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(t, err)
	document.Catalog.ClusterID = clusterfile.NewID()
	content, err := document.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(m.directory, clusterfile.CatalogFileName), content, 0o600)))
	m.startAgent()
	c.waitUntil(func() error {
		overview, err := managed.GetOverview(t.Context())
		if err != nil {
			return err
		}
		if overview.Report == nil || !overview.Report.HasStopped || len(overview.Report.Alerts) == 0 {
			return fmt.Errorf("the report is %+v, expected a stopped controller with an alert", overview.Report)
		}
		for _, host := range overview.Hosts {
			if host.Status == nil || !strings.Contains(strings.Join(host.Status.Problems, " "), "cannot change the catalog") {
				return fmt.Errorf("host %s has the status %+v, expected the conflict among its problems", host.Address, host.Status)
			}
		}
		return nil
	})
	_, err = managed.Update(t.Context(), func(document *catalog.Document) error {
		document.RequestRestart()
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "recover-catalog") {
		t.Errorf("a change of one of two catalogs has the error %v, expected one that names recover-catalog", err)
	}
	c.waitForCommand("The catalog serves again", "recover-catalog")
	c.waitForLayout(1, 1, 1)
	if actual, expected := m.loadCachedDocument().Catalog.ClusterID, c.loadDocument().Catalog.ClusterID; actual != expected {
		t.Errorf("host %s has the catalog %v, expected %v", m.address, actual, expected)
	}
}

func TestAgentLimitsItsConnections(t *testing.T) {
	const connectionCount, maxDescriptorCount = 1500, 1200
	c := startManagedCluster(t, 1, 1)
	address := c.loadDocument().Hosts[0].GetAgentAddress()
	for range connectionCount {
		connection, err := net.Dial("tcp", address)
		requireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() }) // The agent may have reset it.
	}
	// The agent accepts in order, so its answer follows all those connections.
	c.waitForCommand("Set is_paused", "set", "is_paused=true")
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", c.machines[0].agent.Process.Pid))
	if requireNoError(t, err); len(descriptors) > maxDescriptorCount {
		t.Errorf("the agent has %d descriptors after %d connections, expected at most %d", len(descriptors), connectionCount, maxDescriptorCount)
	}
}

func TestAdminTokenCannotReachTheNodeKeyOrOtherDirectories(t *testing.T) {
	const expectedText = "needs node-key.pem"
	c := startUnmanagedCluster(t, 1, 3, "--tls")
	administrator := c.copyDirectory()
	requireNoError(t, os.Remove(filepath.Join(administrator.directory, "credentials", "node-key.pem")))
	for _, m := range c.machines {
		m.startAgent()
	}
	administrator.waitForAdoptionFailure(expectedText)
	c.adoptCluster()
	c.requireCommand("invite", "--address", "127.0.0.4", "--spare")
	administrator.waitForCommand("The agents of", "adopt")
	administrator.requireCommand("set", "is_paused=true")
	managed, err := agent.OpenCluster(administrator.directory)
	requireNoError(t, err)
	for _, change := range []func(*catalog.Document) error{
		func(d *catalog.Document) error {
			_, err := d.AddInvitation(d.Invitations[0].Host, time.Now(), time.Now().Add(time.Hour))
			return err
		},
		func(d *catalog.Document) error {
			d.Certificates.CA += d.Certificates.CA
			return nil
		},
		func(d *catalog.Document) error {
			id := catalog.ReplicaID{Group: catalog.DataGroup}
			former := d.AllocateInstance(id, &d.Hosts[0])
			former.DataDirectory = t.TempDir()
			d.GetReplica(id).FormerInstances = slices.Concat(d.GetReplica(id).FormerInstances, []catalog.Instance{former})
			return nil
		},
	} {
		_, err := managed.Update(t.Context(), change)
		expectError(t, err, expectedText)
	}
}

func TestReinstalledMachineKeepsItsAddress(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	verifyKeys, lost := c.startWriter(), c.machines[2]
	c.waitForLayout(1, 1, 1)
	c.expectFailure("still answers", "invite", "--address", lost.address, "--reinstall")
	c.expectFailure("is not in the cluster", "invite", "--address", "127.0.0.9", "--reinstall")
	lost.losePower()
	requireNoError(t, os.RemoveAll(lost.directory))
	c.expectFailure("pass --reinstall", "invite", "--address", lost.address)
	c.expectFailure("--zone does not apply", "invite", "--address", lost.address, "--reinstall", "--zone", "1")
	words := strings.Fields(c.requireCommand("invite", "--address", lost.address, "--reinstall"))
	lost.startAgent("--join", words[len(words)-1])
	c.waitForLayout(1, 1, 1)
	verifyKeys(false)
	_, err := runPuckett(t, "agent", filepath.Join(t.TempDir(), "second"), "--host", lost.address, "--join", words[len(words)-1])
	expectError(t, err, "was used by another machine")
}

// A new catalog would lack the changes that no agent has cached.
func TestRecoveryRefusesACatalogThatReturnsFromAPause(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.waitForLayout(1, 1, 1)
	var pids []int
	for index, m := range c.machines {
		pids = append(pids, readPID(listCatalogDirectories(m.directory)[0], fmt.Sprint("0.", index)))
	}
	signalProcesses(t, syscall.SIGSTOP, pids)
	// The pause outlasts one read of the catalog, which has a timeout of 5 s.
	var resumption sync.WaitGroup
	resumption.Go(func() {
		time.Sleep(6 * time.Second)
		signalProcesses(t, syscall.SIGCONT, pids)
	})
	c.expectFailure("nothing to recover", "recover-catalog")
	resumption.Wait()
}
