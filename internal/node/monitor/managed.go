package monitor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// CheckDirectoryIsCurrent fails if a node answers that agents run the cluster, and the cluster directory is a copy from before
// the adoption. A command that trusted it would bypass the catalog. Nodes answer even while their agents are down.
func (m *Monitor) CheckDirectoryIsCurrent(ctx context.Context) error {
	_, err := m.queryUnmanagedTopology(ctx)
	return err
}

// queryUnmanagedTopology is CheckDirectoryIsCurrent. It returns no topology after an error, or if the directory has a catalog.
func (m *Monitor) queryUnmanagedTopology(ctx context.Context) (*Topology, error) {
	directory := m.GetConfig().GetDirectory()
	if _, err := os.Stat(filepath.Join(directory, clusterfile.CatalogFileName)); err == nil {
		return nil, nil
	}
	topology := m.QueryTopology(ctx)
	if topology.hasManagedNode() {
		return nil, fmt.Errorf("agents run this cluster, but %s has no %s; run 'puckett cluster adopt' on that directory, and repeat the command", directory, clusterfile.CatalogFileName)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return topology, nil
}

func (t *Topology) hasManagedNode() bool {
	return slices.ContainsFunc(t.statuses, func(status *admin.Status) bool { return status != nil && status.IsManaged })
}
