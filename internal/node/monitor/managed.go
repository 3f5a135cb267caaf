package monitor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// CheckDirectoryIsCurrent fails if a node answers that agents run the cluster, and the cluster directory is a copy from before
// the adoption. A command that trusted it would bypass the catalog. Nodes answer even while their agents are down.
func (m *Monitor) CheckDirectoryIsCurrent(ctx context.Context) error {
	config := m.GetConfig()
	if _, err := os.Stat(filepath.Join(config.GetDirectory(), clusterfile.CatalogFileName)); err == nil {
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, node := range config.Nodes {
		group.Go(func() error {
			queryContext, cancel := context.WithTimeout(groupContext, statusTimeout)
			defer cancel()
			// Any node of the cluster counts, because config may have outdated generations.
			if status, err := m.newClient(node.HTTPAddress).GetStatus(queryContext); err == nil && status.IsManaged && status.ClusterID == config.ClusterID.String() {
				return fmt.Errorf("agents run this cluster, but %s has no %s; run 'puckett cluster adopt' on that directory, and repeat the command", config.GetDirectory(), clusterfile.CatalogFileName)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
