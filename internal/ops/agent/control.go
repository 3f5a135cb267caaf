package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	idleRoundInterval = time.Second
	busyRoundInterval = 200 * time.Millisecond
)

// runController runs a controller while the catalog's leader is on this host. It needs no lease: two at once only repeat work.
func (a *agent) runController(ctx context.Context) {
	var running *controller.Controller
	for interval := idleRoundInterval; retry.Sleep(ctx, interval) == nil; {
		interval = idleRoundInterval
		isLeader, isKnown := a.checkCatalogLeadership(ctx)
		if isLeader {
			if running == nil {
				running = controller.New(a, &a.credentials.Credentials, a.peers)
			}
			if !a.mergeConflictingCatalogs(ctx) && a.runRound(ctx, running) {
				interval = busyRoundInterval
			}
			continue
		}
		a.report.Store(nil)
		a.problems.recordResult(controlTask, nil)
		// A node that is merely slow to answer must not restart the timers.
		if isKnown && running != nil {
			running.Close()
			running = nil
		}
	}
}

const controlTask = "run the controller"

// mergeConflictingCatalogs replaces two catalogs of one epoch by a new one. Recoveries that reach different agents
// create those, and their controllers would assign the same generations.
func (a *agent) mergeConflictingCatalogs(ctx context.Context) (hasConflict bool) {
	if a.conflictEpoch.Swap(0) != a.current.Load().Version.Epoch {
		return false
	}
	a.Logger.Warn("another agent has another catalog of the same epoch; recovering the catalog")
	managed, err := OpenCluster(string(a.directory))
	if err == nil {
		_, err = managed.RecoverCatalog(ctx)
	}
	if err != nil {
		err = fmt.Errorf("two commands have created catalogs of one epoch; run 'cluster recover-catalog': %w", err)
	}
	a.problems.recordResult(controlTask, err)
	return true
}

func (a *agent) checkCatalogLeadership(ctx context.Context) (isLeader, isKnown bool) {
	current := a.current.Load()
	if current == nil {
		return false, true
	}
	isKnown = true
	for _, id := range (catalog.ReplicaID{Group: catalog.CatalogGroup}).ListShardReplicas() {
		if current.GetReplica(id).Instance.HostID == a.hostID {
			status, err := current.getNodeStatus(ctx, id)
			isLeader, isKnown = isLeader || err == nil && status.Role == replica.RoleLeader, isKnown && err == nil
		}
	}
	return isLeader, isKnown
}

func (a *agent) runRound(ctx context.Context, running *controller.Controller) (isBusy bool) {
	round, err := running.RunRound(ctx)
	if a.problems.recordResult(controlTask, err); err != nil {
		return false
	}
	previous := a.report.Swap(&round.Report)
	for _, alert := range round.Alerts {
		if previous == nil || !slices.Contains(previous.Alerts, alert) {
			a.Logger.Error("the cluster needs an operator", "alert", alert)
		}
	}
	for _, change := range round.Changes {
		a.Logger.Info("changed the catalog", "change", change)
	}
	a.problems.recordResult(applyTask, a.applyDocument(round.Document))
	return round.IsBusy
}
