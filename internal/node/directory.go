package node

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/datadir/migrate"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
	"github.com/puckett-rail/puckett/internal/node/move"
)

// The subdirectories of a data directory.
const (
	LogDirectoryName     = datadir.LogDirectoryName
	StoreDirectoryName   = datadir.StoreDirectoryName
	CorruptDirectoryName = datadir.CorruptDirectoryName
)

// newMachine describes cluster to package datadir.
func newMachine(cluster *clusterfile.Config) *datadir.Machine {
	machine := &datadir.Machine{
		Reader: migrate.Reader{}, ClusterID: cluster.ClusterID.String(), ShardCount: cluster.InitialShardCount, ClusterFilePath: cluster.Path,
		DataPath: cluster.GetDataPath(), ResolvePath: cluster.ResolvePath, IsLocalHost: IsLocalHost, CanRunReplica: move.CanRunReplica,
	}
	for _, instance := range cluster.Nodes {
		machine.Instances = append(machine.Instances, datadir.Instance{
			Address: instance.Address, Generation: instance.Generation, Name: instance.GetName(), Host: instance.Host,
			Directory: instance.DataDirectory, DataPath: instance.DataPath,
		})
	}
	for _, removed := range cluster.GetSharding().GetRemovedNodes() {
		machine.RemovedPaths = append(machine.RemovedPaths, removed.DataPath)
	}
	return machine
}

// InitializeDirectory creates the data directory of a replica of a new cluster, which has the latest format.
func InitializeDirectory(cluster *clusterfile.Config, self wire.Address) error {
	return InitializeDirectoryWithFormat(cluster, self, format.CurrentVersion)
}

// InitializeDirectoryWithFormat is InitializeDirectory with version as the active format.
func InitializeDirectoryWithFormat(cluster *clusterfile.Config, self wire.Address, version format.Version) error {
	return newMachine(cluster).InitializeDirectory(self, version)
}

// initializeUnusedDirectory is InitializeDirectory for a volume that cannot receive the directory of
// 'cluster init'. It skips one that has been used. To the peers, the result is a disk from the
// cluster's creation, so the node still catches up before it votes. It activates no format, because the cluster may be older.
func initializeUnusedDirectory(cluster *clusterfile.Config, self wire.Address, logger *slog.Logger) error {
	instance := &cluster.Nodes[self]
	switch directory := instance.DataDirectory; {
	case datadir.HasReplicaFiles(directory) || datadir.HasEntry(directory, CorruptDirectoryName):
		logger.Warn("the data directory is not new; remove --initialize, with which a shard that has lost all three disks would serve without its rows")
		return nil
	case instance.Generation > 0 || cluster.FindIncoming(self) != nil || !cluster.RestorePoint.IsZero():
		return fmt.Errorf("--initialize is only for a new cluster, but in %s node %v has a move or was restored from a backup", cluster.Path, self)
	}
	return newMachine(cluster).InitializeDirectory(self, datadir.BaseFormat)
}

// RemoveMarker deletes the restart marker of a stopped node, as a reboot does, if there is one.
func RemoveMarker(cluster *clusterfile.Config, self wire.Address) error {
	return newMachine(cluster).LocateMarker(cluster.Nodes[self].GetName()).Remove()
}

// RemoveUnusedMarker is RemoveMarker for a node that may be running, whoever started it. It keeps the marker of one that does.
func RemoveUnusedMarker(cluster *clusterfile.Config, self wire.Address) error {
	return newMachine(cluster).LocateMarker(cluster.Nodes[self].GetName()).RemoveIfUnused()
}

// prepareDirectory repeats the checks of the start on the locked directory, marks it as used, migrates one of an earlier
// format, and activates the cluster's format.
func (n *node) prepareDirectory(ctx context.Context, role datadir.Role) (*datadir.Inspection, error) {
	defer n.migrationReason.Store(nil)
	return datadir.RetryWithResult(n.fs, func() (*datadir.Inspection, error) {
		if err := n.directory.CheckNotReplaced(n.instance.Directory); err != nil {
			return nil, err
		}
		if err := n.directory.FinishQuarantine(n.fs.FS.Rename); err != nil {
			return nil, fmt.Errorf("quarantine corrupt files: %w", err)
		}
		inspection, err := inspectDirectory(n.machine, n.instance, role)
		if err != nil {
			return nil, err
		}
		verifier := format1.Verifier{
			Cluster: n.Cluster, Machine: n.machine, Self: n.Self, Credentials: &n.credentials.Credentials, Logger: n.Logger,
			FS: n.fs, LogDirectory: n.directory.GetPath(LogDirectoryName), StoreDirectory: n.directory.GetPath(StoreDirectoryName), LogOptions: n.tuning.Log,
			SetReason: func(reason string) { n.migrationReason.Store(&reason) },
		}
		err = migrate.PrepareDirectory(ctx, migrate.Config{
			Machine: n.machine, Instance: n.instance, Directory: n.directory, Inspection: inspection,
			IsPartialCopy: role == datadir.RoleDestination, FS: n.fs, VerifyShardCount: verifier.VerifyShardCount,
		})
		if err != nil {
			return nil, err
		}
		// runMaintenance reports a file that has become invalid since the start.
		configured, _ := loadConfiguredFormat(n.Cluster)
		return inspection, n.formatGate.activateFormat(configured)
	})
}

// PrepareDestination implements move.Node.
func (n *node) PrepareDestination(ctx context.Context) error {
	inspection, err := n.prepareDirectory(ctx, datadir.RoleDestination)
	if err != nil {
		return err
	}
	n.recorder.Store(n.machine.NewRecorder(n.instance, n.directory, inspection.MachineRecord))
	if n.instance.Directory == n.machine.GetDefaultDirectory(n.instance.Name) {
		return nil
	}
	if err := n.recorder.Load().RecordDestination(); err != nil {
		n.Logger.Warn("cannot record the data directory; delete it if the move is cancelled while this node is down", "error", err)
	}
	return nil
}

// ActivateFormat implements move.Node.
func (n *node) ActivateFormat(version format.Version) error {
	return n.formatGate.activateFormat(version)
}

// RecordReceipt implements move.Node.
func (n *node) RecordReceipt() error {
	recorder := n.recorder.Load()
	return n.saveMachineRecord(recorder, "its data directory", recorder.RecordReceipt)
}

// saveMachineRecord calls save, which records subject in the cluster directory. The replica must not continue after an error,
// because later starts would trust the outdated records. A read-only cluster directory without records is no error.
func (n *node) saveMachineRecord(recorder *datadir.Recorder, subject string, save func() error) error {
	switch err := n.fs.RetryOperation(save); {
	case err == nil:
	case datadir.IsReadOnlyError(err) && !recorder.HasJoined():
		n.Logger.Warn("the cluster directory is read-only, so later starts lack a record", "record", subject, "error", err)
	default:
		return fmt.Errorf("node %v cannot continue without recording %s in %s: %w", n.Self, subject, n.Cluster.GetDirectory(), err)
	}
	return nil
}
