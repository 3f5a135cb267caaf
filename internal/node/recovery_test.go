package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestKilledZoneAndKilledClusterLoseNothing(t *testing.T) {
	f := startFixture(t)
	zone := []wire.Address{wire.GetNodeAddress(0, 0), wire.GetNodeAddress(1, 0)}
	f.requireSuccess(f.Kill(zone...))
	f.waitForCommits()
	f.requireSuccess(f.Start(zone...))
	f.requireSuccess(f.WaitUntilServing(f.ctx, zone...))

	all := f.GetConfig().GetAllNodes()
	f.requireSuccess(f.Kill(all...))
	f.requireSuccess(f.Start(all...))
	f.verifyBalances()
}

func TestMarkerLetsNodeRestartWithOnePeerDown(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.Kill(1, 2))
	f.requireSuccess(f.Start(1))
	f.waitForCommits()
	f.requireSuccess(f.Start(2))
	f.verifyBalances()
}

func TestNodeWithoutMarkerWaitsForBothPeersUntilForced(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.Kill(1, 2))
	f.requireSuccess(f.RemoveMarkers(1))
	f.requireSuccess(f.Start(1))
	f.waitForStatus(1, "names the absent peer", func(status admin.Status) bool {
		return !status.IsReady && strings.Contains(status.Reason, "0.2")
	})
	f.requireSuccess(f.GetClient(1).ForceRejoin(f.ctx))
	f.waitForCommits()
	f.requireSuccess(f.Start(2))
	f.verifyBalances()
}

func TestPausedLeaderIsReplaced(t *testing.T) {
	f := startFixture(t)
	leader := f.findLeader()
	f.requireSuccess(f.Pause(leader))
	f.waitForCommits()
	f.requireSuccess(f.Resume(leader))
	f.verifyBalances()
}

func TestTerminatedLeaderHandsOverFirst(t *testing.T) {
	f := startFixture(t)
	leader := f.findLeader()
	f.requireSuccess(f.Stop(leader))
	output, err := os.ReadFile(f.GetLogPath(leader))
	f.requireSuccess(err)
	if _, shutdown, _ := strings.Cut(string(output), "shutting down"); !strings.Contains(shutdown, "leader elected") {
		t.Errorf("the leader stopped before it knew a successor:\n%s", output)
	}
	f.requireSuccess(f.Start(leader))
	f.verifyBalances()
}

func (f *fixture) cutPower(nodes ...wire.Address) (tornCount int64) {
	var calls sync.WaitGroup
	var count atomic.Int64
	for _, address := range nodes {
		calls.Go(func() {
			loss, err := f.GetClient(address).CutPower(f.ctx)
			if err != nil {
				f.t.Error(err)
			}
			if loss.IsLogTorn {
				count.Add(1)
			}
		})
	}
	calls.Wait()
	f.requireSuccess(f.Kill(nodes...))
	f.requireSuccess(f.RemoveMarkers(nodes...))
	return count.Load()
}

// Failure case 13.
func TestTornLogWriteIsDroppedWithoutRepair(t *testing.T) {
	f := startFixture(t)
	f.waitUntil("a power loss tears a log write", func() bool {
		tornCount := f.cutPower(0)
		f.requireSuccess(f.Start(0))
		if status := f.waitUntilReady(0); status.Process.Corruptions != 0 {
			t.Fatal("the node took a torn write for corruption")
		}
		return tornCount > 0
	})
	f.requireSuccess(f.Kill(1))
	f.waitForCommits()
	f.requireSuccess(f.Start(1))
	f.verifyBalances()
}

func TestPowerLossOfAllNodesLosesNothing(t *testing.T) {
	f := startFixture(t)
	all := f.GetConfig().GetAllNodes()
	for range 3 {
		f.cutPower(all...)
		f.requireSuccess(f.Start(all...))
		f.waitForCommits()
		f.requireSuccess(f.WaitUntilServing(f.ctx, all...))
	}
	f.verifyBalances()
}

func TestWipedLeaderCopiesItsData(t *testing.T) {
	f := startFixture(t)
	leader := f.findLeader()
	f.requireSuccess(f.Kill(leader))
	f.requireSuccess(os.RemoveAll(f.getDataDirectory(leader)))
	f.requireSuccess(f.Start(leader))
	if !f.waitUntilReady(leader).Process.StartedEmpty {
		t.Error("StartedEmpty is false")
	}
	f.verifyBalances()
}

func TestOldDiskIsNotTrusted(t *testing.T) {
	f := startFixture(t)
	directory, copyDirectory := f.getDataDirectory(0), t.TempDir()
	f.requireSuccess(f.Kill(0))
	f.requireSuccess(os.CopyFS(copyDirectory, os.DirFS(directory)))
	f.requireSuccess(f.Start(0))
	incarnation := f.waitUntilReady(0).Incarnation
	f.waitForCommits()

	f.requireSuccess(f.Kill(0))
	f.requireSuccess(os.RemoveAll(directory))
	f.requireSuccess(os.CopyFS(directory, os.DirFS(copyDirectory)))
	f.requireSuccess(f.Start(0))
	if actual := f.waitUntilReady(0).Incarnation; actual <= incarnation {
		t.Errorf("incarnation %d, expected a handshake to raise it above %d", actual, incarnation)
	}
	f.verifyBalances()
}

// damageFiles overwrites, in place, the start of the files of a node that match pattern.
func (f *fixture) damageFiles(address wire.Address, pattern string) {
	paths, err := filepath.Glob(filepath.Join(f.getDataDirectory(address), pattern))
	f.requireSuccess(err)
	for _, path := range paths {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil { // A running node may have removed it.
			_, err = file.WriteAt([]byte("damage"), 10)
			f.requireSuccess(err)
			f.requireSuccess(file.Close())
		}
	}
}

func (f *fixture) waitForCheckpoint(address wire.Address) {
	f.waitForStatus(address, "has a checkpoint", func(status admin.Status) bool { return status.Storage.CheckpointCount > 0 })
}

func TestCorruptFilesAreSetAsideAtStart(t *testing.T) {
	f := startFixture(t)
	for _, pattern := range []string{"log/header", "store/tables/MANIFEST-*", "store/tables/*.sst"} {
		f.waitForCheckpoint(0)
		f.requireSuccess(f.Kill(0))
		f.damageFiles(0, pattern)
		f.requireSuccess(f.Start(0))
		f.waitForStatus(0, "recovers from damage to "+pattern, func(status admin.Status) bool {
			return status.Process.Corruptions == 1 && status.Process.LastCorruptionUnixSeconds > 0 && status.IsReady
		})
		_, err := os.Stat(filepath.Join(f.getDataDirectory(0), node.CorruptDirectoryName, node.LogDirectoryName))
		f.requireSuccess(err)
	}
	f.verifyBalances()
}

func TestCorruptTableLeavesTheLogInPlace(t *testing.T) {
	f := startFixture(t)
	f.waitForCheckpoint(0)
	f.requireSuccess(f.Kill(0))
	directory := f.getDataDirectory(0)
	expectedLogID := datadir.FindLastWrite(0, directory).Frame.LogID
	f.damageFiles(0, "store/tables/*.sst")
	f.requireSuccess(f.Start(0))
	f.waitForStatus(0, "recovers from the damage", func(status admin.Status) bool { return status.Process.Corruptions == 1 && status.IsReady })
	if actual := datadir.FindLastWrite(0, directory).Frame.LogID; actual != expectedLogID || !datadir.HasEntry(directory, "corrupt/store") {
		t.Errorf("the log has ID %x, expected %x and the former store in corrupt/", actual, expectedLogID)
	}
	f.verifyBalances()
}

func TestTwoCorruptStoresBesideALaggingReplicaNeedNoOperator(t *testing.T) {
	f := startScrubbedFixture(t, "3s")
	for node := range wire.Address(2) {
		f.waitForStatus(node, "has truncated its log", func(status admin.Status) bool { return status.FirstIndex > 1 })
	}
	f.waitUntilReady(2)
	f.requireSuccess(f.Stop(2))
	f.waitForCommits()
	for node := range wire.Address(2) {
		f.requireSuccess(f.Kill(node))
		f.damageFiles(node, "store/tables/*.sst")
	}
	for node := range wire.Address(3) {
		f.requireSuccess(f.Start(node))
	}
	f.waitForCommits()
	if status := f.waitUntilReady(0); status.RecoveryEpoch != 0 {
		t.Errorf("the recovery epoch is %d, expected 0", status.RecoveryEpoch)
	}
	f.verifyBalances()
}

func TestCorruptionWhileRunningIsRepairedInProcess(t *testing.T) {
	f := startFixture(t)
	leader := f.findLeader()
	f.waitForCheckpoint(leader)
	processID := f.waitUntilReady(leader).Process.PID
	f.waitForStatus(leader, "finds the damage", func(status admin.Status) bool {
		if status.Process.Corruptions == 0 && status.IsReady {
			f.damageFiles(leader, "store/tables/*.sst")
			_, _ = f.GetClient(leader).GetDigest(f.ctx) // It reads every table, and fails at the damage.
		}
		return status.Process.Corruptions > 0
	})
	f.verifyBalances()
	if actual := f.waitUntilReady(leader).Process.PID; actual != processID {
		t.Errorf("PID %d, expected %d", actual, processID)
	}
}

// Failure case 14, and a full disk.
func TestFailingDiskCostsOnlyItsReplica(t *testing.T) {
	for name, faults := range map[string]diskfault.Faults{
		"full":           {IsFull: true},
		"blocked":        {SyncDelay: time.Hour},
		"intermittently": {SyncDelay: 3 * time.Second, SyncDelayInterval: 5},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			leader := f.findLeader()
			f.requireSuccess(f.GetClient(leader).SetFaults(f.ctx, admin.Faults{Disk: faults}))
			f.waitForStatus(leader, "gives up leadership", func(status admin.Status) bool {
				return status.FaultEvidence.Disk != diskfault.Evidence{} && !status.IsServing && status.Process.IsDiskFull == faults.IsFull
			})
			f.waitForCommits()
			f.requireSuccess(f.GetClient(leader).SetFaults(f.ctx, admin.Faults{}))
			f.verifyBalances()
		})
	}
}

func TestRunningPeersFollowReplacedHost(t *testing.T) {
	f := startFixtureWithLayout(t, clusterfile.Layout{Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	moved, err := f.GetConfig().GetHostNodes("127.0.0.3")
	f.requireSuccess(err)
	f.requireSuccess(f.Kill(moved...))
	f.requireSuccess(f.RemoveMarkers(moved...))
	for _, address := range moved {
		f.requireSuccess(os.RemoveAll(f.getDataDirectory(address)))
	}
	replaced, err := f.ReplaceHost(f.ctx, cluster.Replacement{OldHost: "127.0.0.3", NewHost: "127.0.0.4"})
	f.requireSuccess(err)
	supervisor, err := cluster.NewSupervisor(replaced, cluster.Options{Executable: clustertest.GetExecutable(t)})
	f.requireSuccess(err)
	t.Cleanup(func() { f.requireSuccess(supervisor.Kill(moved...)) })
	f.requireSuccess(supervisor.Start(moved...))
	f.requireSuccess(supervisor.WaitUntilServing(f.ctx, moved...))

	// The client commits only if the replacement is part of the majority.
	f.requireSuccess(f.Kill(wire.GetNodeAddress(0, 1), wire.GetNodeAddress(1, 1)))
	f.waitForCommits()
	f.stopLoad()
}
