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
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func (c *testCluster) openManagedCluster() *agent.Cluster {
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(c.t, err)
	return managed
}

// requireRecoveredSetting waits for the catalog of epoch 2, and compares its copies_per_host.
func (c *testCluster) requireRecoveredSetting(expected int) {
	c.t.Helper()
	var document *catalog.Document
	c.waitUntil(func() (err error) {
		if document, err = c.openManagedCluster().Load(c.t.Context()); err == nil && document.Version.Epoch != 2 {
			err = fmt.Errorf("the epoch is %d, expected 2", document.Version.Epoch)
		}
		return err
	})
	if actual := document.Settings.CopiesPerHost; actual != expected {
		c.t.Errorf("copies_per_host is %d, expected %d", actual, expected)
	}
}

func TestDelayedRecoveryKeepsLaterChanges(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	outdated := c.loadDocument()
	c.requireCommand("set", "copies_per_host=7")
	// The second request is for an epoch that has ended.
	for range 2 {
		_, err := agent.RequestRecovery(c.openManagedCluster(), t.Context(), outdated, outdated.Hosts)
		requireNoError(t, err)
		c.requireRecoveredSetting(7)
	}
}

func TestRecoveryFencesARestartedAgentAndSurvivesAPause(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	machines := slices.SortedFunc(slices.Values(c.machines), func(a, b *machine) int { return strings.Compare(a.readHostFile(), b.readHostFile()) })
	replaced, managed, result := c.loadDocument(), c.openManagedCluster(), make(chan error, 1)
	// The recovery cannot prepare the new catalog until this agent continues.
	silentPIDs := []int{machines[2].agent.Process.Pid}
	signalProcesses(t, syscall.SIGSTOP, silentPIDs)
	machines[1].killAgent()
	go func() {
		_, err := agent.RequestRecovery(managed, t.Context(), replaced, replaced.Hosts)
		result <- err
	}()
	machines[1].startAgent()
	c.waitUntil(func() error {
		if len(listCatalogDirectories(machines[0].directory)) < 2 {
			return errors.New("the recovery has not read the old catalog yet")
		}
		return nil
	})
	c.expectFailure("is replacing the catalog", "set", "copies_per_host=6")
	// A change does not wait for a silent agent, so the recovery must read again after this pause.
	pids := []int{machines[0].agent.Process.Pid}
	signalProcesses(t, syscall.SIGSTOP, pids)
	c.requireCommand("set", "copies_per_host=7")
	signalProcesses(t, syscall.SIGCONT, append(pids, silentPIDs...))
	requireNoError(t, <-result)
	c.requireRecoveredSetting(7)
}

// startMockRecovery replaces the agent of m with a server that reports a recovery after responseDelay.
func (c *testCluster) startMockRecovery(m *machine, responseDelay time.Duration) (restoreAgent func()) {
	document := c.loadDocument()
	host, err := document.GetHostByAddress(m.address)
	requireNoError(c.t, err)
	status, err := agent.NewClient(&pki.Credentials{}).GetStatus(c.t.Context(), host)
	requireNoError(c.t, err)
	status.ReplacedEpoch = document.Version.Epoch
	m.killAgent()
	listener, err := net.Listen("tcp", host.GetAgentAddress())
	requireNoError(c.t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /agent/status", func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(responseDelay)
		_ = json.NewEncoder(writer).Encode(status) // Fails only if the caller has disconnected.
	})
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
	// Only the query after the change is stored waits for this response.
	c.startMockRecovery(c.machines[2], 2*agent.PrecheckTimeout)
	c.expectFailure("is replacing the catalog", "set", "copies_per_host=6")
}

func TestJoiningAgentWaitsForARecovery(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	joining := newMachine(t, formatAddress(3))
	words := strings.Fields(c.requireCommand("invite", "--spare", "--address", joining.address))
	restoreAgent := c.startMockRecovery(c.machines[2], 0)
	joining.startAgent("--join", words[len(words)-1])
	c.waitUntil(func() error {
		content, err := os.ReadFile(filepath.Join(joining.directory, "..", "agent.log"))
		if err == nil && !strings.Contains(string(content), "is replacing the catalog") {
			err = fmt.Errorf("the log of the joining agent is %q, expected the recovery in it", content)
		}
		return err
	})
	restoreAgent()
	c.waitUntil(func() error {
		host, err := c.loadDocument().GetHostByAddress(joining.address)
		if err != nil {
			return err
		}
		return checkAgentAnswers(t, c.directory, host.ID)
	})
}
