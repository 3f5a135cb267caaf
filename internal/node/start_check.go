package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/move"
)

// maxReportedNodeCount limits the errors of CheckStart. One wrong edit can affect two directories, and one wrong mount all.
const maxReportedNodeCount = 3

// CheckStart verifies the tuning, the descriptor limit, the credentials and the data directories
// with which nodes would start on this machine. It changes nothing, and the nodes may be running.
func CheckStart(cluster *clusterfile.Config, nodes []wire.Address) error {
	return checkStart(cluster, nodes, datadir.RoleReplica)
}

// CheckDestinationStart is CheckStart for the destinations of moves. completed is the cluster file after those moves.
func CheckDestinationStart(completed *clusterfile.Config, nodes []wire.Address) error {
	return checkStart(completed, nodes, datadir.RoleDestination)
}

func checkStart(cluster *clusterfile.Config, nodes []wire.Address, role datadir.Role) error {
	if _, err := ParseTuning(cluster.Tuning, nil); err != nil {
		return fmt.Errorf("%s: %w", cluster.Path, err)
	}
	if _, err := readDescriptorBudget(len(cluster.Nodes)); err != nil {
		return err
	}
	if _, err := cluster.LoadNodeCredentials(nil); err != nil {
		return err
	}
	if _, err := loadConfiguredFormat(cluster); err != nil {
		return err
	}
	machine := newMachine(cluster)
	var errs []error
	for _, self := range nodes {
		if err := cmp.Or(checkDirectory(machine, &machine.Instances[self], role), checkNewGroupLog(cluster, self)); err != nil {
			errs = append(errs, fmt.Errorf("node %v: %w", self, err))
		}
	}
	return errors.Join(errs[:min(len(errs), maxReportedNodeCount)]...)
}

// checkDirectory fails if instance must not start on its data directory.
func checkDirectory(machine *datadir.Machine, instance *datadir.Instance, role datadir.Role) error {
	if err := machine.CheckPermissions(instance); err != nil {
		return err
	}
	if _, err := inspectDirectory(machine, instance, role); err != nil {
		return err
	}
	// A destination deletes the partial files of its copy. The start reports an unreadable record.
	if record, _ := move.ReadRecord(instance.Directory); record.Phase.IsDestination() {
		return nil
	}
	return wal.CheckSegmentNames(filepath.Join(instance.Directory, datadir.LogDirectoryName))
}

// inspectDirectory returns evidence that causes no refusal, or an error.
func inspectDirectory(machine *datadir.Machine, instance *datadir.Instance, role datadir.Role) (*datadir.Inspection, error) {
	inspection, err := machine.CollectEvidence(instance, role)
	if err == nil {
		_, err = inspection.Classify()
	}
	return inspection, err
}

// CheckDataDiskIsMounted fails if the default directory of a new instance would be below the mount point of an absent disk.
// Otherwise it records the disk for later calls.
func CheckDataDiskIsMounted(cluster *clusterfile.Config) error {
	return newMachine(cluster).RecordParentDisk(filepath.Join(cluster.GetDataPath(), "new"))
}

// CheckRunningDirectory fails if the data directory of instance, whose node is running, has a used log but is not the one
// that the node has locked. The stop of the node would make such a copy outdated.
func CheckRunningDirectory(instance *clusterfile.Node) error {
	if datadir.IsLocked(instance.DataDirectory) || datadir.FindLastWrite(instance.Address, instance.DataDirectory).Frame.Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is not the directory on which node %v runs; restore the symbolic link, mount or name, and stop the node before you copy its directory",
		instance.DataDirectory, instance.Address)
}
