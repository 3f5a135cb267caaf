package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
)

// hostFileName is the file of a data directory with the host on which a node last used it.
const hostFileName = "host"

// formatIdentity returns the owner that the log and the store record, and name when they refuse a
// node. It has all that decides which rows they hold. It differs from every identity of an earlier
// format, so that an earlier release refuses the directory and does not quarantine it as corrupt.
func formatIdentity(cluster *clusterfile.Config, self wire.Address) string {
	return formatFormat4Identity(cluster, self) + ", and by format 5"
}

func formatFormat4Identity(cluster *clusterfile.Config, self wire.Address) string {
	return formatFormat3Identity(cluster, self) + ", and by format 4"
}

func formatFormat3Identity(cluster *clusterfile.Config, self wire.Address) string {
	return formatFormat2Identity(cluster, self) + ", extended by format 3"
}

func formatFormat2Identity(cluster *clusterfile.Config, self wire.Address) string {
	return fmt.Sprintf("%s, with shard_count %d in format 2", format1.FormatIdentity(cluster, self), cluster.ShardCount)
}

// CheckStart verifies the tuning, the descriptor limit, the credentials and the data directories
// with which nodes would start on this machine. It changes nothing, and the nodes may be running.
func CheckStart(cluster *clusterfile.Config, nodes []wire.Address) error {
	return checkStart(cluster, nodes, false)
}

// CheckDestinationStart is CheckStart for the destinations of moves. completed is the cluster file after those moves.
func CheckDestinationStart(completed *clusterfile.Config, nodes []wire.Address) error {
	return checkStart(completed, nodes, true)
}

func checkStart(cluster *clusterfile.Config, nodes []wire.Address, isDestination bool) error {
	if _, err := ParseTuning(cluster.Tuning, nil); err != nil {
		return fmt.Errorf("%s: %w", cluster.Path, err)
	}
	if _, err := readDescriptorBudget(len(cluster.Nodes)); err != nil {
		return err
	}
	if _, err := cluster.LoadNodeCredentials(nil); err != nil {
		return err
	}
	for _, self := range nodes {
		err := checkWritable(cluster.Nodes[self].DataDirectory)
		if err == nil {
			_, err = inspectDirectory(cluster, self)
		}
		// A destination deletes the partial files of its copy. The start reports an unreadable record.
		if move, _ := readMove(cluster.Nodes[self].DataDirectory); err == nil && !move.Phase.IsDestination() {
			err = wal.CheckSegmentNames(filepath.Join(cluster.Nodes[self].DataDirectory, LogDirectoryName))
		}
		if err != nil {
			return fmt.Errorf("node %v: %w", self, err)
		}
	}
	for _, self := range nodes {
		if err := checkDirectoryChoice(cluster, self, isDestination); err != nil {
			return err
		}
	}
	return nil
}

// CheckRunningDirectory fails if the data directory of instance, whose node is running, has a used log but is not the one
// that the node has locked. The stop of the node would make such a copy outdated.
func CheckRunningDirectory(instance *clusterfile.Node) error {
	if isDirectoryLocked(instance.DataDirectory) || findLastFrame(instance.DataDirectory).Number == 0 {
		return nil
	}
	return fmt.Errorf("%s is not the directory on which node %v runs; restore the symbolic link, mount or name, and stop the node before you copy its directory",
		instance.DataDirectory, instance.Address)
}

// checkWritable fails unless this user can write to the directory at path, or can create it.
func checkWritable(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if target, linkErr := os.Readlink(path); linkErr == nil {
			return fmt.Errorf("data directory: %s is a symbolic link to %s, which is absent", path, target)
		}
		return checkWritable(filepath.Dir(path))
	case err != nil:
		return fmt.Errorf("data directory: %w", err)
	case !info.IsDir():
		return fmt.Errorf("data directory: %s is not a directory", path)
	}
	if err := unix.Access(path, unix.W_OK|unix.X_OK); err != nil {
		return fmt.Errorf("data directory: %s is not writable: %w", path, err)
	}
	return nil
}

// inspectDirectory fails if the data directory of self contradicts the cluster file. It returns
// the lowest format that the directory may have. Format 1 does not record the shard count.
func inspectDirectory(cluster *clusterfile.Config, self wire.Address) (format.Version, error) {
	directory, version := cluster.Nodes[self].DataDirectory, format.CurrentVersion
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, LogDirectoryName))
	switch {
	case errors.Is(err, fs.ErrNotExist) && hasEntry(directory, StoreDirectoryName):
		return format.Version1, nil
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, wal.ErrCorrupt):
		return version, nil // The start quarantines corrupt files, and creates missing ones.
	case err != nil:
		return 0, err
	case identity == format1.FormatIdentity(cluster, self):
		version = format.Version1
	case identity == formatFormat2Identity(cluster, self):
		version = format.Version2
	case identity == formatFormat3Identity(cluster, self):
		version = format.Version3
	case identity == formatFormat4Identity(cluster, self):
		version = format.Version4
	case identity != formatIdentity(cluster, self):
		return 0, fmt.Errorf("data directory %s belongs to %s, but %s describes %s",
			directory, identity, cluster.Path, formatIdentity(cluster, self))
	}
	if isUsedDirectory(cluster, &cluster.Nodes[self]) {
		return version, nil
	}
	return version, checkHostsAreNotSwapped(cluster, self)
}

func hasEntry(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}

// checkHostsAreNotSwapped guards the first use of the data directory of self.
//
// An installation copies the directories of all nodes to every host. If two hosts of each zone are
// later swapped in the cluster file, all three replicas of a shard start on unused copies, and serve
// as if the shard had never been written. The evidence is a directory on this machine that was used
// on another host than the file now gives it.
func checkHostsAreNotSwapped(cluster *clusterfile.Config, self wire.Address) error {
	own := &cluster.Nodes[self]
	for index := range cluster.Nodes {
		other := &cluster.Nodes[index]
		if other.Host != own.Host && wasUsedOnAnotherHost(cluster, other) {
			return fmt.Errorf("data directory %s has never been used, and %s was used on this machine, but %s assigns node %v to %s and node %v to %s; "+
				"if hosts are swapped in that file, correct it, and if node %v has moved here, delete its directory so that it copies the data from its peers",
				own.DataDirectory, other.DataDirectory, cluster.Path, self, own.Host, other.Address, other.Host, self)
		}
	}
	return nil
}

func wasUsedOnAnotherHost(cluster *clusterfile.Config, node *clusterfile.Node) bool {
	if host := readRecordedHost(node.DataDirectory); host != "" {
		return host != node.Host
	}
	// Format 1 records no host, so all that is known is that it was this machine.
	return isUsedFormat1Directory(cluster, node) && !IsLocalHost(node.Host)
}

// recordHost marks the data directory as used on the node's host.
func (n *node) recordHost() error {
	if err := n.fs.retryOperation(n.adoptLatestNumber); err != nil {
		return err
	}
	path, content := n.directory.getPath(hostFileName), n.Cluster.Nodes[n.Self].Host+"\n"
	if current, err := os.ReadFile(path); err == nil && string(current) == content {
		return nil
	}
	return n.fs.retryOperation(func() error { return fileutil.WriteFile(path, []byte(content), 0o600) })
}

// prepareDirectory checks the identity of the data directory, and migrates one of an earlier format.
func (n *node) prepareDirectory(ctx context.Context) error {
	if err := n.directory.checkNotReplaced(n.getInstance().DataDirectory); err != nil {
		return err
	}
	version, err := inspectDirectory(n.Cluster, n.Self)
	if err != nil {
		return err
	}
	if err := n.recordHost(); err != nil || version == format.CurrentVersion {
		return err
	}
	if version == format.Version1 {
		defer n.migrationReason.Store(nil)
		return format1.MigrateDirectory(ctx, format1.Config{
			Cluster: n.Cluster, Self: n.Self, Credentials: &n.credentials.Credentials, Logger: n.Logger,
			FS: n.fs, LogDirectory: n.directory.getPath(LogDirectoryName), StoreDirectory: n.directory.getPath(StoreDirectoryName), LogOptions: n.tuning.Log,
			NewIdentity: formatIdentity(n.Cluster, n.Self), SetReason: func(reason string) { n.migrationReason.Store(&reason) },
		})
	}
	return wal.ReplaceIdentity(n.fs, n.directory.getPath(LogDirectoryName), formatIdentity(n.Cluster, n.Self))
}
