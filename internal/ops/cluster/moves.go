package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	movePollInterval = 200 * time.Millisecond
	// waitReportInterval is how long a resize waits between two reports of what it waits for.
	waitReportInterval = 15 * time.Second
	// sourceExitTimeout is how long a resize waits for its sources to delete their files and exit.
	sourceExitTimeout = 5 * time.Second
)

// runMoves runs a controller on the cluster file until the moves of planned have ended.
func (s *Supervisor) runMoves(ctx context.Context, planned *clusterfile.Config, options *ResizeOptions) error {
	settings := catalog.DefaultSettings
	settings.CopiesPerHost, settings.BytesPerSecond = options.MovesPerHost, options.Copy.BytesPerSecond
	mover := controller.New(s.newFileStore(planned, settings), s.credentials, nil)
	defer mover.Close()
	pending := slices.Clone(planned.Incoming)
	deadline, reportTime := time.Now().Add(options.Timeout), time.Now().Add(waitReportInterval)
	for len(pending) > 0 {
		round, err := mover.RunRound(ctx)
		if err == nil {
			pendingCount := len(pending)
			if pending = s.removeEndedMoves(planned, pending, round.Document, options); len(pending) < pendingCount {
				deadline, reportTime = time.Now().Add(options.Timeout), time.Now().Add(waitReportInterval)
			}
			err = retry.Sleep(ctx, movePollInterval)
		}
		if err == nil && time.Now().After(deadline) {
			err = fmt.Errorf("no move has ended for %v: %w", options.Timeout, errors.Join(listWaits(round.Progress)...))
		}
		if err != nil {
			return fmt.Errorf("stopped after %d of %d moves: %w", len(planned.Incoming)-len(pending), len(planned.Incoming), err)
		}
		if time.Now().After(reportTime) {
			reportTime = time.Now().Add(waitReportInterval)
			for _, wait := range listWaits(round.Progress) {
				options.OnProgress("Waiting for " + wait.Error())
			}
		}
	}
	return nil
}

// listWaits describes the first elements of progress.
func listWaits(progress []controller.Progress) (waits []error) {
	const maxWaitCount = 8
	for _, wait := range progress[:min(len(progress), maxWaitCount)] {
		waits = append(waits, fmt.Errorf("node %v: %s", wait.Replica, wait.Reason))
	}
	return waits
}

// removeEndedMoves returns those of pending that document still has, and reports the others.
func (s *Supervisor) removeEndedMoves(planned *clusterfile.Config, pending []clusterfile.Node, document *catalog.Document, options *ResizeOptions) []clusterfile.Node {
	endedCount := len(planned.Incoming) - len(pending)
	return slices.DeleteFunc(pending, func(destination clusterfile.Node) bool {
		entry := &document.Data.Replicas[destination.Address]
		if entry.Operation.Phase != "" {
			return false
		}
		endedCount++
		// An edit of the file can also end a move.
		if location := document.GetLocation(entry.Instance); location.Generation >= destination.Generation {
			s.MergeEntries([]placement.Entry{{Node: destination.Address, Location: location}})
			options.OnProgress(fmt.Sprintf("Moved node %v from %s to %s (%d of %d).", destination.Address, planned.Nodes[destination.Address].Host, location.Host, endedCount, len(planned.Incoming)))
		}
		return true
	})
}

// waitForSourceExits lets the operator turn a machine off, or reuse its ports, when the command ends.
func (s *Supervisor) waitForSourceExits(ctx context.Context, planned *clusterfile.Config) {
	ctx, cancel := context.WithTimeout(ctx, sourceExitTimeout)
	defer cancel()
	// A source that is still running exits by itself.
	_ = forEachNode(getAddresses(planned.Incoming), func(node wire.Address) error {
		return retry.RunUntilSuccess(ctx, statusPollInterval, func() error {
			if _, err := s.GetInstanceStatus(ctx, planned.Nodes[node].GetEntry()); err == nil {
				return errors.New("the source is running")
			}
			return nil
		})
	})
}
