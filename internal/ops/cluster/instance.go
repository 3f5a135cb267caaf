package cluster

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
)

// The functions of this file are for an agent, whose instances change while it runs. A Supervisor has one for each replica.

// RunDirectoryName is the subdirectory of a cluster directory with the PID files and the locks.
const RunDirectoryName = "run"

func getInstancePath(clusterDirectory, instanceName, extension string) string {
	return filepath.Join(clusterDirectory, RunDirectoryName, instanceName+extension)
}

// StartInstance launches instance, which is one of config.Nodes or config.Incoming, with further flags. It does not wait for it.
func StartInstance(options Options, config *clusterfile.Config, instance *clusterfile.Node, flags ...string) error {
	if err := cmp.Or(checkPortIsFree(instance.HTTPListenAddress), checkPortIsFree(instance.BinaryListenAddress)); err != nil {
		return err
	}
	_, err := options.startProcess(config, instance, flags)
	return err
}

// ListRunningInstances returns the name of each instance of a cluster directory that has a live process.
func ListRunningInstances(clusterDirectory string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(clusterDirectory, RunDirectoryName)) // It does not exist before the first start.
	for _, entry := range entries {
		if name, isPIDFile := strings.CutSuffix(entry.Name(), pidExtension); isPIDFile {
			if pid, err := readLivePID(getInstancePath(clusterDirectory, name, pidExtension)); pid != 0 || err != nil {
				names = append(names, name)
			}
		}
	}
	return names
}

// GetInstancePID is Supervisor.GetPID for the instance called name.
func GetInstancePID(clusterDirectory, name string) int {
	pid, _ := readLivePID(getInstancePath(clusterDirectory, name, pidExtension)) // It is 0 after an error.
	return pid
}

// StopInstance is Supervisor.Stop for the instance called name.
func StopInstance(clusterDirectory, name string) error {
	return stopLiveProcess(getInstancePath(clusterDirectory, name, pidExtension))
}

// StopAllInstances stops those of ListRunningInstances, and returns their number.
func StopAllInstances(clusterDirectory string) (stoppedCount int, _ error) {
	var group errgroup.Group
	names := ListRunningInstances(clusterDirectory)
	for _, name := range names {
		group.Go(func() error { return StopInstance(clusterDirectory, name) })
	}
	return len(names), group.Wait()
}

// RemoveInstanceFiles deletes the restart marker and the PID file of the stopped instance of address with generation. Its log stays.
func RemoveInstanceFiles(config *clusterfile.Config, address wire.Address, generation replica.Generation) error {
	name := clusterfile.FormatInstanceName(address, generation)
	err := node.RemoveFormerMarker(config, name)
	entries, _ := os.ReadDir(filepath.Join(config.GetDirectory(), RunDirectoryName)) // It does not exist before the first start.
	for _, entry := range entries {
		if strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())) == name {
			err = errors.Join(err, os.Remove(getInstancePath(config.GetDirectory(), entry.Name(), "")))
		}
	}
	return err
}

// InitializeHostDirectories creates the data directories of the nodes of host in config, the file of a new cluster with the format version.
func InitializeHostDirectories(config *clusterfile.Config, host string, version format.Version) error {
	nodes, err := config.GetHostNodes(host)
	if err == nil {
		err = fileutil.MakeDirectory(config.ResolvePath(config.GetDataPath()), DirectoryMode)
	}
	if err != nil {
		return err
	}
	return forEachNode(nodes, func(address wire.Address) error { return node.InitializeDirectoryWithFormat(config, address, version) })
}
