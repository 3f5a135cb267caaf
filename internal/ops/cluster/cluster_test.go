package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const testTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(ctx context.Context, t *testing.T, isDone func() bool) {
	t.Helper()
	for !isDone() {
		requireNoError(t, ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}

func createCluster(t *testing.T, layout clusterfile.Layout) (*cluster.Temporary, []wire.Address) {
	temporary, err := cluster.CreateTemporary(t.TempDir(), layout, cluster.Options{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	t.Cleanup(func() {
		clustertest.PrintLogsAfterFailure(t, temporary.GetConfig())
		requireNoError(t, temporary.Close())
	})
	return temporary, temporary.GetConfig().GetAllNodes()
}

func newSupervisor(t *testing.T, config *clusterfile.Config) *cluster.Supervisor {
	supervisor, err := cluster.NewSupervisor(config, cluster.Options{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	return supervisor
}

func openClient(t *testing.T, config *clusterfile.Config) *client.Client {
	store, err := client.Open(config.Path, client.Config{Timeout: testTimeout})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func expectNoneRunning(t *testing.T, supervisor *cluster.Supervisor) {
	t.Helper()
	if running := supervisor.FilterRunning(supervisor.GetConfig().GetAllNodes(), true); len(running) > 0 {
		t.Errorf("nodes %v are still running", running)
	}
}

func TestInitializeRefusesUsedDirectoryAndUnknownTuning(t *testing.T) {
	directory := t.TempDir()
	_, err := cluster.Initialize(directory, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"misspelled": "1"}})
	if err == nil || !strings.Contains(err.Error(), "misspelled") {
		t.Errorf("error is %v, expected one that names the switch", err)
	}
	_, err = cluster.Initialize(directory, clusterfile.Layout{ShardCount: 1})
	requireNoError(t, err)
	if _, err = cluster.Initialize(directory, clusterfile.Layout{ShardCount: 1}); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("second initialization: error is %v, expected a refusal", err)
	}
}

func TestUpNamesPortInUse(t *testing.T) {
	temporary, nodes := createCluster(t, clusterfile.Layout{ShardCount: 1})
	address := temporary.GetConfig().Nodes[2].BinaryListenAddress
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	defer listener.Close()
	if _, err := temporary.StartHostNodes(newContext(t), nodes); err == nil || !strings.Contains(err.Error(), address+" is already in use") {
		t.Errorf("error is %v, expected one that names %s", err, address)
	}
	expectNoneRunning(t, temporary.Supervisor)
}

func TestUpReportsNodeOnAnotherNodesDirectory(t *testing.T) {
	temporary, nodes := createCluster(t, clusterfile.Layout{ShardCount: 1})
	locations := temporary.GetConfig().Nodes
	requireNoError(t, os.RemoveAll(locations[1].DataDirectory))
	requireNoError(t, os.CopyFS(locations[1].DataDirectory, os.DirFS(locations[2].DataDirectory)))
	_, err := temporary.StartHostNodes(newContext(t), nodes)
	if err == nil || !strings.Contains(err.Error(), "node 0.1: data directory") || !strings.Contains(err.Error(), "belongs to node 0.2") {
		t.Errorf("error is %v, expected a refusal of node 0.1 that names node 0.2", err)
	}
	expectNoneRunning(t, temporary.Supervisor)
}

func TestCancelledUpLeavesNoProcess(t *testing.T) {
	temporary, nodes := createCluster(t, clusterfile.Layout{ShardCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := temporary.StartHostNodes(ctx, nodes); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
	expectNoneRunning(t, temporary.Supervisor)
}

func TestDownIgnoresReusedPID(t *testing.T) {
	temporary, nodes := createCluster(t, clusterfile.Layout{ShardCount: 1})
	unrelated := exec.Command("sleep", "600")
	requireNoError(t, unrelated.Start())
	pidPath := filepath.Join(temporary.GetConfig().GetDirectory(), "run", "0.0.pid")
	requireNoError(t, os.Mkdir(filepath.Dir(pidPath), 0o700))
	requireNoError(t, os.WriteFile(pidPath, fmt.Appendln(nil, unrelated.Process.Pid), 0o600))
	if stoppedCount, err := temporary.StopHostNodes(t.Context(), nodes); stoppedCount != 0 || err != nil {
		t.Errorf("stopped %d nodes with error %v, expected none", stoppedCount, err)
	}
	requireNoError(t, errors.Join(temporary.Kill(nodes...), unrelated.Process.Signal(syscall.SIGINT)))
	if err := unrelated.Wait(); err == nil || !strings.Contains(err.Error(), "interrupt") {
		t.Errorf("the unrelated process ended with %v, expected the test's own signal", err)
	}
}

func TestAnotherSupervisorStopsPausedNodes(t *testing.T) {
	temporary := clustertest.Start(t, 1)
	nodes := temporary.GetConfig().GetAllNodes()
	if usage := temporary.GetUsage(); runtime.GOOS == "linux" && usage.MemoryBytes == 0 {
		t.Errorf("usage of running nodes is %+v", usage)
	}
	requireNoError(t, temporary.Pause(0))
	other := newSupervisor(t, temporary.GetConfig())
	if stoppedCount, err := other.StopHostNodes(t.Context(), nodes); stoppedCount != len(nodes) || err != nil {
		t.Errorf("stopped %d nodes with error %v, expected %d", stoppedCount, err, len(nodes))
	}
	expectNoneRunning(t, other)
}

func TestKilledOwnerLeavesNoProcessAndNextClusterRemovesItsFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	parentDirectory, ctx := t.TempDir(), newContext(t)
	createOtherCluster := func() {
		other, err := cluster.CreateTemporary(parentDirectory, clusterfile.Layout{ShardCount: 1}, cluster.Options{})
		requireNoError(t, err)
		requireNoError(t, other.Close())
	}
	owner := exec.CommandContext(ctx, clustertest.GetExecutable(t), "run", "chaos", "--shards", "1", "--rate-scale", "0.01", "--data-directory", parentDirectory)
	requireNoError(t, owner.Start())
	var paths []string
	waitUntil(ctx, t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(parentDirectory, "*", clusterfile.FileName))
		return len(paths) > 0
	})
	config, err := clusterfile.Load(paths[0])
	requireNoError(t, err)
	observer, nodes := newSupervisor(t, config), config.GetAllNodes()
	requireNoError(t, observer.WaitUntilServing(ctx, nodes...))
	createOtherCluster()
	requireNoError(t, observer.WaitUntilServing(ctx, nodes...))

	requireNoError(t, owner.Process.Kill())
	_ = owner.Wait() // The error is the signal.
	waitUntil(ctx, t, func() bool { return len(observer.FilterRunning(nodes, true)) == 0 })
	createOtherCluster()
	for _, pattern := range []string{filepath.Join(parentDirectory, "*"), "/dev/shm/*" + config.ClusterID.String() + "*"} {
		if paths, _ := filepath.Glob(pattern); len(paths) > 0 {
			t.Errorf("the killed owner left %q", paths)
		}
	}
}

func TestPortReservationsDoNotOverlap(t *testing.T) {
	const portCount = 40
	var basePorts []int
	for range 30 {
		reservation, err := cluster.ReservePorts(portCount)
		requireNoError(t, err)
		t.Cleanup(reservation.Release)
		basePorts = append(basePorts, reservation.BasePort)
	}
	slices.Sort(basePorts)
	for index := range basePorts[1:] {
		if basePorts[index]+portCount > basePorts[index+1] {
			t.Errorf("reservations of %d ports start at %d and %d", portCount, basePorts[index], basePorts[index+1])
		}
	}
}

// addUntil increments two counters atomically until done is closed, and returns how often.
func addUntil(t *testing.T, store *client.Client, idPrefix string, done <-chan struct{}) (commitCount int64) {
	for {
		outcome, err := store.Commit(t.Context(), fmt.Sprint(idPrefix, commitCount), kv.AddOrCreate("a", 1, 0, 1e9), kv.AddOrCreate("b", 1, 0, 1e9))
		if outcome.Status != kv.StatusCommitted {
			t.Errorf("transaction %s%d: outcome %+v, error %v", idPrefix, commitCount, outcome, err)
			return commitCount
		}
		commitCount++
		select {
		case <-done:
			return commitCount
		default:
		}
	}
}

// runUnderLoad runs action while transactions commit, and returns their number.
func runUnderLoad(t *testing.T, store *client.Client, idPrefix string, action func() error) int64 {
	done := make(chan struct{})
	var err error
	go func() {
		defer close(done)
		err = action()
	}()
	commitCount := addUntil(t, store, idPrefix, done)
	<-done
	requireNoError(t, err)
	return commitCount
}

func expectCounters(t *testing.T, store *client.Client, expected int64) {
	t.Helper()
	result, err := store.Read(t.Context(), "a", "b")
	requireNoError(t, err)
	if result.Rows[0].Counter != expected || result.Rows[1].Counter != expected {
		t.Errorf("counters are %+v, expected %d", result.Rows, expected)
	}
}

func TestRollingRestartFailsNoTransaction(t *testing.T) {
	temporary := clustertest.Start(t, 2)
	store, nodes := openClient(t, temporary.GetConfig()), temporary.GetConfig().GetAllNodes()
	var progress []int
	options := cluster.RestartOptions{BatchSize: 8, Timeout: testTimeout, OnProgress: func(count int) { progress = append(progress, count) }}
	commitCount := runUnderLoad(t, store, "restart-", func() error { return temporary.RestartRolling(t.Context(), nodes, options) })
	expectCounters(t, store, commitCount)
	// A batch omits a shard whose leader changes just then. TestRestartBatchHasOneNodeOfEachReadyShard has the exact batches.
	for index, count := range progress {
		if batchSize := count - append([]int{0}, progress...)[index]; batchSize < 1 || batchSize > 2 {
			t.Errorf("progress is %v, expected batches with one node of one or both shards", progress)
		}
	}
	if !slices.Contains(progress, len(nodes)) || len(progress) >= len(nodes) {
		t.Errorf("progress is %v, expected a batch of both shards, and %d at the end", progress, len(nodes))
	}
}

func TestRollingRestartKeepsMajority(t *testing.T) {
	temporary := clustertest.Start(t, 1)
	requireNoError(t, temporary.Kill(2))
	before, err := temporary.GetStatus(t.Context(), 0)
	requireNoError(t, err)
	options := cluster.RestartOptions{BatchSize: 1, Timeout: testTimeout, OnProgress: func(int) {}}
	if err := temporary.RestartRolling(t.Context(), []wire.Address{0, 1}, options); err == nil || !strings.Contains(err.Error(), "node 0.2") {
		t.Errorf("error is %v, expected one that names the stopped peer", err)
	}
	if after, err := temporary.GetStatus(t.Context(), 0); err != nil || after.Process.PID != before.Process.PID {
		t.Errorf("node 0.0 has PID %d and error %v, expected the unchanged PID %d", after.Process.PID, err, before.Process.PID)
	}
}

func TestRollingRestartOfStoppedHostFailsAtOnce(t *testing.T) {
	temporary := clustertest.Start(t, 1)
	nodes := temporary.GetConfig().GetAllNodes()
	requireNoError(t, temporary.Kill(nodes...))
	options := cluster.RestartOptions{BatchSize: 1, Timeout: testTimeout, OnProgress: func(int) {}}
	if err := temporary.RestartRolling(t.Context(), nodes, options); err == nil || !strings.Contains(err.Error(), "none of the 3 nodes is running") {
		t.Errorf("error is %v, expected one that says that no node is running", err)
	}
}

func TestReplacedHostCopiesDataAndLeads(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8 on the loopback interface")
	}
	temporary := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, ForceTLS: true})
	config, ctx := temporary.GetConfig(), newContext(t)
	store := openClient(t, config)
	movedNodes, err := config.GetHostNodes("127.0.0.2")
	requireNoError(t, err)
	commitCount := runUnderLoad(t, store, "before-", func() error { return temporary.Kill(movedNodes...) })
	requireNoError(t, temporary.RemoveMarkers(movedNodes...))
	for _, node := range movedNodes {
		requireNoError(t, os.RemoveAll(config.Nodes[node].DataDirectory))
	}
	replaced, err := temporary.ReplaceHost(ctx, cluster.Replacement{OldHost: "127.0.0.2", NewHost: "127.0.0.4"})
	requireNoError(t, err)
	supervisor := newSupervisor(t, replaced)
	commitCount += runUnderLoad(t, store, "during-", func() error {
		_, err := supervisor.StartHostNodes(ctx, movedNodes)
		return err
	})

	preferredLeader := wire.GetNodeAddress(1, 1)
	waitUntil(ctx, t, func() bool {
		status, err := supervisor.GetStatus(ctx, preferredLeader)
		return err == nil && status.IsServing
	})
	// Without the first host, every majority includes a replacement.
	requireNoError(t, temporary.Stop(wire.GetNodeAddress(0, 0), wire.GetNodeAddress(1, 0)))
	expectCounters(t, store, commitCount)
}
