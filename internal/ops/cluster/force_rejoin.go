package cluster

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// ForceRejoin makes node continue without the peer that it waits for, and records the shard's new history in the cluster file.
func (s *Supervisor) ForceRejoin(ctx context.Context, node wire.Address) error {
	lockFile, err := s.acquireLock(ctx, clusterFileLock)
	if err != nil {
		return err
	}
	defer func() { _ = unlockFile(lockFile) }() // The lock also ends with the process.
	s.RefreshPlacement(ctx)
	if err := s.CheckListening(ctx, node); err != nil {
		return err
	}
	if err := s.GetClient(node).ForceRejoin(ctx); err != nil {
		return err
	}
	status, err := s.GetStatus(ctx, node)
	history := format.GetHistory(status.Term)
	if err == nil && history == 0 {
		err = fmt.Errorf("its status has no term (%s)", status.Reason)
	}
	if err == nil {
		_, err = s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
			return current.RaiseHistory(node.GetShard(), history)
		})
	}
	if err != nil {
		return fmt.Errorf("node %v continues, but %s lacks the history of shard %d, which is in the node's log: %w", node, s.GetConfig().Path, node.GetShard(), err)
	}
	return nil
}
