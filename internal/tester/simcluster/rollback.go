package simcluster

import (
	"bytes"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
)

// MachineImage is a copy of a data directory together with its restart marker.
type MachineImage struct {
	disk   Disk
	marker []byte
}

// CopyMachine returns a copy of the disk and the restart marker.
func (n *Node) CopyMachine() MachineImage {
	return MachineImage{disk: n.CopyDisk(), marker: bytes.Clone(n.marker)}
}

// RestoreMachine is RestoreDisk for the restart marker and the write record as well, which then match the old disk.
func (n *Node) RestoreMachine(image MachineImage) {
	n.RestoreDisk(image.disk)
	n.cluster.Logf("%v has its marker replaced", n.Address)
	n.marker, n.isRollbackUndetected = bytes.Clone(image.marker), true
	n.record.discardWrites()
}

// canRestoreMachine reports whether the fault model allows RestoreMachine: whichever peer the node
// contacts first has evidence of the rollback, even after a restart.
func (n *Node) canRestoreMachine(image MachineImage) bool {
	for _, peer := range n.cluster.GetGroup(n.Address.GetShard()) {
		if peer.hasRunningFormer() || peer != n && !peer.describeState(peer.log.durable.state).HasEvidenceAgainst(n.Address.GetReplica(), n.describeState(image.disk.log.state)) {
			return false
		}
	}
	return n.CanLoseData()
}

// trackRejoin ends the data loss of a running node that has rejoined after a handshake.
func (n *Node) trackRejoin() {
	if n.hasRejoined && !n.hasLostData || n.successor != nil {
		return
	}
	status := n.GetStatus()
	n.isRollbackUndetected = n.isRollbackUndetected && status.Role != replica.RoleJoining
	n.hasRejoined = n.hasRejoined || status.HasRejoined
	n.hasLostData = n.hasLostData && (n.isRollbackUndetected || !status.HasRejoined)
}

// rollBackMachine restores a disk together with its marker. In half of the cases, one peer stops
// at the same time, so that the other must supply the evidence.
func (f *faultInjector) rollBackMachine() func() {
	node := f.drawNode()
	// Only a synced log ends with the state record that describes it.
	if len(node.log.unsynced) > 0 {
		return nil
	}
	image := node.CopyMachine()
	f.scheduleUndoAfter(f.drawDelay(time.Second), func() {
		if !node.canRestoreMachine(image) {
			return
		}
		node.RestoreMachine(image)
		f.scheduleUndo(node.Start)
		if f.random.IntN(2) == 0 {
			f.stopNodes(DrawOne(f.random, f.getPeers(node)...).Address)
		}
	})
	return nil
}

// RestoreOutdatedDisk is RestoreDisk and a power loss, on a machine whose write record shows that disk is outdated.
func (n *Node) RestoreOutdatedDisk(disk Disk) {
	record := n.record
	n.LosePower()
	n.RestoreDisk(disk)
	n.record = record
}
