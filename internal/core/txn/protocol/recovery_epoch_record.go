package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// RecoveryEpochStart is the content of a RecordRecoveryEpochStart. It is zero for a shard's first recovery epoch.
type RecoveryEpochStart struct {
	RecoveryEpoch format.RecoveryEpoch
	// Timestamp is above all timestamps of earlier recovery epochs.
	Timestamp uint64
}

// AppendRecord appends a RecordRecoveryEpochStart.
func (s RecoveryEpochStart) AppendRecord(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, byte(RecordRecoveryEpochStart)), uint64(s.RecoveryEpoch)), s.Timestamp)
}

// ReadRecoveryEpochStart reads what follows the kind of a RecordRecoveryEpochStart.
func ReadRecoveryEpochStart(r *codec.Reader) RecoveryEpochStart {
	return RecoveryEpochStart{RecoveryEpoch: readRecoveryEpoch(r), Timestamp: r.ReadUint()}
}

func readRecoveryEpoch(r *codec.Reader) format.RecoveryEpoch {
	return format.RecoveryEpoch(r.ReadBounded(int(format.MaxRecoveryEpoch)))
}
