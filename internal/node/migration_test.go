package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/format1"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// The two-shard cluster of format 1 that testdata/write-format-1-shards.sh describes.
const (
	shardedClusterDirectory = "testdata/format-1-shards"
	storedWalletCount       = 80
)

// createMigrationFixture returns a stopped cluster whose file has configuredShardCount, with copies
// of the directories of the stored cluster's first copiedShardCount shards.
func createMigrationFixture(t *testing.T, configuredShardCount, copiedShardCount int) *fixture {
	stored, err := clusterfile.Load(shardedClusterDirectory)
	if err != nil {
		t.Fatal(err)
	}
	f := createStoppedFixture(t, clusterfile.Layout{ClusterID: stored.ClusterID, ShardCount: configuredShardCount})
	parentDirectory := filepath.Dir(f.getDataDirectory(0))
	f.requireSuccess(errors.Join(os.RemoveAll(parentDirectory), f.RemoveMarkers(f.GetConfig().GetAllNodes()...)))
	for _, location := range stored.Nodes[:3*copiedShardCount] {
		f.requireSuccess(os.CopyFS(filepath.Join(parentDirectory, location.Address.String()), os.DirFS(location.DataDirectory)))
	}
	return f
}

// formatFirstIdentity returns the identity of format 1.
func (f *fixture) formatFirstIdentity(address wire.Address) string {
	return fmt.Sprintf("node %v of cluster %v", address, f.GetConfig().ClusterID)
}

func (f *fixture) isMigrated(node wire.Address) bool {
	f.t.Helper()
	identity, _, err := wal.ReadIdentity(filepath.Join(f.getDataDirectory(node), "log"))
	f.requireSuccess(err)
	// The previous release opens a log only if the identity is exactly this.
	return identity != f.formatFirstIdentity(node)
}

// expectRefusal starts all nodes, and checks that refusingNode exits and that shard 0 is not migrated.
func (f *fixture) expectRefusal(refusingNode wire.Address, expectedTexts ...string) {
	f.t.Helper()
	f.requireSuccess(f.Start(f.GetConfig().GetAllNodes()...))
	f.waitUntil("the node exits or is ready", func() bool {
		status, err := f.GetStatus(f.ctx, refusingNode)
		return !f.IsRunning(refusingNode) || err == nil && status.IsReady
	})
	for _, text := range expectedTexts {
		if exit := f.DescribeExit(refusingNode); !strings.Contains(exit.Error(), text) {
			f.t.Errorf("expected %q in: %v", text, exit)
		}
	}
	for node := range wire.Address(3) {
		if f.isMigrated(node) {
			f.t.Errorf("node %v has recorded a shard count", node)
		}
	}
}

func TestMigrationKeepsRowsAndResolvesPreparedTransaction(t *testing.T) {
	f := createMigrationFixture(t, 2, 2)
	f.requireSuccess(f.Start(0, 1, 2))
	f.waitForStatus(0, "waits for the last shard", func(status admin.Status) bool {
		return status.IsMigrating && strings.Contains(status.Reason, "shard 1")
	})
	if f.isMigrated(0) {
		t.Error("node 0.0 was migrated before the last shard confirmed the count")
	}
	f.startAllNodes()
	if outcome, err := f.client.ResolveOutcome(f.ctx, "in-doubt"); err != nil || outcome.Status != kv.StatusAborted {
		t.Errorf("the prepared transaction has outcome %+v and error %v, expected aborted", outcome, err)
	}
	// The second start finds the new identity in the logs and in the checkpoints.
	for range 2 {
		for number := range storedWalletCount {
			clienttest.RequireCounter(t, f.client, fmt.Sprint("w/", number), int64(number))
		}
		for _, node := range f.GetConfig().GetAllNodes() {
			if status := f.waitUntilReady(node); !f.isMigrated(node) || status.Process.Corruptions > 0 || status.StateTransferInstallCount > 0 {
				t.Errorf("node %v has status %+v, expected it to migrate and use its own files", node, status)
			}
		}
		f.requireSuccess(f.Stop(f.GetConfig().GetAllNodes()...))
		f.startAllNodes()
	}
}

func TestMigrationRefusesLoweredShardCountBySiblings(t *testing.T) {
	createMigrationFixture(t, 1, 2).expectRefusal(0, "has shard_count 1", "shard_count of at least 2")
}

func TestMigrationRefusesLoweredShardCountByRows(t *testing.T) {
	createMigrationFixture(t, 1, 1).expectRefusal(0, "has shard_count 1", "indicates shard_count 2")
}

func TestMigrationRefusesRaisedShardCountByRows(t *testing.T) {
	createMigrationFixture(t, 3, 2).expectRefusal(3, "has shard_count 3", "indicates shard_count 2")
}

func TestMigrationRefusesRaisedShardCountByLastShard(t *testing.T) {
	f := createMigrationFixture(t, 3, 0)
	// These directories are those of a shard without rows.
	for node := range wire.Address(3) {
		identity := fmt.Sprintf("node %v of cluster %v", node, f.GetConfig().ClusterID)
		f.requireSuccess(os.MkdirAll(f.getDataDirectory(node), 0o700))
		f.requireSuccess(wal.Initialize(filepath.Join(f.getDataDirectory(node), "log"), identity))
	}
	f.expectRefusal(0, "has shard_count 3", "shard_count of at most 2")
}

func TestMigrationRefusesAnInitializedLastShardWithoutRows(t *testing.T) {
	f := createMigrationFixture(t, 2, 1)
	f.requireSuccess(os.MkdirAll(f.getDataDirectory(5), 0o700))
	f.requireSuccess(wal.Initialize(filepath.Join(f.getDataDirectory(5), node.LogDirectoryName), f.formatFirstIdentity(5)))
	f.expectRefusal(5, "has no row that shows it to be the last one")
}

// recreateEmptyLog leaves the files of a format 1 node that has started on a new disk.
func (f *fixture) recreateEmptyLog(address wire.Address) {
	directory := f.getDataDirectory(address)
	f.requireSuccess(errors.Join(os.RemoveAll(directory), os.MkdirAll(filepath.Join(directory, node.StoreDirectoryName), 0o700)))
	log, err := wal.Open(wal.Config{
		FS: vfs.Default, Directory: filepath.Join(directory, node.LogDirectoryName), Identity: f.formatFirstIdentity(address), Wake: func() {},
	})
	f.requireSuccess(err)
	f.requireSuccess(log.Close())
}

func TestMigrationOfANewDiskRefusesALoweredShardCount(t *testing.T) {
	f := createMigrationFixture(t, 1, 2)
	f.recreateEmptyLog(2)
	f.expectRefusal(2, "has shard_count 1", "shard_count of at least 2")
}

func TestNewDiskOfTheLastShardWaitsForAPeerToRecordTheShardCount(t *testing.T) {
	f := createMigrationFixture(t, 1, 1)
	f.recreateEmptyLog(2)
	f.requireSuccess(f.Start(2))
	f.waitForStatus(2, "waits for a peer or has migrated", func(status admin.Status) bool {
		return status.HasOpenedFiles || strings.Contains(status.Reason, "no peer")
	})
	f.expectRefusal(0, "has shard_count 1", "indicates shard_count 2")
}

func TestDiskWithoutFilesRecordsNoLoweredShardCount(t *testing.T) {
	f := createMigrationFixture(t, 1, 1)
	f.requireSuccess(os.RemoveAll(f.getDataDirectory(2)))
	f.requireSuccess(f.Start(2))
	var violation error
	f.waitForStatus(2, "waits for a peer or has created its files", func(status admin.Status) bool {
		if status.HasOpenedFiles && f.isMigrated(2) {
			violation = errors.New("node 0.2 has recorded shard_count 1, although the rows of its peers indicate 2")
		}
		return status.HasOpenedFiles || strings.Contains(status.Reason, "no peer")
	})
	knownbug.ExpectFailure(t, "An empty disk records a wrong shard count in the upgrade from format 1", violation)
}

func TestMigrationAcceptsALastShardOfOnlyNewDisks(t *testing.T) {
	f := createMigrationFixture(t, 1, 0)
	for address := range wire.Address(3) {
		f.recreateEmptyLog(address)
	}
	f.requireSuccess(f.Start(0, 1, 2))
	for address := range wire.Address(3) {
		f.waitForStatus(address, "has migrated", func(status admin.Status) bool { return status.HasOpenedFiles })
	}
}

func TestMigrationAcceptsANewDiskThatHasNotCaughtUp(t *testing.T) {
	const address wire.Address = 5
	f := createMigrationFixture(t, 2, 2)
	f.recreateEmptyLog(address)
	f.startAllNodes()
	if f.waitUntilReady(address); !f.isMigrated(address) {
		t.Errorf("node %v was not migrated", address)
	}
}

func TestConfirmedShardCountMigratesWithoutTheLastShard(t *testing.T) {
	t.Setenv(format1.ShardCountVariable, "2")
	f := createMigrationFixture(t, 2, 1)
	f.requireSuccess(f.Start(0, 1, 2))
	f.requireSuccess(f.WaitUntilServing(f.ctx, 0, 1, 2))
	if !f.isMigrated(0) {
		t.Error("node 0.0 was not migrated")
	}
}

// writeEditedClusterFile writes a cluster file for the same cluster and ports with another shard count.
func (f *fixture) writeEditedClusterFile(directory string, shardCount int) {
	var basePort int
	_, err := fmt.Sscanf(f.GetConfig().Nodes[0].HTTPAddress, clusterfile.DefaultHost+":%d", &basePort)
	f.requireSuccess(err)
	edited, err := clusterfile.New(directory, clusterfile.Layout{ClusterID: f.GetConfig().ClusterID, ShardCount: shardCount, BasePort: basePort})
	f.requireSuccess(err)
	f.requireSuccess(edited.Save())
}

func TestEditedShardCountIsRefusedByNodesAndClients(t *testing.T) {
	f := createStoppedFixture(t, clusterfile.Layout{ShardCount: 2})
	f.startAllNodes()
	clientDirectory := t.TempDir()
	f.writeEditedClusterFile(clientDirectory, 1)
	staleClient, err := client.Open(clientDirectory, client.Config{})
	f.requireSuccess(err)
	defer staleClient.Close()
	const expected = "the peer has shard_count 2, and the local cluster file has shard_count 1"
	if _, err := staleClient.Commit(f.ctx, "misplaced", kv.Put("key", nil)); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}

	f.requireSuccess(f.Stop(0))
	f.writeEditedClusterFile(f.GetConfig().GetDirectory(), 1)
	f.requireSuccess(f.Start(0))
	f.waitUntil("node 0.0 exits", func() bool { return !f.IsRunning(0) })
	if exit := f.DescribeExit(0).Error(); !strings.Contains(exit, "shard_count 2") || !strings.Contains(exit, "shard_count 1") {
		t.Errorf("expected both shard counts in: %s", exit)
	}
}

func TestUnusedFormat1DirectoryBesideOneOfAnotherMachineIsRefused(t *testing.T) {
	// No node starts, so nothing connects to the documentation addresses.
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "192.0.2.1", "192.0.2.2"}})
	f := &fixture{t: t}
	f.requireSuccess(err)
	f.requireSuccess(config.CreateCredentials())
	for _, location := range config.Nodes {
		identity := fmt.Sprintf("node %v of cluster %v", location.Address, config.ClusterID)
		f.requireSuccess(errors.Join(os.MkdirAll(location.DataDirectory, 0o700), wal.Initialize(filepath.Join(location.DataDirectory, "log"), identity)))
	}
	f.requireSuccess(node.CheckStart(config, []wire.Address{0}))
	f.requireSuccess(os.Mkdir(filepath.Join(config.Nodes[1].DataDirectory, "store"), 0o700))
	if err := node.CheckStart(config, []wire.Address{0}); err == nil || !strings.Contains(err.Error(), "hosts are swapped") {
		t.Errorf("error is %v, expected one about swapped hosts", err)
	}
}
