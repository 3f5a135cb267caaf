package nemesis

import (
	"context"
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// signalDelay is the time allowed for SIGSTOP to reach every thread of a process.
const signalDelay = 20 * time.Millisecond

func (i *injection) addEvidence(hasEffect bool) {
	if hasEffect {
		i.hasEvidence.Store(true)
	}
}

// collectEvidence waits until end, and meanwhile examines the nodes until one shows the effect.
func (i *injection) collectEvidence(ctx context.Context, end time.Duration) error {
	n := i.nemesis
	if i.Kind == workload.FaultPause {
		return i.collectPauseEvidence(ctx, end)
	}
	for isLastRound := false; !i.Kind.IsKill() && !i.hasEvidence.Load() && !isLastRound; {
		isLastRound = n.getElapsed()+pollInterval >= end
		// An instantaneous fault gets signalDelay to reach the node's event loop.
		if err := retry.Sleep(ctx, max(signalDelay, min(pollInterval, end-n.getElapsed()))); err != nil {
			return err
		}
		_ = runOnNodes(i.nodes, func(node *nodeController) error {
			status, err := node.getStatus(ctx)
			i.addEvidence(err == nil && i.showsEffect(&i.targets[node.address].baseline, &status))
			return nil
		})
	}
	return n.sleepUntil(ctx, end)
}

// collectPauseEvidence sends each node that answered before the pause a status request, which it
// must leave unanswered until end.
func (i *injection) collectPauseEvidence(ctx context.Context, end time.Duration) error {
	if err := retry.Sleep(ctx, signalDelay); err != nil {
		return err
	}
	probeContext, cancel := context.WithTimeout(ctx, max(signalDelay, end-i.nemesis.getElapsed()))
	defer cancel()
	_ = runOnNodes(i.nodes, func(node *nodeController) error {
		_, err := node.supervisor.GetStatus(probeContext, node.address)
		i.addEvidence(errors.Is(err, context.DeadlineExceeded) && i.targets[node.address].baseline.Process.PID != 0)
		return nil
	})
	return i.nemesis.sleepUntil(ctx, end)
}

// showsEffect reports whether a node's status proves that a network, disk, CPU or clock fault acts on it.
func (i *injection) showsEffect(before, after *admin.Status) bool {
	// A counter restarts from zero with its process, so any other nonzero value is an increase.
	hasIncreased := func(before, after uint64) bool { return after != before && after != 0 }
	switch i.Kind {
	case workload.FaultSlowDisk:
		return hasIncreased(before.FaultEvidence.Disk.DelayedSyncs, after.FaultEvidence.Disk.DelayedSyncs)
	case workload.FaultSlowCPU:
		return hasIncreased(before.FaultEvidence.ContinueSignals, after.FaultEvidence.ContinueSignals)
	case workload.FaultFullDisk:
		return hasIncreased(before.FaultEvidence.Disk.FailedWrites, after.FaultEvidence.Disk.FailedWrites)
	case workload.FaultPartition:
		return hasIncreased(before.Transport.FaultDrops, after.Transport.FaultDrops)
	case workload.FaultDelay:
		return hasIncreased(before.Transport.FaultDelays, after.Transport.FaultDelays)
	case workload.FaultPacketLoss:
		return hasIncreased(before.Transport.FaultLosses, after.Transport.FaultLosses)
	case workload.FaultBandwidth:
		return hasIncreased(before.Transport.FaultThrottledBytes, after.Transport.FaultThrottledBytes)
	case workload.FaultResetConnections:
		return hasIncreased(before.Transport.FaultResets, after.Transport.FaultResets)
	case workload.FaultClockSkew:
		return hasIncreased(before.FaultEvidence.SkewedClockReads, after.FaultEvidence.SkewedClockReads)
	}
	return false
}

// waitForRecovery waits until a replica that lost data has rejoined its group and caught up.
func (i *injection) waitForRecovery(ctx context.Context, node *nodeController) error {
	return retry.RunUntilSuccess(ctx, pollInterval, func() error {
		if !i.hasSameInstance(node) {
			return nil
		}
		if i.Kind == workload.FaultCorruptDisk && node.isRunning() {
			// Damage in a table shows only when its block is read. It must not outlast the recovery.
			digestContext, cancel := context.WithTimeout(ctx, controlTimeout)
			defer cancel()
			if err := i.checkReadiness(ctx, node); err != nil {
				return err
			}
			if _, err := node.getClient().GetDigest(digestContext); err != nil {
				return err
			}
		}
		return i.checkReadiness(ctx, node)
	})
}

func (i *injection) checkReadiness(ctx context.Context, node *nodeController) error {
	status, err := node.getStatus(ctx)
	if err != nil {
		return err
	}
	i.addEvidence(i.Kind == workload.FaultWipeDisk && status.Process.StartedEmpty)
	i.addEvidence(i.Kind == workload.FaultCorruptDisk && hasQuarantinedFiles(i.targets[node.address].dataDirectory))
	if !status.IsReady || !status.HasRejoined {
		return errors.New("not ready: " + status.Reason)
	} else if status.FileScrub.Damage != "" {
		return errors.New("not repaired: " + status.FileScrub.Damage)
	}
	return nil
}
