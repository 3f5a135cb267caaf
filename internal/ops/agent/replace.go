package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// ReplaceHost is cluster.Supervisor.ReplaceHost with a new host that has joined. It is for shards whose retirement cannot complete.
func (c *Cluster) ReplaceHost(ctx context.Context, replacement cluster.Replacement) error {
	_, err := c.Update(ctx, func(document *catalog.Document) error {
		if document.HasInterimCatalog() {
			return fmt.Errorf("%w; run 'cluster recover-catalog' first", catalog.ErrInterimCatalog)
		}
		snapshot, err := cluster.InspectReplacement(ctx, document, c.client.credentials, replacement)
		if err != nil {
			return err
		}
		return controller.PlanHostReplacement(document, snapshot, replacement, time.Now())
	})
	return err
}
