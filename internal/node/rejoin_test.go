package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func getZone(replica int) []wire.Address {
	return []wire.Address{wire.GetNodeAddress(0, replica), wire.GetNodeAddress(1, replica)}
}

func (f *fixture) getMarkerPrefix(address wire.Address) string {
	return fmt.Sprintf("/dev/shm/puckett-%v-%v", f.GetConfig().ClusterID, address)
}

func TestZonesRebootWhileThirdIsDead(t *testing.T) {
	const promisedSilence = 10 * time.Second
	f := startFixture(t)
	f.requireSuccess(f.WaitUntilServing(f.ctx, f.GetConfig().GetAllNodes()...))
	f.requireSuccess(f.Kill(getZone(2)...))
	time.Sleep(promisedSilence)
	for _, reboot := range []struct {
		nodes     []wire.Address
		losesDisk bool
	}{{getZone(0), false}, {getZone(1), true}, {append(getZone(0), getZone(1)...), false}} {
		f.cutPower(reboot.nodes...)
		for _, address := range reboot.nodes {
			if reboot.losesDisk {
				f.requireSuccess(os.RemoveAll(f.getDataDirectory(address)))
			}
		}
		f.requireSuccess(f.Start(reboot.nodes...))
		f.requireSuccess(f.WaitUntilServing(f.ctx, reboot.nodes...))
		f.waitForCommits()
	}
	f.requireSuccess(f.Start(getZone(2)...))
	f.verifyBalances()
}

func TestDiskRolledBackWithItsMarkerRejoins(t *testing.T) {
	f := startFixture(t)
	paths, err := filepath.Glob(f.getMarkerPrefix(1) + "*/marker")
	if f.requireSuccess(err); len(paths) != 1 {
		t.Fatalf("marker paths are %q, expected one", paths)
	}
	directory, copyDirectory := f.getDataDirectory(1), t.TempDir()
	incarnation := f.waitUntilReady(1).Incarnation
	f.requireSuccess(f.Kill(1))
	f.requireSuccess(os.CopyFS(copyDirectory, os.DirFS(directory)))
	marker, err := os.ReadFile(paths[0])
	f.requireSuccess(err)
	f.requireSuccess(f.Start(1))
	f.waitUntilReady(1)
	f.waitForCommits()

	f.requireSuccess(f.Kill(1))
	f.requireSuccess(os.RemoveAll(directory))
	f.requireSuccess(os.CopyFS(directory, os.DirFS(copyDirectory)))
	f.requireSuccess(os.WriteFile(paths[0], marker, 0o600))
	// Without the write record, only the peers have evidence of the rollback.
	f.requireSuccess(os.Remove(fmt.Sprintf("%s/directories/%v-0.1.record", f.GetConfig().GetDirectory(), f.GetConfig().ClusterID)))
	f.requireSuccess(f.Start(1))
	if actual := f.waitUntilReady(1).Incarnation; actual <= incarnation {
		t.Errorf("incarnation %d, expected a handshake to raise it above %d", actual, incarnation)
	}
	f.verifyBalances()
}

func TestForeignMarkersDoNotBlockStart(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.Kill(1))
	f.requireSuccess(f.RemoveMarkers(1))
	for _, path := range []string{f.getMarkerPrefix(1), f.getMarkerPrefix(1) + "-1"} {
		f.requireSuccess(os.Symlink(t.TempDir(), path))
		t.Cleanup(func() { _ = os.Remove(path) })
	}
	f.requireSuccess(f.Start(1))
	f.waitUntilReady(1)
	// The node has created a marker of its own.
	f.requireSuccess(f.Kill(1, 2))
	f.requireSuccess(f.Start(1))
	f.waitForCommits()
	f.requireSuccess(f.Start(2))
	f.verifyBalances()
}

// The preferred leaders of the two shards are in zones 0 and 1, which reach only zone 2.
func TestLeadersStayInZoneThatReachesBothOthers(t *testing.T) {
	f := startFixture(t)
	f.requireSuccess(f.WaitUntilServing(f.ctx, f.GetConfig().GetAllNodes()...))
	dropMessages := func(peers []wire.Address) {
		for _, address := range getZone(0) {
			f.requireSuccess(f.GetClient(address).SetFaults(f.ctx, admin.Faults{Network: transport.Faults{DropInbound: peers, DropOutbound: peers}}))
		}
	}
	countTransfers := func() (count uint64) {
		for _, address := range f.GetConfig().GetAllNodes() {
			count += f.waitForStatus(address, "answers", func(admin.Status) bool { return true }).TransferCount
		}
		return count
	}
	initialCount := countTransfers()
	dropMessages(getZone(1))
	time.Sleep(14 * time.Second)
	f.waitForCommits()
	// Each shard needs one transfer, and a second if the first times out.
	if count := countTransfers() - initialCount; count > 2*shardCount {
		t.Errorf("%d leadership transfers, expected at most %d", count, 2*shardCount)
	}
	dropMessages(nil)
	f.verifyBalances()
}

// The test replaces the hypervisor's page by a file, and changes its counter as a restore does.
func TestRestoreOfTheVirtualMachineCountsAsAReboot(t *testing.T) {
	const flagsOffset, generationOffset = 24, 104
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK\x00\x10")
	page[flagsOffset+1] = 1
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock"))
	requireSuccess(t, err)
	defer device.Close()
	_, err = device.Write(page)
	requireSuccess(t, err)
	t.Setenv("PUCKETT_VMCLOCK_DEVICE", device.Name())
	f := startFixtureOnCluster(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: shardCount}))

	// Node 0.0 is running at the time of the snapshot, and 0.1 has left only its marker.
	running, stopped := f.waitUntilReady(0), f.waitUntilReady(1)
	f.requireSuccess(f.Kill(1))
	_, err = device.WriteAt([]byte{1}, generationOffset)
	f.requireSuccess(errors.Join(err, f.Start(1)))
	for address, before := range []admin.Status{running, stopped} {
		f.waitForStatus(wire.Address(address), "has completed another handshake", func(status admin.Status) bool {
			return status.IsReady && status.Incarnation > before.Incarnation
		})
	}
	if actual := f.waitUntilReady(0).Process.PID; actual != running.Process.PID {
		t.Errorf("PID %d, expected %d", actual, running.Process.PID)
	}
	f.verifyBalances()
}
