package agent

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	idleRoundInterval = time.Second
	busyRoundInterval = 200 * time.Millisecond
	// documentSendInterval limits the entries in the audit log of an agent that cannot store the document.
	documentSendInterval = 5 * time.Second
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
			if a.runRound(ctx, running) {
				interval = busyRoundInterval
			}
			continue
		}
		a.report.Store(nil)
		a.problems.recordResult(controlTask, nil)
		a.problems.recordResult(sendTask, nil)
		// A node that is merely slow to answer must not restart the timers.
		if isKnown && running != nil {
			running.Close()
			running = nil
		}
	}
}

const controlTask = "run the controller"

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
	if err := a.checkNoConflict(a.current.Load().Version.Epoch); err != nil {
		a.publishReport(&controller.Report{HasStopped: true, Alerts: []string{"the controller has stopped, because " + err.Error()}})
		return false
	}
	round, err := running.RunRound(ctx)
	if a.problems.recordResult(controlTask, err); err != nil {
		return false
	}
	a.publishReport(&round.Report)
	for _, change := range round.Changes {
		a.Logger.Info("changed the catalog", "change", change)
	}
	a.problems.recordResult(applyTask, a.applyDocument(round.Document))
	a.updateOutdatedAgents(ctx, &round)
	return round.IsBusy
}

const sendTask = "send the catalog's document to an outdated agent"

// updateOutdatedAgents reaches an agent that knows none of the current hosts, because it was down while they were exchanged.
func (a *agent) updateOutdatedAgents(ctx context.Context, round *controller.Round) {
	if len(round.OutdatedHosts) > 0 && time.Since(a.documentSendTime) < documentSendInterval {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	sendErrors := make([]error, len(round.OutdatedHosts))
	var requests sync.WaitGroup
	for index, id := range round.OutdatedHosts {
		if host := round.Document.FindHost(id); host != nil {
			a.documentSendTime = time.Now()
			requests.Go(func() { sendErrors[index] = a.peers.sendDocument(ctx, host, http.MethodPut, cachePath, round.Document) })
		}
	}
	requests.Wait()
	a.problems.recordResult(sendTask, errors.Join(sendErrors...))
}

// publishReport also logs each new alert.
func (a *agent) publishReport(report *controller.Report) {
	previous := a.report.Swap(report)
	for _, alert := range report.Alerts {
		if previous == nil || !slices.Contains(previous.Alerts, alert) {
			a.Logger.Error("the cluster needs an operator", "alert", alert)
		}
	}
}
