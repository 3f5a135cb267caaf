package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const oldBuildRefusal = "install the later build"

func TestTwoBuilds(t *testing.T) {
	builds := builds{old: clustertest.BuildPreviousExecutable(t), new: clustertest.GetExecutable(t)}
	for name, runTest := range map[string]func(*fixture){
		"finalize command with the previous clients": func(f *fixture) {
			f.runUpgrade(func(steps []func()) { RunUnderPreviousClients(f.T, f.getDirectory(), steps) }, func() {
				f.requireOutput(fmt.Sprintf("Format %d is active", newFormat), f.new, "cluster", "finalize", f.getDirectory())
			})
		},
		// The other hosts learn of the format only from the messages of their peers.
		"active-format file on one host": func(f *fixture) {
			f.runUpgrade(f.runUnderLoad, func() { f.requireSuccess(f.hosts[1].GetConfig().SaveActiveFormat(newFormat)) })
		},
		"refusals":                          checkRefusals,
		"old build returns after the check": checkInterruptedFinalization,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTest(startFixture(t, builds, oldFormat))
		})
	}
}

// A cluster of the previous release may never have been finalized.
func TestUpgradeFromAnUnfinalizedCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, builds{old: clustertest.BuildPreviousExecutable(t), new: clustertest.GetExecutable(t)}, format.MinPeerVersion)
	f.runUpgrade(f.runUnderLoad, func() {
		f.requireFailure("cluster finalize", f.new, f.getMigrationArguments()...)
		f.requireOutput(fmt.Sprintf("Format %d is active", newFormat), f.new, "cluster", "finalize", f.getDirectory())
	})
}

// runUpgrade performs an upgrade, a rollback, a second upgrade, finalize, a migration and a restart under load.
func (f *fixture) runUpgrade(runUnderLoad func(steps []func()), finalize func()) {
	var steps []func()
	addRestarts := func(executable string, check func()) {
		for _, h := range f.hosts {
			steps = append(steps, func() { f.restartHost(h, executable) })
		}
		steps = append(steps, check)
	}
	addRestarts(f.new, func() { f.waitForFormats(newFormat, f.initialFormat) })
	addRestarts(f.old, func() { f.waitForFormats(oldFormat, f.initialFormat) })
	addRestarts(f.new, func() {
		f.waitForFormats(newFormat, f.initialFormat)
		finalize()
		f.waitForFormats(newFormat, newFormat)
	})
	steps = append(steps, f.migrateSlots)
	addRestarts(f.new, func() { f.waitForFormats(newFormat, newFormat) })
	runUnderLoad(steps)
	for _, h := range f.hosts {
		f.waitForFormatFile(h)
	}
}

// getMigrationArguments returns a command whose records need format.FeatureMigrations.
func (f *fixture) getMigrationArguments() []string {
	return []string{"cluster", "migrate", f.getDirectory(), "--slots", "0-1023", "--to", "1"}
}

func (f *fixture) migrateSlots() {
	f.Helper()
	f.requireOutput("1024 to 3072 slots", f.new, f.getMigrationArguments()...)
}

func (f *fixture) waitForFormatFile(h host) {
	f.Helper()
	f.waitUntil(func() error {
		version, err := h.GetConfig().LoadActiveFormat()
		if err == nil && version != newFormat {
			err = fmt.Errorf("the active-format file of %s has %d, expected %d", h.address, version, newFormat)
		}
		return err
	})
}

func checkRefusals(f *fixture) {
	finalize, last := []string{"cluster", "finalize", f.getDirectory()}, f.hosts[2]
	f.requireOutput(fmt.Sprintf("Format %d is active", oldFormat), f.old, finalize...)
	f.restartHost(f.hosts[0], f.new)
	f.restartHost(f.hosts[1], f.new)
	if builds := f.listBuilds(); len(builds) != 2 || builds[0].SupportedFormat != newFormat || builds[0].NodeCount != 4 ||
		builds[1].SupportedFormat != oldFormat || fmt.Sprint(builds[1].Hosts) != "["+last.address+"]" {
		f.Errorf("the builds are %+v, expected the new one on 4 nodes, and the old one on %s", builds, last.address)
	}
	f.requireFailure("install this build on "+last.address, f.new, finalize...)
	f.requireFailure("this binary only up to", f.old, finalize...)
	f.requireSuccess(last.Stop(last.nodes...))
	f.requireFailure("every node must answer", f.new, finalize...)
	f.requireOutput("nodes are serving", f.old, "cluster", "up", last.directory, "--host", last.address)
	f.waitForAllNodes(func(node wire.Address) error {
		status, err := f.operator.GetStatus(f.Context(), node)
		if err == nil && status.ActiveFormat != oldFormat {
			f.Fatalf("node %v has the active format %d after the refusals, expected %d", node, status.ActiveFormat, oldFormat)
		}
		return err
	})

	f.restartHost(last, f.new)
	f.requireOutput("the upgrade is not finalized", f.new, "cluster", "status", f.getDirectory())
	backupBeforeFinalization := f.createBackup(f.new)
	for range 2 {
		f.requireOutput(fmt.Sprintf("Format %d is active", newFormat), f.new, finalize...)
	}
	f.waitForFormats(newFormat, newFormat)
	f.migrateSlots()
	checkOldBuildIsRefused(f, last)

	f.requireSuccess(f.restoreBackup(f.old, backupBeforeFinalization))
	for writer, expectedFormat := range map[string]string{f.old: "has data of format %d", f.new: "has format_version %d"} {
		path, expectedText := f.createBackup(writer), fmt.Sprintf(expectedFormat, newFormat)
		if err := f.restoreBackup(f.old, path); err == nil || !strings.Contains(err.Error(), expectedText) {
			f.Errorf("the old build's restore of a backup by %s returned %v, expected %q", writer, err, expectedText)
		}
		f.requireSuccess(f.restoreBackup(f.new, path))
	}
}

func checkInterruptedFinalization(f *fixture) {
	last := f.hosts[2]
	for _, h := range f.hosts {
		f.restartHost(h, f.new)
	}
	if err := f.operator.GetClient(0).FinalizeFormat(f.Context(), admin.Finalization{ClusterID: "other", Format: newFormat}); err == nil {
		f.Fatal("a node has accepted the finalization of another cluster")
	}
	f.requireSuccess(cluster.CheckCanFinalize(f.Context(), newFormat, f.operator.Monitor))
	f.restartHost(last, f.old)
	if err := cluster.ActivateFormat(f.Context(), newFormat, f.operator.Monitor); err == nil || !strings.Contains(err.Error(), oldBuildRefusal) {
		f.Fatalf("the activation returned %v, expected %q", err, oldBuildRefusal)
	}
	f.waitUntil(func() error {
		_, err := f.runCommand(f.old, "put", "--cluster", f.getDirectory(), "--id", "put-1", "key", "value")
		return err
	})
	f.waitForAllNodes(func(node wire.Address) error {
		status, err := f.operator.GetStatus(f.Context(), node)
		if status.Txn.FormatVersion > oldFormat {
			f.Fatalf("the shard of node %v has format %d with a replica of the old build, expected %d", node, status.Txn.FormatVersion, oldFormat)
		}
		return err
	})
	f.restartHost(last, f.new)
	f.requireOutput(fmt.Sprintf("Format %d is active", newFormat), f.new, "cluster", "finalize", f.getDirectory())
	f.waitForFormats(newFormat, newFormat)
}

func (f *fixture) createBackup(executable string) (path string) {
	f.Helper()
	path = filepath.Join(f.TempDir(), "backup")
	_, err := f.runCommand(executable, "backup", "--cluster", f.getDirectory(), path)
	f.requireSuccess(err)
	return path
}

func (f *fixture) restoreBackup(executable, path string) error {
	_, err := f.runCommand(executable, "restore", path, filepath.Join(f.TempDir(), "restored"))
	return err
}

// checkOldBuildIsRefused removes one record of the finalization after another from h.
func checkOldBuildIsRefused(f *fixture, h host) {
	node, config := h.nodes[0], h.GetConfig()
	formatPath, dataPath := config.GetActiveFormatPath(), config.Nodes[node].DataDirectory
	startOldNode := []string{"node", "--cluster", h.directory, "--id", node.String(), "--host", h.address}
	f.requireFailure("no node was stopped", f.old, "cluster", "restart", h.directory, "--host", h.address)
	f.requireSuccess(h.Stop(h.nodes...))

	f.requireSuccess(os.Rename(formatPath, formatPath+".saved"))
	f.requireFailure(fmt.Sprintf("format %d", newFormat), f.old, startOldNode...)

	f.requireSuccess(os.Rename(formatPath+".saved", formatPath))
	f.requireSuccess(os.RemoveAll(dataPath))
	f.requireFailure(oldBuildRefusal, f.old, startOldNode...)

	// This is a replacement machine with the old build. It starts, but must store no entry.
	f.requireSuccess(os.Remove(formatPath))
	f.requireSuccess(h.Start(node))
	f.waitUntil(func() error {
		status, err := h.GetStatus(f.Context(), node)
		if status.IsReady || status.LastIndex > 0 {
			f.Fatalf("the old build has joined a shard of format %d: %+v", newFormat, status.Status)
		}
		if expectedText := fmt.Sprintf("a peer uses format %d", newFormat); err == nil && !strings.Contains(status.Reason, expectedText) {
			err = fmt.Errorf("the reason of node %v is %q, expected %q", node, status.Reason, expectedText)
		}
		return err
	})
	f.requireSuccess(h.Stop(node))

	f.requireOutput("nodes are serving", f.new, "cluster", "up", h.directory, "--host", h.address)
	f.waitForFormats(newFormat, newFormat)
	f.waitForFormatFile(h)
	f.waitUntilServing()
}
