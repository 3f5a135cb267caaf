package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestNoNewInstanceStartsBelowAnUnmountedDisk(t *testing.T) {
	t.Parallel()
	const self = wire.Address(3)
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	initial, err := clusterfile.New(datadir.FindRealPath(t.TempDir()), clusterfile.Layout{ShardCount: 2})
	requireSuccess(err)
	content := initial.CloneContent()
	content.Hosts[0].Nodes[self].Generation = 1
	content.Sharding = &clusterfile.Sharding{GroupCount: 2, SlotMap: initial.GetKeyspace(), NextGeneration: 1, NewGroups: &clusterfile.NewGroups{FirstShard: 1, Generation: 1}}
	config, err := clusterfile.Build(initial.Path, content)
	requireSuccess(err)
	machine := newMachine(config)
	writeRecord := func(address wire.Address, mountPoint string, age time.Duration) {
		instance := &machine.Instances[address]
		path, writeTime := machine.GetRecordPath(instance.Name), time.Now().Add(-age)
		record := datadir.MachineRecord{Locations: []datadir.Location{{Path: instance.DataPath, MountPoint: mountPoint}}}
		requireSuccess(errors.Join(datadir.WriteMachineRecord(path, record), os.Chtimes(path, writeTime, writeTime)))
	}
	// A mount needs privileges, so the record gets a mount point that is an ordinary directory.
	mountPoint := filepath.Dir(config.Nodes[self].DataDirectory)
	requireSuccess(os.MkdirAll(mountPoint, 0o700))
	writeRecord(0, mountPoint, time.Hour)
	for name, err := range map[string]error{
		"a replacement": checkDirectory(machine, &machine.Instances[self], datadir.RoleSuccessor),
		"a destination": checkDirectory(machine, &machine.Instances[self], datadir.RoleDestination),
		"an added node": initializeNewGroupDirectory(config, self),
		"an agent":      CheckDataDiskIsMounted(config),
	} {
		if err == nil || !strings.Contains(err.Error(), mountPoint+", which is not mounted") {
			t.Errorf("the check of %s returned %v, expected a refusal that names the mount point", name, err)
		}
	}
	if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
		t.Errorf("the mount point has the entries %v and the error %v, expected none", entries, err)
	}

	// A node has run there since, so the operator has given the disk up.
	writeRecord(1, "/", 0)
	requireSuccess(CheckDataDiskIsMounted(config))
}

func TestMachineWithoutInstancesDetectsAnAbsentDataDisk(t *testing.T) {
	t.Parallel()
	config, err := clusterfile.New(datadir.FindRealPath(t.TempDir()), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	link, disk := config.ResolvePath(config.GetDataPath()), filepath.Join(config.GetDirectory(), "disk")
	expectResult := func(setupErr error, expectedText string) {
		t.Helper()
		if setupErr != nil {
			t.Fatal(setupErr)
		}
		if err := CheckDataDiskIsMounted(config); (err != nil) != (expectedText != "") || err != nil && !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("the check returned %v, expected the error text %q", err, expectedText)
		}
	}
	expectResult(nil, "")
	expectResult(os.Symlink(disk, link), "is a symbolic link without a target")

	// A mount needs privileges, so the link leads to another file system, whose recorded mount point then becomes an ordinary directory.
	const otherMountPoint = "/dev"
	expectResult(errors.Join(os.Remove(link), os.Symlink(otherMountPoint, link)), "")
	recordPath := filepath.Join(config.GetDirectory(), datadir.RecordDirectoryName, config.ClusterID.String()+".disk")
	content, err := os.ReadFile(recordPath)
	content = []byte(strings.ReplaceAll(string(content), `"`+otherMountPoint+`"`, `"`+link+`"`))
	expectResult(errors.Join(err, os.WriteFile(recordPath, content, 0o600), os.Remove(link), os.Mkdir(link, 0o700)), link+", which is not mounted")
	expectResult(os.Remove(recordPath), "")
}
