package cluster_test

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestResizeKeepsEditsOfTheClusterFile(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	supervisor, err := cluster.NewSupervisor(i.config, cluster.Options{Executable: clustertest.GetExecutable(t), IsDetached: true})
	requireNoError(t, err)
	requireNoError(t, supervisor.Resize(newContext(t), clusterfile.Resize{AddedHosts: []string{"127.0.0.4"}}, cluster.ResizeOptions{
		MovesPerHost: 1, Timeout: testTimeout, OnProgress: func(string) {},
		OnPlan: func(*clusterfile.Config) {
			i.editFile("cluster.yaml", "generation: 1}", "generation: 1, data_directory: disk2}", "\nresize:", "\ntuning: {erasure_time: 24h}\nresize:")
		},
	}))
	if content := i.readFile("cluster.yaml"); !strings.Contains(content, "data_directory: disk2") || !strings.Contains(content, "erasure_time") || strings.Contains(content, "resize") {
		t.Errorf("the cluster file is %q, expected both edits and no plan", content)
	}
}

func TestCommandInAnotherCopyKeepsTheSettingsOfAReplacement(t *testing.T) {
	t.Parallel()
	operator := newInstallation(t, 2, 3)
	other := operator.copyInstallation()
	operator.requireCommand("up")
	operator.requireCommand("down", "--host", "127.0.0.3")
	operator.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	replacement := operator.copyInstallation()
	replacement.editFile("cluster.yaml", "    zone: 2\n", "    zone: 2\n    listen_address: 127.0.0.4\n")
	replacement.requireCommand("up", "--host", "127.0.0.4")

	// A file that has only the announced locations gives the replacement other directories.
	merged, err := other.config.MergeEntries(replacement.config.NewPlacementTable().GetRevision().GetMovedEntries(nil))
	requireNoError(t, errors.Join(err, saveAt(merged, replacement.directory)))
	replacement.expectStartRefusal(2, "set 'data_directory: data/0.2'")

	other.requireCommand("add-hosts", "--hosts", "127.0.0.5", "--plan-only")
	if actual, expected := other.loadConfig().GetInstanceSettings(2), (clusterfile.InstanceSettings{DataPath: "data/0.2", ListenAddress: "127.0.0.4"}); actual != expected {
		t.Errorf("node 0.2 has the settings %+v, expected %+v", actual, expected)
	}
}

func TestKnownIssueReplacementRefusesTheFileOfACopyThatMissedItsSettings(t *testing.T) {
	t.Parallel()
	operator := newInstallation(t, 1, 3)
	other := operator.copyInstallation()
	operator.requireCommand("up")
	operator.requireCommand("down", "--host", "127.0.0.3")
	operator.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	replacement := operator.copyInstallation()
	replacement.requireCommand("up", "--host", "127.0.0.4")
	replacement.requireCommand("down", "--host", "127.0.0.4")
	other.requireCommand("cancel-moves")
	if host := other.loadConfig().Nodes[2].Host; host != "127.0.0.4" {
		t.Fatalf("the other copy has node 0.2 on %s, expected 127.0.0.4", host)
	}
	other.copyClusterFile(replacement.directory)
	violation := node.CheckStart(replacement.loadConfig(), []wire.Address{2})
	if violation != nil {
		replacement.expectStartRefusal(2, "set 'data_directory: data/0.2'")
	}
	knownbug.ExpectFailure(t, "A replaced host can refuse another copy's file", violation)
}

func TestRemovalDoesNotTakeAnEarlierOneForItsPlan(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.requireCommand("add-hosts", "--hosts", "127.0.0.4")
	// A host that received the plan of a removal keeps its record after the host has been added again.
	i.editFile("cluster.yaml", "\nhosts:", "\nresize: {removed_hosts: [127.0.0.4]}\nhosts:")
	i.expectOutput("The cluster has 3 hosts", "remove-hosts", "--hosts", "127.0.0.4")
}

func TestResizeFailsIfItsPlanLacksAMove(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.requireCommand("add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	i.editFile("cluster.yaml", "added_hosts:", "added_hosts:\n    - 127.0.0.5")
	i.expectFailure("has not added or removed the hosts [127.0.0.5]", "add-hosts", "--hosts", "127.0.0.4,127.0.0.5")
}

func TestRepeatedResizeWaitsForTheMovesOfTheFirst(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	m.sealSource()
	m.requireCommand("up", "--host", "127.0.0.4")
	m.waitForTakeover()
	requireNoError(t, m.destinations.Kill(m.destination.Address))
	waitUntil(newContext(t), t, func() bool { return len(m.loadConfig().Incoming) == 0 })
	m.expectFailure("does not have three ready replicas", "add-hosts", "--hosts", "127.0.0.4", "--timeout", "2s")
	m.requireCommand("up")
	m.expectOutput("The cluster has 4 hosts", "add-hosts", "--hosts", "127.0.0.4")
}

func TestMoveCommandsFailWithoutTheAdminRole(t *testing.T) {
	i := newInstallation(t, 2, 3, "--tls")
	i.requireCommand("up")
	t.Setenv("PUCKETT_TOKEN_FILE", filepath.Join(i.config.CredentialsDirectory, "write.token"))
	i.expectFailure("permission_denied", "add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	t.Setenv("PUCKETT_TOKEN_FILE", "")
	i.requireCommand("add-hosts", "--hosts", "127.0.0.4", "--plan-only")
	expectedContent := i.readFile("cluster.yaml")
	for token, expectedText := range map[string]string{strings.TrimSpace(i.readFile("credentials/write.token")): "permission_denied", "a-token-of-no-cluster": "unauthenticated"} {
		t.Setenv("PUCKETT_TOKEN", token)
		i.expectFailure(expectedText, "cancel-moves")
	}
	t.Setenv("PUCKETT_TOKEN", "")
	i.requireCommand("down")
	i.expectFailure("no node answers", "cancel-moves")
	if actual := i.readFile("cluster.yaml"); actual != expectedContent {
		t.Errorf("the cluster file is %q, expected the unchanged %q", actual, expectedContent)
	}
}

func TestCancellationFailsIfNeitherEndConfirms(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	m.requireCommand("up", "--host", "127.0.0.4")
	requireNoError(t, errors.Join(m.processes.Pause(m.destination.Address), m.destinations.Pause(m.destination.Address)))
	m.expectFailure("neither end has confirmed", "cancel-moves")
	requireNoError(t, errors.Join(m.processes.Resume(m.destination.Address), m.destinations.Resume(m.destination.Address)))
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
}

func TestDestinationDeletesOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	diskDirectory := filepath.Join(m.directory, "disk2")
	requireNoError(t, os.MkdirAll(filepath.Join(diskDirectory, "store", "photos"), 0o700))
	m.editFile("cluster.yaml", "generation: 1}", "generation: 1, data_directory: disk2}")
	m.expectFailure("has files that generation 1", "up", "--host", "127.0.0.4")
	requireNoError(t, os.Rename(filepath.Join(diskDirectory, "store"), filepath.Join(diskDirectory, "backup")))
	m.requireCommand("up", "--host", "127.0.0.4")
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
	waitUntil(newContext(t), t, func() bool { return !m.destinations.IsRunning(m.destination.Address) })
	paths, err := filepath.Glob(filepath.Join(diskDirectory, "*"))
	if expected := []string{filepath.Join(diskDirectory, "backup")}; err != nil || !slices.Equal(paths, expected) {
		t.Errorf("the data directory has %v (%v), expected %v", paths, err, expected)
	}
}

// serveStatus answers for a stopped node with the status that getStatus returns.
func (i *installation) serveStatus(node wire.Address, getStatus func() admin.Status) {
	listener, err := net.Listen("tcp", i.config.Nodes[node].HTTPAddress)
	requireNoError(i.t, err)
	server := &http.Server{ReadHeaderTimeout: testTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(getStatus()) // It fails only if the caller has disconnected.
	})}
	go func() { _ = server.Serve(listener) }() // It returns once the server is closed.
	i.t.Cleanup(func() { requireNoError(i.t, server.Close()) })
}

func TestRestartRechecksAPeerAfterItHasWaitedForTheOther(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	// Node 0.1 serves until the command has polled node 0.2 for some time, and from then on node 0.2 does.
	const pollCountUntilSwitch = 5
	var pollCount atomic.Int64
	for _, peer := range wire.Address(0).ListPeers() {
		original, err := i.processes.GetStatus(t.Context(), peer)
		requireNoError(t, errors.Join(err, i.processes.Kill(peer)))
		i.serveStatus(peer, func() admin.Status {
			if peer == 2 {
				pollCount.Add(1)
			}
			status := original
			status.IsServing, status.IsReady = true, (peer == 2) == (pollCount.Load() > pollCountUntilSwitch)
			return status
		})
	}
	expectedPIDs := i.readPIDFiles()
	i.expectFailure("a peer of the next batch does not serve", "restart", "--host", "127.0.0.1", "--timeout", "3s")
	if pids := i.readPIDFiles(); pids != expectedPIDs {
		t.Errorf("PIDs are %q, expected the unchanged %q", pids, expectedPIDs)
	}
}

func TestGatewayListsHostsThatItHasOnlyHeardOf(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	// The last reserved port on a host of the cluster is unused.
	address := "127.0.0.1:" + strconv.Itoa(i.config.Nodes[0].HTTPPort+len(i.config.Nodes)*clusterfile.PortsPerNode-1)
	gateway := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "gateway", "--cluster", i.copyInstallation().directory, "--listen", address, "--cores", "1")
	requireNoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The end of the test's context kills it.
	readPath := func(path string) string {
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + address + path)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body) // The caller repeats the request after partial content.
		return string(content)
	}
	waitUntil(newContext(t), t, func() bool { return strings.HasPrefix(readPath(admin.ReadyPath), "ok") })
	i.requireCommand("add-hosts", "--hosts", addedHosts)
	i.requireCommand("remove-hosts", "--hosts", firstHosts)
	waitUntil(newContext(t), t, func() bool {
		targets := readPath("/metrics/targets")
		return !slices.ContainsFunc(i.loadConfig().Nodes, func(node clusterfile.Node) bool { return !strings.Contains(targets, node.HTTPAddress) })
	})
}

func TestCancellationFailsIfBothEndsOfASealedMoveAreStopped(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	m.sealSource()
	requireNoError(t, m.processes.Kill(m.destination.Address))
	m.expectFailure("neither end has confirmed", "cancel-moves")
}
