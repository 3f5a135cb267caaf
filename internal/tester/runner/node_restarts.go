package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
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
	firstStatuses := newTimedStatuses(r.waitForStatuses(ctx), time.Now())
	polling, stopPolling := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for retry.Sleep(polling, watchInterval) == nil {
			firstStatuses = r.pollAddedNodes(polling, firstStatuses)
		}
	})
	phaseErr := phases(ctx)
	stopPolling()
	poller.Wait()
	firstStatuses = r.pollAddedNodes(ctx, firstStatuses)
	endTime := time.Now()
	return errors.Join(r.compareStatuses(firstStatuses, r.waitForStatuses(ctx), endTime), phaseErr)
}

// timedStatus is the first status of a node, which was read before time. It is zero if the node did not answer.
type timedStatus struct {
	admin.Status
	time time.Time
	// isAwaited is true for a node of an added shard until it has answered.
	isAwaited bool
}

func newTimedStatuses(statuses []admin.Status, readTime time.Time) (timed []timedStatus) {
	for index := range statuses {
		timed = append(timed, timedStatus{Status: statuses[index], time: readTime})
	}
	return timed
}

// pollAddedNodes returns statuses without the nodes of removed shards, and with the first status of each node of an added one.
func (r *run) pollAddedNodes(ctx context.Context, statuses []timedStatus) []timedStatus {
	r.supervisor.RefreshPlacement(ctx)
	nodeCount := len(r.supervisor.GetConfig().Nodes)
	for statuses = statuses[:min(nodeCount, len(statuses))]; len(statuses) < nodeCount; {
		statuses = append(statuses, timedStatus{isAwaited: true})
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	var group sync.WaitGroup
	for node := range wire.Address(nodeCount) {
		if !statuses[node].isAwaited {
			continue
		}
		group.Go(func() {
			if status, err := r.supervisor.GetStatus(ctx, node); err == nil {
				statuses[node] = timedStatus{Status: status, time: time.Now()}
			}
		})
	}
	group.Wait()
	return statuses
}

// compareStatuses returns the restarts without a fault, and sets r.uncheckedNodes. lastStatuses were read after endTime.
func (r *run) compareStatuses(firstStatuses []timedStatus, lastStatuses []admin.Status, endTime time.Time) (exitErr error) {
	var restarts []string
	addRestart := func(node wire.Address, uptime time.Duration) {
		restarts = append(restarts, fmt.Sprintf("node %v restarted %v before the end of the run", node, uptime.Round(time.Millisecond)))
	}
	for node := range wire.Address(len(lastStatuses)) {
		if int(node) >= len(firstStatuses) || firstStatuses[node].isAwaited {
			r.uncheckedNodes = append(r.uncheckedNodes, node)
			continue
		}
		first, last, elapsed := &firstStatuses[node].Status, &lastStatuses[node], endTime.Sub(firstStatuses[node].time)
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
