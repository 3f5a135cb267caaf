// Package controller replaces, moves and restarts replicas until the cluster is as its catalog asks.
//
// Plan makes every decision, without I/O or a clock, and Controller runs it on real nodes. Neither is trusted with
// safety: a controller may be stale, paused or one of several. Its changes pass a version check, its calls are
// idempotent and harmless when late, and its timeouts decide only when something happens. It never accepts a loss.
package controller

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// CallKind selects the request of a Call.
type CallKind string

// The calls of a node's administrative interface, and then that of its agent.
const (
	CallRetirePeer          CallKind = "retire a peer"
	CallReserveMove         CallKind = "reserve the move"
	CallStartMove           CallKind = "start the move"
	CallCancelMove          CallKind = "cancel the move"
	CallShareMemory         CallKind = "lower the memory budget"
	CallExecuteShardCommand CallKind = "change the slots or the shard count"
	CallRestartNode         CallKind = "restart"
)

// Call is an idempotent request.
type Call struct {
	Kind   CallKind
	Target catalog.InstanceID
	// Successor is the destination of the retirement, for CallRetirePeer.
	Successor catalog.InstanceID
	// NodeCount is the argument of CallShareMemory.
	NodeCount int
	// ShardCommand is the argument of CallExecuteShardCommand.
	ShardCommand *txn.ShardCommand
}

// Progress says what a replica waits for.
type Progress struct {
	Replica catalog.ReplicaID `json:"replica"`
	// Phase is empty before an operation has begun.
	Phase  catalog.Phase `json:"phase,omitempty"`
	Reason string        `json:"reason"`
}

// Report describes the work that remains.
type Report struct {
	Progress []Progress `json:"progress,omitempty"`
	// Resharding is nil unless the document has a goal.
	Resharding *ReshardingProgress `json:"resharding,omitempty"`
	// Alerts are the problems that need an operator.
	Alerts []string `json:"alerts,omitempty"`
	// HasStopped is true if the catalog may have lost a change, so that the controller does nothing.
	HasStopped bool `json:"has_stopped,omitempty"`
}

// DescribeResharding requires Resharding. It adds the first wait of a node, which may be a failed call.
func (r *Report) DescribeResharding() string {
	if len(r.Progress) == 0 {
		return r.Resharding.String()
	}
	return fmt.Sprintf("%v; node %v: %s", r.Resharding, r.Progress[0].Replica, r.Progress[0].Reason)
}

// Decision is the result of Plan.
type Decision struct {
	// Document is the argument for catalog.Store.CompareAndSwap, or nil if nothing changes.
	Document *catalog.Document
	// Calls follow from the document that Plan was given, so they do not depend on the change.
	Calls []Call
	// OutdatedHosts have an agent that must be sent the document, because it does not fetch it.
	OutdatedHosts []catalog.HostID
	Report
}

// planner is one call of Plan. It modifies its own copy of the document.
type planner struct {
	*catalog.Document
	*Observations
	original *catalog.Document
	now      time.Duration
	decision Decision
	// loads has an entry for each host, which setOperation keeps current.
	loads map[catalog.HostID]*hostLoad
}

// hostLoad counts the data nodes that a host has or will receive, the preferred leaders among them, and the copies in which it takes part.
// replacementCount is the number of those that are replacements, and can make progress.
type hostLoad struct{ nodeCount, leaderCount, copyCount, replacementCount int }

func (l *hostLoad) addNode(id catalog.ReplicaID, factor int) {
	l.nodeCount, l.leaderCount = l.nodeCount+factor, l.leaderCount+factor*countPreferredLeader(id)
}

// compareLoads orders two hosts for the replica with id, as the balancer does.
func compareLoads(id catalog.ReplicaID, a, b *hostLoad) int {
	return cmp.Or(countPreferredLeader(id)*cmp.Compare(a.leaderCount, b.leaderCount), cmp.Compare(a.nodeCount, b.nodeCount))
}

// countPreferredLeader returns 1 for the preferred leader of a data shard, and otherwise 0.
func countPreferredLeader(id catalog.ReplicaID) int {
	if id.Group == catalog.DataGroup && id.Address == placement.GetPreferredLeader(id.Address.GetShard()) {
		return 1
	}
	return 0
}

// Plan returns the next step for document, given the observations of its nodes and agents. It modifies neither.
// A shard has at most one active operation. The order is: the catalog, replacements, drains, restarts, balancing, resharding.
func Plan(document *catalog.Document, observations *Observations, now time.Duration) Decision {
	p := &planner{Document: document.Clone(), original: document, Observations: observations, now: now}
	if p.IsManaged() {
		if err := p.checkDocumentIsCurrent(); err != nil {
			return Decision{Report: Report{HasStopped: true, Alerts: []string{fmt.Sprintf("the controller has stopped, because %v; run 'cluster recover-catalog'", err)}}}
		}
	}
	p.countLoads()
	for _, id := range p.ListReplicas() {
		p.advanceOperation(id)
	}
	p.countLoads()
	if p.IsManaged() {
		p.recordRecoveryEpochs()
		p.forgetDeletedInstances()
		p.forgetRemovedNodes()
		p.activateReinstalledHosts()
		p.removeDrainedHosts()
		p.returnSpares()
		p.startReplacements()
		p.decision.OutdatedHosts = p.listOutdatedHosts()
	}
	memoryWaits := p.lowerMemoryBudgets()
	if !p.Settings.IsPaused {
		p.startMoves(memoryWaits)
		if p.IsManaged() {
			p.planManagedMoves(p.restartNodes(restartBatchSize))
		}
	}
	// This comes last, because it adds and removes replicas. A pause must not leave a change of the shard count half done.
	if p.IsManaged() {
		p.advanceResharding(memoryWaits)
	}
	return p.finishDecision()
}

func (p *planner) finishDecision() Decision {
	if !reflect.DeepEqual(p.Document, p.original) {
		p.decision.Document = p.Document
	}
	return p.decision
}

// checkDocumentIsCurrent fails if the catalog may have lost a change. It could then assign a generation twice.
func (p *planner) checkDocumentIsCurrent() error {
	// A recovery may discard such a catalog, so it must not assign a generation.
	if p.HasInterimCatalog() {
		return catalog.ErrInterimCatalog
	}
	for _, id := range p.ListReplicas() {
		if generation, next := max(p.KnownGenerations[id], p.getMinGeneration(id)), p.GetReplica(id).NextGeneration; generation >= next {
			return fmt.Errorf("a node knows generation %d of replica %v, and the catalog has assigned only those below %d", generation, id, next)
		}
		if status := p.getStatus(id); id.Group == catalog.CatalogGroup && status != nil && format.GetRecoveryEpoch(status.Term) > 0 {
			return fmt.Errorf("node %v has accepted a loss", id)
		}
		if status := p.getStatus(id); id.Group == catalog.DataGroup && status != nil && status.Shard != nil &&
			clusterfile.CheckListsAllShards(p.GetSlotMap(), p.CountGroups(), status.Shard.Map.GetEpoch(), status.Shard.Map.GetShardCount()) != nil {
			return fmt.Errorf("the log of node %v has %d shards, and the catalog has only %d", id, status.Shard.Map.GetShardCount(), p.CountGroups())
		}
	}
	return nil
}

// getMinGeneration returns the highest generation of id below which a peer is known to ignore its instances.
func (p *planner) getMinGeneration(id catalog.ReplicaID) (generation replica.Generation) {
	for _, peer := range id.ListPeers() {
		if status := p.getStatus(peer); status != nil {
			generation = max(generation, status.MinGenerations[id.Address.GetReplica()])
		}
	}
	return generation
}

func (p *planner) advanceOperation(id catalog.ReplicaID) {
	switch phase := p.GetReplica(id).Operation.Phase; {
	case phase == catalog.PhaseRetiring:
		p.advanceRetirement(id)
	case phase == catalog.PhaseCopying:
		p.advanceCopy(id)
	case phase.IsMove():
		p.advanceMove(id)
	}
	p.cancelStrayReservation(id)
}

func (p *planner) countLoads() {
	p.loads = map[catalog.HostID]*hostLoad{}
	for _, host := range p.Hosts {
		p.loads[host.ID] = &hostLoad{}
	}
	for _, id := range p.ListReplicas() {
		if id.Group == catalog.DataGroup {
			p.loads[p.GetReplica(id).Instance.HostID].addNode(id, 1)
		}
		p.countOperation(id, 1)
	}
}

// countOperation adds the load of the operation of id, multiplied by factor. A replica of the catalog is too small to count.
func (p *planner) countOperation(id catalog.ReplicaID, factor int) {
	entry := p.GetReplica(id)
	phase, source, destination := entry.Operation.Phase, p.loads[entry.Instance.HostID], p.loads[entry.Operation.Destination.HostID]
	if id.Group == catalog.CatalogGroup {
		return
	}
	if phase.IsActive() && phase != catalog.PhaseRetiring {
		source.copyCount += factor
	}
	if phase.IsActive() && phase != catalog.PhaseCopying {
		destination.copyCount += factor
	}
	if receiver := cmp.Or(destination, source); (phase == catalog.PhaseRetiring || phase == catalog.PhaseCopying) && !p.hasSilentPeer(id) {
		receiver.replacementCount += factor
	}
	if destination != nil {
		destination.addNode(id, factor)
	}
}

func (p *planner) setOperation(id catalog.ReplicaID, operation catalog.Operation) {
	p.countOperation(id, -1)
	p.GetReplica(id).Operation = operation
	p.countOperation(id, 1)
}

// getStatus returns the status of the instance of id, or nil.
func (p *planner) getStatus(id catalog.ReplicaID) *admin.Status { return p.Nodes[p.GetInstanceID(id)] }

// explainUnready returns why one of ids is not ready with all its data, or "".
func (p *planner) explainUnready(ids ...catalog.ReplicaID) string {
	for _, id := range ids {
		if status := p.getStatus(id); status == nil {
			return fmt.Sprintf("waiting for node %v: it does not answer", id)
		} else if err := status.CheckAvailable(); err != nil {
			return fmt.Sprintf("waiting for node %v: %v", id, err)
		}
	}
	return ""
}

// isShardBusy reports whether the shard of id has an active operation, or a node that this decision interrupts.
func (p *planner) isShardBusy(id catalog.ReplicaID) bool {
	return slices.ContainsFunc(id.ListShardReplicas(), func(member catalog.ReplicaID) bool {
		return p.GetReplica(member).Operation.Phase.IsActive() || slices.ContainsFunc(p.decision.Calls, func(call Call) bool {
			return call.Target.ReplicaID == member && call.Kind != CallShareMemory
		})
	})
}

func (p *planner) addCall(call Call) { p.decision.Calls = append(p.decision.Calls, call) }

// reportWait keeps only the first reason of each replica.
func (p *planner) reportWait(id catalog.ReplicaID, reason string) {
	if slices.ContainsFunc(p.decision.Progress, func(progress Progress) bool { return progress.Replica == id }) {
		return
	}
	p.decision.Progress = append(p.decision.Progress, Progress{Replica: id, Phase: p.GetReplica(id).Operation.Phase, Reason: reason})
}

func (p *planner) raiseAlert(template string, arguments ...any) {
	if alert := fmt.Sprintf(template, arguments...); !slices.Contains(p.decision.Alerts, alert) {
		p.decision.Alerts = append(p.decision.Alerts, alert)
	}
}

// recordRecoveryEpochs copies the result of an operator's accepted loss to the cluster files, where it survives a lost disk.
func (p *planner) recordRecoveryEpochs() {
	for _, id := range p.ListReplicas() {
		if status := p.getStatus(id); status != nil && status.HasRejoined {
			p.GetGroup(id.Group).RaiseRecoveryEpoch(id.Address.GetShard(), format.GetRecoveryEpoch(status.Term))
		}
	}
}
