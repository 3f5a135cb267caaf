package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
)

// compareNodeProcesses is watchNodes for a running cluster. It calls phases, and fails if a node has restarted
// without a fault. With external faults any restart may be one of those.
func (r *run) compareNodeProcesses(ctx context.Context, phases func(context.Context) error) error {
	if r.HasExternalFaults {
		return phases(ctx)
	}
	r.nemesis.TrackProcesses()
	before := r.waitForStatuses(ctx)
	start := time.Now()
	phaseErr := phases(ctx)
	elapsed := time.Since(start)
	return errors.Join(r.compareStatuses(before, r.waitForStatuses(ctx), elapsed), phaseErr)
}

// compareStatuses returns the restarts without a fault, and sets r.uncheckedNodes. elapsed separates before and after.
func (r *run) compareStatuses(before, after []admin.Status, elapsed time.Duration) (exitErr error) {
	var restarts []string
	addRestart := func(node wire.Address, uptime time.Duration) {
		restarts = append(restarts, fmt.Sprintf("node %v restarted %v before the end of the run", node, uptime.Round(time.Millisecond)))
	}
	for node := range wire.Address(min(len(before), len(after))) {
		first, last := &before[node], &after[node]
		hasFirst, wasKilled := first.Process.PID != 0, r.nemesis.Timeline.WasKilled(node)
		switch {
		case last.Process.PID == 0, !hasFirst && last.Process.Uptime < elapsed:
			r.uncheckedNodes = append(r.uncheckedNodes, node)
			continue
		case !hasFirst: // The uptime covers the run.
		// A move replaces the process, and raises the generation.
		case first.Generation != last.Generation:
			if wasKilled || last.Process.ReplicaUptime == 0 {
				continue
			}
			if last.Process.ReplicaUptime < elapsed {
				addRestart(node, last.Process.ReplicaUptime)
			}
		case wasKilled:
			exitErr = cmp.Or(exitErr, r.nemesis.CheckProcess(node))
		case !isSameProcess(first, last, elapsed):
			addRestart(node, last.Process.Uptime)
		}
		r.measured.WatchedNodeCount++
	}
	if len(restarts) > 0 {
		exitErr = fmt.Errorf("%w: %s\nits log has the cause; pass --external-faults if nodes are stopped from outside", nemesis.ErrNodeExited, strings.Join(restarts, "; "))
	}
	return exitErr
}

// isSameProcess reports whether one process returned first and, elapsed later, last.
// In a container, each process of a node can have the same PID.
func isSameProcess(first, last *admin.Status, elapsed time.Duration) bool {
	return first.Process.PID != 0 && last.Process.PID == first.Process.PID && last.Process.Uptime >= elapsed
}

// waitForStatuses repeats readStatuses, because a busy node can miss one request. The status of a node that
// still does not answer after unreachableTimeout is zero.
func (r *run) waitForStatuses(ctx context.Context) []admin.Status {
	for deadline := time.Now().Add(unreachableTimeout); ; {
		statuses, err := r.readStatuses(ctx)
		if err == nil || time.Now().After(deadline) || retry.Sleep(ctx, idlePollInterval) != nil {
			return statuses
		}
	}
}
