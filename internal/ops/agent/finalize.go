package agent

import (
	"context"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// FinalizeFormat is cluster.FinalizeFormat for the nodes of the data and of the catalog.
func (c *Cluster) FinalizeFormat(ctx context.Context, version format.Version) error {
	document, err := c.Load(ctx)
	if err != nil {
		return err
	}
	var groups []*monitor.Monitor
	for _, group := range document.ListGroups() {
		nodes, err := c.newMonitor(document, group)
		if err != nil {
			return err
		}
		defer nodes.CloseConnections()
		groups = append(groups, nodes)
	}
	return cluster.FinalizeFormat(ctx, version, groups...)
}
