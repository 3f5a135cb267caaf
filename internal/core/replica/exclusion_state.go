package replica

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// exclusionPhase is one survivor's step in the exclusion of the third replica. The other survivor
// is its partner.
type exclusionPhase uint64

const (
	// phaseNone means that the replica accepts the messages of both peers.
	phaseNone exclusionPhase = iota
	// phaseFenced means that the replica ignores the Raft messages of the excluded replica. So it
	// does in the next two phases.
	phaseFenced
	// phaseConfirmed means that both survivors have synced phaseFenced, and that this replica's term and
	// log cover all that the partner had acknowledged by then.
	phaseConfirmed
	// phaseRevoked means that the replica will never report phaseConfirmed in this epoch again.
	phaseRevoked
	phaseCount
)

// exclusionState is an epoch and a phase, ordered by both. Epoch e excludes replica e mod 3. The
// state of a replica that loses no data only increases.
type exclusionState uint64

func makeExclusionState(epoch uint64, phase exclusionPhase) exclusionState {
	return exclusionState(epoch*uint64(phaseCount) + uint64(phase))
}

func (s exclusionState) getEpoch() uint64 { return uint64(s) / uint64(phaseCount) }

func (s exclusionState) getPhase() exclusionPhase { return exclusionPhase(s) % phaseCount }

func (s exclusionState) withPhase(phase exclusionPhase) exclusionState {
	return makeExclusionState(s.getEpoch(), phase)
}

func (s exclusionState) getNextEpoch() exclusionState {
	return makeExclusionState(s.getEpoch()+1, phaseNone)
}

func (s exclusionState) isActive() bool { return s.getPhase() != phaseNone }

func (s exclusionState) getExcludedReplica() int { return int(s.getEpoch() % keyspace.ReplicaCount) }

func (s exclusionState) excludesReplica(replica int) bool {
	return s.isActive() && s.getExcludedReplica() == replica
}

// bindsReplica reports whether the peer that is in state s may rely on a fence at replica.
func (s exclusionState) bindsReplica(replica int) bool {
	return s.isActive() && s.getPhase() != phaseRevoked && s.getExcludedReplica() != replica
}

// isPairSufficient reports whether the disks of two replicas, in states own and other, together
// hold everything that either has acknowledged, if at most one of them has lost data.
//
// Let the higher state be phaseConfirmed of an epoch that excludes third. If its disk is current,
// both replicas still ignore third, so every commit is on it. If its disk is an old copy, the other disk
// is current and has not revoked the epoch. The owner of the copy has then been fenced since before
// the copy: the copy has its earlier commits, and the other disk its later ones.
func isPairSufficient(own, other exclusionState, third int) bool {
	highest := max(own, other)
	if mutation.IsActive("outdated-exclusion-suffices") {
		highest = own
	}
	isConfirmed := highest.getPhase() == phaseConfirmed || mutation.IsActive("unconfirmed-exclusion-suffices") && highest.getPhase() == phaseFenced
	return isConfirmed && highest.excludesReplica(third)
}

// provesOldDisk reports whether a replica in state s, with partnerIncarnationNumber, has confirmed the exclusion of third
// and knows a later incarnation of its partner than diskIncarnationNumber. The partner's disk is then the one that has lost
// data, so its exclusion state counts as that of an empty disk, however high it is.
func (s exclusionState) provesOldDisk(third int, partnerIncarnationNumber, diskIncarnationNumber uint64) bool {
	if mutation.IsActive("current-disk-counts-as-old") {
		partnerIncarnationNumber++
	}
	return isPairSufficient(s, 0, third) && diskIncarnationNumber < partnerIncarnationNumber
}
