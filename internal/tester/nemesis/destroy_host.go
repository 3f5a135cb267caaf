package nemesis

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

// destroyHost is runInjection for workload.FaultDestroyHost. The fault ends once the agents have given every shard three
// current replicas again. It waits for an earlier one to end, because the fault model allows one lost replica for each shard.
func (i *injection) destroyHost(ctx context.Context, record *history.Fault) error {
	n := i.nemesis
	releaseSlots, err := n.acquireRecoverySlots(ctx, filterElements(n.nodes, func(node *nodeController) bool { return node.address.GetReplica() == 0 }))
	defer releaseSlots()
	if err != nil {
		return err
	}
	n.Supervisor.RefreshPlacement(ctx)
	config := n.Supervisor.GetConfig()
	i.setNodes(filterElements(n.nodes, func(node *nodeController) bool {
		return config.Nodes[node.address].Host == n.Hosts.GetAddress(i.Target.Host)
	}))
	record.Nodes = i.listNodeNames()
	for _, node := range i.nodes {
		status, _ := node.getStatus(ctx) // See targetNode.baseline.
		i.addEvidence(status.Process.PID != 0)
		node.setStopped(true)
	}
	record.Start = n.Timeline.addInjection(i, n.getElapsed)
	defer n.Timeline.removeInjection(i, n.getElapsed)
	n.Logger.Printf("%6.1f s  %s on %s (%s)", record.Start.Seconds(), i.Kind, i.Target, summarizeNodes(record.Nodes))
	if err := n.Hosts.DestroyHost(i.Target.Host); err != nil {
		return err
	}
	var hasCopyBegun atomic.Bool
	err = retry.RunUntilSuccess(ctx, 2*pollInterval, func() error {
		n.Supervisor.RefreshPlacement(ctx)
		return runOnNodes(i.nodes, func(node *nodeController) error {
			if err := node.followSuccessor(ctx, config.Nodes[node.address].Generation); err != nil {
				return err
			}
			if !hasCopyBegun.Swap(true) {
				n.Logger.Printf("%6.1f s  the first replacement of %s has started", n.getElapsed().Seconds(), i.Target)
			}
			return i.checkReadiness(ctx, node)
		})
	})
	if record.End = n.getElapsed(); err != nil {
		return fmt.Errorf("wait for the replacement of its nodes: %w", err)
	}
	n.Logger.Printf("%6.1f s  every shard has three current replicas again", record.End.Seconds())
	return nil
}

func (c *nodeController) setStopped(isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped.Store(isStopped)
}

// followSuccessor fails until an instance after destroyedGeneration has the latency and the faults of the node.
func (c *nodeController) followSuccessor(ctx context.Context, destroyedGeneration replica.Generation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isStopped.Load() {
		return nil
	} else if c.supervisor.GetConfig().Nodes[c.address].Generation == destroyedGeneration {
		return errors.New("it has no successor")
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	err := c.sendFaults(ctx)
	c.isStopped.Store(err != nil)
	return err
}
