package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// RestartOptions configure RestartRolling.
type RestartOptions struct {
	// BatchSize is the highest number of nodes that are down at once.
	BatchSize int
	// Timeout limits each wait for the replicas of a batch's shards.
	Timeout time.Duration
	// OnProgress is called after each batch.
	OnProgress func(restartedCount int)
}

// RestartRolling restarts nodes in the batches that the controller selects. It stops a node only while both
// of its peers serve, so every shard keeps a majority, and only after it has verified what the
// next start needs. Even if ctx ends, it leaves no node stopped.
func (s *Supervisor) RestartRolling(ctx context.Context, nodes []wire.Address, options RestartOptions) error {
	if options.BatchSize < 1 {
		return fmt.Errorf("batch size is %d, expected at least 1", options.BatchSize)
	}
	unlock, err := s.lockHosts(ctx, nodes)
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := s.CheckTopology(ctx); err != nil {
		return err
	}
	if len(s.FilterRunning(nodes, true)) == 0 {
		return fmt.Errorf("none of the %d nodes is running under 'puckett cluster up'; use that command to start them", len(nodes))
	}
	if err := s.checkCanRestart(ctx, nodes); err != nil {
		return fmt.Errorf("no node was stopped: %w", err)
	}
	local := &localAgent{supervisor: s, outdated: slices.Clone(nodes)}
	if err := local.runController(ctx, options); err != nil {
		return fmt.Errorf("rolling restart ended after %d of %d nodes: %w", len(nodes)-len(local.outdated), len(nodes), err)
	}
	return nil
}

func (s *Supervisor) checkCanRestart(ctx context.Context, nodes []wire.Address) error {
	if err := s.config.CheckFileMatches(); err != nil {
		return err
	}
	if err := s.checkRunningNodes(ctx, nodes); err != nil {
		return err
	}
	if err := s.checkCanStart(nodes); err != nil {
		return err
	}
	return s.checkRunningDirectories(ctx, nodes)
}

// localAgent implements controller.Agents for the processes of a supervisor.
type localAgent struct {
	supervisor *Supervisor

	mutex sync.Mutex
	// outdated are the nodes that have not restarted, and batch those that have in the current round. err is its first failure.
	outdated, batch []wire.Address
	err             error
}

// runController returns once no node is outdated, and the last batch serves.
func (a *localAgent) runController(ctx context.Context, options RestartOptions) error {
	s, nodeCount := a.supervisor, len(a.outdated)
	restarter := controller.New(s.newFileStore(s.GetConfig(), catalog.DefaultSettings), s.credentials, a)
	defer restarter.Close()
	restarter.Planner = controller.NewRestartPlanner(options.BatchSize)
	var waitReason error
	runBatch := func(ctx context.Context) error {
		round, err := restarter.RunRound(ctx)
		// A timeout within a round must not hide what the earlier rounds have waited for.
		if err != nil && ctx.Err() != nil && a.err == nil && waitReason != nil {
			return waitReason
		}
		if err = cmp.Or(a.err, err); err == nil && len(a.batch) == 0 {
			if err = s.findExitedChild(s.config.GetAllNodes()); err == nil {
				waitReason = errors.Join(append(listWaits(round.Progress), errors.New("no node can restart"))...)
				return waitReason
			}
		}
		return retry.MarkPermanent(err)
	}
	for ; len(a.outdated) > 0; a.batch, waitReason = nil, nil {
		err := runWithTimeout(ctx, options.Timeout, func(ctx context.Context) error {
			return retry.RunUntilSuccess(ctx, movePollInterval, func() error { return runBatch(ctx) })
		})
		if err == nil {
			err = runWithTimeout(ctx, options.Timeout, func(ctx context.Context) error { return s.WaitUntilServing(ctx, a.batch...) })
		}
		if err != nil {
			return err
		}
		options.OnProgress(nodeCount - len(a.outdated))
	}
	return nil
}

func runWithTimeout(ctx context.Context, timeout time.Duration, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return action(ctx)
}

// GetHostStatus fails for a host without an outdated node, so that the restart waits for no other node than the peers.
func (a *localAgent) GetHostStatus(_ context.Context, host *catalog.Host) (*controller.HostStatus, error) {
	var status controller.HostStatus
	for _, address := range a.outdated {
		if instance := &a.supervisor.config.Nodes[address]; instance.Host == host.Address {
			status.OutdatedInstances = append(status.OutdatedInstances, catalog.InstanceID{ReplicaID: catalog.ReplicaID{Group: catalog.DataGroup, Address: address}, Generation: instance.Generation})
		}
	}
	if len(status.OutdatedInstances) == 0 {
		return nil, fmt.Errorf("host %s has no node to restart", host.Address)
	}
	return &status, nil
}

// RestartNode checks the files again, because they may have changed during the earlier batches, and then the peers, because that takes time.
func (a *localAgent) RestartNode(ctx context.Context, _ *catalog.Host, id catalog.InstanceID) error {
	s := a.supervisor
	err := s.checkCanRestart(ctx, []wire.Address{id.Address})
	if err == nil {
		if err := forEachNode(id.Address.ListPeers(), func(peer wire.Address) error { return s.CheckServing(ctx, peer) }); err != nil {
			return err
		}
		err = s.Stop(id.Address)
	}
	if err == nil {
		err = s.Start(id.Address)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.err = cmp.Or(a.err, err); err == nil {
		a.batch, a.outdated = append(a.batch, id.Address), excludeNodes(a.outdated, []wire.Address{id.Address})
	}
	return err
}
