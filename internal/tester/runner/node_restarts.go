package runner

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/nemesis"
)

// compareNodeProcesses is watchNodes for a running cluster. It calls phases, and fails if a node that no
// fault has killed then runs in another process. With external faults any restart may be one of those.
func (r *run) compareNodeProcesses(ctx context.Context, phases func(context.Context) error) error {
	if r.HasExternalFaults {
		return phases(ctx)
	}
	before, _ := r.readStatuses(ctx) // The status of a node that does not answer is zero.
	start := time.Now()
	phaseErr := phases(ctx)
	elapsed := time.Since(start)
	after, _ := r.readStatuses(ctx)
	var exitErr error
	for index := range after {
		first, last := &before[index], &after[index]
		// A move replaces the process, and raises the generation.
		if first.Process.PID == 0 || last.Process.PID == 0 || first.Generation != last.Generation || r.nemesis.Timeline.WasKilled(last.Address) {
			continue
		}
		r.measured.WatchedNodeCount++
		// In a container, each process of a node can have the same PID.
		if exitErr == nil && (last.Process.PID != first.Process.PID || last.Process.Uptime < elapsed) {
			exitErr = fmt.Errorf("%w: node %v restarted %v before the end of the run\nits log has the cause; pass --external-faults if nodes are stopped from outside",
				nemesis.ErrNodeExited, last.Address, last.Process.Uptime.Round(time.Millisecond))
		}
	}
	return cmp.Or(exitErr, phaseErr)
}
