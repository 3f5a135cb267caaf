package backup_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

var restoreHosts = []string{"127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"}

func copyDirectory(t *testing.T, source string) string {
	copied := t.TempDir()
	requireNoError(t, os.CopyFS(copied, os.DirFS(source)))
	return copied
}

func TestEachHostRestoresItsOwnReplicas(t *testing.T) {
	t.Parallel()
	source, backupDirectory, planDirectory := clustertest.Start(t, 4).GetConfig(), t.TempDir(), t.TempDir()
	c := clienttest.Open(t, source.Path)
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "mail"}))
	commitRound(t, c, 0)
	killFollower := startFollower(t, source, backupDirectory, "--copy-interval", "3s")
	waitForPoint(t, backupDirectory)
	commitRound(t, c, 1)
	waitForPoint(t, backupDirectory)
	basePort := reservePorts(t, 2*clusterfile.PortsPerNode)
	requireCommandOutput(t, true, "--host HOST", "restore", backupDirectory, planDirectory, "--plan", "--hosts", strings.Join(restoreHosts, ","), "--base-port", fmt.Sprint(basePort))
	expectedState := describeState(t, c)
	expectedDeliveries, _ := clienttest.ReadFeed(t, c, client.FeedPosition{Name: "mail"})
	// All hosts restore the planned point, although the backup continues.
	commitRound(t, c, 2)
	waitForPoint(t, backupDirectory)
	killFollower()

	t.Run("interruption", func(t *testing.T) { testInterruptedHostRestore(t, backupDirectory, copyDirectory(t, planDirectory)) })
	t.Run("refusals", func(t *testing.T) { testHostRestoreRefusals(t, backupDirectory, copyDirectory(t, planDirectory)) })
	var starts errgroup.Group
	var supervisor *cluster.Supervisor
	for _, host := range restoreHosts {
		directory := copyDirectory(t, planDirectory)
		supervisor = restoreHostAlone(t, backupDirectory, directory, host)
		hostSupervisor := supervisor
		nodes, err := supervisor.GetConfig().GetHostNodes(host)
		requireNoError(t, err)
		t.Cleanup(func() {
			requireNoError(t, errors.Join(hostSupervisor.Kill(nodes...), hostSupervisor.RemoveMarkers(nodes...)))
		})
		starts.Go(func() error { _, err := hostSupervisor.StartHostNodes(t.Context(), nodes); return err })
	}
	requireNoError(t, starts.Wait())
	config := supervisor.GetConfig()
	restored := clienttest.Open(t, config.Path)
	if actual := describeState(t, restored); actual != expectedState {
		t.Errorf("the restored cluster has:\n%s\nexpected:\n%s", actual, expectedState)
	}
	if actual, _ := clienttest.ReadFeed(t, restored, client.FeedPosition{Name: "mail"}); !slices.Equal(actual, expectedDeliveries) {
		t.Errorf("the feed delivers %q, expected %q", actual, expectedDeliveries)
	}
	for _, address := range config.GetAllNodes() {
		waitUntil(t, fmt.Sprintf("node %v has the digest of replica 0", address), func() bool {
			digest, err := supervisor.GetClient(address).GetDigest(t.Context())
			firstDigest, firstErr := supervisor.GetClient(wire.GetNodeAddress(address.GetShard(), 0)).GetDigest(t.Context())
			return errors.Join(err, firstErr) == nil && digest == firstDigest
		})
	}
}

// restoreHostAlone restores host from a copy of the backup that lacks the rows of the other hosts' shards.
func restoreHostAlone(t *testing.T, backupDirectory, directory, host string) *cluster.Supervisor {
	clusterPath := filepath.Join(directory, clusterfile.FileName)
	requireNoError(t, os.Rename(clusterPath+".planned", clusterPath))
	requireCommandOutput(t, false, "copied after the rename of cluster.yaml.planned", "restore", backupDirectory, directory, "--host", host)
	requireNoError(t, os.Rename(clusterPath, clusterPath+".planned"))
	planned, err := clusterfile.Load(filepath.Join(directory, "cluster.yaml.planned"))
	requireNoError(t, err)
	nodes, err := planned.GetHostNodes(host)
	requireNoError(t, err)
	partial := copyDirectory(t, backupDirectory)
	for shard := range planned.ShardCount {
		if !slices.ContainsFunc(nodes, func(address wire.Address) bool { return int(address.GetShard()) == shard }) {
			pattern := fmt.Sprintf("shard-%04d-*", shard)
			laterPaths, err := filepath.Glob(filepath.Join(partial, "*", pattern))
			for _, path := range append(laterPaths, findFiles(t, partial, pattern)...) {
				requireNoError(t, errors.Join(err, os.Remove(path)))
			}
		}
	}
	for range 2 {
		requireCommandOutput(t, true, "puckett cluster up", "restore", partial, directory, "--host", host)
	}
	if paths := findFiles(t, directory, "data/*"); len(paths) != len(nodes) {
		t.Errorf("host %s has %q, expected only the directories of %v", host, paths, nodes)
	}
	config, err := clusterfile.Load(directory)
	requireNoError(t, err)
	supervisor, err := cluster.NewSupervisor(config, cluster.Options{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	return supervisor
}

func testInterruptedHostRestore(t *testing.T, backupDirectory, directory string) {
	location := backup.Location{Path: backupDirectory}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := backup.RestoreHost(ctx, location, directory, restoreHosts[0], backup.HostOptions{OnProgress: func(int) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected the cancellation", err)
	}
	requireCommandOutput(t, false, "cluster.yaml", "cluster", "up", directory)
	requireCommandOutput(t, true, "(2 of 2)", "restore", backupDirectory, directory, "--host", restoreHosts[0])

	// A crash just before the record of one replica leaves this state.
	finishedPath := findFiles(t, directory, "restore/*.finished")[0]
	clusterPath := filepath.Join(directory, clusterfile.FileName)
	requireNoError(t, errors.Join(os.Rename(finishedPath, strings.TrimSuffix(finishedPath, "finished")+"started"), os.Rename(clusterPath, clusterPath+".planned")))
	requireCommandOutput(t, true, "Restoring 1 of the 2 replicas", "restore", backupDirectory, directory, "--host", restoreHosts[0])
	requireCommandOutput(t, false, "another host has completed", "restore", backupDirectory, directory, "--host", restoreHosts[1])
}

func testHostRestoreRefusals(t *testing.T, backupDirectory, directory string) {
	host := restoreHosts[0]
	requireCommandOutput(t, false, "does not have the full copy of the plan", "restore", fixtureDirectory, directory, "--host", host)
	requireCommandOutput(t, false, "--shards cannot be combined", "restore", backupDirectory, directory, "--host", host, "--shards", "2")
	requireCommandOutput(t, false, "restore --plan", "restore", backupDirectory, t.TempDir(), "--host", host)
	planned, err := clusterfile.Load(filepath.Join(directory, "cluster.yaml.planned"))
	requireNoError(t, err)
	nodes, err := planned.GetHostNodes(host)
	requireNoError(t, err)
	requireNoError(t, os.MkdirAll(filepath.Join(planned.Nodes[nodes[0]].DataDirectory, "store"), 0o700))
	for range 2 {
		requireCommandOutput(t, false, "expected an empty one", "restore", backupDirectory, directory, "--host", host)
	}

	incomplete := t.TempDir()
	requireNoError(t, errors.Join(os.CopyFS(incomplete, os.DirFS(fixtureDirectory)), os.Remove(filepath.Join(incomplete, "shard-0001.rows.zst"))))
	requireCommandOutput(t, false, "shard-0001.rows.zst is missing", "restore", incomplete, t.TempDir(), "--plan")
}

func TestPlannedRestoreNamesTheStepThatYieldsAClusterFile(t *testing.T) {
	t.Parallel()
	source, backupDirectory, planDirectory := clustertest.Start(t, 1).GetConfig(), t.TempDir(), t.TempDir()
	commitRound(t, clienttest.Open(t, source.Path), 0)
	startFollower(t, source, backupDirectory)
	waitForPoint(t, backupDirectory)
	basePort := fmt.Sprint(reservePorts(t, clusterfile.PortsPerNode))
	requireCommandOutput(t, true, "rename cluster.yaml.planned to cluster.yaml",
		"restore", backupDirectory, planDirectory, "--plan", "--hosts", strings.Join(restoreHosts[:3], ","), "--base-port", basePort)
	requireNoError(t, os.Rename(filepath.Join(planDirectory, "cluster.yaml.planned"), filepath.Join(planDirectory, "cluster.yaml")))
	_, err := clusterfile.Load(planDirectory)
	requireNoError(t, err)
}
