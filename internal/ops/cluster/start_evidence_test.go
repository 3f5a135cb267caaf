package cluster_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// foreignHosts replaces firstHosts by documentation addresses. No test connects to them.
var foreignHosts = []string{"127.0.0.1", "203.0.113.1", "127.0.0.2", "203.0.113.2", "127.0.0.3", "203.0.113.3"}

// installMachines returns a copy of the whole directory for each of firstHosts.
func (i *installation) installMachines() (machines []*installation) {
	for range strings.SplitSeq(firstHosts, ",") {
		directory := i.t.TempDir()
		requireNoError(i.t, os.CopyFS(directory, os.DirFS(i.directory)))
		machines = append(machines, openInstallation(i.t, directory))
	}
	return machines
}

// startMachines runs 'cluster up' for the result of installMachines.
func startMachines(machines []*installation) {
	var starts sync.WaitGroup
	for zone, machine := range machines {
		starts.Go(func() { _, _ = machine.runCommand("up", "--host", machine.config.Nodes[zone].Host) }) // The status is checked below.
	}
	starts.Wait()
	machines[0].waitUntilAllReady()
}

// renameHosts makes the stopped installation one of foreignHosts.
func (i *installation) renameHosts() {
	paths, err := filepath.Glob(filepath.Join(i.directory, "data", "*", datadir.ManifestFileName))
	requireNoError(i.t, err)
	for _, path := range paths {
		manifest, err := datadir.ReadManifest(filepath.Dir(path))
		manifest.Host = strings.NewReplacer(foreignHosts...).Replace(manifest.Host)
		requireNoError(i.t, errors.Join(err, datadir.WriteManifest(filepath.Dir(path), manifest)))
	}
	i.editFile(strings.TrimPrefix(i.config.Path, i.directory), foreignHosts...)
}

func (i *installation) commitRow() {
	_, err := openClient(i.t, i.loadConfig()).Commit(newContext(i.t), "id", kv.Put("key", []byte("value")))
	requireNoError(i.t, err)
}

func (i *installation) expectStartRefusal(address wire.Address, expectedText string) {
	i.t.Helper()
	if err := node.CheckStart(i.loadConfig(), []wire.Address{address}); err == nil || !strings.Contains(err.Error(), expectedText) {
		i.t.Errorf("the check of node %v returned %v, expected %q", address, err, expectedText)
	}
}

// expectNodeExit hides any credentials meanwhile, so that a node that is not refused exits before it opens a socket.
func (i *installation) expectNodeExit(expectedCode int, expectedText string, flags ...string) {
	i.t.Helper()
	if path := i.config.CredentialsDirectory; path != "" {
		requireNoError(i.t, os.Rename(path, path+".hidden"))
		defer func() { requireNoError(i.t, os.Rename(path+".hidden", path)) }()
	}
	command := exec.CommandContext(newContext(i.t), clustertest.GetExecutable(i.t), append([]string{"node", "--cluster", i.directory}, flags...)...)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		i.t.Errorf("node %q ended with %v and %q, expected status %d and %q", flags, command.ProcessState, output, expectedCode, expectedText)
	}
}

func TestMachineWithTheDataOfOneHostRefusesToBeAnother(t *testing.T) {
	t.Parallel()
	machines := newInstallation(t, 1, 3, "--tls").installMachines()
	startMachines(machines)
	machines[0].commitRow()
	waitUntil(newContext(t), t, func() bool {
		status, err := machines[0].processes.GetStatus(t.Context(), 0)
		return err == nil && status.AppliedIndex > 1
	})
	for zone, machine := range machines {
		requireNoError(t, machine.processes.Stop(wire.Address(zone)))
	}
	machine := machines[0]
	machine.renameHosts()
	requireNoError(t, node.CheckStart(machine.loadConfig(), []wire.Address{0}))
	const expectedText = "has the data of host 203.0.113.1"
	machine.expectStartRefusal(1, expectedText)
	machine.expectNodeExit(1, expectedText, "--id", "0.1", "--host", "203.0.113.2")

	// Without the unused copy, two such machines would be two lost disks.
	requireNoError(t, os.RemoveAll(machine.config.Nodes[1].DataDirectory))
	machine.expectNodeExit(1, expectedText, "--id", "0.1", "--host", "203.0.113.2", "--initialize")
	requireNoError(t, os.RemoveAll(machine.config.Nodes[0].DataDirectory))
	requireNoError(t, node.CheckStart(machine.loadConfig(), []wire.Address{1}))
}

// Containers have their own addresses, and one volume.
func TestHostsCanShareAVolume(t *testing.T) {
	t.Parallel()
	firstStart := newInstallation(t, 1, 3, "--tls")
	requireNoError(t, firstStart.processes.Start(0))
	waitUntil(newContext(t), t, func() bool {
		status, err := firstStart.processes.GetStatus(t.Context(), 0)
		return err == nil && status.HasOpenedFiles
	})
	requireNoError(t, firstStart.processes.Stop(0))
	firstStart.renameHosts()
	requireNoError(t, node.CheckStart(firstStart.loadConfig(), []wire.Address{1, 2}))

	lostDirectory := newInstallation(t, 1, 3, "--tls")
	lostDirectory.requireCommand("up")
	lostDirectory.commitRow()
	lostDirectory.requireCommand("down")
	lostDirectory.renameHosts()
	requireNoError(t, os.RemoveAll(lostDirectory.config.Nodes[1].DataDirectory))
	requireNoError(t, node.CheckStart(lostDirectory.loadConfig(), []wire.Address{1}))
}

func TestMachineThatTheFileDoesNotNameRunsNoReplica(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3, "--tls")
	i.renameHosts()
	// Like a host name, this listen_address can be bound on any machine, so it is no evidence.
	i.editFile("cluster.yaml", "    zone: 0\n", "    zone: 0\n    listen_address: 127.0.0.1\n")
	i.expectNodeExit(1, "203.0.113.1, which is not an address of this machine", "--id", "0.0")
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "data")))
	i.expectNodeExit(1, "203.0.113.1, which is not an address of this machine", "--id", "0.0", "--initialize")
	if _, err := os.Stat(i.config.Nodes[0].DataDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the data directory: %v, expected it to be absent", err)
	}
}

func TestOnlyAKnownHostExitsAsMoved(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3)
	i.expectNodeExit(node.MovedExitCode, "is on another host", "--id", "0.0", "--host", i.config.Nodes[1].Host)
	i.expectNodeExit(1, "is not a host of the cluster", "--id", "0.0", "--host", "203.0.113.9")
}

func TestNodeRefusesToStartBesideItsData(t *testing.T) {
	t.Parallel()
	const defaultEntry, editedEntry = `id: "0.1",`, `id: "0.1", data_directory: disk2,`
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	i.commitRow()
	i.requireCommand("down")
	defaultDirectory, secondDirectory := i.config.Nodes[1].DataDirectory, filepath.Join(i.directory, "disk2")

	// An earlier release has left no recovery epoch.
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "directories")))
	i.editFile("cluster.yaml", defaultEntry, editedEntry)
	i.expectFailure("set 'data_directory: data/0.1'", "up")
	i.editFile("cluster.yaml", editedEntry, defaultEntry)
	i.requireCommand("up")
	i.requireCommand("down")

	// The operator copies the directory to another disk. A file without that edit returns to the outdated original.
	requireNoError(t, os.CopyFS(secondDirectory, os.DirFS(defaultDirectory)))
	i.editFile("cluster.yaml", defaultEntry, editedEntry)
	i.requireCommand("up")
	i.editFile("cluster.yaml", editedEntry, defaultEntry)
	i.expectFailure("no node was stopped", "restart")
	i.requireCommand("down")
	i.expectFailure("set 'data_directory: disk2'", "up")
	requireNoError(t, os.RemoveAll(defaultDirectory))
	i.expectNodeExit(1, "set 'data_directory: disk2'", "--id", "0.1")

	// A disk that is really lost is replaced from the peers.
	requireNoError(t, os.RemoveAll(secondDirectory))
	i.requireCommand("up")
}

func TestNodeRefusesADirectoryWithFilesThatItWouldDelete(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.editFile("cluster.yaml", `id: "0.1",`, `id: "0.1", data_directory: disk2,`)
	path := filepath.Join(i.directory, "disk2", "backup")
	requireNoError(t, os.MkdirAll(filepath.Join(path, "monday"), 0o700))
	requireNoError(t, node.CheckStart(i.loadConfig(), []wire.Address{1}))
	for _, name := range []string{node.LogDirectoryName, node.StoreDirectoryName, node.CorruptDirectoryName} {
		newPath := filepath.Join(i.directory, "disk2", name)
		requireNoError(t, os.Rename(path, newPath))
		path = newPath
		i.expectStartRefusal(1, path+" has files that are not those of node 0.1")
	}
}

func TestDownKeepsTheMarkersOfNodesThatItDidNotStart(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	countMarkers := func() int {
		paths, err := filepath.Glob("/dev/shm/puckett-" + i.config.ClusterID.String() + "-*")
		requireNoError(t, err)
		return len(paths)
	}
	unit := exec.CommandContext(newContext(t), clustertest.GetExecutable(t), "node", "--cluster", i.directory, "--id", "0.0")
	requireNoError(t, unit.Start())
	requireNoError(t, i.processes.WaitUntilListening(newContext(t), 0))
	expectedCount := countMarkers()
	i.requireCommand("down")
	if actualCount := countMarkers(); actualCount != expectedCount {
		t.Errorf("%d markers while the node runs, expected %d", actualCount, expectedCount)
	}
	requireNoError(t, unit.Process.Kill())
	_ = unit.Wait() // It reports the signal.
	i.requireCommand("down")
	if actualCount := countMarkers(); actualCount != 0 {
		t.Errorf("%d markers after the node has ended, expected 0", actualCount)
	}
}

func TestNodeRefusesAnOutdatedDirectoryThatItHasNotRecorded(t *testing.T) {
	t.Parallel()
	const defaultEntry, editedEntry = `id: "0.1",`, `id: "0.1", data_directory: disk2,`
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	i.requireCommand("down")
	secondDirectory := filepath.Join(i.directory, "disk2")
	requireNoError(t, os.CopyFS(secondDirectory, os.DirFS(i.config.Nodes[1].DataDirectory)))
	// An earlier release has left no recovery epoch.
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, "directories")))
	expectRefusalAfterUse := func() {
		i.editFile("cluster.yaml", defaultEntry, editedEntry)
		i.requireCommand("up")
		i.requireCommand("down")
		i.editFile("cluster.yaml", editedEntry, defaultEntry)
		i.expectStartRefusal(1, "set 'data_directory: disk2'")
	}
	expectRefusalAfterUse()
	// The replica copies its data from its peers, into a log with another ID.
	requireNoError(t, os.RemoveAll(filepath.Join(secondDirectory, node.LogDirectoryName)))
	expectRefusalAfterUse()
}

func TestRestartStopsNoNodeBesideACopyOfASegment(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	requireNoError(t, os.WriteFile(filepath.Join(i.config.Nodes[0].DataDirectory, node.LogDirectoryName, "00000001.log.bak"), nil, 0o600))
	i.expectStartRefusal(0, "00000001.log.bak is named like a segment")
	i.expectFailure("no node was stopped", "restart")
}

func TestNodeRefusesASupersededDirectoryWhileTheLatestIsAbsent(t *testing.T) {
	t.Parallel()
	const defaultEntry, editedEntry, expectedText = `id: "0.1",`, `id: "0.1", data_directory: disk2,`, "is an outdated copy: node 0.1 has since run on"
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	i.requireCommand("down")
	defaultDirectory, secondDirectory, unmountedDirectory := i.config.Nodes[1].DataDirectory, filepath.Join(i.directory, "disk2"), filepath.Join(i.directory, "unmounted")
	requireNoError(t, os.CopyFS(secondDirectory, os.DirFS(defaultDirectory)))
	i.editFile("cluster.yaml", defaultEntry, editedEntry)
	i.runAndStop()
	requireNoError(t, os.Rename(secondDirectory, unmountedDirectory))
	i.expectStartRefusal(1, expectedText)
	i.editFile("cluster.yaml", editedEntry, defaultEntry)
	i.expectStartRefusal(1, expectedText)

	// The latest files may return to the earlier path.
	requireNoError(t, os.RemoveAll(defaultDirectory))
	requireNoError(t, os.Rename(unmountedDirectory, defaultDirectory))
	i.requireCommand("up")
}

// switchDirectories copies the data of all nodes to disk2, and commits a row there while the original is at the returned path.
func (i *installation) switchDirectories() (originalDirectory string) {
	originalDirectory = filepath.Join(i.directory, "unmounted-original")
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "data"), originalDirectory))
	requireNoError(i.t, os.CopyFS(filepath.Join(i.directory, "disk2"), os.DirFS(originalDirectory)))
	i.editFile("cluster.yaml", "data_directory: data", "data_directory: disk2")
	i.runAndStop()
	return originalDirectory
}

func (i *installation) runAndStop() {
	i.t.Helper()
	// A node whose disk stalls exits without recording its final frame.
	waitUntil(newContext(i.t), i.t, func() bool {
		i.requireCommand("up")
		i.waitUntilAllReady()
		i.commitRow()
		i.requireCommand("down")
		return !slices.ContainsFunc(i.config.GetAllNodes(), func(address wire.Address) bool { return i.readRecord(address).Writes.FinalFrame.Number == 0 })
	})
}

func TestNodeRefusesFilesFromBeforeASwitchAtAnyPath(t *testing.T) {
	t.Parallel()
	i, earlierCopy := newInstallation(t, 1, 1), t.TempDir()
	i.runAndStop()
	requireNoError(t, os.CopyFS(earlierCopy, os.DirFS(filepath.Join(i.directory, "data"))))
	i.runAndStop()
	originalDirectory, configuredName := i.switchDirectories(), "disk2"
	requireNoError(t, os.RemoveAll(filepath.Join(i.directory, configuredName)))
	for _, name := range []string{"data", "disk2", "disk3"} {
		i.editFile("cluster.yaml", "data_directory: "+configuredName, "data_directory: "+name)
		configuredName = name
		for _, outdatedDirectory := range []string{originalDirectory, earlierCopy} {
			requireNoError(t, os.Rename(outdatedDirectory, filepath.Join(i.directory, name)))
			i.expectStartRefusal(1, "is an outdated copy: node 0.1 has since run on")
			requireNoError(t, os.Rename(filepath.Join(i.directory, name), outdatedDirectory))
		}
	}
}

func TestEmptyDiskAfterASwitchCanRestartBeforeItRejoins(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	requireNoError(t, errors.Join(os.RemoveAll(i.switchDirectories()), os.RemoveAll(filepath.Join(i.directory, "disk2", "0.1")), i.processes.Start(0, 1)))
	i.waitForNode(0, func(status admin.Status) bool { return strings.HasSuffix(status.Reason, "missing from 0.2") })
	i.requireCommand("down")
	i.runAndStop()
}

func TestStartThatNeverRejoinsSupersedesNoDirectory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	requireNoError(t, os.Rename(filepath.Join(i.directory, "data"), filepath.Join(i.directory, "disk2")))
	i.editFile("cluster.yaml", "data_directory: data", "data_directory: mistyped")
	requireNoError(t, i.processes.Start(0, 1, 2))
	i.waitForNode(1, func(status admin.Status) bool { return strings.Contains(status.Reason, "no replica of this shard") })
	i.requireCommand("down")
	i.editFile("cluster.yaml", "data_directory: mistyped", "data_directory: disk2")
	i.runAndStop()
}

// A volume that is mounted over the installation's directories reveals them when it is absent.
func TestInstallationCopiesDoNotServeOnMachinesThatHaveRun(t *testing.T) {
	t.Parallel()
	i, installationCopy := newInstallation(t, 1, 1), t.TempDir()
	dataDirectory := filepath.Join(i.directory, "data")
	requireNoError(t, os.CopyFS(installationCopy, os.DirFS(dataDirectory)))
	i.runAndStop()
	requireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(installationCopy, dataDirectory), i.processes.Start(0, 1, 2)))
	i.waitForNode(1, func(status admin.Status) bool {
		if status.HasRejoined {
			t.Fatal("node 0.1 has rejoined a shard without its rows")
		}
		return strings.Contains(status.Reason, "no replica of this shard")
	})
}

func TestNodeRefusesAnAbsentDirectoryWhoseVolumeIsNotMounted(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	requireNoError(t, os.RemoveAll(i.config.Nodes[1].DataDirectory))
	requireNoError(t, node.CheckStart(i.config, []wire.Address{1}))
	// A mount needs privileges, so the record gets a mount point that is an ordinary directory.
	paths, err := filepath.Glob(filepath.Join(i.directory, "directories", "*0.1.record"))
	requireNoError(t, err)
	content, mountPoint := i.readFile(strings.TrimPrefix(paths[0], i.directory)), filepath.Join(i.directory, "data")
	content = regexp.MustCompile(`"mount_point":"[^"]+"`).ReplaceAllLiteralString(content, `"mount_point":"`+mountPoint+`"`)
	requireNoError(t, os.WriteFile(paths[0], []byte(content), 0o600))
	i.expectStartRefusal(1, mountPoint+", which is not mounted")
}

func TestRestartStopsNoNodeForACopyOfItsOpenDirectory(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.requireCommand("up")
	i.waitUntilAllReady()
	// The pause gives the copy the last frame of the original.
	requireNoError(t, i.processes.Pause(1))
	requireNoError(t, os.CopyFS(filepath.Join(i.directory, "disk2"), os.DirFS(i.config.Nodes[1].DataDirectory)))
	i.editFile("cluster.yaml", `id: "0.1",`, `id: "0.1", data_directory: disk2,`)
	i.expectStartRefusal(1, "set 'data_directory: data/0.1'")
	requireNoError(t, i.processes.Resume(1))
}

func TestDestinationStartsBesideItsPartialSegment(t *testing.T) {
	t.Parallel()
	m := startPendingMove(t)
	m.requireCommand("up", "--host", "127.0.0.4")
	logDirectory := filepath.Join(m.destination.DataDirectory, node.LogDirectoryName)
	requireNoError(t, errors.Join(m.destinations.Kill(m.destination.Address), os.MkdirAll(logDirectory, 0o700)))
	requireNoError(t, os.WriteFile(filepath.Join(logDirectory, "00000001.log.partial-1"), nil, 0o600))
	m.requireCommand("up", "--host", "127.0.0.4")
	m.expectOutput("The cluster has 4 hosts", "add-hosts", "--hosts", "127.0.0.4")
}

func TestUpgradeWithoutRecordsRefusesAClusterFileThatHasChangedSinceTheLastWrite(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	// A release of format 3 has no records. Under systemd, the output of a node is not in the cluster directory.
	requireNoError(t, errors.Join(os.RemoveAll(filepath.Join(i.directory, "directories")), os.RemoveAll(filepath.Join(i.directory, "logs"))))
	i.setFormat3Identities()
	requireNoError(t, node.CheckStart(i.config, i.config.GetAllNodes()))
	// The times of files have the granularity of a timer tick.
	i.waitUntil("a changed cluster file is refused", func() bool {
		i.editFile("cluster.yaml", "data_directory: data", "data_directory: disk2")
		i.editFile("cluster.yaml", "data_directory: disk2", "data_directory: data")
		return node.CheckStart(i.config, []wire.Address{2}) != nil
	})
	// A refused start must not make the directory look current.
	i.expectNodeExit(1, "may be an outdated copy", "--id", "0.1")
	for _, instance := range i.config.Nodes {
		logDirectory := filepath.Join(instance.DataDirectory, node.LogDirectoryName)
		i.expectStartRefusal(instance.Address, "'touch "+logDirectory+"'")
		requireNoError(t, os.Chtimes(logDirectory, time.Time{}, time.Now()))
	}
	i.requireCommand("up")
	i.waitUntilAllReady()
}
