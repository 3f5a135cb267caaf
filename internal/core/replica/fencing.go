package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// This file applies the results of rejoin and exclusion to the Raft node.

func (r *Replica) handleHandshake(from int, reader *codec.Reader) {
	message, err := decodeHandshake(reader)
	if err != nil {
		return
	}
	// What Raft has produced so far is addressed to the incarnations known so far.
	r.drainRaft()
	if !r.rejoin.isRetired() {
		r.mergeMinGenerations(&message)
		r.mergeIncarnations(from, &message)
	}
	if !r.rejoin.isRetired() && message.incarnations[from] == r.state.incarnations[from] {
		r.followRecoveryEpoch(format.GetRecoveryEpoch(message.term))
		if r.rejoin.hasLostSource(from, &message) && !mutation.IsActive("lowered-floor-keeps-history") {
			// A lower minimum log position would count as the shard's data. The handshake decides whether commits are lost.
			r.restartHandshake()
		}
		r.rejoin.lowerMinLogPosition(from, &message)
	}
	if (!r.rejoin.isRetired() || mutation.IsActive("retired-holder-answers")) && r.rejoin.handleMessage(from, &message) {
		r.startRaft()
	} else if message.isReply {
		r.sendLogTail(from, &message)
	}
}

func (r *Replica) advanceHandshake() (next time.Duration) {
	if r.rejoin.isRetired() && !mutation.IsActive("retired-holder-requests") {
		return never
	}
	if r.rejoin.completeHandshakeIfProven() {
		r.startRaft()
		return r.now
	}
	return r.rejoin.sendRequests()
}

// checkProgress compares the progress in header with what this replica has and knows, and reports
// whether the message may be handled.
func (r *Replica) checkProgress(from int, kind wire.Kind, header *header) bool {
	if r.rejoin.isRolledBack(header) && !mutation.IsActive("marker-overrides-evidence") {
		r.distrustDisk(from)
		return false
	}
	// The message is delayed, or its sender was rolled back and must be shown the evidence. A leader
	// whose memory was restored could otherwise send other entries at the same index and term.
	// A sender in an earlier recovery epoch learns of this one from the same notice.
	isOutdated := header.progress[from].isBefore(r.state.progress[from]) && !mutation.IsActive("accept-outdated-progress")
	if isOutdated || r.rejoin.isOfEarlierRecoveryEpoch(header.progress[from].term) {
		if kind != kindProgressNotice {
			r.sender.sendBody(from, kindProgressNotice, nil)
		}
		return false
	}
	r.followRecoveryEpoch(format.GetRecoveryEpoch(header.progress[from].term))
	if mutation.IsActive("ignore-relayed-progress") {
		r.state.progress[from] = header.progress[from]
	} else {
		r.rejoin.mergeProgress(header)
	}
	return true
}

// distrustDisk starts a handshake, because peer knows of an acknowledgement that the disk lacks.
func (r *Replica) distrustDisk(peer int) {
	r.logger.Warn("a peer reports a later write than this disk has; the disk was rolled back", "peer", peer)
	r.drainRaft()
	r.rejoin.recordLoss()
	r.restartHandshake()
}

// recordContact lets a leader exclude its other follower, if that one is silent. It does so only on
// a message of the partner, without which the exclusion could be neither confirmed nor revoked.
func (r *Replica) recordContact(from int, header *header, isPreVote bool) {
	r.delay.recordPeerPeak(r.now, from, header.schedulingDelay)
	// A peer that receives nothing repeats its pre-vote, but cannot answer a handshake. One that receives the notice says so next time.
	if isPreVote && !header.hasContactWithReceiver {
		r.sender.sendBody(from, kindProgressNotice, nil)
		return
	}
	r.detector.recordContact(from, header)
	third := r.getThirdReplica(from)
	if r.detector.isSilent(third) && r.detector.canBePartner(header) && r.applier.published.isServing && !r.state.exclusion.isActive() {
		r.leadership.resetReplication(third)
		r.exclusion.excludeReplica(third)
	}
}

func (r *Replica) handleExclusionReport(from int, reader *codec.Reader) {
	report, err := decodeExclusionReport(reader)
	if err != nil {
		return
	}
	// A report of the new state must cover the entries that Raft has accepted so far.
	r.drainRaft()
	if r.exclusion.handleReport(from, &report) {
		r.detector.resetSilence(r.getThirdReplica(from))
	}
}

// mergeIncarnations adopts the higher incarnations in message. If the sender knows another
// incarnation of this replica that is not lower, the replica proposes one above it, or retires if
// that one is of a later instance.
func (r *Replica) mergeIncarnations(from int, message *handshakeMessage) {
	for _, peer := range r.getPeers() {
		if message.incarnations[peer].number > r.state.incarnations[peer].number {
			var last position
			if peer == from {
				last = message.last
			}
			r.fencePeer(peer, message.incarnations[peer], last)
		}
	}
	if reported := message.incarnations[r.self]; r.rejoin.getIncarnations()[r.self].isSupersededBy(reported) {
		if r.node != nil {
			r.restartHandshake()
		}
		r.rejoin.revokeNewInstanceClaims()
		r.rejoin.proposeIncarnation(reported.number + 1)
		if reported.getGeneration() > r.generation && !mutation.IsActive("former-holder-proposes-again") {
			r.rejoin.phase.HandleEvent(rejoin.EventSuperseded)
		}
	}
}

// fencePeer stops accepting messages of the earlier incarnations of peer, whose log ends at last.
func (r *Replica) fencePeer(peer int, next incarnation, last position) {
	if r.leadership != nil {
		r.leadership.resetReplication(peer)
		// Raft never lowers its record of a follower's progress within a term.
		if matchIndex := r.leadership.followers.getFollower(peer).matchIndex; matchIndex > 0 && (last.term != r.state.term || last.index < matchIndex) {
			r.logger.Info("follower lost acknowledged entries; starting a new term", "follower", peer)
			r.restartTerm()
		}
	}
	r.rejoin.adoptIncarnation(peer, next)
	r.suspectLeader(peer)
}
