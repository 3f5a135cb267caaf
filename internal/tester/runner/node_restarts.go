package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
)

// compareNodeProcesses is watchNodes for a running cluster. It calls phases, and fails if a node has restarted
// without a fault. With external faults any restart may be one of those.
func (r *run) compareNodeProcesses(ctx context.Context, phases func(context.Context) error) error {
	if r.HasExternalFaults {
		return phases(ctx)
	}
	r.nemesis.TrackProcesses()
	before, _ := r.readStatuses(ctx) // The status of a node that does not answer is zero.
	start := time.Now()
	phaseErr := phases(ctx)
	elapsed := time.Since(start)
	after, _ := r.readStatuses(ctx)
	var exitErr error
	var restarts []string
	for node := range wire.Address(len(after)) {
		first, last := &before[node], &after[node]
		// A move replaces the process, and raises the generation.
		if first.Process.PID == 0 || last.Process.PID == 0 || first.Generation != last.Generation {
			continue
		}
		r.measured.WatchedNodeCount++
		switch {
		case r.nemesis.Timeline.WasKilled(node):
			exitErr = cmp.Or(exitErr, r.nemesis.CheckProcess(node))
		// In a container, each process of a node can have the same PID.
		case last.Process.PID != first.Process.PID || last.Process.Uptime < elapsed:
			restarts = append(restarts, fmt.Sprintf("node %v restarted %v before the end of the run", node, last.Process.Uptime.Round(time.Millisecond)))
		}
	}
	if len(restarts) > 0 {
		exitErr = fmt.Errorf("%w: %s\nits log has the cause; pass --external-faults if nodes are stopped from outside", nemesis.ErrNodeExited, strings.Join(restarts, "; "))
	}
	return errors.Join(exitErr, phaseErr)
}
