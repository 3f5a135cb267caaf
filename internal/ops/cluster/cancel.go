package cluster

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// CancelMoves ends every move whose source is not sealed, whichever copy of the cluster file planned
// it, and saves the file without the plan. Replicas that have moved stay where they are. It returns
// the number of cancelled moves, and the hosts on which a process could not be told.
//
// It keeps the plan if a source refuses, or if no node answers. If neither end of a move confirms, it fails
// after it has saved the file, because ReplaceHost needs one without a plan if those machines are gone.
func (s *Supervisor) CancelMoves(ctx context.Context) (cancelledCount int, unreachedHosts []string, err error) {
	unlock, err := s.lockForResize()
	if err != nil {
		return 0, nil, err
	}
	defer unlock()
	s.RefreshPlacement(ctx)
	if _, err := s.CheckTopology(ctx); err != nil {
		return 0, nil, err
	}
	config := s.GetConfig()
	result, err := controller.CancelMoves(ctx, catalog.NewDocument(config), s.credentials)
	if err != nil {
		return 0, nil, fmt.Errorf("%s is unchanged, and its moves may continue: %w", config.Path, err)
	}
	_, err = s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		merged, err := current.MergeEntries(result.Sealed)
		if err != nil {
			return nil, err
		}
		return merged.ClearResize()
	})
	if err == nil && len(result.UnconfirmedNodes) > 0 {
		err = fmt.Errorf("%s no longer has the plan, but neither end has confirmed that the moves of nodes %v are cancelled; "+
			"repeat the command once the hosts %v answer, or replace those that are gone", config.Path, result.UnconfirmedNodes, result.UnreachedHosts)
	}
	return result.CancelledCount, result.UnreachedHosts, err
}
