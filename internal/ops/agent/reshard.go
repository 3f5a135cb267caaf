package agent

import (
	"context"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// SetShardingGoal has the controller pursue goal. It is idempotent.
func (c *Cluster) SetShardingGoal(ctx context.Context, goal *clusterfile.ShardingGoal) (*catalog.Document, error) {
	return c.Update(ctx, func(document *catalog.Document) error {
		return controller.SetShardingGoal(ctx, document, c.client.credentials, goal)
	})
}
