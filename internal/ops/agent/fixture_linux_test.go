package agent_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	clustertest.RunWithWatchdog(m, func(directory string) {
		if cluster.KillAllInstances(agent.ListClusterDirectories(directory)...) == nil {
			_ = os.RemoveAll(directory) // No process is left to receive an error.
		}
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listCatalogDirectories(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, catalog.DirectoryName, "*")) // A bad pattern matches nothing.
	return paths
}

func readPID(directory, name string) int {
	content, _ := os.ReadFile(filepath.Join(directory, cluster.RunDirectoryName, name+".pid")) // Without the file, the result is 0.
	pid, _ := strconv.Atoi(strings.TrimSpace(string(content)))
	return pid
}

// machine is a host with its own directory, on a loopback address.
type machine struct {
	t                  *testing.T
	address, directory string
	// executable, if it is set, replaces the binary of the tests as that of the agent.
	executable string
	// environment, if it is set, replaces that of the test.
	environment []string
	// agent is nil while none runs.
	agent *exec.Cmd
}

func newMachine(t *testing.T, address string) *machine {
	m := &machine{t: t, address: address, directory: filepath.Join(t.TempDir(), "puckett")}
	clustertest.WatchDirectory(t, m.directory)
	t.Cleanup(func() {
		m.losePower()
		if t.Failed() {
			for _, pattern := range []string{"../agent.log", "logs/*.log", "catalog/*/logs/*.log"} {
				paths, _ := filepath.Glob(filepath.Join(m.directory, pattern)) // A bad pattern matches nothing.
				for _, path := range paths {
					t.Logf("%s of %s ends with:\n%s", filepath.Base(path), address, cluster.ReadLogTail(path))
				}
			}
		}
	})
	return m
}

func (m *machine) startAgent(flags ...string) {
	m.agent = exec.Command(cmp.Or(m.executable, clustertest.GetExecutable(m.t)), append([]string{"agent", m.directory, "--host", m.address, "--log-file", filepath.Join(m.directory, "..", "agent.log")}, flags...)...)
	m.agent.SysProcAttr, m.agent.Env = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, m.environment
	requireNoError(m.t, m.agent.Start())
}

func (m *machine) killAgent() {
	if m.agent != nil {
		_ = m.agent.Process.Kill() // It may have exited.
		_ = m.agent.Wait()
		m.agent = nil
	}
}

func (m *machine) losePower() {
	m.killAgent()
	requireNoError(m.t, cluster.KillAllInstances(agent.ListClusterDirectories(m.directory)...))
}

// listProcesses returns the PIDs of the agent and of all nodes.
func (m *machine) listProcesses() []int {
	pids := []int{m.agent.Process.Pid}
	for _, directory := range agent.ListClusterDirectories(m.directory) {
		for _, name := range cluster.ListRunningInstances(directory) {
			pids = append(pids, readPID(directory, name))
		}
	}
	return pids
}

func signalProcesses(t *testing.T, signal syscall.Signal, pids []int) {
	for _, pid := range pids {
		if pid == 0 {
			t.Errorf("the PIDs are %v, expected one in each PID file", pids)
		} else if err := syscall.Kill(pid, signal); err != nil {
			t.Errorf("send %v to PID %d: %v", signal, pid, err)
		}
	}
}

// losePowerAtOnce prevents an exclusion. One losePower can take longer than exclusion_timeout, in which the other machines would exclude the first.
func losePowerAtOnce(first, second *machine) {
	signalProcesses(first.t, syscall.SIGKILL, append(first.listProcesses(), second.listProcesses()...))
	first.losePower()
	second.losePower()
}

func (m *machine) listPIDs() (pids []int) {
	for _, name := range cluster.ListRunningInstances(m.directory) {
		pids = append(pids, readPID(m.directory, name))
	}
	return pids
}

// expectNoStartOfAMovedNode fails if the agent has started a first instance, which 'cluster up' runs until it has moved.
func (m *machine) expectNoStartOfAMovedNode() {
	m.t.Helper()
	content, err := os.ReadFile(filepath.Join(m.directory, "..", "agent.log"))
	requireNoError(m.t, err)
	if lines := regexp.MustCompile(`started a node.* node=\d\S* generation=0`).FindAllString(string(content), -1); len(lines) > 0 {
		m.t.Errorf("the agent of %s has logged %q, expected no start of a node that has moved", m.address, lines)
	}
}

// listStores returns the directories with rows of data nodes.
func (m *machine) listStores() []string {
	paths, _ := filepath.Glob(filepath.Join(m.directory, "data", "*", "store")) // A bad pattern matches nothing.
	return paths
}

// testCluster has an operator's directory, which alone has the CA key, and one machine for each host.
type testCluster struct {
	t         *testing.T
	directory string
	machines  []*machine
	// executable, if it is set, replaces the binary of the tests.
	executable string
}

func formatAddress(index int) string { return "127.0.0." + strconv.Itoa(index+1) }

// startUnmanagedCluster follows the manual: it copies the result of 'cluster init' to each host, and runs 'cluster up' there.
func startUnmanagedCluster(t *testing.T, shardCount, hostCount int, flags ...string) *testCluster {
	t.Parallel()
	return startClusterWithExecutable(t, "", shardCount, hostCount, flags...)
}

func startClusterWithExecutable(t *testing.T, executable string, shardCount, hostCount int, flags ...string) *testCluster {
	// A host can have every shard's replica of its zone, and the former instance of each.
	ports, err := cluster.ReservePorts(catalog.ReservedPortCount + 3*shardCount*clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	c := &testCluster{t: t, directory: t.TempDir(), executable: executable}
	var addresses []string
	for index := range hostCount {
		addresses = append(addresses, formatAddress(index))
	}
	c.requireCommand("init", append(flags, "--shards", strconv.Itoa(shardCount), "--hosts", strings.Join(addresses, ","),
		"--base-port", strconv.Itoa(ports.BasePort+catalog.ReservedPortCount), "--tune", "exclusion_timeout=1s")...)
	var starts sync.WaitGroup
	for _, address := range addresses {
		m := newMachine(t, address)
		requireNoError(t, errors.Join(os.CopyFS(m.directory, os.DirFS(c.directory)), os.RemoveAll(filepath.Join(m.directory, "credentials", "ca-key.pem"))))
		c.machines, m.executable = append(c.machines, m), executable
		starts.Go(func() { _, _ = c.runBinary("cluster", "up", m.directory, "--host", address) }) // The status is checked below.
	}
	starts.Wait()
	c.waitForCommand(fmt.Sprintf("%d of %[1]d nodes ready", 3*shardCount), "status")
	return c
}

func startManagedCluster(t *testing.T, shardCount, hostCount int, flags ...string) *testCluster {
	c := startUnmanagedCluster(t, shardCount, hostCount, flags...)
	c.adoptCluster()
	return c
}

func (c *testCluster) adoptCluster() {
	for _, m := range c.machines {
		if m.agent == nil {
			m.startAgent()
		}
	}
	c.waitForCommand("The agents of", "adopt")
}

// runPuckett returns the standard output, and an error with the standard error.
func runPuckett(t *testing.T, arguments ...string) (string, error) {
	return runExecutable(t, clustertest.GetExecutable(t), arguments...)
}

func runExecutable(t *testing.T, executable string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("puckett %q: %w\n%s%s", arguments, err, output, &diagnostics)
	}
	return string(output), err
}

func (c *testCluster) runBinary(arguments ...string) (string, error) {
	return runExecutable(c.t, cmp.Or(c.executable, clustertest.GetExecutable(c.t)), arguments...)
}

func (c *testCluster) runCommand(subcommand string, arguments ...string) (string, error) {
	return c.runBinary(slices.Concat([]string{"cluster"}, strings.Fields(subcommand), []string{c.directory}, arguments)...)
}

func (c *testCluster) requireCommand(subcommand string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(subcommand, arguments...)
	requireNoError(c.t, err)
	return output
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

func (c *testCluster) expectFailure(expectedText, subcommand string, arguments ...string) {
	c.t.Helper()
	_, err := c.runCommand(subcommand, arguments...)
	expectError(c.t, err, expectedText)
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	requireNoError(c.t, retry.RunUntilSuccess(ctx, 100*time.Millisecond, check))
}

func (c *testCluster) waitForCommand(expectedText, subcommand string, arguments ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		output, err := c.runCommand(subcommand, arguments...)
		if err == nil && !strings.Contains(output, expectedText) {
			err = fmt.Errorf("the output is %q, expected %q", output, expectedText)
		}
		return err
	})
}

func (c *testCluster) loadDocument() *catalog.Document {
	c.t.Helper()
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(c.t, err)
	document, err := managed.Load(c.t.Context())
	requireNoError(c.t, err)
	return document
}

// waitForLayout returns once all nodes are ready without an operation, and each machine has the given number of data nodes.
func (c *testCluster) waitForLayout(expectedNodeCounts ...int) {
	c.t.Helper()
	c.waitUntil(func() error {
		var status struct {
			monitor.Overview
			Managed agent.Overview
		}
		output, err := c.runCommand("status", "--json")
		if err = errors.Join(err, json.Unmarshal([]byte(output), &status)); err != nil {
			return err
		}
		nodeCounts := make([]int, len(c.machines))
		for _, host := range status.Managed.Hosts {
			nodeCounts[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == host.Address })] += host.NodeCount
		}
		if report := status.Managed.Report; !slices.Equal(nodeCounts, expectedNodeCounts) || status.ReadyNodeCount < status.NodeCount || report == nil || len(report.Progress) > 0 {
			text, _ := c.runCommand("status") // It only describes the failure.
			return fmt.Errorf("the node counts are %v, expected %v and no operation:\n%s", nodeCounts, expectedNodeCounts, text)
		}
		managed, err := agent.OpenCluster(c.directory)
		if err != nil {
			return err
		}
		return managed.CheckNodesAreReady(c.t.Context())
	})
}

// joinMachine runs the command that an invitation prints, in an empty directory.
func (c *testCluster) joinMachine(flags ...string) (invitation string) {
	m := newMachine(c.t, formatAddress(len(c.machines)))
	m.executable = c.executable
	words := strings.Fields(c.requireCommand("invite", append(flags, "--address", m.address)...))
	m.startAgent("--join", words[len(words)-1])
	c.machines = append(c.machines, m)
	c.waitForJoin(m)
	return words[len(words)-1]
}

func (c *testCluster) waitForJoin(m *machine) {
	c.waitUntil(func() error {
		// The catalog lists the host before its agent has saved its files and opened its port.
		host, err := c.loadDocument().GetHostByAddress(m.address)
		if err == nil {
			err = checkAgentAnswers(c.t, c.directory, host.ID)
		}
		return err
	})
}

func checkAgentAnswers(t *testing.T, directory string, id catalog.HostID) error {
	managed, err := agent.OpenCluster(directory)
	requireNoError(t, err)
	overview, err := managed.GetOverview(t.Context())
	if err == nil && !slices.ContainsFunc(overview.Hosts, func(host agent.HostOverview) bool { return host.ID == id && host.Status != nil }) {
		err = fmt.Errorf("the agent of host %s does not answer", id)
	}
	return err
}

// startWriter puts one key after another, with a client that has only today's cluster file. The returned function stops
// it, checks that no call failed unless allowsFailures, and reads every acknowledged key.
func (c *testCluster) startWriter() (verifyKeys func(allowsFailures bool)) {
	directory := c.t.TempDir()
	requireNoError(c.t, os.CopyFS(directory, os.DirFS(c.directory)))
	store, err := client.Open(directory, client.Config{Timeout: 30 * time.Second})
	requireNoError(c.t, err)
	var keys []string
	var failure error
	ctx, stopWriter := context.WithCancel(c.t.Context())
	var writer sync.WaitGroup
	writeKey := func(index int) {
		key, start := "key-"+strconv.Itoa(index), time.Now()
		if outcome, err := store.Commit(c.t.Context(), key, kv.Put(key, []byte(key))); err == nil && outcome.Status == kv.StatusCommitted {
			keys = append(keys, key)
		} else if failure == nil {
			failure = errors.Join(fmt.Errorf("the put of %s at %s took %v, and has the outcome %+v", key, start.Format(time.StampMilli), time.Since(start), outcome), err)
		}
	}
	const initialKeyCount = 20
	for index := range initialKeyCount {
		writeKey(index)
	}
	writer.Go(func() {
		for index := initialKeyCount; retry.Sleep(ctx, 5*time.Millisecond) == nil; index++ {
			writeKey(index)
		}
	})
	c.t.Cleanup(func() { writer.Wait(); store.Close() })
	return func(allowsFailures bool) {
		c.t.Helper()
		stopWriter()
		if writer.Wait(); len(keys) <= initialKeyCount || failure != nil && !allowsFailures {
			c.t.Fatalf("%d keys were written, and the first failure is %v", len(keys), failure)
		}
		for batch := range slices.Chunk(keys, 100) {
			result, err := store.Read(c.t.Context(), batch...)
			requireNoError(c.t, err)
			for index, row := range result.Rows {
				if string(row.Value) != batch[index] {
					c.t.Fatalf("the acknowledged %s has the value %q", batch[index], row.Value)
				}
			}
		}
		if epochs := c.loadDocument().Data.RecoveryEpochs; len(epochs) > 0 && !allowsFailures {
			c.t.Errorf("the recovery epochs are %v, expected none", epochs)
		}
	}
}
