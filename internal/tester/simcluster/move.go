package simcluster

import (
	"bytes"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

// routeDuration is the time for which a sender keeps reaching the same instance of a moved replica.
const routeDuration = 150 * time.Millisecond

// MoveReplica kills the process, and makes n the next instance of its replica, with the same disk and
// restart marker. It returns the former instance, which is stopped and has a copy of both.
//
// While the former instance runs, it sends with the address of n, and receives the messages for that
// address that pass isForFormer. So only the replicas keep the two apart, which the transport also does in a real cluster.
func (n *Node) MoveReplica(isForFormer Filter) (former *Node) {
	former = n.CloneMachine(isForFormer)
	n.generation, n.record.acceptedEpoch = n.generation+1, 0
	n.cluster.Logf("%v moves to generation %d", n.Address, n.generation)
	former.successor = n
	return former
}

// CloneMachine is MoveReplica without a new generation. A paused clone stands for a snapshot of a VM's memory.
func (n *Node) CloneMachine(isForClone Filter) (clone *Node) {
	n.Crash()
	if n.former != nil {
		n.former.LosePower()
	}
	clone = newNode(n.cluster, n.Address, n.monitor)
	clone.RestoreDisk(n.CopyDisk())
	clone.generation, clone.marker, clone.maxFormat = n.generation, bytes.Clone(n.marker), n.maxFormat
	n.former, n.isForFormer, n.hasTakenOver = clone, isForClone, false
	return clone
}

// isSuperseded reports whether both peers have retired n, or a later instance has completed a handshake. The
// entries that n appends from then on must not count for a commit.
func (n *Node) isSuperseded() bool {
	return n.isRetiredByPeers || n.successor != nil && n.successor.hasTakenOver
}

func (n *Node) trackTakeover() {
	if n.former != nil && !n.hasTakenOver {
		n.hasTakenOver = n.GetStatus().Role != replica.RoleJoining
	}
}

// hasRunningFormer reports whether a former instance of the replica is running.
func (n *Node) hasRunningFormer() bool { return n.former != nil && n.former.IsRunning() }

// isFormerInstanceLoss reports whether a running former instance counts as a replica that lost data. Its
// disk is an old copy, and with a confirmed exclusion one old copy suffices for a peer's handshake. A retired
// instance does not count, because no commit has depended on it since.
func (n *Node) isFormerInstanceLoss() bool {
	return n.hasRunningFormer() && !n.former.isRetiredByPeers && n.monitor.hasConfirmedExclusion
}

// drawRoutes returns a filter that lets each sender alternate between the two instances of a replica.
func (f *faultInjector) drawRoutes() (isForFormer Filter) {
	routeSeed := f.random.Uint64()
	return func(m *Message) bool { return routeSeed>>((uint64(f.now/routeDuration)*7+uint64(m.From))%64)&1 == 0 }
}

// moveReplica gives a replica a new instance, and runs the former one beside it.
func (f *faultInjector) moveReplica() func() {
	node, isForFormer := f.drawNode(), f.drawRoutes()
	if node.isRollbackUndetected || node.monitor.isRetiring {
		return nil
	}
	former := node.MoveReplica(isForFormer)
	if f.random.IntN(2) == 0 && node.CanLoseData() {
		// The former instance was only presumed dead, and the new one starts without its latest writes.
		f.replaceDisk(node)
		f.startFormerInstance(node, former)
		return node.Start
	}
	// The new instance has the whole disk. The former one returns later, from a copy.
	if copies := f.diskCopies[node]; len(copies) > 0 && f.random.IntN(2) == 0 {
		former.RestoreDisk(f.drawDisk(copies))
	}
	f.scheduleUndoAfter(f.drawDelay(time.Second), node.Start)
	f.runAfterCondition(3*time.Second, former.isSuperseded, func() {
		if former.isSuperseded() && (node.CanLoseData() || !node.monitor.hasConfirmedExclusion) {
			f.startFormerInstance(node, former)
		}
	})
	return nil
}

// startFormerInstance runs former until an undo, unless node has moved again, or a peer was rolled
// back with its marker. A running former instance of a peer is such a machine too: neither of the two
// has evidence against the other, so they would form a quorum.
func (f *faultInjector) startFormerInstance(node, former *Node) {
	for _, peer := range f.getPeers(node) {
		if peer.isRollbackUndetected || peer.hasRunningFormer() && (!former.isRetiredByPeers || !peer.former.isRetiredByPeers) {
			return
		}
	}
	if node.former == former {
		former.Start()
		f.scheduleUndo(former.Crash)
	}
}
