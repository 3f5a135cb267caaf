package replica

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// MachineRecord is what a replica needs its owner to keep outside the data directory, so that it survives the loss of that disk.
type MachineRecord struct {
	// RecoveryEpoch is a lower bound of Config.MinRecoveryEpoch at later starts.
	RecoveryEpoch format.RecoveryEpoch
	// HasJoined is true if the replica may vote and acknowledge entries after the sync.
	HasJoined bool
}

// GetMachineRecord returns what must be durable before the owner calls HandleSynced with sequence, whose sync has completed.
// The owner may save it in the background. Until then, the replica behaves as if the sync were slow.
func (r *Replica) GetMachineRecord(sequence uint64) MachineRecord {
	record := MachineRecord{HasJoined: r.node != nil && sequence >= r.writer.joinSequence}
	if !mutation.IsActive("history-is-not-recorded") {
		record.RecoveryEpoch = r.GetRecoveryEpoch()
	}
	return record
}
