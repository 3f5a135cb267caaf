package replica

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// This file lets a controller replace a silent instance that may still be running, without that being a loss of data.
//
// Both survivors durably ignore the instance, and report a confirmed exclusion of it. Each then has all its commits and terms,
// and neither counts it again. Only then does an empty instance start. See journal/retirement.md.

// GenerationSet has a generation for each replica of a shard.
type GenerationSet [keyspace.ReplicaCount]Generation

func (s *GenerationSet) appendTo(buffer []byte) []byte {
	for _, generation := range s {
		buffer = codec.AppendUint(buffer, uint64(generation))
	}
	return buffer
}

func readGenerationSet(reader *codec.Reader) (generations GenerationSet) {
	for replica := range generations {
		generations[replica] = Generation(reader.ReadBounded(int(MaxGeneration)))
	}
	return generations
}

// RetirementReport says that a survivor has synced both a minimum generation and a confirmed exclusion of a peer.
// The zero value says nothing.
type RetirementReport struct {
	Replica            int    `json:"replica"`
	Exclusion          uint64 `json:"exclusion"`
	Incarnation        uint64 `json:"incarnation"`
	PartnerIncarnation uint64 `json:"partner_incarnation"`
}

// IsRetirementComplete reports whether the answers to RetirePeer of the current instances of both survivors, for one
// peer and generation, allow an empty instance to start.
func IsRetirementComplete(first, second RetirementReport) bool {
	hasBothReports := first.Exclusion != 0 && second.Exclusion != 0 && first.Replica != second.Replica
	// Otherwise the peer was readmitted between the reports, and may have committed with the survivor that reported last.
	isSameExclusion := first.Exclusion == second.Exclusion || mutation.IsActive("retirement-spans-two-exclusions")
	// Otherwise a survivor has had a handshake between the reports, and may have forgotten its minimum generation.
	hasSameIncarnations := first.Incarnation == second.PartnerIncarnation && second.Incarnation == first.PartnerIncarnation
	return hasBothReports && isSameExclusion && (hasSameIncarnations || mutation.IsActive("retirement-spans-a-handshake"))
}

// RetirePeer makes the replica ignore, for good, all messages except handshakes of the instances of peer below minGeneration.
// It has no effect unless the replica has rejoined and has synced a confirmed exclusion of such an instance. The caller
// calls Advance, and repeats the call while the report is zero.
func (r *Replica) RetirePeer(peer int, minGeneration Generation) (RetirementReport, error) {
	if peer < 0 || peer >= keyspace.ReplicaCount || peer == r.self || minGeneration == 0 || minGeneration > MaxGeneration {
		return RetirementReport{}, fmt.Errorf("retire replica %d below generation %d: expected one of the replicas %v, and a generation from 1 to %d",
			peer, minGeneration, r.getPeers(), MaxGeneration)
	}
	exclusion := r.state.exclusion
	isExcluded := r.rejoin.describeData().hasEveryCommit && r.writer.syncedExclusion == exclusion || mutation.IsActive("retire-before-confirmation")
	if !isExcluded || !exclusion.excludesReplica(peer) || r.state.incarnations[peer].getGeneration() >= minGeneration {
		return RetirementReport{}, nil
	}
	r.raiseMinGeneration(peer, minGeneration)
	if r.writer.syncedSequence < r.writer.minGenerationSequence && !mutation.IsActive("report-retirement-before-sync") {
		return RetirementReport{}, nil
	}
	return RetirementReport{
		Replica: r.self, Exclusion: uint64(exclusion),
		Incarnation: r.state.incarnations[r.self].number, PartnerIncarnation: r.state.incarnations[r.getThirdReplica(peer)].number,
	}, nil
}

func (r *Replica) raiseMinGeneration(peer int, minGeneration Generation) {
	if minGeneration > r.state.minGenerations[peer] {
		r.logger.Info("retired the earlier instances of a replica", "replica", peer, "min_generation", minGeneration)
		r.state.minGenerations[peer], r.writer.isDirty, r.writer.minGenerationSequence = minGeneration, true, r.state.sequence+1
	}
}

// mergeMinGenerations restores the minimum generations that a lost or rolled-back disk has forgotten.
func (r *Replica) mergeMinGenerations(message *handshakeMessage) {
	for _, peer := range r.getPeers() {
		if !mutation.IsActive("survivor-forgets-retirement") {
			r.raiseMinGeneration(peer, message.minGenerations[peer])
		}
	}
}

// isBelowMinGeneration reports whether the latest known instance of peer is retired. To Raft that is a partition, which is safe at any time.
func (r *Replica) isBelowMinGeneration(peer int) bool {
	return r.state.incarnations[peer].getGeneration() < r.state.minGenerations[peer] && !mutation.IsActive("readmit-retired-instance")
}

// revokeExclusionWithFormerInstance is for a replica in a handshake, which learns that peer has generation. Its disk may be an old copy,
// with an exclusion whose partner was a former instance of peer. The empty disk of the next one must not complete that pair.
func (r *rejoiner) revokeExclusionWithFormerInstance(peer int, generation Generation) {
	if generation > r.state.incarnations[peer].getGeneration() && r.state.exclusion.bindsReplica(peer) && !mutation.IsActive("new-instance-completes-old-exclusion") {
		r.state.exclusion = r.state.exclusion.withPhase(phaseRevoked)
	}
}

// succeedRetiredInstance initializes the state of an empty instance that follows a complete retirement.
func (r *rejoiner) succeedRetiredInstance(peerGenerations GenerationSet) {
	// Both survivors have every commit of the former instance. The data stays absent, so two emptied survivors serve no empty shard.
	if !mutation.IsActive("new-instance-counts-as-loss") {
		r.state.lossBound.lowerTo(position{})
	}
	// The replies must supersede the peers' former instances. A peer that has lost its disk could otherwise
	// complete a handshake with this instance and a former one, of which neither has its commits.
	for _, peer := range r.getPeers() {
		if generation := peerGenerations[peer]; generation > r.state.incarnations[peer].getGeneration() && !mutation.IsActive("new-instance-ignores-peer-generations") {
			r.state.incarnations[peer] = incarnation{number: generation.getFirstIncarnationNumber() - 1}
		}
	}
}
