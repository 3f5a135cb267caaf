package simcluster

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// machineRecord is what a machine keeps outside its data directory.
type machineRecord struct {
	recoveryEpoch format.RecoveryEpoch
	// acceptedEpoch is that of replica.Recovered, from the cluster file.
	acceptedEpoch format.RecoveryEpoch
	hasJoined     bool
	// joinWrite is synced. lastWrite also has the frame of each later acknowledgement, which a power loss can undo.
	joinWrite, lastWrite rejoin.LogWrite
}

// discardWrites leaves no evidence of a rollback, as on a machine whose cluster directory is read-only.
func (r *machineRecord) discardWrites() {
	r.joinWrite, r.lastWrite = rejoin.LogWrite{}, rejoin.LogWrite{}
}

func (n *Node) describeLastWrite(log *logContent) rejoin.LogWrite {
	state := n.describeState(log.state)
	return rejoin.LogWrite{Term: state.GetTerm(), IncarnationNumber: state.GetIncarnationNumber(n.Address.GetReplica()), Frame: log.frame}
}

// classifyDisk decides as a real node does, and fails the run if that counts an intact disk as lost.
func (n *Node) classifyDisk() rejoin.DiskState {
	state := rejoin.ClassifyDisk(rejoin.Evidence{
		LastWrite: n.describeLastWrite(&n.log.current),
		Record:    rejoin.RecordEvidence{HasJoined: n.record.hasJoined, LastWrite: n.record.lastWrite},
		Marker:    n.describeState(n.log.current.state).CompareMarker(n.marker, n.Address.GetReplica()),
	})
	if state.HasLostWrites() && !n.hasLostData {
		n.cluster.Fail(fmt.Errorf("node %v classifies its intact disk as %v", n.Address, state))
	}
	return state
}

// saveMachineRecord calls onSaved once the record for the completed sync with sequence is durable.
func (n *Node) saveMachineRecord(sequence uint64, onSaved func()) {
	required, write := n.Replica.GetMachineRecord(sequence), n.describeLastWrite(&n.log.durable)
	isFirstJoin := required.HasJoined && !n.loopHandler.hasRecordedJoin
	if !isFirstJoin && required.RecoveryEpoch <= n.record.recoveryEpoch {
		if n.loopHandler.hasRecordedJoin {
			n.record.lastWrite.Frame = write.Frame
		}
		onSaved()
		return
	}
	n.scheduleDiskWork(n.cluster.config.SyncLatency, func() {
		n.record.recoveryEpoch = max(n.record.recoveryEpoch, required.RecoveryEpoch)
		if isFirstJoin {
			n.record.hasJoined, n.record.joinWrite, n.record.lastWrite, n.loopHandler.hasRecordedJoin = true, write, write, true
		}
		n.saveMachineRecord(sequence, onSaved)
	})
}
