package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// handshake is one proposal of an incarnation.
type handshake struct {
	proposal incarnation
	// replies has, for each peer, the reply of its latest known incarnation to proposal, or nil.
	replies [keyspace.ReplicaCount]*handshakeMessage
	// singleReplyTime is the time from which a sufficient reply completes the handshake by itself.
	// Waiting for the other is not needed for safety, but can save data if two disks were lost.
	singleReplyTime time.Duration
	retryTime       time.Duration
	retryInterval   time.Duration
	// heardPeers has those from which a message has arrived while isWithholdingProposal.
	heardPeers replicaSet
}

// isWithholdingProposal is true for a new instance with an operator's consent, until both peers run. It needs both replies anyway. If
// one peer knew the proposal meanwhile, a restart would look like a reinstallation, and revokeNewInstanceClaims would drop the consent.
// Until then it answers no request, and the replies that it keeps fence nothing, so only an override may use them.
func (r *rejoiner) isWithholdingProposal() bool {
	if r.handshake == nil || r.disk != rejoin.DiskNew || r.state.incarnations[r.self].number > 0 || r.state.acceptedEpoch == 0 {
		return false
	}
	peers := r.getPeers()
	return (!r.handshake.heardPeers[peers[0]] || !r.handshake.heardPeers[peers[1]]) && !mutation.IsActive("replacement-proposes-at-once")
}

func (r *rejoiner) startHandshake() {
	// The marker is erased first, or the writes of this handshake could make an old disk satisfy it.
	if !mutation.IsActive("handshake-keeps-marker") {
		r.writer.storeMarker(restartMarker{startCount: r.writer.marker.startCount})
	}
	// The recovered state may not be durable yet, and replies report it.
	r.writer.isDirty = true
	r.proposeIncarnation(r.state.incarnations[r.self].number + 1)
	r.logger.Info("disk is not proven current; starting handshake")
}

func (r *rejoiner) proposeIncarnation(number uint64) {
	if !mutation.IsActive("incarnation-omits-generation") {
		number = max(number, r.generation.getFirstIncarnationNumber())
	}
	r.handshake = &handshake{
		proposal:        incarnation{number: number, nonce: r.random.Uint64()},
		singleReplyTime: r.now + r.options.ElectionTimeout,
		retryTime:       r.now, retryInterval: r.options.HeartbeatInterval / 2,
	}
}

func (r *rejoiner) encodeHandshake(message handshakeMessage) []byte {
	message.incarnations, message.minGenerations, message.data = r.getIncarnations(), r.state.minGenerations, r.describeData()
	if r.isWithholdingProposal() {
		message.incarnations[r.self] = incarnation{}
	}
	message.term, message.last, message.exclusion = r.state.term, r.log.getLastPosition(), r.state.exclusion
	message.diskIncarnationNumber, message.partnerIncarnationNumber = r.state.incarnations[r.self].number, r.state.partnerIncarnationNumber
	return message.encodePayload()
}

func (r *rejoiner) sendRequests() (next time.Duration) {
	handshake := r.handshake
	if r.now >= handshake.retryTime {
		for _, peer := range r.getPeers() {
			if !r.hasUsableReply(peer) || !handshake.replies[peer].data.isInitialized || r.phase == rejoin.PhaseAwaitingOperator {
				r.sender.sendPayload(peer, r.encodeHandshake(handshakeMessage{isRequest: true, acceptsWitness: true}))
			}
		}
		handshake.retryTime = r.now + handshake.retryInterval
		handshake.retryInterval = min(2*handshake.retryInterval, 2*r.options.HeartbeatInterval)
	}
	return handshake.retryTime
}

// handleMessage answers or records a message whose incarnations the caller has merged, and reports
// whether it completed the handshake.
func (r *rejoiner) handleMessage(from int, message *handshakeMessage) (isComplete bool) {
	isCurrent := message.incarnations[from] == r.state.incarnations[from]
	r.checkWitness(from, message)
	r.discardExclusionOfOldDisk(from, message)
	if r.isWithholdingProposal() {
		if r.handshake.heardPeers[from] = true; !r.isWithholdingProposal() {
			clear(r.handshake.replies[:])
			r.handshake.retryTime = r.now
		}
	}
	switch {
	case r.isWithholdingProposal():
		if message.isReply && isCurrent {
			r.handshake.replies[from] = message
		}
	case message.isRequest:
		if isCurrent && !mutation.IsActive("handshake-keeps-exclusion") {
			r.revokeInsufficientExclusion(from, message.exclusion)
		}
		r.answerRequest(from, message)
	case message.isReply:
		// A reply from a superseded incarnation is discarded: its successor may have lost the
		// fence, and may acknowledge this replica's older messages.
		if isCurrent && r.handshake != nil && message.incarnations[r.self] == r.handshake.proposal && !r.isOfEarlierRecoveryEpoch(message.term) {
			r.handshake.replies[from] = message
			return r.completeHandshakeIfProven()
		}
	case r.knowsLaterIncarnation(message):
		r.sender.sendPayload(from, r.encodeHandshake(handshakeMessage{}))
	}
	return false
}

// discardExclusionOfOldDisk applies provesOldDisk to both ends of message, so that they agree on isPairSufficient.
func (r *rejoiner) discardExclusionOfOldDisk(from int, message *handshakeMessage) {
	switch own, third := r.state.exclusion, r.getThirdReplica(from); {
	case message.exclusion > own && own.provesOldDisk(third, r.state.partnerIncarnationNumber, message.diskIncarnationNumber):
		message.exclusion = 0
	case r.handshake != nil && own > message.exclusion && message.exclusion.provesOldDisk(third, message.partnerIncarnationNumber, r.state.incarnations[r.self].number):
		r.state.exclusion, r.writer.isDirty = 0, true
	}
}

// revokeInsufficientExclusion revokes an exclusion that cannot complete the handshake of the partner,
// which is in state requested. The partner may then complete it with both peers, and drop its fence.
func (r *rejoiner) revokeInsufficientExclusion(from int, requested exclusionState) {
	if own := r.state.exclusion; own.bindsReplica(from) && !isPairSufficient(own, requested, r.getThirdReplica(from)) {
		r.state.exclusion, r.writer.isDirty = own.withPhase(phaseRevoked), true
	}
}

func (r *rejoiner) answerRequest(from int, request *handshakeMessage) {
	message := handshakeMessage{isReply: true}
	if request.acceptsWitness {
		message.peers = r.describePeers()
	}
	if reply := r.encodeHandshake(message); !r.writer.deferUntilSynced(deferredMessage{to: from, kind: kindHandshake, payload: reply}) {
		r.sender.sendPayload(from, reply)
	}
	if r.handshake != nil && r.handshake.replies[from] == nil {
		// The peer has just started, so it may have missed this replica's request.
		r.handshake.retryTime = min(r.handshake.retryTime, r.now+r.options.HeartbeatInterval/20)
	}
}

func (r *rejoiner) knowsLaterIncarnation(message *handshakeMessage) bool {
	for replica, known := range r.getIncarnations() {
		if known.number > message.incarnations[replica].number {
			return true
		}
	}
	return false
}

// adoptIncarnation stops accepting messages of the incarnations of peer before next.
func (r *rejoiner) adoptIncarnation(peer int, next incarnation) {
	if r.handshake != nil {
		r.revokeExclusionWithFormerInstance(peer, next.getGeneration())
		r.handshake.replies[peer], r.handshake.retryTime = nil, r.now
	}
	// A consent that has taken effect covers only the handshakes in progress. A later one may follow a further loss.
	if r.state.incarnations[r.self].number > 0 && !mutation.IsActive("consent-covers-later-handshakes") {
		r.state.acceptedEpoch = 0
	}
	r.keepFormerProgress(peer)
	r.state.incarnations[peer], r.state.progress[peer] = next, progress{}
	r.writer.isDirty = true
}

// hasSufficientReply reports whether an exclusion makes the reply of peer enough by itself.
func (r *rejoiner) hasSufficientReply(peer int) bool {
	reply := r.handshake.replies[peer]
	return reply != nil && isPairSufficient(r.state.exclusion, reply.exclusion, r.getThirdReplica(peer))
}

// hasUsableReply is false for a reply that relies on a fence which the handshake would drop. The
// next request makes peer revoke that exclusion.
func (r *rejoiner) hasUsableReply(peer int) bool {
	reply := r.handshake.replies[peer]
	return reply != nil && (!reply.exclusion.bindsReplica(r.self) || r.hasSufficientReply(peer) || mutation.IsActive("accept-binding-reply"))
}

func (r *rejoiner) hasEnoughReplies() bool {
	peers := r.getPeers()
	if r.hasUsableReply(peers[0]) && r.hasUsableReply(peers[1]) {
		return true
	}
	// A new or reinstalled machine may have overridden the exclusion that a peer reports, and lost its record of that.
	isRecoveryEpochKnown := r.state.incarnations[r.self].number > 0 || r.disk == rejoin.DiskEmpty || mutation.IsActive("reinstalled-machine-trusts-one-peer")
	return isRecoveryEpochKnown && r.now >= r.handshake.singleReplyTime && (r.hasSufficientReply(peers[0]) || r.hasSufficientReply(peers[1]))
}

func (r *rejoiner) completeHandshakeIfProven() (isComplete bool) {
	if r.updateOperatorWait(); r.phase == rejoin.PhaseAwaitingOperator || !r.hasEnoughReplies() || !r.isGroupInitialized() {
		return false
	}
	// The operator's consent may predate terms and commits that only the lost disks had.
	mayHaveLostCommits := r.mayHaveLostCommits()
	if r.completeHandshake(); mayHaveLostCommits && !mutation.IsActive("two-empty-disks-keep-history") {
		r.beginRecoveryEpoch()
	}
	return true
}

// recoverExclusion returns the exclusion state after the handshake: the fence that a sufficient
// reply relies on, or else an epoch above all that any copy of a disk may have confirmed.
func (r *rejoiner) recoverExclusion() exclusionState {
	own := r.state.exclusion
	var fenced exclusionState
	highest := own
	for peer, reply := range r.handshake.replies {
		if reply == nil {
			continue
		}
		if !mutation.IsActive("handshake-keeps-old-epoch") {
			highest = max(highest, reply.exclusion)
		}
		if r.hasSufficientReply(peer) {
			fenced = max(fenced, own, reply.exclusion.withPhase(phaseFenced))
		}
	}
	if fenced.isActive() && !mutation.IsActive("handshake-drops-fence") {
		return fenced
	}
	if highest.isActive() {
		return highest.getNextEpoch()
	}
	// A needless increase would be unknown to the peers, so a copy of this disk could exceed their next exclusion.
	return highest
}

// discardLogAfterGap discards the entries that the store cannot reach. That removes the evidence of the loss,
// so a state record of the loss precedes it.
func (r *rejoiner) discardLogAfterGap() {
	if !mutation.IsActive("discard-log-without-evidence") {
		r.state.data = r.getDataCondition()
	}
	r.writer.isDirty = true
	r.writer.startSync()
	r.writer.resetLog(r.log.getLastPosition())
}

func (r *rejoiner) completeHandshake() {
	if r.log.hasGap {
		r.discardLogAfterGap()
	}
	r.state.incarnations[r.self] = r.handshake.proposal
	r.state.exclusion = r.recoverExclusion()
	r.state.raiseTerm(r.state.term, r.self)
	for peer, reply := range r.handshake.replies {
		if reply != nil {
			// The replica may have voted in any term that a peer has seen.
			r.state.raiseTerm(reply.term, r.self)
			r.raiseMinLogPosition(peer, reply)
			r.keepReplyProgress(peer, reply)
		}
	}
	r.boundLostData()
	r.logger.Info("handshake complete", "incarnation", r.handshake.proposal.number, "term", r.state.term)
	r.handshake = nil
	r.phase.HandleEvent(rejoin.EventDiskAccepted)
}
