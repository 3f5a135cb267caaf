package replica

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// StateInfo describes a state record, for a node's write record and start checks, and the simulator's checks and faults.
type StateInfo struct{ state durableState }

// DescribeState decodes an argument of Log.SaveState.
func DescribeState(data []byte) (StateInfo, error) {
	state, err := decodeState(data)
	return StateInfo{state}, err
}

// CompareMarker compares the record of replica with marker, which is its last argument of Marker.Store, or empty.
func (i StateInfo) CompareMarker(marker []byte, replica int) rejoin.MarkerEvidence {
	return decodeMarker(marker).compareWithLog(&i.state, replica)
}

// IsExclusionConfirmed is Status.IsExclusionConfirmed as of the record.
func (i StateInfo) IsExclusionConfirmed() bool { return i.state.exclusion.getPhase() == phaseConfirmed }

// GetCommitIndex returns an index up to which two replicas have synced the log.
func (i StateInfo) GetCommitIndex() uint64 { return i.state.commit }

// GetTerm returns the Raft term of the record.
func (i StateInfo) GetTerm() uint64 { return i.state.term }

// GetRecoveryEpoch returns the recovery epoch of the record's term.
func (i StateInfo) GetRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(i.state.term)
}

// GetIncarnationNumber returns the number of the latest incarnation of replica in the record.
func (i StateInfo) GetIncarnationNumber(replica int) uint64 {
	return i.state.incarnations[replica].number
}

// GetMinGeneration returns the generation below which the record has retired the instances of replica.
func (i StateInfo) GetMinGeneration(replica int) Generation { return i.state.minGenerations[replica] }

// HasEvidenceAgainst reports whether the record shows that peer has synced more than peerRecord.
func (i StateInfo) HasEvidenceAgainst(peer int, peerRecord StateInfo) bool {
	known, number := i.state.incarnations[peer].number, peerRecord.state.incarnations[peer].number
	return known > number || known == number && peerRecord.state.progress[peer].isBefore(i.state.progress[peer])
}
