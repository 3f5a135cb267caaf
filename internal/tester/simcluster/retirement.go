package simcluster

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

// GetGeneration returns the generation with which the node starts.
func (n *Node) GetGeneration() replica.Generation { return n.generation }

// RetirePeer is POST /admin/retire. A node that is stopped or paused returns the zero report.
func (n *Node) RetirePeer(peer int, minGeneration replica.Generation) replica.RetirementReport {
	if !n.IsRunning() || n.isPaused {
		return replica.RetirementReport{}
	}
	report, err := n.Replica.RetirePeer(peer, minGeneration)
	if err != nil {
		n.cluster.Fail(err)
	}
	n.Wake()
	return report
}

// RaiseGeneration kills the process, and gives its own directory generation. That cancels a retirement.
func (n *Node) RaiseGeneration(generation replica.Generation) {
	n.Crash()
	n.setGeneration(generation)
}

func (n *Node) setGeneration(generation replica.Generation) {
	if generation <= n.generation {
		n.cluster.Fail(fmt.Errorf("node %v is given generation %d, expected one above %d", n.Address, generation, n.generation))
	}
	n.cluster.Logf("%v gets generation %d", n.Address, generation)
	n.generation = generation
}

// ReplaceRetiredInstance is the commit point of a retirement. It leaves n stopped on a new machine, with generation, and returns
// the former instance as MoveReplica does. It fails the run unless each survivor that has its data makes that replacement safe.
func (n *Node) ReplaceRetiredInstance(generation replica.Generation, isForFormer Filter) (former *Node) {
	monitor := n.getMonitor()
	for number, survivor := range n.cluster.GetGroup(n.Address.GetShard()) {
		n.peerGenerations[number] = survivor.generation
		if survivor == n || survivor.hasLostData {
			continue
		}
		minGeneration := survivor.describeState(survivor.log.durable.state).GetMinGeneration(n.Address.GetReplica())
		if lastIndex := survivor.getDurableIndex(); minGeneration < generation || lastIndex < monitor.committedIndex {
			n.cluster.Fail(fmt.Errorf("node %v has synced the minimum generation %d and index %d at the replacement of %v, expected %d and %d",
				survivor.Address, minGeneration, lastIndex, n.Address, generation, monitor.committedIndex))
		}
	}
	former = n.CloneMachine(isForFormer)
	former.successor, former.isRetiredByPeers = n, true
	n.setGeneration(generation)
	n.ReinstallMachine()
	n.CopyClusterFile()
	n.followsRetirement, n.appliedEpoch = true, monitor.recoveryEpoch
	n.hasLostData, n.isRollbackUndetected, n.hasRejoined = false, false, false
	return former
}

// retirement is a controller that replaces target. It acts at random times, and on reports of any age.
type retirement struct {
	*faultInjector
	target     *Node
	survivors  []*Node
	generation replica.Generation
	reports    [2]replica.RetirementReport
	// cancellationTime is when the controller gives generation to the target's own directory.
	cancellationTime time.Duration
}

// retireReplica silences a replica and retires it. The replica may return before, between or after the calls.
func (f *faultInjector) retireReplica() func() {
	target := f.drawAnyNode()
	if target.getMonitor().isRetiring {
		return nil
	}
	target.getMonitor().isRetiring = true
	exclusionDelay := f.config.Options.ExclusionTimeout + maxExclusionDelay
	f.scheduleUndoAfter(exclusionDelay/2+f.drawDelay(4*exclusionDelay), f.silenceNode(target))
	operation := &retirement{
		faultInjector: f, target: target, survivors: f.getPeers(target), generation: target.generation + 1,
		cancellationTime: min(f.now+2*exclusionDelay, f.endTime),
	}
	operation.advanceRetirement()
	return nil
}

func (r *retirement) advanceRetirement() {
	isComplete := replica.IsRetirementComplete(r.reports[0], r.reports[1])
	switch {
	case isComplete && r.random.IntN(3) == 0:
		r.replaceTarget()
		return
	case r.now >= r.cancellationTime:
		r.target.getMonitor().isRetiring = false
		r.target.RaiseGeneration(r.generation)
		r.target.Start()
		return
	case !isComplete:
		index := r.random.IntN(len(r.survivors))
		if report := r.survivors[index].RetirePeer(r.target.Address.GetReplica(), r.generation); report != (replica.RetirementReport{}) {
			r.reports[index] = report
		}
	}
	r.scheduleUndoAfter(5*time.Millisecond+r.drawDelay(400*time.Millisecond), r.advanceRetirement)
}

// replaceTarget keeps an intact former instance running, and often takes a survivor's disk before the new instance has its data.
func (r *retirement) replaceTarget() {
	r.target.getMonitor().isRetiring = false
	isIntact := !r.target.hasLostData
	former := r.target.ReplaceRetiredInstance(r.generation, r.drawRoutes())
	if r.ReplacementCount++; isIntact {
		r.startFormerInstance(r.target, former)
	}
	r.scheduleUndoAfter(r.drawDelay(time.Second), r.target.Start)
	if r.random.IntN(2) == 0 {
		r.scheduleUndoAfter(r.drawDelay(time.Second), func() { r.rebootNodes(r.survivors) })
	}
}
