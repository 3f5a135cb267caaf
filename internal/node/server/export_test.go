package server

import (
	"context"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// RefuseCommits runs a service without free memory, which refuses one Commit and the encoded batch.
func RefuseCommits(ctx context.Context, clusterMonitor *monitor.Monitor, batch []byte) (closeService func(), batchErr error) {
	service := &storeService{monitor: clusterMonitor, credentials: &pki.Credentials{}, metrics: newCallMetrics()}
	service.refuseCommit(ctx, session.ErrOverloaded)
	refuseBytes := func(int64) error { return session.ErrOverloaded }
	return service.closeClient, newBatchRunner(service, commitKind, "CommitBatch").startRequests(ctx, batch, time.Second, refuseBytes)
}
