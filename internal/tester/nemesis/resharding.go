package nemesis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// progressLogInterval is the least time between two lines about one goal.
const progressLogInterval = 5 * time.Second

// runResharding is runFault for a kind whose IsResharding is true. It waits for an earlier one to end.
func (n *Nemesis) runResharding(ctx context.Context, fault *workload.Fault) error {
	if err := n.sleepUntil(ctx, fault.Start); err != nil {
		return err
	}
	n.reshardingMutex.Lock()
	defer n.reshardingMutex.Unlock()
	goals, err := n.listGoals(fault)
	for index := 0; err == nil && index < len(goals); index++ {
		err = n.pursueGoal(ctx, &goals[index])
	}
	if err != nil {
		return fmt.Errorf("fault %s at %v: %w", fault.Kind, fault.Start, err)
	}
	return nil
}

// listGoals takes the slots of a migration from the status, as an operator does.
func (n *Nemesis) listGoals(fault *workload.Fault) (goals []clusterfile.ShardingGoal, _ error) {
	if fault.Kind == workload.FaultReshard {
		return []clusterfile.ShardingGoal{{ShardCount: fault.ShardCount}}, nil
	}
	overview := monitor.NewSampler(n.Supervisor.Monitor).GetOverview()
	if len(overview.HotSlots) < fault.SlotCount {
		return nil, fmt.Errorf("the status lists %d busy slots, expected at least %d", len(overview.HotSlots), fault.SlotCount)
	}
	allSlots := &keyspace.SlotSet{}
	for index, hot := range overview.HotSlots[:fault.SlotCount] {
		allSlots.AddSlot(hot.Slot)
		target := (int(overview.HotSlots[0].Shard) + index) % len(overview.Shards)
		goals = append(goals, clusterfile.ShardingGoal{Slots: keyspace.NewSlotSet(hot.Slot), Target: keyspace.ShardID(target)})
	}
	if fault.Target.Kind == workload.TargetShard {
		return []clusterfile.ShardingGoal{{Slots: allSlots, Target: fault.Target.Shard}}, nil
	}
	return goals, nil
}

// pursueGoal repeats the command, which refuses to begin while another fault leaves a shard without a leader.
func (n *Nemesis) pursueGoal(ctx context.Context, goal *clusterfile.ShardingGoal) error {
	record := history.Resharding{Goal: goal.String(), Start: n.getElapsed()}
	n.Logger.Printf("%6.1f s  %v", record.Start.Seconds(), goal)
	logTime := record.Start
	options := cluster.ReshardOptions{FollowGroups: n.followGroups, OnProgress: func(progress string) {
		n.Timeline.slotMap.Store(new(n.Supervisor.GetConfig().GetKeyspace()))
		if now := n.getElapsed(); now >= logTime+progressLogInterval {
			logTime = now
			n.Logger.Printf("%6.1f s  %v: %s", now.Seconds(), goal, progress)
		}
	}}
	err := retry.RunUntilSuccess(ctx, pollInterval, func() error {
		err := n.Supervisor.Reshard(ctx, goal, options)
		if errors.Is(err, reshard.ErrInvalidGoal) || errors.Is(err, ErrNodeExited) {
			return retry.MarkPermanent(err)
		} else if err != nil {
			options.OnProgress(err.Error())
		}
		return err
	})
	record.End, record.SlotMap = n.getElapsed(), n.Supervisor.GetConfig().GetKeyspace()
	n.Timeline.slotMap.Store(&record.SlotMap)
	if n.History.AddResharding(record); err == nil {
		n.Logger.Printf("%6.1f s  %v is complete after %.1f s", record.End.Seconds(), goal, (record.End - record.Start).Seconds())
	}
	return err
}

// followGroups implements cluster.ReshardOptions.FollowGroups. An added node starts with the faults that are active.
func (n *Nemesis) followGroups(ctx context.Context, config *clusterfile.Config) error {
	_ = runOnNodes(n.nodes[len(config.Nodes):], func(node *nodeController) error {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.setAbsent(true)
		return nil
	})
	if err := n.Supervisor.DeleteLoopbackNodes(ctx, config); err != nil {
		return err
	}
	processSupervisor := n.Supervisor.WithConfig(config)
	added := slices.DeleteFunc(slices.Clone(n.nodes[:len(config.Nodes)]), func(node *nodeController) bool { return !node.isAbsent.Load() })
	return runOnNodes(added, func(node *nodeController) error {
		if err := retry.Sleep(ctx, time.Duration(slices.Index(added, node))*cluster.AddedNodeInterval); err != nil {
			return err
		}
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.isAbsent.Store(false)
		node.processSupervisor = processSupervisor
		return node.reconcileState(context.WithoutCancel(ctx))
	})
}

// setAbsent requires the mutex, once the node is shared.
func (c *nodeController) setAbsent(isAbsent bool) {
	c.isAbsent.Store(isAbsent)
	c.isStopped.Store(isAbsent)
	c.isPaused.Store(false)
	if c.stopThrottle != nil {
		c.stopThrottle()
		c.stopThrottle = nil
	}
}

// ignoreIfRemoved covers the time from the removal of a group from the cluster file to followGroups. It requires the mutex.
func (c *nodeController) ignoreIfRemoved(err error) error {
	if err != nil && int(c.address) >= len(c.supervisor.GetConfig().Reload().Nodes) {
		c.setAbsent(true)
		return nil
	}
	return err
}
