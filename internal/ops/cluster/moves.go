package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	movePollInterval = 200 * time.Millisecond
	// waitReportInterval is how long a move waits between two reports of what it waits for.
	waitReportInterval = 15 * time.Second
	// sourceExitTimeout is how long a complete move waits for its source to delete its files and exit.
	sourceExitTimeout = 5 * time.Second
)

// moveEvent is sent by the goroutine of one move.
type moveEvent struct {
	destination *clusterfile.Node
	// hasTakenOver reports that the move no longer copies, and isDone that it has ended, with err.
	// With neither, err is what it waits for.
	hasTakenOver, isDone bool
	err                  error
}

// moveScheduler starts each move once its shard has no other, and both of its hosts have a free slot.
type moveScheduler struct {
	planned *clusterfile.Config
	options *ResizeOptions
	pending []*clusterfile.Node
	// activeShards has the moves until their shards are ready again, and copyCounts those of each host until the takeover.
	activeShards map[keyspace.ShardID]bool
	copyCounts   map[string]int
}

func (m *moveScheduler) getHosts(destination *clusterfile.Node) [2]string {
	return [2]string{m.planned.Nodes[destination.Address].Host, destination.Host}
}

// takeNextMove returns nil if no move can start now.
func (m *moveScheduler) takeNextMove() *clusterfile.Node {
	index := slices.IndexFunc(m.pending, func(destination *clusterfile.Node) bool {
		hosts := m.getHosts(destination)
		return !m.activeShards[destination.Address.GetShard()] && max(m.copyCounts[hosts[0]], m.copyCounts[hosts[1]]) < m.options.MovesPerHost
	})
	if index < 0 {
		return nil
	}
	destination := m.pending[index]
	m.pending = slices.Delete(m.pending, index, index+1)
	m.activeShards[destination.Address.GetShard()] = true
	m.changeCopyCounts(destination, 1)
	return destination
}

func (m *moveScheduler) changeCopyCounts(destination *clusterfile.Node, change int) {
	for _, host := range m.getHosts(destination) {
		m.copyCounts[host] += change
	}
}

// runMoves performs the moves of planned. After a failure it starts no further move.
func (s *Supervisor) runMoves(ctx context.Context, planned *clusterfile.Config, options *ResizeOptions) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scheduler := moveScheduler{planned: planned, options: options, activeShards: map[keyspace.ShardID]bool{}, copyCounts: map[string]int{}}
	for index := range planned.Incoming {
		scheduler.pending = append(scheduler.pending, &planned.Incoming[index])
	}
	events := make(chan moveEvent)
	for movedCount := 0; movedCount < len(planned.Incoming); {
		for destination := scheduler.takeNextMove(); destination != nil; destination = scheduler.takeNextMove() {
			sendEvent := func(event moveEvent) {
				event.destination = destination
				select {
				case events <- event:
				case <-ctx.Done():
				}
			}
			go func() {
				sendEvent(moveEvent{isDone: true, err: s.runMove(ctx, planned, destination, options, sendEvent)})
			}()
		}
		var event moveEvent
		select {
		case event = <-events:
		case <-ctx.Done():
			return fmt.Errorf("stopped after %d of %d moves: %w", movedCount, len(planned.Incoming), context.Cause(ctx))
		}
		node, hosts := event.destination.Address, scheduler.getHosts(event.destination)
		switch {
		case event.hasTakenOver:
			scheduler.changeCopyCounts(event.destination, -1)
		case !event.isDone:
			options.OnProgress(fmt.Sprintf("Node %v, to %s: %v", node, hosts[1], event.err))
		case event.err != nil:
			return fmt.Errorf("stopped after %d of %d moves: node %v, to %s: %w", movedCount, len(planned.Incoming), node, hosts[1], event.err)
		default:
			movedCount++
			delete(scheduler.activeShards, node.GetShard())
			options.OnProgress(fmt.Sprintf("Moved node %v from %s to %s (%d of %d).", node, hosts[0], hosts[1], movedCount, len(planned.Incoming)))
		}
	}
	return nil
}

// runMove returns once all three replicas of the shard serve, with the one of destination there.
func (s *Supervisor) runMove(ctx context.Context, planned *clusterfile.Config, destination *clusterfile.Node, options *ResizeOptions, sendEvent func(moveEvent)) error {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	reportWait := func(err error) { sendEvent(moveEvent{err: err}) }
	if err := waitWithReports(ctx, reportWait, func() error { return s.advanceMove(ctx, planned, destination, options) }); err != nil {
		return err
	}
	s.MergeEntries([]placement.Entry{destination.GetEntry()})
	sendEvent(moveEvent{hasTakenOver: true})
	if err := waitWithReports(ctx, reportWait, func() error { return s.checkShardServes(ctx, destination.Address) }); err != nil {
		return err
	}
	s.waitForSourceExit(ctx, &planned.Nodes[destination.Address])
	return nil
}

// advanceMove repeats the calls that a restart of either end may have undone. It returns nil once
// the destination has the replica, and otherwise what the move waits for.
func (s *Supervisor) advanceMove(ctx context.Context, planned *clusterfile.Config, destination *clusterfile.Node, options *ResizeOptions) error {
	status, err := s.GetInstanceStatus(ctx, destination.GetEntry())
	switch {
	case err != nil:
		return fmt.Errorf("it does not answer; copy the cluster file to that host and start its nodes: %w", err)
	case status.Move.Phase == "":
		return nil
	case status.Move.Phase == admin.MoveFinishing:
		return errors.New(status.Reason)
	}
	if err := s.checkShardServes(ctx, destination.Address); err != nil {
		return err
	}
	if err := s.reserveSource(ctx, planned, destination.Address); err != nil {
		return err
	}
	err = s.callInstance(ctx, destination, func(ctx context.Context, client admin.Client) error { return client.StartMove(ctx, options.Copy) })
	return cmp.Or(err, errors.New(status.Reason))
}

// checkShardServes fails unless all replicas of the shard of node are ready and have all their data.
func (s *Supervisor) checkShardServes(ctx context.Context, node wire.Address) error {
	for _, replica := range getShardReplicas([]wire.Address{node}) {
		if status, err := s.GetStatus(ctx, replica); err != nil {
			// A move that an earlier command started may have ended since the plan was loaded.
			s.RefreshPlacement(ctx)
			return fmt.Errorf("waiting for node %v: %w", replica, err)
		} else if !status.IsReady || !status.HasRejoined {
			return fmt.Errorf("waiting for node %v: %s", replica, cmp.Or(status.Reason, "it has not rejoined"))
		}
	}
	return nil
}

// waitForSourceExit lets the operator turn the machine off, or reuse its ports, when the command ends.
func (s *Supervisor) waitForSourceExit(ctx context.Context, source *clusterfile.Node) {
	ctx, cancel := context.WithTimeout(ctx, sourceExitTimeout)
	defer cancel()
	// A source that is still running exits by itself.
	_ = retry.RunUntilSuccess(ctx, statusPollInterval, func() error {
		if _, err := s.GetInstanceStatus(ctx, source.GetEntry()); err == nil {
			return errors.New("the source is running")
		}
		return nil
	})
}

// shareMemory has the nodes of the receiving hosts lower their memory budgets, before the others arrive.
// A node may have to reopen its files for that, so it works as a rolling restart does.
func (s *Supervisor) shareMemory(ctx context.Context, planned *clusterfile.Config, options *ResizeOptions) error {
	for _, host := range planned.GetHosts() {
		nodes, err := planned.GetHostNodes(host)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(planned.Incoming, func(destination clusterfile.Node) bool { return destination.Host == host }) {
			continue
		}
		for batch := range slices.Chunk(nodes, options.MovesPerHost) {
			if err := forEachNode(batch, func(address wire.Address) error { return s.shareNodeMemory(ctx, planned, address, options) }); err != nil {
				return fmt.Errorf("lower the memory budgets on %s: %w", host, err)
			}
		}
	}
	return nil
}

func (s *Supervisor) shareNodeMemory(ctx context.Context, planned *clusterfile.Config, address wire.Address, options *ResizeOptions) error {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	nodeCount, instance := node.CountHostNodes(planned, address), &planned.Nodes[address]
	return waitWithReports(ctx, func(err error) { options.OnProgress(fmt.Sprintf("Node %v, on %s: %v", address, instance.Host, err)) }, func() error {
		status, err := s.GetInstanceStatus(ctx, instance.GetEntry())
		if err != nil || !node.HasExcessMemory(status.SharingNodeCount, nodeCount) {
			return err
		}
		if err := s.checkShardServes(ctx, address); err != nil {
			return err
		}
		return s.GetInstanceClient(instance.Location).ShareMemory(ctx, nodeCount)
	})
}

// waitWithReports repeats check until it passes, a node denies a call or ctx ends, and reports its error at intervals.
func waitWithReports(ctx context.Context, reportWait func(error), check func() error) error {
	reportTime := time.Now().Add(waitReportInterval)
	return retry.RunUntilSuccess(ctx, movePollInterval, func() error {
		err := check()
		if errors.Is(err, admin.ErrDenied) {
			return retry.MarkPermanent(err)
		}
		if err != nil && time.Now().After(reportTime) {
			reportTime = time.Now().Add(waitReportInterval)
			reportWait(err)
		}
		return err
	})
}
