package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const statusPollInterval = 25 * time.Millisecond

// WaitUntilServing waits until all of nodes are ready and each of their shards has a serving
// leader. It fails as soon as one of them that this supervisor started has exited, unless it has moved.
func (s *Supervisor) WaitUntilServing(ctx context.Context, nodes ...wire.Address) error {
	return s.waitForNodes(ctx, nodes, s.CheckServing)
}

// WaitUntilListening is WaitUntilServing for nodes that only have to answer on their HTTP ports.
func (s *Supervisor) WaitUntilListening(ctx context.Context, nodes ...wire.Address) error {
	return s.waitForNodes(ctx, nodes, s.CheckListening)
}

// waitUntilServingTogether repeats WaitUntilServing until a concurrent check of all nodes passes
// afterwards. A node that has passed once may have crashed during the wait for another.
func (s *Supervisor) waitUntilServingTogether(ctx context.Context, nodes []wire.Address) error {
	return retry.RunUntilSuccess(ctx, statusPollInterval, func() error {
		if err := s.WaitUntilServing(ctx, nodes...); err != nil {
			return retry.MarkPermanent(err)
		}
		return forEachNode(nodes, func(node wire.Address) error {
			if s.isRemoved(node) {
				return nil
			}
			return s.CheckServing(ctx, node)
		})
	})
}

// findExitedChild describes the first of nodes that this supervisor has started, and that has exited although it has neither moved nor been removed.
func (s *Supervisor) findExitedChild(nodes []wire.Address) error {
	for _, node := range nodes {
		if process := s.getChild(node); process != nil && !s.IsRunning(node) && !process.hasMoved() {
			if s.ReloadConfig(); !s.isRemoved(node) {
				return s.DescribeExit(node)
			}
		}
	}
	return nil
}

// waitForNodes polls one node at a time until checkNode has passed for each.
func (s *Supervisor) waitForNodes(ctx context.Context, nodes []wire.Address, checkNode func(context.Context, wire.Address) error) error {
	for index, pending := range nodes {
		err := retry.RunUntilSuccess(ctx, statusPollInterval, func() error {
			err := checkNode(ctx, pending)
			if err == nil {
				return nil
			}
			if errors.Is(err, monitor.ErrIncompatible) {
				return retry.MarkPermanent(err)
			}
			// A node that has moved records its new location before it exits.
			if s.ReloadConfig(); s.isRemoved(pending) {
				return nil
			}
			if err := s.findExitedChild(nodes[index:]); err != nil {
				return retry.MarkPermanent(err)
			}
			return fmt.Errorf("wait for node %v: %w", pending, err)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
