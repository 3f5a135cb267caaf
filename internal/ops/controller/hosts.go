package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// restartBatchSize is the highest number of nodes that a rolling restart stops at once.
const restartBatchSize = 8

func (p *planner) forgetDeletedInstances() {
	for _, id := range p.ListReplicas() {
		entry := p.GetReplica(id)
		entry.FormerInstances = slices.DeleteFunc(entry.FormerInstances, func(former catalog.Instance) bool {
			status := p.Agents[former.HostID]
			return status != nil && slices.Contains(status.DeletedInstances, catalog.InstanceID{ReplicaID: id, Generation: former.Generation})
		})
	}
}

// removeDrainedHosts releases a host only once each shard that it had has three ready replicas elsewhere, because
// the operator then turns it off. The host stays listed while it has directories to delete.
func (p *planner) removeDrainedHosts() {
	isListed, isNeeded := map[catalog.HostID]bool{}, map[catalog.HostID]bool{}
	for _, id := range p.ListReplicas() {
		entry := p.GetReplica(id)
		isNeeded[entry.Instance.HostID], isNeeded[entry.Operation.Destination.HostID] = true, true
		for _, former := range entry.FormerInstances {
			isListed[former.HostID] = true
			isNeeded[former.HostID] = isNeeded[former.HostID] || p.explainUnready(id.ListShardReplicas()...) != ""
		}
	}
	for index := range p.Hosts {
		if host := &p.Hosts[index]; host.State == catalog.HostDraining && !isNeeded[host.ID] {
			host.State = catalog.HostRemoved
		}
	}
	p.Hosts = slices.DeleteFunc(p.Hosts, func(host catalog.Host) bool {
		hasRemovedNode := slices.ContainsFunc(p.Sharding.GetRemovedNodes(), func(node clusterfile.RemovedNode) bool { return node.Host == host.Address })
		return host.State == catalog.HostRemoved && !isListed[host.ID] && !hasRemovedNode
	})
}

// activateReinstalledHosts ends the drain of a lost host, once for each reinstallation. The admission cannot do that, because
// it would need the confirmation of an agent that has not started.
func (p *planner) activateReinstalledHosts() {
	for index := range p.Invitations {
		invitation := &p.Invitations[index]
		host, isRedeemed := p.FindHost(invitation.ReinstalledID), invitation.Host.ID != ""
		if host == nil || !isRedeemed || invitation.Host.State != catalog.HostDraining || p.Agents[host.ID] == nil {
			continue
		}
		if invitation.Host.State = catalog.HostActive; host.State == catalog.HostDraining {
			host.State = catalog.HostActive
		}
	}
}

// NewRestartPlanner returns the part of Plan that restarts nodes, in batches of up to maxBatchSize. It starts no planned move.
func NewRestartPlanner(maxBatchSize int) func(*catalog.Document, *Observations, time.Duration) Decision {
	return func(document *catalog.Document, observations *Observations, now time.Duration) Decision {
		p := &planner{Document: document, Observations: observations, now: now}
		p.restartNodes(maxBatchSize)
		return p.decision
	}
}

// restartNodes restarts the outdated nodes of one host at a time, each while both of its peers serve. It stops while a
// node that runs with the current settings is not ready, so that a bad setting takes down one batch at most.
func (p *planner) restartNodes(maxBatchSize int) (isRestarting bool) {
	var outdated, current []catalog.ReplicaID
	for _, id := range p.ListReplicas() {
		switch status := p.Agents[p.GetReplica(id).Instance.HostID]; {
		case status == nil:
		case slices.Contains(status.OutdatedInstances, p.GetInstanceID(id)):
			outdated = append(outdated, id)
		default:
			current = append(current, id)
		}
	}
	if len(outdated) == 0 {
		return false
	}
	if reason := cmp.Or(p.explainUnready(current...), p.explainUnconfirmedBuild()); reason != "" {
		p.reportWait(outdated[0], "the rolling restart is "+reason)
		return true
	}
	var host catalog.HostID
	batchSize := 0
	for _, id := range outdated {
		if host != "" && p.GetReplica(id).Instance.HostID != host || batchSize == maxBatchSize || p.isShardBusy(id) {
			continue
		}
		if reason := p.explainUnready(id.ListPeers()...); reason != "" {
			p.reportWait(id, "a peer of the next batch does not serve; "+reason)
			continue
		}
		if p.isWarm(id) && !slices.ContainsFunc(id.ListPeers(), p.isWarm) {
			p.reportWait(id, "its peers are loading their caches, without which a leader reads most rows from its disk")
			continue
		}
		host, batchSize = p.GetReplica(id).Instance.HostID, batchSize+1
		p.reportWait(id, "it restarts")
		p.addCall(Call{Kind: CallRestartNode, Target: p.GetInstanceID(id)})
	}
	return true
}

// explainUnconfirmedBuild returns why an upgrade must not reach another host, or "": a build whose agent exits
// must not remove the agents that roll it back. Neither a rollback nor a dead host causes a wait.
func (p *planner) explainUnconfirmedBuild() string {
	target := p.Release.TargetBuild
	isPending := func(status *HostStatus) bool { return status != nil && slices.Contains(status.PendingBuilds, target) }
	if target == p.Release.PreviousBuild || !slices.ContainsFunc(p.Hosts, func(host catalog.Host) bool { return isPending(p.Agents[host.ID]) }) {
		return ""
	}
	for _, id := range p.ListReplicas() {
		host := p.FindHost(p.GetReplica(id).Instance.HostID)
		if status := p.Agents[host.ID]; p.getStatus(id) != nil && (status == nil || isPending(status) && len(status.OutdatedInstances) == 0) {
			return fmt.Sprintf("waiting for the agent of %s to answer with build %s", host.Address, target)
		}
	}
	return ""
}

func (p *planner) isWarm(id catalog.ReplicaID) bool {
	status := p.getStatus(id)
	return status != nil && status.Storage.IsWarm
}
