package agent_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func (c *testCluster) waitForDeletion(m *machine) {
	c.t.Helper()
	c.waitUntil(func() error {
		if stores := m.listStores(); len(stores) > 0 {
			return fmt.Errorf("host %s still has %v", m.address, stores)
		}
		return nil
	})
}

func TestUnitRestartsAnAgentAfterASignalButNotAfterItsRemoval(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/puckett-agent.service")
	requireNoError(t, err)
	getSetting := func(name string) []string {
		_, value, _ := strings.Cut(string(unit), "\n"+name+"=")
		value, _, _ = strings.Cut(value, "\n")
		return strings.Fields(value)
	}
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	spare := c.machines[3]
	spare.killAgent()
	spare.environment = append(os.Environ(), getSetting("Environment")...)
	spare.startAgent()
	c.requireCommand("set", "copies_per_host=3")
	c.waitUntil(func() error {
		if actual := spare.loadCachedDocument().Settings.CopiesPerHost; actual != 3 {
			return fmt.Errorf("the spare's document has copies_per_host=%d, expected 3", actual)
		}
		return nil
	})
	requireNoError(t, spare.agent.Process.Signal(syscall.SIGTERM))
	err = spare.agent.Wait()
	if expected := getSetting("RestartForceExitStatus"); !slices.Contains(expected, fmt.Sprint(spare.agent.ProcessState.ExitCode())) {
		t.Errorf("the agent has ended with %v, expected one of %v", err, expected)
	}
	spare.startAgent()
	c.requireCommand("remove-hosts", "--hosts", spare.address)
	requireNoError(t, spare.agent.Wait())
}

func TestAdoptionRestartsNoNodeAndAgentsRestartKilledOnes(t *testing.T) {
	c := startUnmanagedCluster(t, 2, 3)
	verifyKeys, first := c.startWriter(), c.machines[0]
	pids := first.listPIDs()
	c.expectFailure("run 'puckett cluster adopt'", "set", "replace_after=1m")
	c.expectFailure("start 'puckett agent' there", "adopt")
	c.adoptCluster()
	c.requireCommand("adopt")
	c.waitForLayout(2, 2, 2)
	first.killAgent()
	first.startAgent()
	if c.waitForLayout(2, 2, 2); !slices.Equal(first.listPIDs(), pids) {
		t.Errorf("the PIDs are %v, expected the unchanged %v", first.listPIDs(), pids)
	}
	requireNoError(t, syscall.Kill(pids[0], syscall.SIGKILL))
	c.waitUntil(func() error {
		if actual := first.listPIDs(); len(actual) < 2 || actual[0] == pids[0] {
			return fmt.Errorf("the PIDs are %v, expected a new process", actual)
		}
		return nil
	})
	c.waitForLayout(2, 2, 2)
	verifyKeys(false)

	for _, arguments := range [][]string{{"cluster", "down"}, {"agent"}} {
		_, err := runPuckett(t, append(arguments, first.directory)...)
		expectError(t, err, "an agent is running")
	}
	c.expectFailure("start its nodes with 'puckett agent", "up")
	c.expectFailure("is no host's directory", "down")
	_, err := runPuckett(t, "agent", c.directory)
	expectError(t, err, "is no host's directory")
	first.killAgent()
	if output, err := runPuckett(t, "cluster", "down", first.directory); err != nil || !strings.Contains(output, "Stopped 3 nodes") {
		t.Errorf("down ended with %v and %q, expected it to stop 2 nodes and that of the catalog", err, output)
	}
	_, err = runPuckett(t, "agent", first.directory, "--host", "127.0.0.2")
	expectError(t, err, "can be that of 127.0.0.1, and 0 of those match")
}

func TestAdoptionRefusesDifferentTuningAndPendingMoves(t *testing.T) {
	c := startUnmanagedCluster(t, 2, 3)
	path := filepath.Join(c.machines[1].directory, clusterfile.FileName)
	content, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(content), "1s", "2s", 1)), 0o600)))
	for _, m := range c.machines {
		m.startAgent()
	}
	c.waitUntil(func() error {
		if _, err := c.runCommand("adopt"); err == nil || !strings.Contains(err.Error(), "make them equal") {
			return fmt.Errorf("the error is %w, expected a refusal of the tuning", err)
		}
		return nil
	})
	requireNoError(t, os.WriteFile(path, content, 0o600))
	c.requireCommand("add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	c.expectFailure("host 127.0.0.4", "adopt")
	c.requireCommand("cancel-moves")
	c.adoptCluster()
}

func TestDeadHostIsReplacedAndErasedWhenItReturns(t *testing.T) {
	c := startManagedCluster(t, 4, 6, "--tls")
	verifyKeys := c.startWriter()
	c.requireCommand("set", "replace_after=2s")
	// The first host has the catalog's leader, and so the controller.
	c.machines[0].losePower()
	c.waitForLayout(0, 2, 2, 4, 2, 2)
	c.machines[1].losePower()
	c.waitForLayout(0, 0, 2, 4, 4, 2)
	verifyKeys(false)

	c.requireCommand("set", "--host", c.machines[0].address, "state=maintenance")
	c.machines[0].startAgent()
	c.waitForDeletion(c.machines[0])
	c.requireCommand("set", "--host", c.machines[0].address, "state=active")
	c.waitForLayout(2, 0, 2, 2, 4, 2)
	c.requireCommand("remove-hosts", "--hosts", c.machines[1].address)
	c.machines[1].startAgent()
	requireNoError(t, c.machines[1].agent.Wait())
	c.waitForDeletion(c.machines[1])
	verifyKeys(false)
}

func TestZoneWithoutCapacityAlertsUntilAHostJoins(t *testing.T) {
	c := startManagedCluster(t, 2, 3)
	verifyKeys := c.startWriter()
	c.requireCommand("set", "replace_after=1s")
	c.machines[2].losePower()
	c.waitForCommand("Warning: replicas of zone 2 must leave their host", "status")
	// The agent that has the alert is the controller, which Prometheus finds through any agent.
	host := c.loadDocument().Hosts[0]
	var groups []struct{ Targets []string }
	requireNoError(t, json.Unmarshal([]byte(fetchPage(t, host.GetAgentAddress(), "/metrics/targets")), &groups))
	c.waitUntil(func() error {
		if metrics := fetchPage(t, groups[0].Targets[0], "/metrics") + fetchPage(t, groups[1].Targets[0], "/metrics"); !strings.Contains(metrics, "\npuckett_controller_alerts 1\n") {
			return fmt.Errorf("the metrics are %q, expected one alert", metrics)
		}
		return nil
	})
	c.joinMachine()
	c.waitForLayout(2, 2, 0, 2)
	verifyKeys(false)
}

func fetchPage(t *testing.T, address, path string) string {
	response, err := http.Get("http://" + address + path)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(content)
}

// updateDocument changes the catalog as a controller would.
func (c *testCluster) updateDocument(change func(*catalog.Document)) {
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(c.t, err)
	_, err = managed.Update(c.t.Context(), func(document *catalog.Document) error {
		change(document)
		return nil
	})
	requireNoError(c.t, err)
}

func TestCancelledRetirementRestartsTheNodeOnItsDirectory(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	verifyKeys, id := c.startWriter(), catalog.ReplicaID{Group: catalog.DataGroup}
	stores := c.machines[0].listStores()
	c.updateDocument(func(d *catalog.Document) {
		d.GetReplica(id).Operation = catalog.Operation{Phase: catalog.PhaseRetiring, Destination: d.AllocateInstance(id, &d.Hosts[3])}
	})
	c.waitUntil(func() error {
		if names := cluster.ListRunningInstances(c.machines[0].directory); !slices.Equal(names, []string{"0.0-g3"}) {
			return fmt.Errorf("the running nodes are %v, expected generation 3", names)
		}
		return nil
	})
	if c.waitForLayout(1, 1, 1, 1, 1, 1); !slices.Equal(c.machines[0].listStores(), stores) {
		t.Errorf("the stores are %v, expected the unchanged %v", c.machines[0].listStores(), stores)
	}
	verifyKeys(false)
}

func TestFormerDirectoryStaysUntilThreeOthersHaveTheData(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	id, former := catalog.ReplicaID{Group: catalog.DataGroup}, c.machines[0]
	c.machines[3].killAgent()
	c.updateDocument(func(d *catalog.Document) {
		d.Settings.IsPaused = true
		d.GetReplica(id).ReplaceInstance(d.AllocateInstance(id, &d.Hosts[3]))
		// The deletion of an absent directory shows that the agent has examined both.
		other := d.GetReplica(catalog.ReplicaID{Group: catalog.DataGroup, Address: 3})
		other.FormerInstances = append(other.FormerInstances, d.AllocateInstance(catalog.ReplicaID{Group: catalog.DataGroup, Address: 3}, &d.Hosts[0]))
	})
	for range 2 {
		c.waitUntil(func() error {
			if len(former.listPIDs()) > 0 || len(c.loadDocument().Data.Replicas[3].FormerInstances) > 0 {
				return errors.New("the agent has not stopped the former node, or has not examined the directories")
			}
			return nil
		})
		c.updateDocument(func(d *catalog.Document) {
			d.Data.Replicas[3].FormerInstances = []catalog.Instance{d.AllocateInstance(catalog.ReplicaID{Group: catalog.DataGroup, Address: 3}, &d.Hosts[0])}
		})
	}
	if len(former.listStores()) != 1 {
		t.Fatal("the former directory was deleted before its successor had started")
	}
	c.machines[3].startAgent()
	c.waitForDeletion(former)
}

func TestClusterGrowsAndShrinksWithoutACopiedFile(t *testing.T) {
	c := startManagedCluster(t, 4, 3, "--tls")
	verifyKeys := c.startWriter()
	c.requireCommand("set", "replace_after=5s")
	var invitation string
	for range 3 {
		invitation = c.joinMachine()
	}
	c.waitForLayout(2, 2, 2, 2, 2, 2)
	for expectedText, argument := range map[string]string{"used by another machine": invitation, "incomplete or altered": invitation[:len(invitation)-9]} {
		_, err := runPuckett(t, "agent", t.TempDir(), "--host", formatAddress(5), "--join", argument)
		expectError(t, err, expectedText)
	}
	if paths, _ := filepath.Glob(filepath.Join(c.machines[3].directory, "credentials", "*")); len(paths) != 4 {
		t.Errorf("the new host has %v, expected two certificates, the node key and the token list", paths)
	}
	(&testCluster{t: t, directory: c.machines[3].directory}).waitForCommand("12 of 12 nodes ready", "status")
	c.expectFailure("zone 0 would have 0 hosts", "remove-hosts", "--hosts", "127.0.0.1,127.0.0.4")
	c.requireCommand("remove-hosts", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
	// The agents may finish the removal of an interrupted command before its repetition.
	c.requireCommand("remove-hosts", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
	c.expectFailure(`"127.0.0.33" is not in the cluster`, "remove-hosts", "--hosts", "127.0.0.1,127.0.0.33")
	for _, m := range c.machines[:3] {
		if stores := m.listStores(); len(stores) > 0 {
			t.Errorf("the removed host %s still has %v", m.address, stores)
		}
		m.expectNoStartOfAMovedNode()
		m.losePower()
	}
	c.waitForLayout(0, 0, 0, 4, 4, 4)
	verifyKeys(false)
}

func TestClusterReturnsFromAPowerLossWithoutItsCatalog(t *testing.T) {
	c := startManagedCluster(t, 2, 3)
	verifyKeys := c.startWriter()
	c.requireCommand("set", "copies_per_host=3")
	c.waitForLayout(2, 2, 2)
	c.expectFailure("nothing to recover", "recover-catalog")
	for _, m := range c.machines {
		c.waitUntil(func() error {
			content, err := os.ReadFile(filepath.Join(m.directory, "catalog.json"))
			if err == nil && !strings.Contains(string(content), `"copies_per_host":3`) {
				err = errors.New("the agent lacks the setting")
			}
			return err
		})
	}
	for _, m := range c.machines {
		m.losePower()
		requireNoError(t, os.RemoveAll(filepath.Join(m.directory, catalog.DirectoryName)))
	}
	for _, m := range c.machines {
		m.startAgent()
	}
	c.waitForCommand("6 of 6 nodes ready", "status")
	c.waitForCommand("no controller is running", "status")
	c.requireCommand("recover-catalog")
	c.waitForLayout(2, 2, 2)
	if document := c.loadDocument(); document.Settings.CopiesPerHost != 3 || len(document.Data.RecoveryEpochs) > 0 || document.Data.Replicas[0].NextGeneration < 1024 {
		t.Errorf("the document is %+v, expected the earlier settings and skipped generations", document)
	}
	c.requireCommand("set", "replace_after=1s")
	c.joinMachine("--spare")
	c.machines[0].losePower()
	c.waitForLayout(0, 2, 2, 2)
	verifyKeys(true)
}

func (c *testCluster) readWithToken(m *machine, token string) error {
	config, err := clusterfile.Load(c.directory)
	requireNoError(c.t, err)
	credentials, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{Token: token})
	requireNoError(c.t, err)
	nodes := monitor.New(config, credentials)
	defer nodes.CloseConnections()
	_, err = nodes.GetStatus(c.t.Context(), config.FindSeed(m.address).Address)
	return err
}

func TestTokensAndCertificatesReachEveryHost(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	token := strings.TrimSpace(c.requireCommand("token add", "reports", "--role", "read"))
	for _, m := range c.machines {
		requireNoError(t, c.readWithToken(m, token))
	}
	application := t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(application, os.DirFS(c.directory)), os.Remove(filepath.Join(application, "credentials", "node-key.pem")),
		os.Remove(filepath.Join(application, "credentials", "admin.token"))))
	(&testCluster{t: t, directory: application}).expectFailure("needs a token with the role admin", "set", "is_paused=true")

	absent := c.machines[2]
	absent.losePower()
	c.expectFailure("nodes on 127.0.0.3 do not answer", "token revoke", "reports", "--timeout", "5s")
	absent.startAgent()
	c.waitUntil(func() error {
		err := c.readWithToken(absent, token)
		if err == nil {
			t.Fatal("the returning host has accepted the revoked token")
		} else if errors.Is(err, admin.ErrDenied) {
			return nil
		}
		return err
	})
	c.waitForCommand("3 nodes refuse it", "token revoke", "write")
	c.waitForCommand("reports  read   revoked", "token list")

	c.requireCommand("certificate renew", "--days", "7")
	c.waitForCommand("on 127.0.0.1, 127.0.0.2, 127.0.0.3, node.pem expires on", "status")
}

func TestGatewayFollowsTheTokensBesideADeadHost(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	directory := t.TempDir()
	gatewayToken := strings.TrimSpace(c.requireCommand("token add", "gateway-1", "--role", "write"))
	c.requireCommand("certificate issue", directory, "--names", "localhost")
	requireNoError(t, os.Mkdir(filepath.Join(directory, "credentials"), 0o700))
	for _, name := range []string{"cluster.yaml", "catalog.json", "credentials/ca.pem"} {
		content, err := os.ReadFile(filepath.Join(c.directory, name))
		requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	address := fmt.Sprint("127.0.0.1:", config.Nodes[0].HTTPPort-1)
	gateway := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "gateway", "--cluster", ".", "--cores", "1",
		"--listen", address, "--tls-certificate", "gateway.pem", "--tls-key", "gateway-key.pem")
	gateway.Dir, gateway.Env, gateway.Stderr = directory, []string{pki.TokenVariable + "=" + gatewayToken, "GOGC=100"}, t.Output()
	requireNoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The end of the test has killed it.
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}}}
	waitForNames := func(expected ...string) {
		c.waitUntil(func() error {
			status, err := admin.Client{BaseURL: "https://" + address, Token: gatewayToken, HTTPClient: httpClient}.GetCredentialStatus(t.Context())
			if err == nil && !slices.Equal(status.TokenNames, expected) {
				err = fmt.Errorf("the gateway accepts %v, expected %v", status.TokenNames, expected)
			}
			return err
		})
	}
	waitForNames("gateway-1")
	c.machines[2].losePower()
	c.requireCommand("token add", "reports", "--role", "read")
	waitForNames("gateway-1", "reports")
	c.expectFailure("nodes on 127.0.0.3 do not answer", "token revoke", "reports")
	waitForNames("gateway-1")
}

func TestChangedSwitchRestartsEveryNodeWithoutAFailedCall(t *testing.T) {
	c := startManagedCluster(t, 2, 1)
	verifyKeys := c.startWriter()
	c.expectFailure("unknown switch", "set", "replace_afer=1m")
	c.expectFailure("expected NAME=VALUE", "set", "is_paused")
	c.expectFailure("has every replica", "invite", "--address", "127.0.0.2")
	for _, arguments := range [][]string{{"set", "memory_bytes=33554432"}, {"restart"}} {
		pids := c.machines[0].listPIDs()
		c.requireCommand(arguments[0], arguments[1:]...)
		c.waitUntil(func() error {
			if actual := c.machines[0].listPIDs(); slices.ContainsFunc(actual, func(pid int) bool { return slices.Contains(pids, pid) }) {
				if arguments[0] == "restart" {
					t.Fatalf("the PIDs are %v after the command, and were %v", actual, pids)
				}
				return errors.New("a node has not restarted")
			}
			return nil
		})
		c.waitForLayout(6)
	}
	verifyKeys(false)
}

func TestRestartStopsNoNodeThatCouldNotStartAgain(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.waitForLayout(1, 1, 1)
	m := c.machines[0]
	pids, keyPath := m.listPIDs(), filepath.Join(m.directory, "credentials", "node-key.pem")
	requireNoError(t, os.Rename(keyPath, keyPath+".away"))
	c.requireCommand("set", "memory_bytes=33554432")
	c.waitForCommand("it could not start again", "status")
	if actual := m.listPIDs(); !slices.Equal(actual, pids) {
		t.Errorf("the PIDs are %v, expected %v", actual, pids)
	}
	requireNoError(t, os.Rename(keyPath+".away", keyPath))
	c.requireCommand("restart")
}

func TestReplaceHostEndsAWaitThatRetirementCannot(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	verifyKeys := c.startWriter()
	c.expectFailure("still answers", "replace-host", "127.0.0.4", "127.0.0.1")
	c.expectFailure("expected another active host of the zone", "replace-host", "127.0.0.4", "127.0.0.2")
	dead := c.machines[3]
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	peerHost := config.Nodes[config.FindSeed(dead.address).Address.ListPeers()[0]].Host
	rebooted := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == peerHost })]
	// Without a second replica, the third cannot exclude the dead one.
	losePowerAtOnce(rebooted, dead)
	rebooted.startAgent()
	c.waitUntil(func() error {
		if _, err := c.runCommand("replace-host", dead.address, "127.0.0.1"); err == nil || !strings.Contains(err.Error(), "has rebooted") {
			return fmt.Errorf("the error is %w, expected a refusal", err)
		}
		return nil
	})
	c.requireCommand("replace-host", dead.address, "127.0.0.1", "--accept-data-loss")
	c.waitForLayout(2, 1, 1, 0, 1, 1)
	if epochs := c.loadDocument().Data.RecoveryEpochs; len(epochs) != 1 {
		t.Errorf("the recovery epochs are %v, expected one", epochs)
	}
	verifyKeys(true)
}

func TestAgentWithoutTLSRefusesWebPages(t *testing.T) {
	c := startManagedCluster(t, 1, 1)
	url := "http://" + c.loadDocument().Hosts[0].GetAgentAddress() + "/agent/restart"
	for name, prepare := range map[string]func(*http.Request){
		"another origin": func(request *http.Request) { request.Header.Set("Sec-Fetch-Site", "cross-site") },
		"another name":   func(request *http.Request) { request.Host = "page.example:80" },
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("{}"))
		requireNoError(t, err)
		prepare(request)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusForbidden {
			t.Errorf("a request with %s has the status %s, expected 403", name, response.Status)
		}
	}
}
