package cluster

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// clusterFileWriteLock is the name of the lock that is held from a read of the cluster file until its replacement.
const clusterFileWriteLock = "cluster-file-write"

func (s *Supervisor) lockClusterFile(ctx context.Context) (unlock func(), _ error) {
	return s.acquireLock(ctx, clusterFileWriteLock)
}

func (s *Supervisor) newFileStore(config *clusterfile.Config, settings catalog.Settings) *catalog.FileStore {
	store := catalog.NewFileStore(config, settings)
	store.LockFile = s.lockClusterFile
	return store
}

// updateClusterFile applies change to the current content of the cluster file, and saves and returns the result.
//
// The operator may have edited the file since the command read it, and will copy the result to other hosts. So
// change gets those edits, the moves that s knows of, and the settings of the moved instances that the file lacks.
func (s *Supervisor) updateClusterFile(ctx context.Context, change func(*clusterfile.Config) (*clusterfile.Config, error)) (*clusterfile.Config, error) {
	known := s.GetConfig()
	settings := make([]clusterfile.InstanceSettings, len(known.Nodes))
	_ = forEachNode(known.GetAllNodes(), func(node wire.Address) error {
		if known.Nodes[node].Generation == 0 {
			return nil
		}
		// An instance that does not answer refuses to start with another data directory.
		if status, err := s.GetInstanceStatus(ctx, known.Nodes[node].GetEntry()); err == nil {
			settings[node] = status.Settings
		}
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	unlock, err := s.lockClusterFile(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	config, err := clusterfile.Load(known.Path)
	if err != nil {
		return nil, err
	}
	if config.ClusterID != known.ClusterID || config.InitialShardCount != known.InitialShardCount {
		return nil, fmt.Errorf("%s now has cluster_id %v and shard_count %d, expected %v and %d", known.Path, config.ClusterID, config.InitialShardCount, known.ClusterID, known.InitialShardCount)
	}
	if config, err = config.MergeEntries(known.NewPlacementTable().GetRevision().GetMovedEntries(nil)); err != nil {
		return nil, err
	}
	for node := range settings {
		if instance := config.FindNode(wire.Address(node)); instance == nil || instance.Location != known.Nodes[node].Location {
			settings[node] = clusterfile.InstanceSettings{}
		}
	}
	if config, err = config.MergeSettings(settings); err != nil {
		return nil, err
	}
	if config, err = change(config); err != nil {
		return nil, err
	}
	if err := config.Save(); err != nil {
		return nil, err
	}
	return config, nil
}
