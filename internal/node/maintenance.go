package node

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const maintenanceInterval = time.Second

// runMaintenance adjusts the processor count and the resident heap, and keeps the active format and the locations of the nodes in step
// with the cluster directory, until ctx ends. Other changes of the cluster file need a restart.
func (n *node) runMaintenance(ctx context.Context) {
	go n.discoverPeersPeriodically(ctx)
	go n.completeEpochsPeriodically(ctx)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	cluster, lastLoaded, hasReportedFailure, hasFormatError := n.configured, n.configured, false, false
	var populator hostmemory.HeapPopulator
	var slotMap slotMapFeeder
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		loop, err := n.getLoop()
		n.processors.updateCount(n.GetUptime(), readCPUTime(), err == nil && loop.transport.HasRelay())
		populator.PopulateAhead(n.getBallastBytes())
		if reloaded := lastLoaded.Reload(); reloaded != lastLoaded {
			lastLoaded = reloaded
			if err := n.checkSupersedesNoMember(ctx, reloaded); err != nil {
				n.Logger.Error("ignoring the change of the cluster file", "error", err)
			} else {
				cluster = reloaded
				n.locations.MergeConfigured(cluster.GetLocations())
				n.Logger.Info("reloaded the peer addresses", "file", n.Cluster.Path)
			}
		}
		slotMap.passSlotMap(loop, cluster)
		err = n.syncFormatFile()
		if err != nil && !hasFormatError {
			n.Logger.Error("cannot activate the cluster's format", "error", err)
		}
		hasFormatError = err != nil
		if err := n.SaveMoves(cluster); err != nil && !errors.Is(err, syscall.EWOULDBLOCK) && !hasReportedFailure {
			hasReportedFailure = true
			n.Logger.Warn("cannot save the moves of replicas; copy the current cluster file to this host", "error", err)
		}
	}
}

// checkSupersedesNoMember is monitor.Monitor.CheckSupersedesNoMember for a content of the cluster file.
func (n *node) checkSupersedesNoMember(ctx context.Context, cluster *clusterfile.Config) error {
	observer := monitor.New(cluster, &n.credentials.Credentials)
	defer observer.CloseConnections()
	if err := observer.CheckSupersedesNoMember(ctx); err != nil {
		return fmt.Errorf("%s: %w", cluster.Path, err)
	}
	return nil
}
