package cluster_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// installation is a cluster directory that a test operates with the puckett command.
type installation struct {
	t         *testing.T
	directory string
	// processes signals and observes the processes that the commands start.
	processes *cluster.Supervisor
	config    *clusterfile.Config
}

// newInstallation runs 'cluster init' for the first hostCount loopback addresses.
func newInstallation(t *testing.T, shardCount, hostCount int, flags ...string) *installation {
	if hostCount > 1 && runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8 on the loopback interface")
	}
	var hosts []string
	for index := range hostCount {
		hosts = append(hosts, "127.0.0."+strconv.Itoa(index+1))
	}
	ports, err := cluster.ReservePorts(shardCount * 3 * clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	directory := t.TempDir()
	(&installation{t: t, directory: directory}).requireCommand("init", append(flags,
		"--shards", strconv.Itoa(shardCount), "--hosts", strings.Join(hosts, ","), "--base-port", strconv.Itoa(ports.BasePort))...)
	return openInstallation(t, directory)
}

func openInstallation(t *testing.T, directory string) *installation {
	config, err := clusterfile.Load(directory)
	requireNoError(t, err)
	i := &installation{t: t, directory: directory, config: config, processes: newSupervisor(t, config)}
	registerCleanup(t, config)
	return i
}

func (i *installation) runCommand(subcommand string, arguments ...string) (output string, err error) {
	arguments = slices.Concat([]string{"cluster"}, strings.Fields(subcommand), []string{i.directory}, arguments)
	executable := clustertest.GetExecutable(i.t) // The first call builds it, which must not count against the command.
	content, err := exec.CommandContext(newContext(i.t), executable, arguments...).CombinedOutput()
	return string(content), err
}

func (i *installation) requireCommand(subcommand string, arguments ...string) (output string) {
	i.t.Helper()
	output, err := i.runCommand(subcommand, arguments...)
	if err != nil {
		i.t.Fatalf("cluster %s %q: %v\n%s", subcommand, arguments, err, output)
	}
	return output
}

func (i *installation) expectFailure(expectedText, subcommand string, arguments ...string) {
	i.t.Helper()
	if output, err := i.runCommand(subcommand, arguments...); err == nil || !strings.Contains(output, expectedText) {
		i.t.Errorf("cluster %s %q ended with %v and %q, expected a failure with %q", subcommand, arguments, err, output, expectedText)
	}
}

// editFile applies the pairs of old and new text to a file of the installation.
func (i *installation) editFile(name string, replacements ...string) {
	i.t.Helper()
	path := filepath.Join(i.directory, name)
	content, err := os.ReadFile(path)
	requireNoError(i.t, err)
	requireNoError(i.t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
}

func (i *installation) readPIDFiles() (content string) {
	for _, node := range i.config.GetAllNodes() {
		pid, err := os.ReadFile(filepath.Join(i.directory, "run", node.String()+".pid"))
		requireNoError(i.t, err)
		content += string(pid)
	}
	return content
}

func (i *installation) expectAllRunning() {
	i.t.Helper()
	if stopped := i.processes.FilterRunning(i.config.GetAllNodes(), false); len(stopped) > 0 {
		i.t.Errorf("nodes %v are not running", stopped)
	}
}

func TestConcurrentUpCommandsAllSucceed(t *testing.T) {
	i := newInstallation(t, 2, 1)
	for range 3 {
		var commands sync.WaitGroup
		for range 4 {
			commands.Go(func() {
				if output, err := i.runCommand("up"); err != nil {
					t.Errorf("cluster up: %v\n%s", err, output)
				}
			})
		}
		commands.Wait()
		i.expectAllRunning()
		i.requireCommand("down")
	}
}

func TestHangupEndsACommandOnlyWithoutNohup(t *testing.T) {
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	requireNoError(t, i.processes.Stop(0))
	ctx, arguments := newContext(t), []string{clustertest.GetExecutable(t), "node", "--cluster", i.directory, "--id", "0.0"}
	node := exec.CommandContext(ctx, "nohup", arguments...)
	requireNoError(t, node.Start())
	requireNoError(t, i.processes.WaitUntilListening(ctx, 0))
	requireNoError(t, node.Process.Signal(syscall.SIGHUP))
	// A restart of both peers, one after the other, completes only while node 0.0 serves.
	options := cluster.RestartOptions{BatchSize: 1, Timeout: testTimeout / 6, OnProgress: func(int) {}}
	if err := i.processes.RestartRolling(ctx, []wire.Address{1, 2}, options); err != nil {
		t.Errorf("the node under nohup does not serve after SIGHUP: %v", err)
	}
	requireNoError(t, errors.Join(node.Process.Signal(syscall.SIGTERM), node.Wait()))

	if signal.Ignored(syscall.SIGHUP) {
		return // The test itself runs under nohup, which its children inherit.
	}
	node = exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	requireNoError(t, node.Start())
	requireNoError(t, i.processes.WaitUntilListening(ctx, 0))
	requireNoError(t, errors.Join(node.Process.Signal(syscall.SIGHUP), node.Wait()))
}

func TestRestartStopsNoNodeThatCouldNotStart(t *testing.T) {
	cases := []struct {
		name, expectedText string
		breakStart         func(i *installation)
	}{
		{"node key", "node-key.pem", func(i *installation) { i.editFile("credentials/node-key.pem", "PRIVATE", "PUBLIC") }},
		{"token", "write.token", func(i *installation) { requireNoError(i.t, os.Truncate(i.directory+"/credentials/write.token", 0)) }},
		{"token list", "tokens.json", func(i *installation) {
			requireNoError(i.t, os.WriteFile(i.config.GetTokenDirectory().GetListPath(), []byte("{"), 0o600))
		}},
		{"tuning", "misspelled", func(i *installation) { i.editFile("cluster.yaml", "hosts:", "tuning: {misspelled: 1}\nhosts:") }},
		{"data directory of another node", "belongs to node 0.1", func(i *installation) {
			i.editFile("cluster.yaml", `id: "0.1",`, `id: "0.1", data_directory: empty,`, `id: "0.2",`, `id: "0.2", data_directory: data/0.1,`)
		}},
		{"data directory that is a file", "not a directory", func(i *installation) {
			i.editFile("cluster.yaml", `id: "0.2",`, `id: "0.2", data_directory: cluster.yaml,`)
		}},
		{"port in use", "already in use", func(i *installation) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireNoError(i.t, err)
			i.t.Cleanup(func() { requireNoError(i.t, listener.Close()) })
			_, oldPort, _ := strings.Cut(i.config.Nodes[2].BinaryAddress, ":")
			i.editFile("cluster.yaml", "binary_port: "+oldPort, "binary_port: "+strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
		}},
		{"log file", "open log file", func(i *installation) {
			requireNoError(i.t, errors.Join(os.Remove(i.processes.GetLogPath(2)), os.Mkdir(i.processes.GetLogPath(2), 0o700)))
		}},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1, "--tls")
			i.requireCommand("up")
			expectedPIDs := i.readPIDFiles()
			testCase.breakStart(i)
			i.expectFailure(testCase.expectedText, "restart")
			i.expectAllRunning()
			if pids := i.readPIDFiles(); pids != expectedPIDs {
				t.Errorf("PIDs are %q, expected the unchanged %q", pids, expectedPIDs)
			}
		})
	}
}

func TestDownNeedsNoCredentials(t *testing.T) {
	i := newInstallation(t, 1, 1, "--tls")
	i.requireCommand("up")
	requireNoError(t, os.RemoveAll(i.config.CredentialsDirectory))
	i.requireCommand("down")
	expectNoneRunning(t, i.processes)
}

func TestReplaceHostRefusesHostThatAnswers(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	i.expectFailure("127.0.0.3 still answers", "replace-host", "127.0.0.3", "127.0.0.4")
	requireNoError(t, i.processes.Pause(2))
	i.expectFailure("127.0.0.3 still answers", "replace-host", "127.0.0.3", "127.0.0.4", "--accept-data-loss")
	requireNoError(t, i.config.CheckFileMatches())
}

func TestReplaceHostWaitsForThePreviousReplacement(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	requireNoError(t, errors.Join(i.processes.Kill(2), i.processes.RemoveMarkers(2), os.RemoveAll(i.config.Nodes[2].DataDirectory)))
	i.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	requireNoError(t, i.processes.Kill(1))
	i.expectFailure("peer 0.2 on 127.0.0.4 does not answer", "replace-host", "127.0.0.2", "127.0.0.5")

	// Without node 0.1, the replacement starts but cannot catch up.
	i = openInstallation(t, i.directory)
	requireNoError(t, i.processes.Start(2))
	requireNoError(t, i.processes.WaitUntilListening(newContext(t), 2))
	i.expectFailure("peer 0.2 on 127.0.0.4 has not caught up", "replace-host", "127.0.0.2", "127.0.0.5")

	i.requireCommand("up")
	i.requireCommand("down", "--host", "127.0.0.2")
	i.requireCommand("replace-host", "127.0.0.2", "127.0.0.5")
}

func TestSwappedHostsDoNotServeUnusedDirectories(t *testing.T) {
	// Each of two groups of three hosts has its own copy of the directories of both shards.
	first := newInstallation(t, 2, 6)
	secondDirectory := t.TempDir()
	requireNoError(t, os.CopyFS(secondDirectory, os.DirFS(first.directory)))
	second := openInstallation(t, secondDirectory)
	requireNoError(t, errors.Join(first.processes.Start(0, 1, 2), second.processes.Start(3, 4, 5)))
	requireNoError(t, first.processes.WaitUntilServing(newContext(t), first.config.GetAllNodes()...))
	requireNoError(t, errors.Join(first.processes.Stop(0, 1, 2), second.processes.Stop(3, 4, 5)))

	var swaps []string
	for node := range 3 {
		host, otherHost := first.config.Nodes[node].Host, first.config.Nodes[node+3].Host
		swaps = append(swaps, host, otherHost, otherHost, host)
	}
	first.editFile("cluster.yaml", swaps...)
	for node := range 3 {
		first.expectFailure("hosts are swapped", "up", "--host", first.config.Nodes[node].Host)
	}
	expectNoneRunning(t, first.processes)
}

func TestRestartChangesAllTokens(t *testing.T) {
	i := newInstallation(t, 1, 1, "--tls")
	i.requireCommand("up")
	for _, role := range []string{"read", "write", "admin"} {
		requireNoError(t, os.WriteFile(filepath.Join(i.config.CredentialsDirectory, role+".token"), []byte("the-new-token-for-"+role), 0o600))
	}
	i.requireCommand("restart", "--timeout", "10s")
	i.requireCommand("status")
}

func TestRunningNodeServesWhateverItsClusterFileBecomes(t *testing.T) {
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	i.editFile("cluster.yaml", i.config.ClusterID.String(), (i.config.ClusterID ^ 1).String())
	response, err := http.Post(i.config.GetURL(0)+"/puckett.v1.StoreService/Read", "application/json", strings.NewReader(`{"keys":["key"]}`))
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the first call of the API has status %s, expected 200", response.Status)
	}
}

func TestRestartChecksTheDescriptorLimit(t *testing.T) {
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	command := exec.CommandContext(newContext(t), "sh", "-c", `ulimit -n 128 && exec "$0" cluster restart "$1"`, clustertest.GetExecutable(t), i.directory)
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "no node was stopped") {
		t.Errorf("restart ended with %v and %q, expected a refusal", err, output)
	}
	i.expectAllRunning()
}

func TestReplaceHostNeedsAcceptedLossBesidePeerWithUnprovenDisk(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	// Both machines lose power together, and only the second one boots again.
	requireNoError(t, errors.Join(i.processes.Kill(1, 2), i.processes.RemoveMarkers(1, 2), os.RemoveAll(i.config.Nodes[2].DataDirectory)))
	requireNoError(t, i.processes.Start(1))
	ctx := newContext(t)
	waitUntil(ctx, t, func() bool {
		status, err := i.processes.GetStatus(ctx, 1)
		return err == nil && status.HasOpenedFiles
	})
	// Until it steps down, a leader shows that it has every commit.
	waitUntil(ctx, t, func() bool {
		status, err := i.processes.GetStatus(ctx, 0)
		return err == nil && !status.IsServing
	})
	i.expectFailure("peer 0.1 on 127.0.0.2 has rebooted", "replace-host", "127.0.0.3", "127.0.0.4")
	i.requireCommand("replace-host", "127.0.0.3", "127.0.0.4", "--accept-data-loss")
	i = openInstallation(t, i.directory)
	i.requireCommand("up")
	i.expectLaterRecoveryEpoch(0)
}

func TestReplaceHostRefusesPeerThatRebootedWhileCatchingUp(t *testing.T) {
	t.Parallel()
	const complete, incomplete, excluded wire.Address = 0, 1, 2
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1s,message_bytes=4096")
	i.requireCommand("up", "--enable-fault-injection")
	ctx := newContext(t)
	waitForStatus := func(node wire.Address, isExpected func(admin.Status) bool) {
		waitUntil(ctx, t, func() bool {
			status, err := i.processes.GetStatus(ctx, node)
			return err == nil && status.HasOpenedFiles && isExpected(status)
		})
	}
	requireNoError(t, i.processes.Kill(excluded))
	waitForStatus(complete, func(status admin.Status) bool { return status.IsExclusionConfirmed })
	store, value, random := openClient(t, i.config), make([]byte, 12<<10), rand.NewChaCha8([32]byte{})
	for index := range 200 {
		_, _ = random.Read(value) // It never fails.
		_, err := store.Commit(ctx, strconv.Itoa(index), kv.Put("key", value))
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(i.processes.Kill(incomplete), i.processes.RemoveMarkers(incomplete), os.RemoveAll(i.config.Nodes[incomplete].DataDirectory)))
	requireNoError(t, i.processes.GetClient(complete).SetFaults(ctx, admin.Faults{Network: transport.Faults{Delay: 50 * time.Millisecond}}))
	requireNoError(t, i.processes.Start(incomplete))
	hasEntries := func(status admin.Status) bool { return status.LastIndex > 0 }
	waitForStatus(incomplete, func(status admin.Status) bool { return status.LastIndex > 30 })
	requireNoError(t, errors.Join(i.processes.Kill(complete, incomplete), i.processes.RemoveMarkers(incomplete), i.processes.Start(incomplete, excluded)))
	waitForStatus(incomplete, hasEntries)
	waitForStatus(excluded, hasEntries)
	i.expectFailure("peer 0.1 on 127.0.0.2 has not caught up", "replace-host", "127.0.0.1", "127.0.0.4")
}

// The wrapper leaves the PID file as a command does that is killed directly after it has started the process.
func TestDownStopsNodesWhoseStarterRecordedNoPID(t *testing.T) {
	i := newInstallation(t, 1, 1)
	wrapper := filepath.Join(i.directory, "wrapper")
	script := fmt.Sprintf("#!/bin/sh\nfile=run/$5.pid\nuntil [ -s $file ]; do sleep 0.01; done\n: > $file\nexec %q \"$@\"\n", clustertest.GetExecutable(t))
	requireNoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	supervisor, err := cluster.NewSupervisor(i.config, cluster.Options{Executable: wrapper})
	requireNoError(t, err)
	requireNoError(t, supervisor.Start(i.config.GetAllNodes()...))
	waitUntil(newContext(t), t, func() bool {
		return !slices.ContainsFunc(i.config.GetAllNodes(), func(node wire.Address) bool { return supervisor.CheckListening(t.Context(), node) != nil })
	})
	i.requireCommand("down")
	if running := supervisor.FilterRunning(i.config.GetAllNodes(), true); len(running) > 0 {
		t.Errorf("nodes %v run after cluster down", running)
	}
}

func TestUpRotatesLogs(t *testing.T) {
	i := newInstallation(t, 1, 1)
	logPath := i.processes.GetLogPath(0)
	requireNoError(t, errors.Join(os.Mkdir(filepath.Dir(logPath), 0o700), os.WriteFile(logPath, make([]byte, logfile.MaxBytes), 0o600)))
	i.requireCommand("up")
	requireNoError(t, i.processes.Stop(0))
	if log := i.readFile("logs/0.0.log"); len(log) >= logfile.MaxBytes || !strings.Contains(log, "node stopped") || len(i.readFile("logs/0.0.log.1")) != logfile.MaxBytes {
		t.Errorf("the log has %d bytes, expected only the output since the start, and the rest in 0.0.log.1", len(log))
	}
}

func TestInitializeFlagStartsANewClusterAndLosesNoRow(t *testing.T) {
	i := newInstallation(t, 1, 1)
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "data")))
	t.Setenv("PUCKETT_INITIALIZE", "true")
	i.requireCommand("up", "--timeout", "1m")
	store, err := client.Open(i.directory, client.Config{Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	if outcome, err := store.Commit(t.Context(), "id", kv.Put("key", []byte("value"))); outcome.Status != kv.StatusCommitted {
		t.Fatalf("the outcome is %+v with the error %v", outcome, err)
	}
	// The flag is still set when the preferred leader loses its disk.
	i.requireCommand("down")
	requireNoError(t, os.RemoveAll(i.config.Nodes[0].DataDirectory))
	i.requireCommand("up", "--timeout", "1m")
	if result, err := store.Read(t.Context(), "key"); err != nil || string(result.Rows[0].Value) != "value" {
		t.Errorf("the result is %+v with the error %v, expected the row", result, err)
	}

	i.requireCommand("down")
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "data")))
	i.editFile("cluster.yaml", "shard_count:", "restore_point: 2027-01-01T00:00:00Z\nshard_count:")
	i.expectFailure("--initialize is only for a new cluster", "up")
}
