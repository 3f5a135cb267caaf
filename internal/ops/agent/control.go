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
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	idleRoundInterval = time.Second
	busyRoundInterval = 200 * time.Millisecond
	// documentSendInterval limits the entries in the audit log of an agent that cannot store the document.
	documentSendInterval = 5 * time.Second
	// leaderAgentTimeout is the silence of the agent beside the catalog's leader after which another runs the controller. It
	// exceeds the time in which an agent executes another build.
	leaderAgentTimeout = 5 * time.Second
)

// runController runs a controller while the catalog's leader is on this host, or lacks its agent. It needs no lease: two at once only repeat work.
func (a *agent) runController(ctx context.Context) {
	var running *controller.Controller
	leaderContactTime := time.Now()
	for interval := idleRoundInterval; retry.Sleep(ctx, interval) == nil; {
		interval = idleRoundInterval
		role := a.queryControllerRole(ctx)
		if role != roleFirstSubstitute && role != roleSecondSubstitute {
			leaderContactTime = time.Now()
		}
		if delay, isCandidate := controllerDelays[role]; isCandidate && time.Since(leaderContactTime) >= delay {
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
		if role != roleUnknown && running != nil {
			running.Close()
			running = nil
		}
	}
}

const controlTask = "run the controller"

// controllerRole says whether an agent runs the controller.
type controllerRole int

const (
	roleNone controllerRole = iota
	// roleUnknown means that the host's node of the catalog does not answer.
	roleUnknown
	roleLeader
	// The substitutes are beside the followers of a leader whose agent does not answer. The second yields to a controller of the first.
	roleFirstSubstitute
	roleSecondSubstitute
)

// controllerDelays has how long an agent must have a role before it runs the controller.
var controllerDelays = map[controllerRole]time.Duration{roleLeader: 0, roleFirstSubstitute: leaderAgentTimeout, roleSecondSubstitute: 2 * leaderAgentTimeout}

func (a *agent) queryControllerRole(ctx context.Context) (role controllerRole) {
	current := a.current.Load()
	if current == nil {
		return roleNone
	}
	for _, id := range (catalog.ReplicaID{Group: catalog.CatalogGroup}).ListShardReplicas() {
		if current.GetReplica(id).Instance.HostID != a.hostID {
			continue
		}
		switch status, err := current.getNodeStatus(ctx, id); {
		case err != nil:
			role = roleUnknown
		case status.Role == replica.RoleLeader:
			return roleLeader
		case status.Leader != wire.NoLeader && role == roleNone:
			role = a.queryFollowerRole(ctx, current, status.Leader)
		}
	}
	return role
}

// queryFollowerRole returns the role of an agent whose node of the catalog follows the replica with leaderIndex.
func (a *agent) queryFollowerRole(ctx context.Context, current *view, leaderIndex int) controllerRole {
	queryAgent := func(id catalog.ReplicaID) *Status {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		status, err := a.peers.GetStatus(ctx, current.FindHost(current.GetReplica(id).Instance.HostID))
		if err != nil {
			return nil
		}
		return status
	}
	leader := catalog.ReplicaID{Group: catalog.CatalogGroup, Address: wire.GetNodeAddress(0, leaderIndex)}
	if current.GetReplica(leader).Instance.HostID == a.hostID || queryAgent(leader) != nil {
		return roleNone
	}
	first := leader.ListPeers()[0]
	if current.GetReplica(first).Instance.HostID == a.hostID {
		return roleFirstSubstitute
	}
	if status := queryAgent(first); status != nil && status.Report != nil {
		return roleNone
	}
	return roleSecondSubstitute
}

func (a *agent) runRound(ctx context.Context, running *controller.Controller) (isBusy bool) {
	if err := a.checkNoConflict(a.current.Load().Version.Epoch); err != nil {
		a.publishReport(&controller.Report{HasStopped: true, Alerts: []string{"the controller has stopped, because " + err.Error()}})
		return false
	}
	round, err := running.RunRound(ctx)
	if err == nil {
		round.Document, err = a.completeVoterChange(ctx, round.Document)
	}
	if a.problems.recordResult(controlTask, err); err != nil {
		if isQuorumError(err) {
			a.publishReport(&controller.Report{Alerts: []string{"the controller cannot replace or move a replica, because " + err.Error()}})
		}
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
