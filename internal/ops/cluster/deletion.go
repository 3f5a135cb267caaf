package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// rowDirectoryNames are the subdirectories of a data directory that have rows.
var rowDirectoryNames = []string{node.LogDirectoryName, node.StoreDirectoryName, node.CorruptDirectoryName}

// DeleteInstance deletes the files of a stopped instance that config no longer runs. It calls mayDeleteRows while no process can start on them.
func DeleteInstance(config *clusterfile.Config, former *clusterfile.RemovedNode, mayDeleteRows func() bool) (isDeleted bool, _ error) {
	path := config.ResolvePath(former.DataPath)
	if index := slices.IndexFunc(config.Nodes, func(other clusterfile.Node) bool { return other.Host == former.Host && other.DataDirectory == path }); index >= 0 {
		return false, fmt.Errorf("%s is also the directory of the current node %v", path, config.Nodes[index].Address)
	}
	if err := node.CheckFormerDirectory(config, former.Address, former.Generation, former.DataPath); err != nil {
		return false, err
	}
	// A node that another program has started has no PID file, but holds this lock.
	unlock, err := fileutil.LockFile(path, os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, fs.ErrNotExist) {
		return true, RemoveInstanceFiles(config, former.Address, former.Generation)
	} else if err != nil {
		return false, err
	}
	defer unlock()
	if !mayDeleteRows() {
		return false, nil
	}
	// The path can be a symbolic link or a mount point, and one that the operator has chosen can have other content.
	for _, name := range rowDirectoryNames {
		if err := os.RemoveAll(filepath.Join(path, name)); err != nil {
			return false, err
		}
	}
	if filepath.Dir(path) == config.ResolvePath(config.GetDataPath()) {
		_ = os.RemoveAll(path) // What remains has no rows.
	}
	return true, RemoveInstanceFiles(config, former.Address, former.Generation)
}

// DeleteRemovedNodes stops and deletes the nodes of deleted groups on the hosts that isLocal accepts. It returns those that are gone.
// config only names candidates, because another copy of the file may have admitted them. So each needs monitor.Topology.ConfirmRemoval.
func DeleteRemovedNodes(ctx context.Context, config *clusterfile.Config, credentials *pki.Credentials, isLocal func(host string) bool) (deleted []clusterfile.RemovedNode, _ error) {
	local := slices.DeleteFunc(slices.Clone(config.GetSharding().GetRemovedNodes()), func(removed clusterfile.RemovedNode) bool { return !isLocal(removed.Host) })
	if len(local) == 0 {
		return nil, nil
	}
	// 'cluster up' can run during 'cluster reshard'.
	runDirectory := filepath.Join(config.GetDirectory(), RunDirectoryName)
	if err := os.MkdirAll(runDirectory, DirectoryMode); err != nil {
		return nil, err
	}
	unlock, err := fileutil.LockFile(filepath.Join(runDirectory, "removed-nodes.lock"), os.O_RDWR|os.O_CREATE, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer unlock()
	observer := monitor.New(config, credentials)
	defer observer.CloseConnections()
	queryTopology := func() *monitor.Topology {
		observer.RefreshPlacement(ctx)
		return observer.QueryTopology(ctx)
	}
	// The second poll follows all stops. Without it, a group that is admitted meanwhile could lose rows.
	getTopologyBeforeStops, getTopologyAfterStops := sync.OnceValue(queryTopology), sync.OnceValue(queryTopology)
	// Concurrent exits and deletions would slow the remaining nodes for seconds.
	nodeErrors := make([]error, len(local))
	for index, removed := range local {
		nodeErrors[index] = stopRemovedNode(config, &removed, getTopologyBeforeStops)
	}
	var firstRefusal error
	for index, removed := range local {
		err := nodeErrors[index]
		if err == nil {
			var refusal error
			_, err = DeleteInstance(config, &removed, func() bool {
				refusal = getTopologyAfterStops().ConfirmRemoval(removed.Address, removed.Generation)
				return refusal == nil
			})
			err = cmp.Or(err, refusal)
		}
		switch nodeErrors[index] = nil; {
		case err == nil:
			deleted = append(deleted, removed)
		case errors.Is(err, monitor.ErrRemovalUnconfirmed) || errors.Is(err, clusterfile.ErrOutdated):
			firstRefusal = cmp.Or(firstRefusal, fmt.Errorf("node %s is listed as removed, but keeps its files: %w", removed.GetName(), err))
		default:
			nodeErrors[index] = fmt.Errorf("delete node %s of a removed shard: %w", removed.GetName(), err)
		}
	}
	return deleted, cmp.Or(errors.Join(nodeErrors...), firstRefusal)
}

// DeleteHostNodes is DeleteRemovedNodes for hosts.
func (s *Supervisor) DeleteHostNodes(ctx context.Context, hosts []string) error {
	_, err := DeleteRemovedNodes(ctx, s.GetConfig(), s.credentials, func(host string) bool { return slices.Contains(hosts, host) })
	return err
}

// DeleteLoopbackNodes is DeleteRemovedNodes for the loopback addresses of config. It waits until the logs confirm the removals.
func (s *Supervisor) DeleteLoopbackNodes(ctx context.Context, config *clusterfile.Config) error {
	return retry.RunUntilSuccess(ctx, movePollInterval, func() error {
		_, err := DeleteRemovedNodes(ctx, config, s.credentials, clusterfile.IsLoopback)
		if errors.Is(err, monitor.ErrRemovalUnconfirmed) {
			return err
		}
		return retry.MarkPermanent(err)
	})
}

// stopRemovedNode also stops an earlier generation, which runs on the same directory until its agent learns of a cancelled retirement.
func stopRemovedNode(config *clusterfile.Config, removed *clusterfile.RemovedNode, getTopology func() *monitor.Topology) (err error) {
	for _, name := range ListRunningInstances(config.GetDirectory()) {
		if address, generation, parseErr := clusterfile.ParseInstanceName(name); parseErr == nil && address == removed.Address && generation <= removed.Generation {
			if err := getTopology().ConfirmRemoval(removed.Address, removed.Generation); err != nil {
				return err
			}
			err = errors.Join(err, StopInstance(config.GetDirectory(), name))
		}
	}
	return err
}
