package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// formatFirstIdentity returns the identity of format 1.
func (i *installation) formatFirstIdentity(address wire.Address) string {
	return fmt.Sprintf("node %v of cluster %v", address, i.config.ClusterID)
}

// markAsFormat1 gives the used directories of nodes the identity of format 1, which records no host.
func (i *installation) markAsFormat1(nodes ...wire.Address) {
	requireNoError(i.t, os.RemoveAll(filepath.Join(i.directory, "directories")))
	for _, address := range nodes {
		directory := i.config.Nodes[address].DataDirectory
		requireNoError(i.t, os.Remove(filepath.Join(directory, datadir.ManifestFileName)))
		requireNoError(i.t, wal.ReplaceIdentity(vfs.Default, filepath.Join(directory, node.LogDirectoryName), i.formatFirstIdentity(address)))
	}
}

func TestRestoredCopyOfFormat1IsRefusedBesideTheDataOfAnotherHost(t *testing.T) {
	t.Parallel()
	sharedVolume := newInstallation(t, 1, 3, "--tls")
	sharedVolume.requireCommand("up")
	sharedVolume.requireCommand("down")
	machine := sharedVolume.installMachines()[0]
	sharedVolume.requireCommand("up")
	store := openClient(t, sharedVolume.loadConfig())
	// A replica saves its commit index with its next entry.
	for range 2 {
		clienttest.Commit(t, store, kv.Put("key", nil))
		var commitIndex uint64
		for _, address := range []wire.Address{1, 2, 0} {
			waitUntil(newContext(t), t, func() bool {
				status, err := sharedVolume.processes.GetStatus(t.Context(), address)
				commitIndex = max(commitIndex, status.CommitIndex)
				return err == nil && status.AppliedIndex >= commitIndex
			})
		}
	}
	sharedVolume.requireCommand("down")
	requireNoError(t, os.RemoveAll(machine.config.Nodes[0].DataDirectory))
	requireNoError(t, os.CopyFS(machine.config.Nodes[0].DataDirectory, os.DirFS(sharedVolume.config.Nodes[0].DataDirectory)))
	for _, i := range []*installation{sharedVolume, machine} {
		i.markAsFormat1(1, 2)
		i.renameHosts()
	}
	machine.expectStartRefusal(1, "has the data of host 203.0.113.1")
	requireNoError(t, node.CheckStart(sharedVolume.loadConfig(), []wire.Address{1, 2}))

	// Without the directory of node 0.2, these are the files of a shared volume on which 0.1 lags and 0.2 has lost the commit.
	requireNoError(t, os.RemoveAll(machine.config.Nodes[2].DataDirectory))
	err := node.CheckStart(machine.loadConfig(), []wire.Address{1, 2})
	if err != nil && !strings.Contains(err.Error(), "has the data of host 203.0.113.1") {
		t.Fatalf("CheckStart returned %v, expected success or the refusal of swapped hosts", err)
	}
	knownbug.ExpectFailure(t, "A degraded shared volume of format 1 is refused after the upgrade", err)
}

func TestUpOnAReplacedMachineReportsTheMove(t *testing.T) {
	t.Parallel()
	t.Run("replacement runs", func(t *testing.T) { testUpOnReplacedMachine(t, false) })
	t.Run("replacement is stopped", func(t *testing.T) { testUpOnReplacedMachine(t, true) })
}

func testUpOnReplacedMachine(t *testing.T, stopsReplacement bool) {
	t.Parallel()
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	i.requireCommand("down", "--host", "127.0.0.3")
	replaced := i.copyInstallation()
	requireNoError(t, os.CopyFS(replaced.config.Nodes[2].DataDirectory, os.DirFS(i.config.Nodes[2].DataDirectory)))
	i.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	i.requireCommand("up", "--host", "127.0.0.4")
	if stopsReplacement {
		i.requireCommand("down", "--host", "127.0.0.4")
	}
	output, err := replaced.runCommand("up", "--host", "127.0.0.3")
	if err != nil || !strings.Contains(output, "1 nodes have moved") || strings.Contains(output, "nodes are") {
		t.Errorf("cluster up ended with %v and %q, expected only the report of the move", err, output)
	}
}

func TestReplacementStartsOnAnInstallationCopyOfFormat1(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3)
	spare := i.installMachines()[0]
	logDirectory := filepath.Join(spare.config.Nodes[2].DataDirectory, node.LogDirectoryName)
	requireNoError(t, wal.ReplaceIdentity(vfs.Default, logDirectory, i.formatFirstIdentity(2)))
	i.requireCommand("up")
	i.commitRow()
	i.requireCommand("down", "--host", "127.0.0.3")
	i.requireCommand("replace-host", "127.0.0.3", "127.0.0.4")
	i.copyClusterFile(spare.directory)
	spare.requireCommand("up", "--host", "127.0.0.4")
}
