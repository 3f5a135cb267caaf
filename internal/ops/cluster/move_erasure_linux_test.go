package cluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func hasReplicaFiles(directory string) bool {
	_, logErr := os.Stat(filepath.Join(directory, node.LogDirectoryName))
	_, storeErr := os.Stat(filepath.Join(directory, node.StoreDirectoryName))
	return logErr == nil || storeErr == nil
}

func (i *installation) waitForErasure(directory string) {
	i.t.Helper()
	waitUntil(newContext(i.t), i.t, func() bool { return !hasReplicaFiles(directory) })
}

func (i *installation) expectNoErasure(directory string) {
	i.t.Helper()
	if i.requireCommand("erase-unused"); !hasReplicaFiles(directory) {
		i.t.Fatalf("%s was erased, but its move still needs it", directory)
	}
}

func TestFilesOfACrashedSourceAreErasedAfterTheTakeover(t *testing.T) {
	m := startPendingMove(t, "--tune", "erasure_time=6s")
	m.sealSource()
	m.writeFinishingRecord(true)
	requireNoError(t, m.processes.Kill(m.destination.Address))
	m.expectNoErasure(m.getSourceDirectory())
	sealedCopy := t.TempDir()
	requireNoError(t, os.CopyFS(sealedCopy, os.DirFS(m.getSourceDirectory())))
	m.requireCommand("up", "--host", "127.0.0.4")
	m.waitForTakeover()
	m.waitForErasure(m.getSourceDirectory())
	m.requireCommand("add-hosts", "--hosts", "127.0.0.4")

	// A machine that has no node any more.
	removedMachine := m.copyInstallation()
	directory := filepath.Join(removedMachine.directory, "data", m.destination.Address.String())
	requireNoError(t, os.CopyFS(directory, os.DirFS(sealedCopy)))
	if removedMachine.expectFailure("is not in", "up", "--host", "127.0.0.9"); !hasReplicaFiles(directory) {
		t.Fatalf("a failed 'cluster up' has erased %s", directory)
	}
	waitUntil(newContext(t), t, func() bool {
		removedMachine.requireCommand("erase-unused")
		return !hasReplicaFiles(directory)
	})
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(sealedCopy))))
	waitUntil(newContext(t), t, func() bool {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t),
			"node", "--id", m.destination.Address.String(), "--cluster", removedMachine.directory, "--host", "127.0.0.9")
		return command.Run() != nil && !hasReplicaFiles(directory)
	})
	m.verifyKeys()
}

func TestFilesOfACrashedDestinationAreErasedAfterTheCancellation(t *testing.T) {
	m := startPendingMove(t, "--tune", "erasure_time=6s")
	m.writeFinishingRecord(false)
	m.writePartialCopy()
	m.expectNoErasure(m.destination.DataDirectory)
	m.expectOutput("Cancelled 1 moves", "cancel-moves")
	m.waitForErasure(m.destination.DataDirectory)
	m.verifyKeys()
}

func (m *pendingMove) writePartialCopy() {
	storeDirectory := filepath.Join(m.destination.DataDirectory, node.StoreDirectoryName)
	requireNoError(m.t, errors.Join(os.Mkdir(storeDirectory, 0o700), os.WriteFile(filepath.Join(storeDirectory, "000001.sst"), []byte("rows"), 0o600)))
}

func TestCopyOfADestinationThatMissedTheCancellationIsErased(t *testing.T) {
	for name, hasPlan := range map[string]bool{"outdated cluster file": true, "current cluster file": false} {
		t.Run(name, func(t *testing.T) {
			m := startPendingMove(t, "--tune", "erasure_time=6s")
			machine := &pendingMove{installation: m.copyInstallation()}
			machine.editFile("cluster.yaml", "generation: 1", "generation: 1, data_directory: disk")
			machine.destination = machine.loadConfig().Incoming[0]
			machine.requireCommand("up", "--host", "127.0.0.4")
			// A destination answers before it has recorded its directory, but copies only afterwards.
			waitUntil(newContext(t), t, func() bool {
				paths, err := filepath.Glob(filepath.Join(machine.directory, "directories", "*-g1.record"))
				return err == nil && len(paths) == 1
			})
			requireNoError(t, machine.newDestinationSupervisor().Kill(m.destination.Address))
			machine.writePartialCopy()
			m.expectOutput("Cancelled 1 moves", "cancel-moves")
			if !hasPlan {
				m.copyClusterFile(machine.directory)
			}
			waitUntil(newContext(t), t, func() bool {
				if hasPlan {
					machine.requireCommand("up", "--host", "127.0.0.4")
				} else {
					machine.requireCommand("erase-unused")
				}
				return !hasReplicaFiles(machine.destination.DataDirectory)
			})
			m.verifyKeys()
		})
	}
}

func TestSealedSourceRetiresWithoutFreeSpace(t *testing.T) {
	m := startPendingMove(t)
	m.sealSource()
	// With this limit, as on a full disk, the source cannot write a byte to any file.
	requireNoError(t, unix.Prlimit(m.processes.GetPID(m.destination.Address), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	m.requireCommand("up", "--host", "127.0.0.4")
	m.waitForTakeover()
	m.waitForErasure(m.getSourceDirectory())
	m.verifyKeys()
}

func TestCopyOfACancelledMoveIsErasedAfterTheRemovalOfItsShard(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "1")
	destination := i.config.Nodes[3]
	destination.Generation++
	destination.DataDirectory = filepath.Join(i.directory, "data", destination.GetName())
	m := &pendingMove{installation: i, destination: destination}
	m.writeFinishingRecord(false)
	m.writePartialCopy()
	i.requireCommand("down")
	i.expectNoErasure(destination.DataDirectory)
	i.requireCommand("up")
	waitUntil(newContext(t), t, func() bool {
		i.requireCommand("erase-unused")
		return !hasReplicaFiles(destination.DataDirectory)
	})
}
