package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// RetirePeer implements admin.Node.
func (n *node) RetirePeer(ctx context.Context, retirement admin.Retirement) (replica.RetirementReport, error) {
	clusterID, generation := n.Cluster.ClusterID.String(), n.getInstance().Generation
	if retirement.ClusterID != clusterID || retirement.Receiver != n.Self || retirement.ReceiverGeneration != generation {
		return replica.RetirementReport{}, fmt.Errorf("the request is for generation %d of node %v in cluster %q, but this is generation %d of node %v in cluster %q",
			retirement.ReceiverGeneration, retirement.Receiver, retirement.ClusterID, generation, n.Self, clusterID)
	}
	type result struct {
		report replica.RetirementReport
		err    error
	}
	retired, err := callOnLoop(ctx, n, func(loop *eventLoop) (retired result) {
		retired.report, retired.err = loop.Replica.RetirePeer(retirement.Peer, retirement.MinGeneration)
		return retired
	})
	return retired.report, errors.Join(err, retired.err)
}
