package replica

import (
	"errors"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// This file decides whether a group may continue after two of its replicas have lost data. A commit is on two disks, so
// the group waits for an operator unless the third replica provably has the commits of those two. See journal/consent-to-a-loss.md.

// DataCondition is what a replica knows about its own data. All but DataComplete last until it has caught up after a handshake.
type DataCondition string

// The conditions.
const (
	// DataAbsent is a disk that has never held the shard's data.
	DataAbsent DataCondition = "absent"
	// DataComplete is a disk against which there is no evidence.
	DataComplete DataCondition = "complete"
	// DataOutdated lacks synced writes.
	DataOutdated DataCondition = "outdated"
	// DataDiverged has led the group without a committed entry of its own recovery epoch. So two disks were rolled back without
	// evidence, and no log has all commits. A new recovery epoch turns it into DataOutdated.
	DataDiverged DataCondition = "diverged"
)

// lossBound limits what a replica has lost: a log that reaches position has each committed entry among its lost ones.
type lossBound struct {
	isKnown  bool
	position position
}

func (b lossBound) isCoveredBy(last position) bool { return b.isKnown && !last.isBefore(b.position) }

// lowerTo adds the proof that position is a bound.
func (b *lossBound) lowerTo(position position) {
	if !b.isCoveredBy(position) {
		*b = lossBound{isKnown: true, position: position}
	}
}

// dataReport is the part of a handshakeMessage that describes the sender's data.
type dataReport struct {
	// isInitialized is false for DataAbsent.
	isInitialized bool
	// hasLostData is true if the sender has lost data, and is in a handshake. Once that is complete, its minimum log positions cover the loss.
	hasLostData bool
	lossBound   lossBound
	// hasEveryCommit is true if the sender has rejoined, and has a confirmed exclusion.
	hasEveryCommit bool
	// hasConsent is true if an operator has accepted a loss at the sender, and it has seen no election and no further handshake since.
	hasConsent bool
}

func (d *dataReport) appendTo(buffer []byte) []byte {
	return d.lossBound.position.appendTo(codec.AppendFlags(buffer, d.isInitialized, d.hasLostData, d.lossBound.isKnown, d.hasEveryCommit, d.hasConsent))
}

func readDataReport(reader *codec.Reader) (report dataReport) {
	reader.ReadFlags(&report.isInitialized, &report.hasLostData, &report.lossBound.isKnown, &report.hasEveryCommit, &report.hasConsent)
	report.lossBound.position = readPosition(reader)
	return report
}

func (r *rejoiner) describeData() dataReport {
	return dataReport{
		isInitialized: r.state.data != DataAbsent, hasLostData: r.handshake != nil && r.hasLostData(), lossBound: r.state.lossBound,
		hasEveryCommit: r.phase == rejoin.PhaseJoined && r.state.exclusion.getPhase() == phaseConfirmed,
		hasConsent:     r.state.acceptedEpoch > 0 && r.state.term == r.state.acceptedEpoch.GetFirstTerm(),
	}
}

// getDataCondition adds a gap to the recorded condition. Each start detects that again, and the current store closes it.
func (r *rejoiner) getDataCondition() DataCondition {
	if r.log.hasGap && r.state.data == DataComplete {
		return DataOutdated
	}
	return r.state.data
}

func (r *rejoiner) hasLostData() bool { return r.getDataCondition() != DataComplete }

// recordLoss handles new evidence that the disk lacks writes. What the state record says about an earlier loss does not cover this one.
func (r *rejoiner) recordLoss() {
	if r.state.data == DataComplete {
		r.state.data = DataOutdated
	}
	if !mutation.IsActive("loss-bound-survives-rollback") {
		r.state.lossBound = lossBound{}
	}
	r.state.acceptedEpoch = 0
}

// assessRecoveredData applies the evidence of a start to the data condition and the loss bound.
func (r *rejoiner) assessRecoveredData(recovered *Recovered, hasOlderStore bool, relation checkpointRelation) {
	switch {
	case r.disk == rejoin.DiskEmpty:
		// On a machine that has joined, a copy from the installation is a lost disk. Three of them must not serve an empty shard.
		r.state.data = DataAbsent
	case r.state.data == DataAbsent && recovered.IsInitialized && r.state.incarnations[r.self].number == 0:
		r.state.data = DataComplete
	}
	switch fileLast := getLastRecoveredPosition(recovered, r.state); {
	case r.disk.HasLostWrites(), hasOlderStore && !r.log.hasGap:
		r.recordLoss()
	case !r.hasLostData():
		r.state.lossBound = lossBound{}
	case !r.log.hasGap:
	case len(recovered.Entries) == 0 && !r.state.hasLogBase:
		// The log does not show which checkpoint the replica has acknowledged.
		r.state.lossBound = lossBound{}
	case r.disk == rejoin.DiskCurrent, relation == checkpointUnproven && r.state.data == DataComplete:
		// Only the store is lost, so the log shows what the replica has acknowledged.
		r.state.lossBound = lossBound{isKnown: true, position: getLaterPosition(fileLast, r.getMinLogPosition())}
		if mutation.IsActive("lost-store-ignores-its-log") {
			r.state.lossBound.position = r.getMinLogPosition()
		}
	case r.state.lossBound.position.isBefore(fileLast):
		r.state.lossBound = lossBound{}
	}
	if diverged, isDiverged := errors.AsType[*logDivergedError](recovered.DiscardReason); isDiverged && !mutation.IsActive("abandoned-disk-counts-as-loss") {
		// A log with an entry of that term has every commit of the discarded one that is not abandoned.
		r.state.lossBound.lowerTo(position{term: diverged.leaderTerm})
	}
}

// initializeNewInstance records how the instance on an unused disk, which has never joined, came to replace its predecessor.
func (r *rejoiner) initializeNewInstance(config *Config) {
	if config.Recovered.FollowsRetirement {
		r.succeedRetiredInstance(config.Recovered.PeerGenerations)
	}
	if r.state.acceptedEpoch = config.Recovered.AcceptedEpoch; mutation.IsActive("moved-replica-infers-consent") && r.generation > 0 {
		r.state.acceptedEpoch = config.MinRecoveryEpoch
	}
}

// revokeNewInstanceClaims undoes initializeNewInstance, because a peer knows another incarnation of this instance. That one may
// have committed entries on a disk that was lost together with the machine's records.
func (r *rejoiner) revokeNewInstanceClaims() {
	if r.disk != rejoin.DiskNew || r.state.incarnations[r.self].number > 0 {
		return
	}
	if r.state.lossBound.position == (position{}) && !mutation.IsActive("reinstalled-successor-claims-no-loss") {
		r.state.lossBound = lossBound{}
	}
	if !mutation.IsActive("reinstalled-replacement-repeats-consent") {
		r.state.acceptedEpoch = 0
	}
}

// getVerifiedReport returns the report in the reply of peer, as revokeNewInstanceClaims and checkWitness will change it once peer hears
// from the other replicas.
func (r *rejoiner) getVerifiedReport(peer int) dataReport {
	reply, witness := r.handshake.replies[peer], r.handshake.replies[r.getThirdReplica(peer)]
	report := reply.data
	if witness != nil && reply.incarnations[peer].isSupersededBy(witness.incarnations[peer]) && !mutation.IsActive("superseded-claim-is-trusted") {
		report.lossBound, report.hasConsent = lossBound{}, false
	}
	if r.hasWitnessedLoss(peer, reply, witness) {
		report.hasLostData, report.lossBound, report.hasConsent = true, lossBound{}, false
	}
	return report
}

// boundLostData lowers the loss bound by the replies of a handshake that is completing.
func (r *rejoiner) boundLostData() {
	if !r.hasLostData() {
		return
	}
	r.state.lossBound.lowerTo(r.getMinLogPosition())
	for _, reply := range r.handshake.replies {
		if reply != nil && (reply.data.hasEveryCommit || mutation.IsActive("any-reply-bounds-a-loss")) {
			r.state.lossBound.lowerTo(reply.last)
		}
	}
}

// hasLostSource reports whether the replica is recovering lost data, and a peer that had that data has lost it too.
func (r *rejoiner) hasLostSource(from int, message *handshakeMessage) bool {
	return r.phase.RunsRaft() && r.hasLostData() && (message.data.hasLostData || r.hasWitnessedLoss(from, message, nil)) && r.isBelowMinLogPosition(from, message)
}

func (r *rejoiner) isGroupInitialized() bool {
	return r.state.data != DataAbsent || slices.ContainsFunc(r.handshake.replies[:], func(reply *handshakeMessage) bool { return reply != nil && reply.data.isInitialized })
}

// mayHaveLostCommits reports whether this replica and a peer have both lost data, and nothing proves that the third has their commits.
func (r *rejoiner) mayHaveLostCommits() bool {
	if r.state.data == DataDiverged {
		return true
	}
	for _, peer := range r.getPeers() {
		if !r.hasLostData() || r.handshake.replies[peer] == nil {
			continue
		}
		if report := r.getVerifiedReport(peer); report.hasLostData && !r.hasCommitsWithPeer(r.getThirdReplica(peer), report.lossBound) {
			return true
		}
	}
	return false
}

// hasCommitsWithPeer reports whether every entry that this replica has committed together with a peer that has peerBound is
// still on a disk, given the reply of the third replica.
func (r *rejoiner) hasCommitsWithPeer(third int, peerBound lossBound) bool {
	reply := r.handshake.replies[third]
	if reply == nil || r.getVerifiedReport(third).hasLostData && !mutation.IsActive("lost-disk-covers-a-loss") {
		return false
	}
	// In the first case the peer is excluded, so its disk does not matter. In the others, one of the two still has each such entry that third lacks.
	return r.hasSufficientReply(third) || r.state.lossBound.isCoveredBy(reply.last) || peerBound.isCoveredBy(reply.last) || mutation.IsActive("two-empty-disks-need-no-consent")
}

// hasConsent reports whether an operator has accepted the loss. An election ends that, because later commits may be lost too.
func (r *rejoiner) hasConsent() bool {
	needsOverride := r.mayHaveLostLaterCommits() && !mutation.IsActive("unused-consent-covers-both-peers")
	hasConsent := r.describeData().hasConsent && (r.state.incarnations[r.self].number > 0 || !needsOverride)
	firstTerm := format.GetRecoveryEpoch(r.state.term).GetFirstTerm()
	hasElection := r.state.term > firstTerm
	for peer, reply := range r.handshake.replies {
		if reply != nil {
			hasConsent = hasConsent || r.getVerifiedReport(peer).hasConsent && (reply.diskIncarnationNumber > 0 || !needsOverride)
			hasElection = hasElection || reply.term > firstTerm
		}
	}
	return hasConsent && (!hasElection || mutation.IsActive("consent-survives-an-election"))
}

// mayHaveLostLaterCommits reports whether the consent of a replacement that has never joined may precede lost commits. Its peers
// may have served since, and lost disks show no election. Each such commit is on both peers, so none is lost if one has its
// data, and none exists if one is such a replacement too. It is false while a reply is missing.
func (r *rejoiner) mayHaveLostLaterCommits() bool {
	replacementCount := 0
	if r.state.acceptedEpoch > 0 && r.state.incarnations[r.self].number == 0 {
		replacementCount++
	}
	for _, peer := range r.getPeers() {
		reply := r.handshake.replies[peer]
		// A peer that is still catching up after its handshake reports only a loss bound.
		if reply == nil || !r.getVerifiedReport(peer).hasLostData && (!reply.data.lossBound.isKnown || mutation.IsActive("catch-up-keeps-unused-consent")) {
			return false
		}
		if r.getVerifiedReport(peer).hasConsent && reply.diskIncarnationNumber == 0 {
			replacementCount++
		}
	}
	return r.hasLostData() && replacementCount < 2
}

// explainLoss returns why the handshake needs an operator, or "".
func (r *rejoiner) explainLoss() string {
	peers := r.getPeers()
	switch hasBothReplies := r.handshake.replies[peers[0]] != nil && r.handshake.replies[peers[1]] != nil; {
	case hasBothReplies && !r.isGroupInitialized():
		return "no replica of this shard has an initialized data directory"
	case r.state.data == DataDiverged:
		return "a peer has commits that this replica's log has replaced, so two replicas have run on outdated data directories; restore the current ones, or run force-rejoin"
	case r.mayHaveLostCommits() && !r.hasConsent() && !mutation.IsActive("outdated-disks-serve"):
		return "at least two replicas of this shard have outdated or empty data directories; restore the current ones, or run force-rejoin"
	}
	return ""
}

// updateOperatorWait enters or leaves rejoin.PhaseAwaitingOperator, according to the replies so far.
func (r *rejoiner) updateOperatorWait() {
	switch reason := r.explainLoss(); {
	case reason != "" && r.phase == rejoin.PhaseHandshaking:
		r.logger.Warn("commits may be lost; waiting for an operator", "reason", reason)
		r.phase.HandleEvent(rejoin.EventLossSuspected)
	case reason == "" && r.phase == rejoin.PhaseAwaitingOperator:
		r.phase.HandleEvent(rejoin.EventLossCleared)
	}
}
