package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// initializeNewGroupDirectory atomically creates the absent data directory of a node that a growth has added. If the
// instance has run before, its machine record makes the result a lost disk, as it does for a directory of 'cluster init'.
func initializeNewGroupDirectory(cluster *clusterfile.Config, self wire.Address) error {
	directory, groups := cluster.Nodes[self].DataDirectory, cluster.FindNewGroups(&cluster.Nodes[self])
	if _, err := os.Lstat(directory); groups == nil || !errors.Is(err, fs.ErrNotExist) {
		return checkNewGroupLog(cluster, self)
	}
	// The directory may be absent because its disk is.
	machine := newMachine(cluster)
	if _, err := inspectDirectory(machine, &machine.Instances[self], datadir.RoleReplica); err != nil {
		return err
	}
	staging := *cluster
	staging.Nodes = slices.Clone(cluster.Nodes)
	staging.Nodes[self].DataDirectory += ".new"
	version, err := txn.DecodeFormatVersion([]byte(groups.Metadata))
	if err == nil {
		err = os.RemoveAll(staging.Nodes[self].DataDirectory)
	}
	if err == nil {
		err = writeFirstCheckpoint(&staging, self, rowstore.Checkpoint{Index: 1, Term: groups.Term, Metadata: []byte(groups.Metadata)})
	}
	if err == nil {
		err = newMachine(&staging).InitializeDirectory(self, version)
	}
	if err == nil {
		err = errors.Join(os.Rename(staging.Nodes[self].DataDirectory, directory), fileutil.SyncDirectory(filepath.Dir(directory)))
	}
	if err != nil {
		return fmt.Errorf("create %s for a new shard: %w", directory, err)
	}
	return nil
}

// checkNewGroupLog fails if the node of an added group has the log of a removed group with the same shard ID. All terms of that
// group are below the first term of the added one.
func checkNewGroupLog(cluster *clusterfile.Config, self wire.Address) error {
	instance := &cluster.Nodes[self]
	groups := cluster.FindNewGroups(instance)
	if groups == nil {
		return nil
	}
	if term := datadir.FindLastWrite(self, instance.DataDirectory).Term; term > 0 && term < groups.Term {
		return fmt.Errorf("%s has the log of a removed shard, with term %d, expected at least %d; move it away", instance.DataDirectory, term, groups.Term)
	}
	return nil
}

func writeFirstCheckpoint(cluster *clusterfile.Config, self wire.Address, checkpoint rowstore.Checkpoint) error {
	store, err := createStore(cluster, self)
	if err != nil {
		return err
	}
	return errors.Join(store.Finish(context.Background(), checkpoint), store.Close())
}
