package agent_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func (c *testCluster) openManagedCluster() *agent.Cluster {
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(c.t, err)
	return managed
}

// requireRecoveredSetting waits until the catalog and the agents of machines have epoch, and compares copies_per_host.
func (c *testCluster) requireRecoveredSetting(epoch uint64, expected int, machines ...*machine) {
	c.t.Helper()
	var document *catalog.Document
	c.waitUntil(func() (err error) {
		if document, err = c.openManagedCluster().Load(c.t.Context()); err == nil && document.Version.Epoch != epoch {
			err = fmt.Errorf("the epoch is %d, expected %d", document.Version.Epoch, epoch)
		}
		for _, m := range machines {
			if actual := m.loadCachedDocument().Version.Epoch; actual != epoch {
				err = fmt.Errorf("host %s has epoch %d, expected %d", m.address, actual, epoch)
			}
		}
		return err
	})
	if actual := document.Settings.CopiesPerHost; actual != expected {
		c.t.Errorf("copies_per_host is %d, expected %d", actual, expected)
	}
}

// requestFirstPromise requests epoch 2, as the first recovery of a cluster does.
func (c *testCluster) requestFirstPromise(m *machine) (*catalog.Document, error) {
	host, err := m.loadCachedDocument().GetHostByAddress(m.address)
	requireNoError(c.t, err)
	return agent.RequestPromise(agent.NewClient(&pki.Credentials{}), c.t.Context(), host, 2)
}

func (c *testCluster) waitForAgents(machines ...*machine) {
	for _, m := range machines {
		host, err := m.loadCachedDocument().GetHostByAddress(m.address)
		requireNoError(c.t, err)
		c.waitUntil(func() error { return checkAgentAnswers(c.t, c.directory, host.ID) })
	}
}

func TestDelayedRecoveryKeepsLaterChanges(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	outdated := c.loadDocument()
	c.requireCommand("set", "copies_per_host=7")
	// The second request is for an epoch that has ended.
	for range 2 {
		_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), outdated, outdated.Hosts, nil)
		requireNoError(t, err)
		c.requireRecoveredSetting(2, 7)
	}
}

func TestInterruptedRecoveryKeepsLaterChanges(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	recovering, restarted := c.machines[0], c.machines[1]
	// These steps leave the files of an agent that is killed just after it has stored the new epoch.
	recovered, err := c.requestFirstPromise(recovering)
	requireNoError(t, err)
	_, err = c.requestFirstPromise(restarted)
	requireNoError(t, err)
	recovering.killAgent()
	recovered.Version = catalog.Version{Epoch: 2, Revision: recovered.Version.Revision + 1}
	requireNoError(t, recovered.AssignCatalog(clusterfile.NewID(), func(*catalog.Host) bool { return true }))
	content, err := recovered.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(recovering.directory, clusterfile.CatalogFileName), content, 0o600)))

	restarted.killAgent()
	restarted.startAgent()
	c.waitForAgents(restarted)
	_, err = c.requestFirstPromise(restarted)
	expectError(t, err, "expected one above 2")
	c.expectFailure("is replacing the catalog", "set", "copies_per_host=6")
	c.requireCommand("recover-catalog")
	c.requireCommand("set", "copies_per_host=7")
	recovering.startAgent()
	c.requireRecoveredSetting(3, 7, c.machines...)
}

func TestPromiseOfAMinorityBlocksNoChange(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	outdated := c.loadDocument()
	_, err := c.requestFirstPromise(c.machines[0])
	requireNoError(t, err)
	c.requireCommand("set", "copies_per_host=7")
	_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), outdated, outdated.Hosts, nil)
	requireNoError(t, err)
	c.requireRecoveredSetting(3, 7, c.machines...)
}

// Both halves have a host in each zone.
func TestOnlyOneHalfOfTheHostsCanRecover(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	outdated := c.loadDocument()
	_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), outdated, outdated.Hosts[3:], nil)
	expectError(t, err, "the others have no majority")
	c.requireCommand("set", "copies_per_host=7")
	// Only the first half is certain to have this change.
	for _, m := range c.machines[3:] {
		m.killAgent()
	}
	c.requireCommand("set", "copies_per_host=8")
	_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), outdated, outdated.Hosts[:3], nil)
	requireNoError(t, err)
	c.requireRecoveredSetting(2, 8)
}

func TestRecoveryContinuesWithTheNextAgent(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	document := c.loadDocument()
	// No agent has this ID, which is the lowest.
	unreachable := catalog.Host{ID: "0", Address: formatAddress(3), BasePort: document.Hosts[0].BasePort}
	_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, append(slices.Clone(document.Hosts), unreachable), nil)
	requireNoError(t, err)
	c.requireRecoveredSetting(2, document.Settings.CopiesPerHost, c.machines...)
}

// startMockAgent replaces the agent of m with a server that reports its status, after the changes of editStatus.
func (c *testCluster) startMockAgent(m *machine, editStatus func(status *agent.Status, hasReceivedDocument bool)) (restoreAgent func()) {
	host, err := c.loadDocument().GetHostByAddress(m.address)
	requireNoError(c.t, err)
	status, err := agent.NewClient(&pki.Credentials{}).GetStatus(c.t.Context(), host)
	requireNoError(c.t, err)
	m.killAgent()
	listener, err := net.Listen("tcp", host.GetAgentAddress())
	requireNoError(c.t, err)
	var hasReceivedDocument atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("GET /agent/status", func(writer http.ResponseWriter, _ *http.Request) {
		edited := *status
		editStatus(&edited, hasReceivedDocument.Load())
		_ = json.NewEncoder(writer).Encode(edited) // Fails only if the caller has disconnected.
	})
	mux.HandleFunc("PUT /agent/cache", func(http.ResponseWriter, *http.Request) { hasReceivedDocument.Store(true) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: testTimeout}
	go func() { _ = server.Serve(listener) }() // It returns http.ErrServerClosed.
	c.t.Cleanup(func() { _ = server.Close() })
	return func() {
		requireNoError(c.t, server.Close())
		m.startAgent()
	}
}

func TestStoredChangeIsNotConfirmedDuringARecovery(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	version := c.loadDocument().Version
	for _, m := range c.machines[1:] {
		// The promise follows the check before the change, and precedes the receipt of its document.
		c.startMockAgent(m, func(status *agent.Status, hasReceivedDocument bool) {
			if status.Version = version; hasReceivedDocument {
				status.ReplacedEpoch, status.Version.Revision = version.Epoch, version.Revision+1
			}
		})
	}
	// The second command finds its value in the catalog.
	for range 2 {
		c.expectFailure("is replacing the catalog", "set", "copies_per_host=6")
	}
	if actual := c.loadDocument().Settings.CopiesPerHost; actual != 6 {
		t.Errorf("copies_per_host is %d, expected the stored 6", actual)
	}
}

func TestJoiningAgentWaitsForARecovery(t *testing.T) {
	for expectedText, editStatus := range map[string]func(*agent.Status, bool){
		"is replacing the catalog": func(status *agent.Status, _ bool) { status.ReplacedEpoch = status.Version.Epoch },
		"two commands":             func(status *agent.Status, _ bool) { status.CatalogID++ },
	} {
		t.Run(expectedText, func(t *testing.T) {
			c := startManagedCluster(t, 1, 3)
			joining := newMachine(t, formatAddress(3))
			words := strings.Fields(c.requireCommand("invite", "--spare", "--address", joining.address))
			restoreFirst, restoreSecond := c.startMockAgent(c.machines[1], editStatus), c.startMockAgent(c.machines[2], editStatus)
			joining.startAgent("--join", words[len(words)-1])
			c.waitUntil(func() error {
				content, err := os.ReadFile(filepath.Join(joining.directory, "..", "agent.log"))
				if err == nil && !strings.Contains(string(content), expectedText) {
					err = fmt.Errorf("the log of the joining agent is %q, expected %q in it", content, expectedText)
				}
				return err
			})
			restoreFirst()
			restoreSecond()
			// A restart ends the agent's record of a conflict.
			c.machines[0].killAgent()
			c.machines[0].startAgent()
			c.waitForJoin(joining)
		})
	}
}

func TestRevocationTakesEffectWithoutAQuorum(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.requireCommand("token add", "leaked", "--role", "read")
	c.joinMachine("--spare")
	c.requireCommand("set", "replace_after=1s")
	c.machines[1].killAgent()
	c.machines[2].losePower()
	silentAddresses := "(" + formatAddress(1) + "," + formatAddress(2) + ")"
	c.waitUntil(func() error {
		overview, err := c.openManagedCluster().GetOverview(t.Context())
		requireNoError(t, err)
		warnings := strings.Join(overview.Summarize().Warnings, "\n")
		if !strings.Contains(warnings, "the controller cannot replace") || !strings.Contains(warnings, "no change of the catalog is confirmed") {
			return fmt.Errorf("the warnings are %q, expected the missing quorum and the controller's alert", warnings)
		}
		return nil
	})
	c.expectFailure(silentAddresses, "token revoke", "leaked", "--timeout", "1s")
	c.waitUntil(func() error {
		if names := tokens.ListRevokedNames(c.machines[0].loadCachedDocument().Tokens); !slices.Contains(names, "leaked") {
			return fmt.Errorf("the revoked tokens are %v, expected leaked", names)
		}
		return nil
	})

	managed, waitCount := c.openManagedCluster(), 0
	managed.QuorumTimeout, managed.OnQuorumWait = time.Minute, func(error) {
		if waitCount++; c.loadDocument().Settings.CopiesPerHost == 7 {
			t.Error("the catalog has stored copies_per_host=7 without a quorum")
		}
		c.machines[1].startAgent()
	}
	_, err := managed.Update(t.Context(), func(document *catalog.Document) error {
		document.Settings.CopiesPerHost = 7
		return nil
	})
	if err != nil || waitCount == 0 {
		t.Errorf("Update returns %v after %d calls of OnQuorumWait, expected nil after at least 1", err, waitCount)
	}
}
