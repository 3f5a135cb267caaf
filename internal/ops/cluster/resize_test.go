package cluster_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	firstHosts = "127.0.0.1,127.0.0.2,127.0.0.3"
	addedHosts = "127.0.0.4,127.0.0.5,127.0.0.6"
)

// copyInstallation returns a copy of the cluster file and the credentials, as on another machine.
func (i *installation) copyInstallation() *installation {
	directory := i.t.TempDir()
	i.copyClusterFile(directory)
	if i.config.IsSecure() {
		requireNoError(i.t, os.CopyFS(filepath.Join(directory, "credentials"), os.DirFS(i.config.CredentialsDirectory)))
	}
	return openInstallation(i.t, directory)
}

func (i *installation) copyClusterFile(directory string) {
	content, err := os.ReadFile(i.config.Path)
	requireNoError(i.t, err)
	requireNoError(i.t, os.WriteFile(filepath.Join(directory, clusterfile.FileName), content, 0o600))
}

func (i *installation) loadConfig() *clusterfile.Config {
	config, err := clusterfile.Load(i.directory)
	requireNoError(i.t, err)
	return config
}

// newDestinationSupervisor returns a supervisor whose nodes are those after the planned moves.
func (i *installation) newDestinationSupervisor() *cluster.Supervisor {
	completed, err := i.loadConfig().CompleteMoves()
	requireNoError(i.t, err)
	return newSupervisor(i.t, completed)
}

func (i *installation) expectOutput(expectedText, subcommand string, arguments ...string) {
	i.t.Helper()
	if output, err := i.runCommand(subcommand, arguments...); err != nil || !strings.Contains(output, expectedText) {
		i.t.Fatalf("cluster %s %q ended with %v and %q, expected %q", subcommand, arguments, err, output, expectedText)
	}
}

// waitUntilAllReady polls, because a follower is briefly not ready when leadership returns to the preferred replica.
func (i *installation) waitUntilAllReady() {
	i.t.Helper()
	waitUntil(newContext(i.t), i.t, func() bool {
		output, err := i.runCommand("status")
		return err == nil && strings.Contains(output, fmt.Sprintf("%d of %[1]d nodes ready", len(i.config.Nodes)))
	})
}

// startWriter puts one key after another. The returned function stops it, and checks that a new
// client with the cluster file of application reads every acknowledged key.
func startWriter(t *testing.T, application *installation) (verifyKeys func()) {
	store, keys := openClient(t, application.loadConfig()), []string{}
	ctx, stopWriter := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writeKey := func(index int) {
		key := "key-" + strconv.Itoa(index)
		if outcome, err := store.Commit(newContext(t), key, kv.Put(key, []byte(key))); err == nil && outcome.Status == kv.StatusCommitted {
			keys = append(keys, key)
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
	t.Cleanup(writer.Wait)
	return func() {
		t.Helper()
		stopWriter()
		writer.Wait()
		if len(keys) <= initialKeyCount {
			t.Fatalf("%d keys were written, expected more than %d", len(keys), initialKeyCount)
		}
		reader := openClient(t, application.loadConfig())
		for batch := range slices.Chunk(keys, 100) {
			result, err := reader.Read(newContext(t), batch...)
			requireNoError(t, err)
			for index, row := range result.Rows {
				if string(row.Value) != batch[index] {
					t.Fatalf("the acknowledged %s has the value %q", batch[index], row.Value)
				}
			}
		}
	}
}

const resizeWorkload = `
name: resize
dataset: {trains: 20, rows_per_train: 20, routes: 5, wallets: 2000, hot_trains: 4, hot_rows_per_train: 2}
clients: {timeout: 20s}
streams:
  - {name: buyers, kind: purchase, duration: 20s, rate: 300, hot_fraction: 0.5}
`

// startLoad runs purchases in another process. The returned function checks their recovery epoch and report.
// The only violation that it accepts is the restart of restartedNodes, which the tester takes for a crash.
func (i *installation) startLoad() (verifyLoad func(restartedNodes []wire.Address)) {
	workloadPath, reportPath := filepath.Join(i.directory, "workload.yaml"), filepath.Join(i.directory, "report.json")
	requireNoError(i.t, os.WriteFile(workloadPath, []byte(resizeWorkload), 0o600))
	var output strings.Builder
	command := exec.CommandContext(i.t.Context(), clustertest.GetExecutable(i.t), "run", workloadPath, "--cluster", i.directory, "--report", reportPath)
	command.Stdout, command.Stderr = &output, &output
	requireNoError(i.t, command.Start())
	return func(restartedNodes []wire.Address) {
		runErr := command.Wait()
		var report struct {
			Streams    map[string]struct{ Offered, Refused, Unknown int }
			Violations []struct {
				Property, Summary string
				// Evidence has one line of advice, and then any other error of the run.
				Evidence []string
			}
			InconclusiveReasons []string `json:"inconclusive_reasons"`
		}
		content, err := os.ReadFile(reportPath)
		err = errors.Join(err, json.Unmarshal(content, &report))
		hasOnlyRestarts := len(report.Violations) == 1 && report.Violations[0].Property == "node_survival" &&
			len(report.Violations[0].Evidence) == 1 && len(report.InconclusiveReasons) == 0
		if err != nil || runErr != nil && !hasOnlyRestarts {
			i.t.Fatalf("puckett run: %v\n%s", errors.Join(runErr, err), &output)
		}
		for _, violation := range report.Violations {
			for restart := range strings.SplitSeq(violation.Summary, "; ") {
				if !slices.ContainsFunc(restartedNodes, func(address wire.Address) bool {
					return strings.Contains(restart, fmt.Sprintf("node %v restarted", address))
				}) {
					i.t.Errorf("%s, expected only restarts of %v", restart, restartedNodes)
				}
			}
		}
		if buyers := report.Streams["buyers"]; buyers.Offered == 0 || buyers.Refused+buyers.Unknown > 0 {
			i.t.Errorf("purchases are %+v, expected none refused or unknown", buyers)
		}
	}
}

// Each host has its own directory. Only those that receive nodes get a new cluster file.
func TestGrowAndShrinkUnderLoad(t *testing.T) {
	operator := newInstallation(t, 4, 3, "--tls")
	hosts := map[string]*installation{}
	var starts sync.WaitGroup
	for host := range strings.SplitSeq(firstHosts, ",") {
		machine := operator.copyInstallation()
		requireNoError(t, os.CopyFS(filepath.Join(machine.directory, "data"), os.DirFS(filepath.Join(operator.directory, "data"))))
		hosts[host] = machine
		starts.Go(func() { _, _ = machine.runCommand("up", "--host", host) }) // The status is checked below.
	}
	starts.Wait()
	application := operator.copyInstallation()
	application.waitUntilAllReady()
	verifyLoad := application.startLoad()

	operator.expectOutput("6 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	for host := range strings.SplitSeq(addedHosts, ",") {
		hosts[host] = operator.copyInstallation()
		hosts[host].expectOutput("2 nodes are running as the destinations", "up", "--host", host)
	}
	operator.expectOutput("The cluster has 6 hosts", "add-hosts", "--hosts", addedHosts)
	application.waitUntilAllReady()
	expectCertificateNamesHost(t, operator.loadConfig(), "127.0.0.4")
	// A host whose cluster file is outdated restarts only the nodes that it still has.
	hosts["127.0.0.1"].expectOutput("Restarted 2 of 2 nodes", "restart", "--host", "127.0.0.1")
	restartedNodes, err := operator.loadConfig().GetHostNodes("127.0.0.1")
	requireNoError(t, err)

	operator.requireCommand("remove-hosts", "--hosts", addedHosts, "--plan-only")
	for host := range strings.SplitSeq(firstHosts, ",") {
		operator.copyClusterFile(hosts[host].directory)
		hosts[host].requireCommand("up", "--host", host)
	}
	operator.expectOutput("The cluster has 3 hosts", "remove-hosts", "--hosts", addedHosts)
	verifyLoad(restartedNodes)
	for host := range strings.SplitSeq(addedHosts, ",") {
		if paths, _ := filepath.Glob(filepath.Join(hosts[host].directory, "data", "*", node.LogDirectoryName)); len(paths) > 0 {
			t.Errorf("the removed host %s still has %v", host, paths)
		}
	}
}

// expectCertificateNamesHost connects as a browser does.
func expectCertificateNamesHost(t *testing.T, config *clusterfile.Config, host string) {
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	nodes, err := config.GetHostNodes(host)
	requireNoError(t, err)
	connection, err := tls.Dial("tcp", config.Nodes[nodes[0]].HTTPAddress, &tls.Config{RootCAs: credentials.DialTLS.RootCAs})
	requireNoError(t, err)
	requireNoError(t, connection.Close())
}

func TestResizeSurvivesRandomCrashes(t *testing.T) {
	i := newInstallation(t, 4, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i.copyInstallation())
	random := rand.New(rand.NewPCG(1, 0))
	for _, subcommand := range []string{"add-hosts", "remove-hosts"} {
		i.requireCommand(subcommand, "--hosts", addedHosts, "--plan-only")
		supervisors := []*cluster.Supervisor{newSupervisor(t, i.loadConfig()), i.newDestinationSupervisor()}
		for attempt := 0; len(i.loadConfig().Incoming) > 0 && attempt < 12; attempt++ {
			command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", subcommand, i.directory, "--hosts", addedHosts, "--moves-per-host", "1")
			requireNoError(t, command.Start())
			time.Sleep(time.Duration(100+random.IntN(700)) * time.Millisecond)
			_ = command.Process.Kill() // It may have finished.
			_ = command.Wait()
			for range 6 {
				supervisor, victim := supervisors[random.IntN(2)], wire.Address(random.IntN(len(i.config.Nodes)))
				// The PID file of a node whose start the kill has interrupted has no PID until the node writes it.
				if supervisor.Kill(victim) == nil && random.IntN(2) == 0 {
					requireNoError(t, supervisor.RemoveMarkers(victim))
				}
			}
			i.requireCommand("up")
		}
		if !i.loadConfig().GetResize().IsEqual(clusterfile.Resize{}) {
			i.requireCommand(subcommand, "--hosts", addedHosts)
		}
		i.requireCommand("up")
		i.waitUntilAllReady()
	}
	if hosts := strings.Join(i.loadConfig().GetHosts(), ","); hosts != firstHosts {
		t.Errorf("hosts are %s, expected %s", hosts, firstHosts)
	}
	verifyKeys()
}

// The gateway forwards no call while all hosts are replaced, twice. The Go client has never made one.
func TestIdleGatewayAndClientFollowMovesOfAllReplicas(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	// The last reserved port on a host of the cluster is unused.
	address := "127.0.0.1:" + strconv.Itoa(i.config.Nodes[0].HTTPPort+len(i.config.Nodes)*clusterfile.PortsPerNode-1)
	gateway := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "gateway", "--cluster", i.copyInstallation().directory, "--listen", address)
	requireNoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The end of the test's context kills it.
	callGateway := func(method, body, expectedText string) func() bool {
		return func() bool {
			response, err := http.Post("http://"+address+"/puckett.v1.StoreService/"+method, "application/json", strings.NewReader(body))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			content, err := io.ReadAll(response.Body)
			return err == nil && response.StatusCode == http.StatusOK && strings.Contains(string(content), expectedText)
		}
	}
	readKey := callGateway("Read", `{"keys": ["a"]}`, "rows")
	waitUntil(newContext(t), t, readKey)
	unusedClient := openClient(t, i.copyInstallation().config)
	// For 5 s after its last call, the SDK looks for a new leader by itself, and so keeps a connection.
	time.Sleep(6 * time.Second)
	i.requireCommand("add-hosts", "--hosts", addedHosts)
	waitUntil(newContext(t), t, callGateway("ListNodes", "{}", "127.0.0.4"))
	i.requireCommand("remove-hosts", "--hosts", firstHosts)
	i.requireCommand("add-hosts", "--hosts", "127.0.0.7,127.0.0.8,127.0.0.9")
	i.requireCommand("remove-hosts", "--hosts", addedHosts)
	if !readKey() {
		t.Error("the gateway does not answer a read after the moves")
	}
	if _, err := unusedClient.Read(t.Context(), "a"); err != nil {
		t.Errorf("the client's first read after the moves: %v", err)
	}
}

// pendingMove is a planned move of one replica, whose destination has been started.
type pendingMove struct {
	*installation
	destination  clusterfile.Node
	destinations *cluster.Supervisor
	verifyKeys   func()
}

func startPendingMove(t *testing.T, flags ...string) *pendingMove {
	i := newInstallation(t, 2, 3, append(flags, "--tune", "exclusion_timeout=1s")...)
	i.requireCommand("up")
	m := &pendingMove{installation: i, verifyKeys: startWriter(t, i.copyInstallation())}
	i.expectOutput("1 replicas to move", "add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	m.destination, m.destinations = i.loadConfig().Incoming[0], i.newDestinationSupervisor()
	return m
}

func (m *pendingMove) getSourceDirectory() string {
	return m.config.Nodes[m.destination.Address].DataDirectory
}

func (m *pendingMove) sealSource() {
	requireNoError(m.t, retry.RunUntilSuccess(newContext(m.t), 100*time.Millisecond, func() error {
		_, err := m.processes.GetInstanceClient(m.config.Nodes[m.destination.Address].Location).SealReplica(m.t.Context(), m.destination.Location)
		return err
	}))
}

func (m *pendingMove) waitForTakeover() (status admin.Status) {
	waitUntil(newContext(m.t), m.t, func() bool {
		status, _ = m.destinations.GetStatus(m.t.Context(), m.destination.Address)
		return status.IsReady && status.HasRejoined
	})
	return status
}

func TestSealedMoveFinishesWithoutTheCommand(t *testing.T) {
	m := startPendingMove(t)
	m.sealSource()
	requireNoError(t, m.processes.Kill(m.config.GetAllNodes()...))
	requireNoError(t, m.processes.RemoveMarkers(m.config.GetAllNodes()...))
	m.requireCommand("up")
	if status := m.waitForTakeover(); status.Process.StartedEmpty || status.StateTransferInstallCount > 0 {
		t.Errorf("status is %+v, expected a start on the files of the source", status)
	}
	m.expectOutput("The cluster has 4 hosts", "add-hosts", "--hosts", "127.0.0.4")
	m.verifyKeys()
}

// writeFinishingRecord leaves the directory of a destination that crashed after its request for the seal.
func (m *pendingMove) writeFinishingRecord(isSealConfirmed bool) {
	record, err := json.Marshal(admin.Move{
		Phase: admin.MoveFinishing, Source: m.config.Nodes[m.destination.Address].Location, Destination: m.destination.Location, IsSealConfirmed: isSealConfirmed,
	})
	requireNoError(m.t, errors.Join(err, os.MkdirAll(m.destination.DataDirectory, 0o700), os.WriteFile(filepath.Join(m.destination.DataDirectory, "move"), record, 0o600)))
}

// The plan after a cancellation has the same generation, so only the seal may grant it.
func TestCancelledDestinationDoesNotTakeTheGenerationOfTheNext(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	cancelled := &pendingMove{installation: m.copyInstallation()}
	cancelled.destination, cancelled.destinations = cancelled.config.Incoming[0], cancelled.newDestinationSupervisor()
	cancelled.writeFinishingRecord(false)
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
	m.requireCommand("add-hosts", "--hosts", "127.0.0.5", "--plan-only")
	m.destination, m.destinations = m.loadConfig().Incoming[0], m.newDestinationSupervisor()
	m.sealSource()
	m.writeFinishingRecord(true)
	requireNoError(t, m.processes.Kill(m.destination.Address))
	for _, peer := range m.destination.Address.ListPeers() {
		waitUntil(newContext(t), t, func() bool {
			status, err := m.processes.GetStatus(t.Context(), peer)
			return err == nil && status.IsExclusionConfirmed
		})
	}

	cancelled.requireCommand("up", "--host", "127.0.0.4")
	waitUntil(newContext(t), t, func() bool {
		status, err := cancelled.destinations.GetStatus(t.Context(), m.destination.Address)
		if err == nil && status.Move.Phase == "" {
			t.Fatalf("the cancelled destination runs the replica as generation %d", status.Generation)
		}
		return strings.Contains(status.Reason, "does not answer")
	})
	m.requireCommand("up", "--host", "127.0.0.5")
	m.waitForTakeover()
	waitUntil(newContext(t), t, func() bool { return !cancelled.destinations.IsRunning(m.destination.Address) })
	m.verifyKeys()
}

func TestDestinationRecoversFromPeersIfSealedSourceIsLost(t *testing.T) {
	m := startPendingMove(t)
	m.sealSource()
	m.writeFinishingRecord(true)
	requireNoError(t, errors.Join(m.processes.Kill(m.destination.Address), os.RemoveAll(m.getSourceDirectory())))
	m.requireCommand("up", "--host", "127.0.0.4")
	if status := m.waitForTakeover(); !status.Process.StartedEmpty {
		t.Errorf("status is %+v, expected a start with an empty directory", status)
	}
	m.verifyKeys()
}

func TestFormerInstanceWithOldDiskAndOldFileExits(t *testing.T) {
	m := startPendingMove(t)
	oldMachine := m.copyInstallation()
	requireNoError(t, saveAt(m.config, oldMachine.directory))
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
	requireNoError(t, m.processes.Pause(m.destination.Address))
	oldDirectory := filepath.Join(oldMachine.directory, "data", m.destination.Address.String())
	requireNoError(t, errors.Join(os.CopyFS(oldDirectory, os.DirFS(m.getSourceDirectory())), m.processes.Resume(m.destination.Address)))
	m.requireCommand("add-hosts", "--hosts", "127.0.0.4")
	incarnation := m.waitForTakeover().Incarnation

	for _, cause := range []string{"has moved to 127.0.0.4", "to 127.0.0.4, not to 127.0.0.1"} {
		command := exec.CommandContext(newContext(t), clustertest.GetExecutable(t),
			"node", "--cluster", oldMachine.directory, "--id", m.destination.Address.String(), "--host", "127.0.0.1")
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != node.MovedExitCode || !strings.Contains(string(output), cause) {
			t.Errorf("the former holder ended with %v and %q, expected status %d and %q", command.ProcessState, output, node.MovedExitCode, cause)
		}
	}
	if actual := m.waitForTakeover().Incarnation; actual != incarnation {
		t.Errorf("the new holder has incarnation %d, expected %d", actual, incarnation)
	}
	m.verifyKeys()
}

// An installation leaves unused copies of all data directories on every host. If the three destinations of
// a shard took such copies for received files, the shard would serve as if it had never been written.
func TestDestinationRefusesFilesThatItHasNotReceived(t *testing.T) {
	i := newInstallation(t, 2, 3)
	copyDirectory := filepath.Join(i.directory, "copy")
	requireNoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Join(i.directory, "data"))))
	i.requireCommand("up")
	verifyKeys := startWriter(t, i.copyInstallation())
	i.expectOutput("3 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	content, err := os.ReadFile(i.config.Path)
	requireNoError(t, err)
	content = regexp.MustCompile(`(id: "?([0-9.]+)"?, [^}]*generation: 1)`).ReplaceAll(content, []byte("$1, data_directory: copy/$2"))
	requireNoError(t, os.WriteFile(i.config.Path, content, 0o600))
	if output, err := i.runCommand("add-hosts", "--hosts", addedHosts); err == nil || !strings.Contains(output, "has files that generation 1") {
		t.Errorf("cluster add-hosts ended with %v and %q, expected a refusal of the directories", err, output)
	} else {
		requireNoError(t, os.RemoveAll(copyDirectory))
		i.expectOutput("The cluster has 6 hosts", "add-hosts", "--hosts", addedHosts)
	}
	verifyKeys()
}

// A destination that a crashed command has started takes over while the next command moves its peer.
func TestResizeFollowsAMoveThatItHasNotStarted(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i.copyInstallation())
	i.expectOutput("3 replicas to move", "add-hosts", "--hosts", addedHosts, "--plan-only")
	i.requireCommand("up")
	// No node saves its moves in the operator's directory.
	planned := i.copyInstallation().loadConfig()
	last := &pendingMove{installation: i, destination: planned.Incoming[2], destinations: i.newDestinationSupervisor()}
	requireNoError(t, newSupervisor(t, planned).Resize(t.Context(), planned.GetResize(), cluster.ResizeOptions{
		MovesPerHost: 1, Timeout: 20 * time.Second, OnProgress: func(string) {},
		OnPlan: func(*clusterfile.Config) {
			requireNoError(t, last.destinations.GetClient(last.destination.Address).StartMove(t.Context(), admin.CopyOptions{}))
			last.waitForTakeover()
		},
	}))
	verifyKeys()
}

func TestMoveWaitsWhileAPeerIsDown(t *testing.T) {
	m := startPendingMove(t)
	requireNoError(t, m.processes.Kill(m.destination.Address+1))
	m.requireCommand("up", "--host", "127.0.0.4")
	requireNoError(t, m.destinations.GetClient(m.destination.Address).StartMove(t.Context(), admin.CopyOptions{}))
	m.expectFailure(fmt.Sprintf("waiting for node %v", m.destination.Address+1), "add-hosts", "--hosts", "127.0.0.4", "--timeout", "3s")
	if status, err := m.processes.GetStatus(t.Context(), m.destination.Address); err != nil || status.Move.Phase != admin.MoveReserved {
		t.Errorf("the source has move %+v (%v), expected it to be reserved only", status.Move, err)
	}
	m.requireCommand("up")
	m.requireCommand("add-hosts", "--hosts", "127.0.0.4")
	m.verifyKeys()
}

func TestSecondMoveIsRefusedUntilTheFirstIsCancelled(t *testing.T) {
	m := startPendingMove(t)
	m.requireCommand("up")
	m.expectOutput("1 moves of 'add-hosts --hosts 127.0.0.4' are pending", "status")
	other := m.copyInstallation()
	requireNoError(t, saveAt(m.config, other.directory))
	m.expectFailure("finish them with 'cluster add-hosts --hosts 127.0.0.4'", "add-hosts", "--hosts", "127.0.0.5")
	m.expectFailure("run 'cluster cancel-moves' first", "replace-host", "127.0.0.2", "127.0.0.5")
	other.expectFailure("reserved for 127.0.0.4 by a command with another copy", "add-hosts", "--hosts", "127.0.0.5")

	other.expectOutput("Cancelled 1 moves", "cancel-moves")
	waitUntil(newContext(t), t, func() bool { return !m.destinations.IsRunning(m.destination.Address) })
	if _, err := os.Stat(m.destination.DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the destination's directory: %v, expected it to be deleted", err)
	}
	other.expectOutput("The cluster has 4 hosts", "add-hosts", "--hosts", "127.0.0.5")
	m.verifyKeys()
}

// saveAt writes the cluster file of config to directory.
func saveAt(config *clusterfile.Config, directory string) error {
	copied := *config
	copied.Path = filepath.Join(directory, clusterfile.FileName)
	return copied.Save()
}

func TestCancellationKeepsASealedMove(t *testing.T) {
	m := startPendingMove(t)
	m.sealSource()
	m.expectOutput("Cancelled 0 moves", "cancel-moves")
	if host := m.loadConfig().Nodes[m.destination.Address].Host; host != "127.0.0.4" {
		t.Fatalf("the sealed replica is on %s, expected 127.0.0.4", host)
	}
	// The destination's machine is gone.
	m.requireCommand("replace-host", "127.0.0.4", "127.0.0.7")
	m.requireCommand("up")
	waitUntil(newContext(t), t, func() bool { return !m.processes.IsRunning(m.destination.Address) })
	m.verifyKeys()
}

// All loopback hosts are one machine, whose node count no resize changes, so the test makes the call itself.
func TestNodeLowersItsMemoryBudgetForMoreNodes(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i)
	// The race detector needs a status request while the ballast is replaced.
	pollingContext, stopPolling := context.WithCancel(t.Context())
	var poller sync.WaitGroup
	t.Cleanup(poller.Wait)
	poller.Go(func() {
		for retry.Sleep(pollingContext, 100*time.Microsecond) == nil {
			_, _ = i.processes.GetStatus(pollingContext, 0) // The status is checked below.
		}
	})
	before, err := i.processes.GetStatus(t.Context(), 0)
	requireNoError(t, errors.Join(err, i.processes.GetClient(0).ShareMemory(t.Context(), 1000)))
	var after admin.Status
	requireNoError(t, retry.RunUntilSuccess(newContext(t), 10*time.Millisecond, func() (err error) {
		if after, err = i.processes.GetStatus(t.Context(), 0); err == nil && after.Storage.MemoryBudgetBytes >= before.Storage.MemoryBudgetBytes {
			return fmt.Errorf("the budget is %d bytes, expected less", after.Storage.MemoryBudgetBytes)
		}
		return err
	}))
	stopPolling()
	// The budget can fall before the writer's next commit.
	waitUntil(newContext(t), t, func() bool {
		status, err := i.processes.GetStatus(t.Context(), 0)
		return err == nil && status.Txn.Counters.Committed > after.Txn.Counters.Committed+1
	})
	logText, err := os.ReadFile(i.processes.GetLogPath(0))
	if startCount := strings.Count(string(logText), "node started"); err != nil || startCount != 1 || after.SharingNodeCount != 1000 || !after.LowersMemoryInPlace {
		t.Errorf("the replica has started %d times (%v) and has the status %+v, expected one start and the share of one of 1000 nodes", startCount, err, after)
	}
	verifyKeys()
}

func TestResizeRefusesBadInput(t *testing.T) {
	i := newInstallation(t, 1, 3, "--tls")
	original, err := os.ReadFile(i.config.Path)
	requireNoError(t, err)
	i.expectFailure("no hosts are given", "add-hosts")
	i.expectFailure(`host "127.0.0.9" is not in`, "remove-hosts", "--hosts", "127.0.0.9")
	i.expectFailure("zone 1 would have 0 hosts, expected 1 to 1", "remove-hosts", "--hosts", "127.0.0.2")
	i.expectFailure("zone 0 would have 2 hosts, expected 1 to 1", "add-hosts", "--hosts", "127.0.0.4")
	i.expectFailure(`host "127.0.0.2" is already in`, "add-hosts", "--hosts", "127.0.0.2")
	i.expectFailure("0 moves per host", "add-hosts", "--hosts", "127.0.0.4", "--moves-per-host", "0")
	if actual, err := os.ReadFile(i.config.Path); err != nil || string(actual) != string(original) {
		t.Errorf("the cluster file is %q (%v), expected it to be unchanged", actual, err)
	}

	i = newInstallation(t, 2, 3, "--tls")
	i.expectFailure("does not answer on 127.0.0.", "add-hosts", "--hosts", "127.0.0.4")
	i.requireCommand("up")
	requireNoError(t, os.Remove(filepath.Join(i.config.CredentialsDirectory, "ca-key.pem")))
	i.expectFailure("ca-key.pem", "add-hosts", "--hosts", "127.0.0.4")
	i.expectOutput("Cancelled 0 moves", "cancel-moves")
}
