package api

import (
	"context"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// RefuseCommits runs a service without free memory, which refuses one Commit and the encoded batch.
func RefuseCommits(ctx context.Context, clusterMonitor *monitor.Monitor, batch []byte) (closeService func(), batchErr error) {
	service := NewService(Config{Monitor: clusterMonitor, Credentials: &pki.Credentials{}})
	service.refuseCommit(ctx, session.ErrOverloaded)
	refuseBytes := func(int64) error { return session.ErrOverloaded }
	return service.Close, newBatchRunner(service, commitKind, "CommitBatch").startRequests(ctx, batch, time.Second, refuseBytes)
}
