package nemesis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// injection is one occurrence of a fault.
type injection struct {
	*workload.Fault
	nemesis        *Nemesis
	scheduledStart time.Duration
	random         *rand.Rand

	// nodes is in ascending order. It and targets do not change once the target is drawn.
	nodes   []*nodeController
	targets map[wire.Address]*targetNode
	// bandwidthFile is the transport.LinkFault.BandwidthFile of all nodes.
	bandwidthFile string
	// hasEvidence is true once any of the nodes has shown the effect.
	hasEvidence atomic.Bool
}

// targetNode is the state that an injection keeps for one of its nodes.
type targetNode struct {
	// baseline is the status before the injection. It is zero if the node did not answer.
	baseline admin.Status
	// cutPeers are the nodes from which a partition separates this one, or to which it has a bad link.
	cutPeers []wire.Address
	// dataDirectory is that of the instance when a fault that destroys data drew it.
	dataDirectory string
	// copyDirectory holds the data for restore_old_disk, as of the log index copiedIndex.
	copyDirectory string
	copiedIndex   uint64
	damageSeed    uint64
}

// runInjection injects the fault and undoes it. The record's Error explains why it had no effect. The error
// reports a failure to control the cluster, which ends the run.
func (i *injection) runInjection(ctx context.Context) (history.Fault, error) {
	n := i.nemesis
	record := history.Fault{Kind: string(i.Kind), Target: i.Target.String(), Start: i.scheduledStart, End: i.scheduledStart}
	var err error
	if i.Kind == workload.FaultDestroyHost {
		err = i.destroyHost(ctx, &record)
	} else if i.setNodes(n.drawTarget(ctx, i.Target, i.random)); len(i.nodes) > 0 {
		record.Nodes = i.listNodeNames()
		err = i.runOnTarget(ctx, &record)
	}
	switch {
	case err == nil && len(i.nodes) == 0:
		record.Error = "no running node matches the target"
	case err != nil:
		err = fmt.Errorf("fault %s on %s at %v: %w", i.Kind, i.Target, i.scheduledStart, err)
		record.Error = err.Error()
	case !i.hasEvidence.Load():
		record.Error = "no node of the target showed its effect"
	}
	return record, err
}

func (i *injection) listNodeNames() (names []string) {
	for _, node := range i.nodes {
		names = append(names, node.address.String())
	}
	return names
}

// hasSameInstance is false once a reshard has removed the node that the injection has drawn.
func (i *injection) hasSameInstance(node *nodeController) bool {
	return node.getInstance().DataDirectory == i.targets[node.address].dataDirectory
}

func (i *injection) setNodes(nodes []*nodeController) {
	if i.Kind.IsDataLoss() {
		nodes = filterElements(nodes, func(node *nodeController) bool { return !node.isAbsent.Load() })
	}
	i.nodes, i.targets = nodes, map[wire.Address]*targetNode{}
	for _, node := range nodes {
		i.targets[node.address] = &targetNode{damageSeed: i.random.Uint64()}
		if i.Kind.IsDataLoss() {
			i.targets[node.address].dataDirectory = node.getInstance().DataDirectory
		}
	}
	if i.Kind == workload.FaultPartition || i.isLinkFault() {
		for address, target := range i.targets {
			target.cutPeers = i.selectCutPeers(address)
		}
	}
}

func (i *injection) runOnTarget(ctx context.Context, record *history.Fault) (err error) {
	n := i.nemesis
	if i.Kind == workload.FaultRestoreOldDisk {
		defer func() { err = errors.Join(err, i.removeCopies()) }()
		if err := i.copyDataDirectories(ctx); err != nil {
			return err
		}
		if err := n.sleepUntil(ctx, i.scheduledStart); err != nil {
			return err
		}
	}
	if i.Kind == workload.FaultBandwidth {
		if i.bandwidthFile, err = createBandwidthFile(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.Remove(i.bandwidthFile)) }()
	}
	if i.Kind.IsDataLoss() {
		releaseSlots, err := n.acquireRecoverySlots(ctx, i.nodes)
		defer releaseSlots()
		// A repetition that had to wait past the end of the streams is dropped.
		if err != nil || i.Every > 0 && i.scheduledStart > i.Start && n.getElapsed() > n.Plan.GetDuration() {
			return err
		}
	}
	defer n.Timeline.removeInjection(i, n.getElapsed)
	if err := i.injectAndUndo(ctx, record); err != nil || !i.Kind.IsDataLoss() {
		return err
	}
	if err := runOnNodes(i.nodes, func(node *nodeController) error { return i.waitForRecovery(ctx, node) }); err != nil {
		return err
	}
	n.Logger.Printf("%6.1f s  recovered from %s on %s", n.getElapsed().Seconds(), i.Kind, i.Target)
	return nil
}

func (i *injection) injectAndUndo(ctx context.Context, record *history.Fault) error {
	n := i.nemesis
	_ = runOnNodes(i.nodes, func(node *nodeController) error {
		i.targets[node.address].baseline, _ = node.getStatus(ctx) // See targetNode.baseline.
		return nil
	})
	record.Start = n.Timeline.addInjection(i, n.getElapsed)
	n.Logger.Printf("%6.1f s  %s on %s (%s) for %v", record.Start.Seconds(), i.Kind, i.Target, summarizeNodes(record.Nodes), i.Duration)
	// A transition is never interrupted, and is undone even if the run is canceled.
	controlContext := context.WithoutCancel(ctx)
	err := runOnNodes(i.nodes, func(node *nodeController) error {
		return node.attachInjection(controlContext, i, func() error { return i.applyOneTimeEffect(controlContext, node) })
	})
	if err == nil {
		attachTime := n.getElapsed()
		err = i.collectEvidence(ctx, record.Start+i.Duration)
		n.Timeline.confirmInjection(i, attachTime, n.getElapsed())
	}
	record.End = n.getElapsed()
	return errors.Join(err, runOnNodes(i.nodes, func(node *nodeController) error { return node.detachInjection(controlContext, i) }))
}

// applyOneTimeEffect performs the part of the fault that is not a state of the node.
func (i *injection) applyOneTimeEffect(ctx context.Context, node *nodeController) error {
	target := i.targets[node.address]
	if i.Kind.IsDataLoss() && !i.hasSameInstance(node) {
		return nil
	}
	switch i.Kind {
	case workload.FaultKill, workload.FaultPowerLoss:
		// Supervisor.Kill has waited for the end of a process that answered just before.
		i.addEvidence(target.baseline.Process.PID != 0)
	case workload.FaultWipeDisk:
		return wipeDirectory(target.dataDirectory)
	case workload.FaultRestoreOldDisk:
		i.addEvidence(target.baseline.LastIndex > target.copiedIndex)
		return replaceDirectory(target.dataDirectory, target.copyDirectory)
	case workload.FaultCorruptDisk:
		if err := os.RemoveAll(getQuarantinePath(target.dataDirectory)); err != nil {
			return err
		}
		// The first node has every file damaged, so that at least one must detect the corruption.
		return corruptDirectory(target.dataDirectory, target.damageSeed, node == i.nodes[0])
	case workload.FaultResetConnections:
		// A node that is down or opening its files has no connections. The evidence covers a failure.
		if node.isRunning() {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			_ = node.getClient().ResetConnections(ctx)
		}
	}
	return nil
}

// addFaults adds the injection's lasting effect on a running node to faults.
func (i *injection) addFaults(node wire.Address, faults *admin.Faults) {
	network := &faults.Network
	if i.isLinkFault() {
		network.Links = append(network.Links, i.getLinkFault(node))
		return
	}
	switch i.Kind {
	case workload.FaultSlowDisk:
		faults.Disk.SyncDelay += i.Delay
	case workload.FaultFullDisk:
		faults.Disk.IsFull = true
	case workload.FaultClockSkew:
		faults.ClockOffset += i.Offset
	case workload.FaultDelay:
		network.Delay, network.DelayJitter = network.Delay+i.Delay, network.DelayJitter+i.Jitter
	case workload.FaultPartition:
		if i.Direction != workload.DirectionOutbound {
			network.DropInbound = append(network.DropInbound, i.targets[node].cutPeers...)
			network.DropClientInbound = network.DropClientInbound || i.IncludesClients
		}
		if i.Direction != workload.DirectionInbound {
			network.DropOutbound = append(network.DropOutbound, i.targets[node].cutPeers...)
			network.DropClientOutbound = network.DropClientOutbound || i.IncludesClients
		}
	}
}

// selectCutPeers returns the nodes in the partition's scope. In the default scope the target forms
// one side of the partition, unless it is the whole cluster, in which case each node is isolated.
func (i *injection) selectCutPeers(node wire.Address) []wire.Address {
	var peers []wire.Address
	for _, peer := range i.nemesis.nodes {
		isCut := i.targets[peer.address] == nil || len(i.nodes) == len(i.nemesis.nodes)
		if i.Scope == workload.ScopeOwnShard || i.Scope == workload.ScopeOtherShards {
			isCut = (peer.address.GetShard() == node.GetShard()) == (i.Scope == workload.ScopeOwnShard)
		}
		if isCut && peer.address != node {
			peers = append(peers, peer.address)
		}
	}
	return peers
}

// acquireRecoverySlots waits for the previous recovery in the shard of each of nodes, in ascending
// order. The caller calls release even after an error.
func (n *Nemesis) acquireRecoverySlots(ctx context.Context, nodes []*nodeController) (release func(), err error) {
	var acquired []chan struct{}
	release = func() {
		for _, slot := range acquired {
			<-slot
		}
	}
	for _, node := range nodes {
		slot := n.recoverySlots[node.address.GetShard()]
		select {
		case slot <- struct{}{}:
			acquired = append(acquired, slot)
		case <-ctx.Done():
			return release, fmt.Errorf("wait for the previous recovery of shard %d: %w", node.address.GetShard(), context.Cause(ctx))
		}
	}
	return release, nil
}

func summarizeNodes(names []string) string {
	const maxListedCount = 6
	if len(names) > maxListedCount {
		return fmt.Sprintf("%d nodes", len(names))
	}
	return strings.Join(names, " ")
}
