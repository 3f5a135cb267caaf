package simcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// controllerClockRate makes the shortest replace_after last a millisecond. The timeouts of a controller affect no promise.
const controllerClockRate = 1000

// retirement runs controller.Plan for one shard, which is shard 0 of its own document, until target has a new generation.
// Two controllers poll, commit and call at random times, so each acts on observations of any age.
type retirement struct {
	*faultInjector
	target      *Node
	id          catalog.ReplicaID
	store       *catalog.MemoryStore
	controllers [2]simulatedController
	// spare receives the new instance. Its agent stops answering at cancellationTime.
	spare            catalog.HostID
	cancellationTime time.Duration
}

type simulatedController struct {
	observations controller.Observations
	// pending is the part of the last decision that has not taken effect.
	pending controller.Decision
}

// retireReplica silences a replica, and lets the controllers retire it. It may return before, between or after their calls.
func (f *faultInjector) retireReplica() func() {
	target := f.drawAnyNode()
	if target.monitor.isRetiring {
		return nil
	}
	target.monitor.isRetiring = true
	exclusionDelay := f.config.Options.ExclusionTimeout + maxExclusionDelay
	f.scheduleUndoAfter(exclusionDelay/2+f.drawDelay(4*exclusionDelay), f.silenceNode(target))
	r := &retirement{
		faultInjector: f, target: target, id: catalog.ReplicaID{Group: catalog.DataGroup, Address: wire.GetNodeAddress(0, target.Address.GetReplica())},
		spare: "127.0.0.4", cancellationTime: min(f.now+3*exclusionDelay, f.endTime),
	}
	document, err := r.createDocument()
	if err != nil {
		f.Fail(fmt.Errorf("create the document of a retirement: %w", err))
		return nil
	}
	r.store = catalog.NewMemoryStore(document)
	r.advanceRetirement()
	return nil
}

func (r *retirement) getNode(id catalog.ReplicaID) *Node {
	return r.GetGroup(r.target.Address.GetShard())[id.Address.GetReplica()]
}

// createDocument has one more host in the zone of the target, so no other replica can be replaced.
func (r *retirement) createDocument() (*catalog.Document, error) {
	config, err := clusterfile.New("/", clusterfile.Layout{ClusterID: 1, ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err != nil {
		return nil, err
	}
	document := catalog.NewDocument(config)
	document.Settings.ReplaceAfter = time.Second
	for _, id := range r.id.ListShardReplicas() {
		entry := document.GetReplica(id)
		entry.Instance.Generation, entry.NextGeneration = r.getNode(id).generation, r.getNode(id).generation+1
	}
	spare := document.Hosts[r.id.Address.GetReplica()]
	spare.ID, spare.Address = r.spare, string(r.spare)
	return document, errors.Join(document.AssignCatalog(2, func(*catalog.Host) bool { return true }), document.AddHost(spare))
}

func (r *retirement) loadDocument() *catalog.Document {
	document, _ := r.store.Load(context.Background()) // A MemoryStore does not fail.
	return document
}

func (r *retirement) advanceRetirement() {
	if r.now >= r.cancellationTime {
		r.cancelRetirement()
	} else if index := r.random.IntN(4) / 3; r.random.IntN(8) > 0 {
		// The second controller is the slower one. During the other steps, the catalog is down.
		r.advanceController(&r.controllers[index])
	}
	// After a failure, the undos run while the time stands still.
	if r.store != nil && r.err == nil {
		r.scheduleUndoAfter(time.Millisecond+r.drawDelay(80*time.Millisecond), r.advanceRetirement)
	}
}

func (r *retirement) advanceController(c *simulatedController) {
	switch {
	case c.pending.Document != nil:
		r.commitDocument(c.pending.Document)
		c.pending.Document = nil
	case len(c.pending.Calls) > 0:
		r.deliverCall(c, c.pending.Calls[0])
		c.pending.Calls = c.pending.Calls[1:]
	default:
		snapshot := controller.Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{}, Agents: map[catalog.HostID]*controller.HostStatus{r.spare: {FreeBytes: 1 << 40}}}
		for _, id := range r.id.ListShardReplicas() {
			if node := r.getNode(id); node.IsRunning() && !node.isPaused {
				snapshot.Nodes[catalog.InstanceID{ReplicaID: id, Generation: node.generation}] = r.describeNode(node)
			}
		}
		c.pending = r.runPlan(&c.observations, snapshot)
	}
}

func (r *retirement) describeNode(node *Node) *admin.Status {
	status := &admin.Status{Status: node.GetStatus(), HasOpenedFiles: true}
	for _, peer := range node.Address.ListPeers() {
		if status.ExcludedPeer == peer.String() {
			status.ExcludedPeer = wire.GetNodeAddress(0, peer.GetReplica()).String()
			break
		}
	}
	return status
}

func (r *retirement) runPlan(observations *controller.Observations, snapshot controller.Snapshot) controller.Decision {
	document := r.loadDocument()
	observations.RecordSnapshot(document, snapshot, r.now*controllerClockRate)
	decision := controller.Plan(document, observations, r.now*controllerClockRate)
	if decision.HasStopped {
		r.Fail(fmt.Errorf("the controller of %v has stopped: %v", r.target.Address, decision.Alerts))
	}
	return decision
}

// deliverCall loses the answer of a survivor that has no report, so that an earlier report stays in use.
func (r *retirement) deliverCall(c *simulatedController, call controller.Call) {
	if survivor := r.getNode(call.Target.ReplicaID); call.Kind == controller.CallRetirePeer && survivor.generation == call.Target.Generation {
		if report := survivor.RetirePeer(call.Successor.Address.GetReplica(), call.Successor.Generation); report != (replica.RetirementReport{}) {
			c.observations.RecordRetirement(call, report)
		}
	}
}

// commitDocument also does what the agents do with a new instance.
func (r *retirement) commitDocument(next *catalog.Document) {
	err := r.store.CompareAndSwap(context.Background(), next)
	switch entry := next.GetReplica(r.id); {
	case errors.Is(err, catalog.ErrConflict):
	case err != nil:
		r.Fail(fmt.Errorf("the controller of %v: %w", r.target.Address, err))
	case entry.Operation.Phase == catalog.PhaseCopying:
		r.finishRetirement()
		r.replaceTarget(entry.Instance.Generation)
	case entry.Instance.Generation > r.target.generation:
		r.finishRetirement()
		r.target.RaiseGeneration(entry.Instance.Generation)
		r.target.Start()
	}
}

// cancelRetirement shows a new controller a target that has returned, and no host to replace it.
func (r *retirement) cancelRetirement() {
	document := r.loadDocument()
	if document.GetReplica(r.id).Operation.Phase == "" {
		r.finishRetirement()
		return
	}
	snapshot := controller.Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{document.GetInstanceID(r.id): {}}}
	if next := r.runPlan(&controller.Observations{}, snapshot).Document; next != nil {
		r.commitDocument(next)
	}
	if r.store != nil {
		r.Fail(fmt.Errorf("the controller has not cancelled the retirement of %v", r.target.Address))
		r.finishRetirement()
	}
}

// finishRetirement delivers the remaining calls late.
func (r *retirement) finishRetirement() {
	r.store, r.target.monitor.isRetiring = nil, false
	for index := range r.controllers {
		for _, call := range r.controllers[index].pending.Calls {
			r.scheduleUndoAfter(r.drawDelay(2*time.Second), func() { r.deliverCall(&r.controllers[index], call) })
		}
	}
}

// replaceTarget keeps an intact former instance running, and often takes a survivor's disk before the new instance has its data.
func (r *retirement) replaceTarget(generation replica.Generation) {
	isIntact := !r.target.hasLostData
	former := r.target.ReplaceRetiredInstance(generation, r.drawRoutes())
	if r.ReplacementCount++; isIntact {
		r.startFormerInstance(r.target, former)
	}
	r.scheduleUndoAfter(r.drawDelay(time.Second), r.target.Start)
	if r.random.IntN(2) == 0 {
		r.scheduleUndoAfter(r.drawDelay(time.Second), func() { r.rebootNodes(r.getPeers(r.target)) })
	}
}
