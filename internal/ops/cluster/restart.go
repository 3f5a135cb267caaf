package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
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

// RestartRolling restarts nodes in batches, each within one zone. It stops a node only while both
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
	if err := s.CheckDirectoryIsCurrent(ctx); err != nil {
		return err
	}
	if len(s.FilterRunning(nodes, true)) == 0 {
		return fmt.Errorf("none of the %d nodes is running under 'puckett cluster up'; use that command to start them", len(nodes))
	}
	if err := s.checkCanRestart(ctx, nodes); err != nil {
		return fmt.Errorf("no node was stopped: %w", err)
	}
	restartedCount := 0
	for zone := range keyspace.ReplicaCount {
		zoneNodes := slices.DeleteFunc(slices.Clone(nodes), func(node wire.Address) bool { return node.GetReplica() != zone })
		for batch := range slices.Chunk(zoneNodes, options.BatchSize) {
			if err := s.restartBatch(ctx, batch, options.Timeout); err != nil {
				return fmt.Errorf("rolling restart ended after %d of %d nodes: %w", restartedCount, len(nodes), err)
			}
			restartedCount += len(batch)
			options.OnProgress(restartedCount)
		}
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

func (s *Supervisor) restartBatch(ctx context.Context, batch []wire.Address, timeout time.Duration) error {
	if err := s.waitUntilBatchCanStop(ctx, batch, timeout); err != nil {
		return err
	}
	if err := s.Stop(batch...); err != nil {
		return err
	}
	if err := s.Start(batch...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.WaitUntilServing(ctx, batch...)
}

func (s *Supervisor) waitUntilBatchCanStop(ctx context.Context, batch []wire.Address, timeout time.Duration) error {
	var peers []wire.Address
	for _, node := range batch {
		peers = append(peers, node.ListPeers()...)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var restartErr error
	err := s.waitUntilServingTogether(waitContext, peers, func() error {
		// The files may have changed during the earlier batches.
		restartErr = s.checkCanRestart(ctx, batch)
		return restartErr
	})
	if err != nil && restartErr == nil {
		return fmt.Errorf("a peer of the next batch does not serve: %w", err)
	}
	return err
}
