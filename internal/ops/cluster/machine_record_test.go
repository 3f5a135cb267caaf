package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// copyData copies the data directories of the stopped nodes to disk2.
func (i *installation) copyData() {
	requireNoError(i.t, os.CopyFS(filepath.Join(i.directory, "disk2"), os.DirFS(filepath.Join(i.directory, "data"))))
}

func (i *installation) hideOriginalData() {
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "data"), filepath.Join(i.directory, "unmounted")))
}

func (i *installation) runAndKill() {
	i.requireCommand("up")
	for _, address := range i.config.GetAllNodes() {
		i.waitForNode(address, func(status admin.Status) bool { return status.HasRejoined })
	}
	requireNoError(i.t, i.processes.Kill(0, 1, 2))
}

func TestNodeRefusesAnOutdatedCopyWhileTheOriginalIsAbsent(t *testing.T) {
	t.Parallel()
	for name, runNodes := range map[string]func(*installation){"stopped": (*installation).runAndStop, "killed": (*installation).runAndKill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1)
			i.runAndStop()
			i.copyData()
			runNodes(i)
			i.hideOriginalData()
			i.editFile("cluster.yaml", "data_directory: data", "data_directory: disk2")
			for _, address := range i.config.GetAllNodes() {
				i.expectStartRefusal(address, "may be an outdated copy")
			}
			// The error names this override.
			requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "directories")))
			i.runAndStop()
		})
	}
}

func TestNodeRefusesTheFormerDiskOfItsMountPoint(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	i.copyData()
	// A mount needs privileges, so the record gets the ID of another file system.
	name := fmt.Sprintf("directories/%v-0.1.json", i.config.ClusterID)
	i.editFile(name, regexp.MustCompile(`"file_system_id":\[.*?]`).FindString(i.readFile(name)), `"file_system_id":[1,2]`)
	i.runAndStop()
	i.hideOriginalData()
	requireNoError(t, os.Rename(filepath.Join(i.directory, "disk2"), filepath.Join(i.directory, "data")))
	i.expectStartRefusal(1, "is outdated, because node 0.1 has since run on")
}

func TestCopyOfAKilledNodeNeedsItsOriginalForOneStart(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndKill()
	i.copyData()
	i.editFile("cluster.yaml", "data_directory: data", "data_directory: disk2")
	// Without its marker and its peers, the node cannot join.
	requireNoError(t, errors.Join(node.RemoveMarker(i.config, 1), i.processes.Start(1)))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	requireNoError(t, i.processes.Kill(1))
	i.hideOriginalData()
	requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
	i.expectStartRefusal(0, "may be an outdated copy")
}

func TestNodeExitsIfItCannotRecordItsJoin(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	// A file cannot replace a directory.
	requireNoError(t, errors.Join(os.Mkdir(filepath.Join(i.config.Nodes[1].DataDirectory, "directory-number"), 0o700), i.processes.Start(0, 2)))
	i.expectNodeExit(1, "node 0.1 cannot continue without recording its data directory", "--id", "0.1")
}

func TestNodeExitsIfItCannotRecordAHistory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	requireNoError(t, i.processes.Start(0, 1))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	i.waitForNode(0, func(status admin.Status) bool { return status.HasOpenedFiles })
	requireNoError(t, os.Mkdir(filepath.Join(i.directory, fmt.Sprintf("history-%v-0", i.config.ClusterID)), 0o700))
	if err := i.processes.GetClient(1).ForceRejoin(newContext(t)); err == nil {
		t.Fatal("the override succeeded without a record of its history, expected an error")
	}
	i.waitUntil("node 0.1 has exited", func() bool { return i.processes.CheckListening(t.Context(), 1) != nil })
}
