package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func (i *installation) getRecordPath(address wire.Address) string {
	return fmt.Sprintf("%s/directories/%v-%v.record", i.directory, i.config.ClusterID, address)
}

func (i *installation) readRecord(address wire.Address) (record datadir.MachineRecord) {
	requireNoError(i.t, datadir.ReadJSONRecord(i.getRecordPath(address), &datadir.Instance{Address: address}, &record))
	return record
}

// copyData copies the data directories of the stopped nodes to disk2.
func (i *installation) copyData() {
	requireNoError(i.t, os.CopyFS(filepath.Join(i.directory, "disk2"), os.DirFS(filepath.Join(i.directory, "data"))))
}

func (i *installation) hideOriginalData() {
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "data"), filepath.Join(i.directory, "unmounted")))
}

func (i *installation) startAndAwaitJoins() {
	i.requireCommand("up")
	for _, address := range i.config.GetAllNodes() {
		i.waitForNode(address, func(status admin.Status) bool { return status.HasRejoined })
	}
}

func (i *installation) runAndKill() {
	i.startAndAwaitJoins()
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
				i.expectStartRefusal(address, "is an outdated copy")
			}
			// The error names this override.
			for _, address := range i.config.GetAllNodes() {
				requireNoError(t, os.Remove(i.getRecordPath(address)))
			}
			// The restart markers of killed nodes still prove the loss.
			if name == "killed" {
				requireNoError(t, i.checkOutdatedShardWaits())
				requireNoError(t, i.processes.GetClient(1).ForceRejoin(newContext(t)))
			}
			i.runAndStop()
		})
	}
}

// changeFileSystemID gives the only record of node 0.1 the ID of another file system, because a mount needs privileges.
func (i *installation) changeFileSystemID() {
	name := fmt.Sprintf("directories/%v-0.1.record", i.config.ClusterID)
	i.editFile(name, regexp.MustCompile(`"file_system_id":\[.*?]`).FindString(i.readFile(name)), `"file_system_id":[1,2]`)
}

// mountCopy makes disk2 another file system at the path of the original, for node 0.1.
func (i *installation) mountCopy() {
	i.hideOriginalData()
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "disk2"), filepath.Join(i.directory, "data")))
	i.changeFileSystemID()
}

func TestNodeRefusesAnOutdatedCopyAtTheMountPointOfItsOriginal(t *testing.T) {
	t.Parallel()
	for name, runNodes := range map[string]func(*installation){"stopped": (*installation).runAndStop, "killed": (*installation).runAndKill} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1)
			i.runAndStop()
			i.copyData()
			runNodes(i)
			i.mountCopy()
			i.expectStartRefusal(1, "is an outdated copy")
			// The error names this override.
			requireNoError(t, os.Remove(i.getRecordPath(1)))
			requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
		})
	}
}

// setDataLink makes data a symbolic link to target.
func (i *installation) setDataLink(target string) {
	linkPath := filepath.Join(i.directory, "data")
	requireNoError(i.t, errors.Join(os.Symlink(target, linkPath+".new"), os.Rename(linkPath+".new", linkPath)))
}

func TestNodeRefusesAnOutdatedCopyBehindAChangedSymbolicLink(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.hideOriginalData()
	i.setDataLink("unmounted")
	i.runAndStop()
	i.copyData()
	i.runAndStop()
	i.setDataLink("disk2")
	i.expectStartRefusal(1, "is an outdated copy")
}

func TestSwitchToACopyBeforeTheStopRefusesItAndKeepsTheOriginal(t *testing.T) {
	t.Parallel()
	for name, isRename := range map[string]bool{"symbolic link": false, "rename": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1)
			renameDirectory := func(oldName, newName string) {
				requireNoError(t, os.Rename(filepath.Join(i.directory, oldName), filepath.Join(i.directory, newName)))
			}
			i.hideOriginalData()
			i.setDataLink("unmounted")
			i.runAndStop()
			i.copyData()
			i.startAndAwaitJoins()
			if i.commitRow(); isRename {
				renameDirectory("unmounted", "original")
				renameDirectory("disk2", "unmounted")
				i.requireCommand("down")
				renameDirectory("unmounted", "disk2")
				renameDirectory("original", "unmounted")
			}
			i.setDataLink("disk2")
			i.requireCommand("down")
			i.expectStartRefusal(1, "is an outdated copy")
			i.setDataLink("unmounted")
			requireNoError(t, i.processes.Start(1))
			i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
			if _, err := os.Stat(filepath.Join(i.config.Nodes[1].DataDirectory, node.CorruptDirectoryName)); !errors.Is(err, os.ErrNotExist) {
				t.Fatalf("stat of the quarantine directory of the original returned %v, expected os.ErrNotExist", err)
			}
		})
	}
}

func TestNodeExitsIfTheLinkChangedBeforeItsJoin(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.hideOriginalData()
	i.setDataLink("unmounted")
	i.runAndStop()
	i.copyData()
	// Without its marker and its peers, the node cannot join.
	requireNoError(t, errors.Join(node.RemoveMarker(i.config, 1), i.processes.Start(1)))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	i.setDataLink("disk2")
	requireNoError(t, i.processes.Start(0, 2))
	i.waitUntil("node 0.1 has exited because of the link", func() bool {
		return strings.Contains(i.readFile("logs/0.1.log"), "has replaced the data directory") && i.processes.CheckListening(t.Context(), 1) != nil
	})
}

func TestCurrentCopyPassesAfterAStartWithoutAJoinOnAnEmptyDirectory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.hideOriginalData()
	i.setDataLink("unmounted")
	i.runAndKill()
	copyPath := filepath.Join(i.directory, "disk2")
	i.setDataLink("disk2")
	requireNoError(t, errors.Join(os.Mkdir(copyPath, 0o700), i.processes.Start(1)))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	i.requireCommand("down")
	requireNoError(t, os.RemoveAll(copyPath))
	requireNoError(t, os.CopyFS(copyPath, os.DirFS(filepath.Join(i.directory, "unmounted"))))
	requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
}

func TestNodeRefusesACopyBetweenTwoKillsAtTheSameMountPoint(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndKill()
	i.copyData()
	i.runAndKill()
	i.mountCopy()
	i.expectStartRefusal(1, "is an outdated copy")
}

// On XFS and in a container, a reboot can change the ID of the file system.
func TestCurrentFilesPassWithAnotherFileSystemID(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	i.copyData()
	i.mountCopy()
	requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
	// A power loss can undo the updates of the write record since its last sync.
	record := i.readRecord(1)
	earlierWrite := record.Writes.LastWrite
	earlierWrite.Frame.Number--
	for _, writes := range []datadir.WriteRecord{{LastWrite: record.Writes.LastWrite}, {LastWrite: earlierWrite}, {}} {
		record.Writes = writes
		requireNoError(t, datadir.WriteMachineRecord(i.getRecordPath(1), record))
		if err := node.CheckStart(i.loadConfig(), []wire.Address{1}); err != nil {
			t.Errorf("write record %+v: %v", writes, err)
		}
	}
}

func TestEmptiedDirectoryPassesAfterAPowerLossBeforeItsJoin(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(i.directory, "data/0.1")), i.processes.Start(1)))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	requireNoError(t, i.processes.Kill(1))
	i.changeFileSystemID()
	requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
}

func TestNodeRefusesTheFormerDiskOfItsMountPoint(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	i.copyData()
	i.changeFileSystemID()
	i.runAndStop()
	i.hideOriginalData()
	requireNoError(t, os.Rename(filepath.Join(i.directory, "disk2"), filepath.Join(i.directory, "data")))
	i.expectStartRefusal(1, "is an outdated copy: node 0.1 has since run on")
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

// The original may gain frames in starts that fail before their join, so only an incarnation supersedes it for good.
func TestRelocatedDirectoryNeedsAHandshakeDespiteItsMarker(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndKill()
	originalIncarnationNumber := i.readRecord(1).Writes.LastWrite.IncarnationNumber
	i.copyData()
	i.editFile("cluster.yaml", "data_directory: data", "data_directory: disk2")
	i.startAndAwaitJoins()
	if actual := i.readRecord(1).SwitchWrite.IncarnationNumber; actual <= originalIncarnationNumber {
		t.Errorf("the first join on the copy has incarnation %d, expected one above %d", actual, originalIncarnationNumber)
	}
}

func TestNodeExitsIfItCannotRecordItsJoin(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	requireNoError(t, i.processes.Start(1))
	i.waitForNode(1, func(status admin.Status) bool { return status.HasOpenedFiles })
	// A file cannot replace a directory.
	requireNoError(t, errors.Join(os.MkdirAll(i.getRecordPath(1), 0o700), i.processes.Start(0, 2)))
	i.waitUntil("node 0.1 has exited", func() bool { return !i.processes.IsRunning(1) })
	for _, expected := range []string{"exit status 1", "node 0.1 cannot continue without recording its data directory"} {
		if exit := i.processes.DescribeExit(1); !strings.Contains(exit.Error(), expected) {
			t.Errorf("expected %q in: %v", expected, exit)
		}
	}
}

func TestNodeExitsIfItCannotRecordARecoveryEpoch(t *testing.T) {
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

func TestExitErrorNamesTheRealPathOfTheDataDirectory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	requireNoError(t, os.WriteFile(filepath.Join(i.config.Nodes[1].DataDirectory, node.StoreDirectoryName), nil, 0o600))
	i.expectNodeExit(1, "/data/0.1/store: not a directory", "--id", "0.1")
}

func TestRestartStopsNoNodeWhoseLinkHasChanged(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.hideOriginalData()
	i.setDataLink("unmounted")
	i.copyRunningNodes()
	// Without records, the copy looks as current as one from after the last write.
	requireNoError(t, os.Rename(filepath.Join(i.directory, "directories"), filepath.Join(i.directory, "former-directories")))
	for target, expectedText := range map[string]string{"disk2": "is not the directory on which node", "absent": "is a symbolic link to absent"} {
		i.setDataLink(target)
		i.expectFailure("no node was stopped", "restart")
		i.expectFailure(expectedText, "restart")
	}
}
