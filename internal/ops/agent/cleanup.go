package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// rowDirectoryNames are the subdirectories of a data directory that have rows.
var rowDirectoryNames = []string{node.LogDirectoryName, node.StoreDirectoryName, node.CorruptDirectoryName}

// deleteFormerInstances deletes the directories that the document lists for deletion on this host, and those of earlier catalogs.
func (a *agent) deleteFormerInstances(ctx context.Context) {
	current := a.current.Load()
	if current == nil {
		return
	}
	var deleted []catalog.InstanceID
	err := a.deleteEarlierCatalogs()
	for _, id := range current.ListReplicas() {
		for _, former := range current.GetReplica(id).FormerInstances {
			if former.HostID != a.hostID {
				continue
			}
			isDeleted, deletionErr := a.deleteInstance(ctx, current, id, former)
			if err = errors.Join(err, deletionErr); isDeleted {
				deleted = append(deleted, catalog.InstanceID{ReplicaID: id, Generation: former.Generation})
			}
		}
	}
	a.deletedInstances.Store(&deleted)
	a.problems.recordResult("delete a former data directory", err)
}

// deleteInstance deletes a directory only after its process has stopped, and three other directories of its shard have
// then reported that they have all their data. It does not rely on the controller for that.
func (a *agent) deleteInstance(ctx context.Context, current *view, id catalog.ReplicaID, former catalog.Instance) (isDeleted bool, _ error) {
	config := current.configs[id.Group]
	path := config.ResolvePath(current.GetDataPath(id, former))
	if slices.Contains(current.listRunningInstances(), current.newLocalInstance(catalog.InstanceID{ReplicaID: id, Generation: former.Generation})) {
		return false, nil
	}
	if instance := &config.Nodes[id.Address]; instance.Host == a.address && instance.DataDirectory == path {
		return false, fmt.Errorf("%s is also the directory of the current node %v", path, id)
	}
	if err := node.CheckFormerDirectory(config, id.Address, former.Generation, current.GetDataPath(id, former)); err != nil {
		return false, err
	}
	// A node that another program has started has no PID file, but holds this lock.
	unlock, err := fileutil.LockFile(path, os.O_RDONLY, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, fs.ErrNotExist) {
		return true, cluster.RemoveInstanceFiles(config, id.Address, former.Generation)
	} else if err != nil {
		return false, err
	}
	defer unlock()
	for _, member := range id.ListShardReplicas() {
		status, err := current.getNodeStatus(ctx, member)
		if hasData := err == nil && status.HasRejoined; !hasData && !mutation.IsActive("agent-deletes-before-rejoin") {
			return false, nil
		}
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
	a.Logger.Info("deleted the data of a former node", "node", id.String(), "generation", former.Generation, "directory", path)
	return true, cluster.RemoveInstanceFiles(config, id.Address, former.Generation)
}

// deleteNodeKey takes the full access from a host that has been removed. Credentials outside the directory may serve other programs.
func (a *agent) deleteNodeKey() error {
	config, err := clusterfile.Load(string(a.directory))
	if err != nil {
		return err
	}
	if path, err := filepath.Rel(string(a.directory), config.CredentialsDirectory); err == nil && filepath.IsLocal(path) {
		return config.DeleteNodeKey()
	}
	return nil
}

// deleteEarlierCatalogs stops and deletes each catalog that a recovery has replaced.
func (a *agent) deleteEarlierCatalogs() (err error) {
	for _, config := range a.listEarlierCatalogs() {
		path := config.GetDirectory()
		_, stopErr := cluster.StopAllInstances(path)
		for _, instance := range config.Nodes {
			stopErr = errors.Join(stopErr, cluster.RemoveInstanceFiles(config, instance.Address, instance.Generation))
		}
		if err = errors.Join(err, stopErr); stopErr == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// deleteUnusedCatalogs deletes the catalogs that failed or concurrent commands have prepared for the epoch of document, or
// an earlier one. They have no cluster file, so no node has run on them. The caller holds applyMutex.
func (a *agent) deleteUnusedCatalogs(document *catalog.Document) (err error) {
	for _, path := range a.directory.listCatalogDirectories() {
		var id clusterfile.ID
		if id.UnmarshalText([]byte(filepath.Base(path))) == nil && id != document.Catalog.ClusterID && !directory(path).hasFile(clusterfile.FileName) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// listEarlierCatalogs omits a catalog without a cluster file, which a recovery has only prepared. It compares with the
// cache, because that is written before the cluster file of a new catalog.
func (a *agent) listEarlierCatalogs() (configs []*clusterfile.Config) {
	paths := a.directory.listCatalogDirectories()
	if len(paths) < 2 {
		return nil
	}
	for _, path := range paths {
		if config, err := clusterfile.Load(path); err == nil {
			configs = append(configs, config)
		}
	}
	cached, err := a.directory.loadDocument()
	return slices.DeleteFunc(configs, func(config *clusterfile.Config) bool {
		return err != nil || config.ClusterID == cached.Catalog.ClusterID
	})
}
