package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// deleteFormerInstances deletes the directories that the document lists for deletion on this host, and those of earlier catalogs.
func (a *agent) deleteFormerInstances(ctx context.Context) {
	current := a.getLatestView()
	if current == nil {
		return
	}
	var deleted []catalog.InstanceID
	err := a.deleteEarlierCatalogs(ctx, current)
	for _, id := range current.ListReplicas() {
		for _, former := range current.GetReplica(id).FormerInstances {
			if former.HostID != a.hostID {
				continue
			}
			// A second check could not distinguish the deleted directory from one on a disk that is not mounted.
			instanceID, previous := catalog.InstanceID{ReplicaID: id, Generation: former.Generation}, a.deletedInstances.Load()
			isDeleted := previous != nil && slices.Contains(*previous, instanceID)
			if !isDeleted {
				var deletionErr error
				isDeleted, deletionErr = a.deleteInstance(ctx, current, id, former)
				err = errors.Join(err, deletionErr)
			}
			if isDeleted {
				deleted = append(deleted, instanceID)
			}
		}
	}
	removed, removalErr := cluster.DeleteRemovedNodes(ctx, current.configs[catalog.DataGroup], &a.credentials.Credentials, func(host string) bool { return host == a.address })
	for _, instance := range removed {
		deleted = append(deleted, catalog.InstanceID{ReplicaID: catalog.ReplicaID{Group: catalog.DataGroup, Address: instance.Address}, Generation: instance.Generation})
	}
	a.deletedInstances.Store(&deleted)
	a.problems.recordResult("delete a former data directory", errors.Join(err, removalErr))
}

// deleteInstance deletes a directory only after its process has stopped, and three other directories of its shard have
// then reported that they have all their data. It does not rely on the controller for that.
func (a *agent) deleteInstance(ctx context.Context, current *view, id catalog.ReplicaID, former catalog.Instance) (isDeleted bool, _ error) {
	if slices.Contains(current.listRunningInstances(), current.newLocalInstance(catalog.InstanceID{ReplicaID: id, Generation: former.Generation})) {
		return false, nil
	}
	instance := clusterfile.RemovedNode{Address: id.Address, Generation: former.Generation, Host: a.address, DataPath: current.GetDataPath(id, former)}
	return cluster.DeleteInstance(current.configs[id.Group], &instance, func() bool {
		for _, member := range id.ListShardReplicas() {
			status, err := current.getNodeStatus(ctx, member)
			if hasData := err == nil && status.HasRejoined; !hasData && !mutation.IsActive("agent-deletes-before-rejoin") {
				return false
			}
		}
		a.Logger.Info("deleting the data of a former node", "node", id.String(), "generation", former.Generation, "directory", instance.DataPath)
		return true
	})
}

// deleteNodeKey takes the full access from a host that has been removed. Credentials outside the directory may serve other programs.
func (a *agent) deleteNodeKey() error {
	config, err := clusterfile.Load(string(a.directory))
	if err != nil {
		return err
	}
	if path, err := filepath.Rel(string(a.directory), config.CredentialsDirectory); err == nil && filepath.IsLocal(path) {
		return config.DeleteSecrets()
	}
	return nil
}

// deleteEarlierCatalogs stops each catalog that a recovery has replaced, and deletes it once its successor has committed a document.
func (a *agent) deleteEarlierCatalogs(ctx context.Context, current *view) (err error) {
	for _, config := range a.listEarlierCatalogs() {
		path := config.GetDirectory()
		_, stopErr := cluster.StopAllInstances(path)
		for _, instance := range config.Nodes {
			stopErr = errors.Join(stopErr, cluster.RemoveInstanceFiles(config, instance.Address, instance.Generation))
		}
		if err = errors.Join(err, stopErr); stopErr == nil && config.ClusterID != current.Catalog.ClusterID && current.hasCommittedDocument(ctx) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (v *view) hasCommittedDocument(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := v.store.Load(ctx)
	return err == nil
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
