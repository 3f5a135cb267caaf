package cluster

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// RejoinResult describes an override that has taken effect.
type RejoinResult struct {
	// RecoveryEpoch is the shard's new one.
	RecoveryEpoch format.RecoveryEpoch
	// RecordError is why the cluster file lacks History, such as a read-only mount, or nil.
	RecordError error
}

// ForceRejoin makes node continue without the peer that it waits for, and records the shard's new recovery epoch in the cluster file if it can.
// It does not take clusterFileLock, whose holder may be waiting for this shard.
func (s *Supervisor) ForceRejoin(ctx context.Context, node wire.Address) (result RejoinResult, _ error) {
	s.RefreshPlacement(ctx)
	if _, err := s.CheckTopology(ctx); err != nil {
		return result, err
	}
	if err := s.CheckListening(ctx, node); err != nil {
		return result, err
	}
	if err := s.GetClient(node).ForceRejoin(ctx); err != nil {
		return result, err
	}
	status, err := s.GetStatus(ctx, node)
	if result.RecoveryEpoch = format.GetRecoveryEpoch(status.Term); err == nil && result.RecoveryEpoch == 0 {
		err = fmt.Errorf("its status has no term (%s)", status.Reason)
	}
	if err != nil {
		return result, fmt.Errorf("node %v continues, but %s lacks the history of shard %d, which is in the node's log: %w", node, s.GetConfig().Path, node.GetShard(), err)
	}
	_, result.RecordError = s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		return current.RaiseRecoveryEpoch(node.GetShard(), result.RecoveryEpoch)
	})
	return result, nil
}
