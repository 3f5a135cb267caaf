package cluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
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
	if err := s.CheckDirectoryIsCurrent(ctx); err != nil {
		return 0, nil, err
	}
	config := s.GetConfig()
	results := make([]cancellation, len(config.Nodes))
	err = forEachNode(config.GetAllNodes(), func(node wire.Address) (err error) {
		results[node], err = s.cancelMove(ctx, config, node)
		return err
	})
	if err == nil && !slices.ContainsFunc(results, func(result cancellation) bool { return result.sourceErr == nil }) {
		err = fmt.Errorf("no node answers: %w", results[0].sourceErr)
	}
	if err = errors.Join(ctx.Err(), err); err != nil {
		return 0, nil, fmt.Errorf("%s is unchanged, and its moves may continue: %w", config.Path, err)
	}
	var sealed []placement.Entry
	var unconfirmedNodes []wire.Address
	for node, result := range results {
		sealed, unreachedHosts = append(sealed, result.sealed...), append(unreachedHosts, result.unreachedHosts...)
		if result.isCancelled {
			cancelledCount++
		} else if result.isUnconfirmed {
			unconfirmedNodes = append(unconfirmedNodes, wire.Address(node))
		}
	}
	_, err = s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		merged, err := current.MergeEntries(sealed)
		if err != nil {
			return nil, err
		}
		return merged.ClearResize()
	})
	slices.Sort(unreachedHosts)
	if unreachedHosts = slices.Compact(unreachedHosts); err == nil && len(unconfirmedNodes) > 0 {
		err = fmt.Errorf("%s no longer has the plan, but neither end has confirmed that the moves of nodes %v are cancelled; "+
			"repeat the command once the hosts %v answer, or replace those that are gone", config.Path, unconfirmedNodes, unreachedHosts)
	}
	return cancelledCount, unreachedHosts, err
}

// cancellation is the result of cancelMove.
type cancellation struct {
	// isCancelled is true if one end has confirmed that the move cannot continue, and isUnconfirmed if neither has.
	isCancelled, isUnconfirmed bool
	// sourceErr is the error of an instance that did not answer.
	sourceErr error
	// sealed has the destination if the source has given the replica up.
	sealed         []placement.Entry
	unreachedHosts []string
}

// isRefusal reports whether err means that a node runs, but does not work with the credentials or the binary of this command.
func isRefusal(err error) bool {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || errors.Is(err, admin.ErrDenied) || errors.Is(err, monitor.ErrIncompatible)
}

// cancelMove asks the source first, because it decides between the seal and the cancellation.
func (s *Supervisor) cancelMove(ctx context.Context, config *clusterfile.Config, node wire.Address) (result cancellation, _ error) {
	cancelInstance := func(ctx context.Context, instance admin.Client) error { return instance.CancelMove(ctx) }
	source, destination := &config.Nodes[node], config.FindIncoming(node)
	status, err := s.GetInstanceStatus(ctx, source.GetEntry())
	switch {
	case isRefusal(err):
		return result, err
	case err != nil:
		// It may be reserved by a plan that this copy of the file lacks.
		result.sourceErr, result.unreachedHosts = err, []string{source.Host}
	case status.Move.Phase.IsSource():
		destination = &clusterfile.Node{Address: node, Location: status.Move.Destination}
		if err := s.callInstance(ctx, source, cancelInstance); err != nil {
			if status, _ = s.GetInstanceStatus(ctx, source.GetEntry()); status.Move.Phase == "" || status.Move.Phase == admin.MoveReserved {
				return result, err
			}
			return cancellation{sealed: []placement.Entry{destination.GetEntry()}}, nil
		}
	}
	if destination == nil {
		return result, nil
	}
	if result.sourceErr != nil {
		if status, err := s.GetInstanceStatus(ctx, destination.GetEntry()); err == nil && (status.Move.Phase == "" || status.Move.IsSealConfirmed) {
			result.sealed = []placement.Entry{destination.GetEntry()}
			return result, nil
		}
	}
	err = s.callInstance(ctx, destination, cancelInstance)
	if errors.Is(err, admin.ErrDenied) {
		return result, err
	}
	if err != nil && (result.sourceErr != nil || !errors.Is(err, syscall.ECONNREFUSED)) {
		result.unreachedHosts = append(result.unreachedHosts, destination.Host)
	}
	// A destination that does not run continues the move at its next start if the source is sealed, which only the source can rule out.
	result.isCancelled = result.sourceErr == nil || err == nil
	result.isUnconfirmed = !result.isCancelled
	return result, nil
}
