package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// rejoiner makes a start with an old or empty disk safe.
//
// A disk restored from an older copy passes every checksum. A replica that trusted it could vote
// twice in a term, or elect a leader that lacks a committed entry. So unless the restart marker
// proves that the disk is current, the replica proposes a new incarnation to both peers. Each peer
// stops accepting messages of older incarnations, syncs its log, and replies with its term and last
// position. Everything that an older incarnation voted for or helped to commit is then covered by
// those replies: the replica does not vote in their terms, and their positions become its minimum log positions.
// While one peer is excluded, the reply of the other is enough: see isPairSufficient.
type rejoiner struct {
	*environment
	// state is shared. Only rejoin changes its incarnations, minimum log positions, isInitialized and
	// the progress of peers.
	state  *durableState
	log    *entryLog
	writer *logWriter
	sender *peerSender
	// getWallClock is that of Config.
	getWallClock func() time.Time
	// isRecoveryEpochUnknown is true until the first handshake of a new or reinstalled machine completes. The replica may have
	// overridden the exclusion that a peer reports, so it needs both replies.
	isRecoveryEpochUnknown bool
	// hasEmptiedDisk is true if the replica started with an unused disk, although this instance had joined before.
	hasEmptiedDisk bool
	// handshake is nil once the disk is trusted. While it is not nil, the marker proves nothing.
	handshake *handshake
	// isRetired is true once a later instance of the replica is known. The handshake then never
	// completes, and the replica sends its peers nothing.
	isRetired bool
}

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
}

// verifyDisk makes the recovered state consistent with the recovered log and with appliedIndex, and
// reports whether marker proves that the disk lost nothing.
func (r *rejoiner) verifyDisk(disk rejoin.DiskState, marker restartMarker, appliedIndex uint64) (isTrusted bool) {
	last := r.log.getLastPosition()
	// The saved commit index can precede the log's truncation, so it does not reveal every gap.
	hasOlderStore := r.log.hasGap && !mutation.IsActive("ignore-gap-before-log") || r.state.commit > last.index
	// Each start detects a gap again, and the current store closes it, so only discardLogAfterGap records it as a loss.
	r.state.hasLostWrites = r.state.hasLostWrites || hasOlderStore && !r.log.hasGap || disk.HasLostWrites()
	// A new instance needs a handshake even with the latest disk, so that the peers ignore the former one.
	diskGeneration := r.state.incarnations[r.self].getGeneration()
	isLogCurrent := disk == rejoin.DiskCurrent || mutation.IsActive("trust-old-disk") && r.state.term > 0
	isTrusted = isLogCurrent && (!hasOlderStore || mutation.IsActive("trust-older-store")) && (diskGeneration == r.generation || mutation.IsActive("new-holder-trusts-marker"))
	r.isRetired = diskGeneration > r.generation && !mutation.IsActive("holder-ignores-later-disk")
	if hasOlderStore && r.state.exclusion.getPhase() == phaseConfirmed && !mutation.IsActive("older-store-stays-confirmed") {
		// Unlike a copy of the whole disk, this one lacks commits from before the confirmation.
		r.state.exclusion = r.state.exclusion.withPhase(phaseFenced)
	}
	r.state.commit = max(appliedIndex, min(r.state.commit, last.index))
	if last.term > r.state.term {
		r.state.raiseTerm(last.term, r.self)
	}
	r.state.sequence = 0
	if isTrusted {
		marker.startCount++
		r.writer.storeMarker(marker)
		r.state.sequence = marker.startCount << sequenceBitsPerStart
	}
	return isTrusted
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

// getIncarnations returns the incarnations that this replica announces.
func (r *rejoiner) getIncarnations() [keyspace.ReplicaCount]incarnation {
	incarnations := r.state.incarnations
	if r.handshake != nil {
		incarnations[r.self] = r.handshake.proposal
	}
	return incarnations
}

func (r *rejoiner) encodeHandshake(message handshakeMessage) []byte {
	message.isInitialized, message.incarnations = r.state.isInitialized, r.getIncarnations()
	message.hasLostData = r.handshake != nil && r.hasLostData()
	message.term, message.last, message.exclusion = r.state.term, r.log.getLastPosition(), r.state.exclusion
	message.diskIncarnationNumber, message.partnerIncarnationNumber = r.state.incarnations[r.self].number, r.state.partnerIncarnationNumber
	return message.encodePayload()
}

func (r *rejoiner) sendRequests() (next time.Duration) {
	handshake := r.handshake
	if r.now >= handshake.retryTime {
		for _, peer := range r.getPeers() {
			if !r.hasUsableReply(peer) || !handshake.replies[peer].isInitialized || r.needsCurrentDisks() {
				r.sender.sendPayload(peer, r.encodeHandshake(handshakeMessage{isRequest: true}))
			}
		}
		handshake.retryTime = r.now + handshake.retryInterval
		handshake.retryInterval = min(2*handshake.retryInterval, 2*r.options.HeartbeatInterval)
	}
	return handshake.retryTime
}

// checkIncarnations reports whether a message belongs to the current incarnations of both ends.
// If not, an exchange of notices brings the end that is behind up to date.
func (r *rejoiner) checkIncarnations(from int, header *header) bool {
	if header.incarnationNumbers[from] == r.state.incarnations[from].number &&
		header.incarnationNumbers[r.self] == r.state.incarnations[r.self].number {
		return true
	}
	r.sender.sendPayload(from, r.encodeHandshake(handshakeMessage{}))
	return false
}

// handleMessage answers or records a message whose incarnations the caller has merged, and reports
// whether it completed the handshake.
func (r *rejoiner) handleMessage(from int, message *handshakeMessage) (isComplete bool) {
	isCurrent := message.incarnations[from] == r.state.incarnations[from]
	r.discardExclusionOfOldDisk(from, message)
	switch {
	case message.isRequest:
		if isCurrent && !mutation.IsActive("handshake-keeps-exclusion") {
			r.revokeInsufficientExclusion(from, message.exclusion)
		}
		if !r.wouldRepeatAcceptance(message) || mutation.IsActive("replacement-accepts-later-loss") {
			r.answerRequest(from)
		}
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

// wouldRepeatAcceptance reports whether the sender of request would mistake a reply for that of a replacement that accepts
// a loss, although this instance has lost its data since it joined. The reply then waits for as long as this replica does.
func (r *rejoiner) wouldRepeatAcceptance(request *handshakeMessage) bool {
	resemblesReplacement := !r.state.isInitialized && r.generation > 0 && r.isOfEarlierRecoveryEpoch(request.last.term)
	return resemblesReplacement && request.hasLostData && (r.hasEmptiedDisk || r.lacksWrites()) && r.handshake != nil && r.needsCurrentDisks()
}

func (r *rejoiner) answerRequest(from int) {
	if reply := r.encodeHandshake(handshakeMessage{isReply: true}); !r.writer.deferUntilSynced(deferredMessage{to: from, kind: kindHandshake, payload: reply}) {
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

// isSupersededBy reports whether reported is another incarnation of this replica that is not lower.
func (r *rejoiner) isSupersededBy(reported incarnation) bool {
	own := r.getIncarnations()[r.self]
	return reported.number >= own.number && reported != own
}

// isRolledBack reports whether the sender of header knows a progress of this replica that it lacks.
func (r *rejoiner) isRolledBack(header *header) bool {
	return computeProgress(r.state, r.log.getLastPosition()).isBefore(header.progress[r.self])
}

// mergeProgress records what header says about the peers. It is saved with the next write.
func (r *rejoiner) mergeProgress(header *header) {
	for _, peer := range r.getPeers() {
		if header.incarnationNumbers[peer] == r.state.incarnations[peer].number && r.state.progress[peer].isBefore(header.progress[peer]) {
			r.state.progress[peer] = header.progress[peer]
		}
	}
}

// adoptIncarnation stops accepting messages of the incarnations of peer before next.
func (r *rejoiner) adoptIncarnation(peer int, next incarnation) {
	r.state.incarnations[peer], r.state.progress[peer] = next, progress{}
	r.writer.isDirty = true
	if r.handshake != nil {
		r.handshake.replies[peer] = nil
		r.handshake.retryTime = r.now
	}
}

// lowerMinLogPosition lowers the minimum log position of a peer whose next incarnation reports less. The entries above
// the report may no longer exist anywhere, so no candidate could reach the old minimum log position.
func (r *rejoiner) lowerMinLogPosition(from int, message *handshakeMessage) {
	if r.isBelowMinLogPosition(from, message) {
		r.state.minLogPositions[from] = minLogPosition{incarnationNumber: message.incarnations[from].number, position: message.last}
		r.writer.isDirty = true
		r.clearReachedMinLogPositions()
	}
}

func (r *rejoiner) isBelowMinLogPosition(from int, message *handshakeMessage) bool {
	current := r.state.minLogPositions[from]
	return message.incarnations[from].number > current.incarnationNumber && message.last.isBefore(current.position)
}

// hasLostSource reports whether the replica is recovering lost data, and a peer that had that data has lost it too.
func (r *rejoiner) hasLostSource(from int, message *handshakeMessage) bool {
	return r.handshake == nil && r.hasLostData() && message.hasLostData && r.isBelowMinLogPosition(from, message)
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

func (r *rejoiner) completeHandshakeIfProven() (isComplete bool) {
	peers := r.getPeers()
	hasBothReplies := r.hasUsableReply(peers[0]) && r.hasUsableReply(peers[1])
	hasSufficientReply := (!r.isRecoveryEpochUnknown || mutation.IsActive("reinstalled-machine-trusts-one-peer")) && (r.hasSufficientReply(peers[0]) || r.hasSufficientReply(peers[1]))
	if (hasBothReplies || hasSufficientReply && r.now >= r.handshake.singleReplyTime) && r.isGroupInitialized() && (!r.needsCurrentDisks() || mutation.IsActive("outdated-disks-serve")) {
		hasTwoLosses := r.hasLostData() && slices.ContainsFunc(r.handshake.replies[:], func(reply *handshakeMessage) bool { return reply != nil && reply.hasLostData })
		if r.completeHandshake(); hasTwoLosses && !mutation.IsActive("two-empty-disks-keep-history") {
			r.enterRecoveryEpoch(r.getNextRecoveryEpoch())
		}
	}
	return r.handshake == nil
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

func (r *rejoiner) isGroupInitialized() bool {
	for _, reply := range r.handshake.replies {
		if reply != nil && reply.isInitialized {
			return true
		}
	}
	return r.state.isInitialized
}

// needsCurrentDisks reports whether this disk and a peer's are known to be outdated, or this replica and each peer that has replied
// have lost data. The usual cause is a wrong mount or directory, so the handshake waits unless an operator has accepted the loss.
func (r *rejoiner) needsCurrentDisks() bool {
	var hasIntactPeer, hasOutdatedPeer, isLossAccepted bool
	for peer, reply := range r.handshake.replies {
		if reply == nil {
			continue
		}
		hasIntactPeer = hasIntactPeer || !reply.hasLostData
		hasOutdatedPeer = hasOutdatedPeer || reply.hasLostData && reply.isInitialized
		// An override, or a replacement that accepts a loss, leaves its replica in a recovery epoch that has no entry yet.
		isReplacement := !reply.isInitialized && reply.incarnations[peer].getGeneration() > 0
		isNewRecoveryEpoch := format.GetRecoveryEpoch(reply.term) > format.GetRecoveryEpoch(max(reply.last.term, r.log.getLastPosition().term))
		isLossAccepted = isLossAccepted || isNewRecoveryEpoch && (!reply.hasLostData || isReplacement)
	}
	return r.hasLostData() && !isLossAccepted && (!hasIntactPeer || r.state.isInitialized && hasOutdatedPeer)
}

// discardLogAfterGap discards the entries that the store cannot reach. That removes the evidence of the loss,
// so a state record with hasLostWrites precedes it.
func (r *rejoiner) discardLogAfterGap() {
	r.state.hasLostWrites, r.writer.isDirty = r.state.hasLostWrites || !mutation.IsActive("discard-log-without-evidence"), true
	r.writer.startSync()
	r.log.discardEntries(r.log.getLastPosition())
}

func (r *rejoiner) completeHandshake() {
	if r.log.hasGap {
		r.discardLogAfterGap()
	}
	r.state.incarnations[r.self] = r.handshake.proposal
	r.state.exclusion = r.recoverExclusion()
	r.state.raiseTerm(r.state.term, r.self)
	for peer, reply := range r.handshake.replies {
		if reply == nil {
			continue
		}
		// The replica may have voted in any term that a peer has seen.
		r.state.raiseTerm(reply.term, r.self)
		if current := &r.state.minLogPositions[peer]; current.position.isBefore(reply.last) {
			*current = minLogPosition{incarnationNumber: reply.incarnations[peer].number, position: reply.last}
		}
	}
	r.logger.Info("handshake complete", "incarnation", r.handshake.proposal.number, "term", r.state.term)
	r.handshake, r.isRecoveryEpochUnknown = nil, false
}

// getMinLogPosition returns the position below which the replica neither campaigns nor votes for a candidate.
func (r *rejoiner) getMinLogPosition() position {
	var highest position
	for _, minLogPosition := range r.state.minLogPositions {
		if highest.isBefore(minLogPosition.position) {
			highest = minLogPosition.position
		}
	}
	return highest
}

func (r *rejoiner) hasReachedMinLogPositions() bool { return r.getMinLogPosition() == position{} }

// clearReachedMinLogPositions is durable together with the entries that reached the minimum log positions, or after them.
func (r *rejoiner) clearReachedMinLogPositions() {
	last := r.log.getLastPosition()
	for peer := range r.state.minLogPositions {
		if current := &r.state.minLogPositions[peer]; *current != (minLogPosition{}) && !last.isBefore(current.position) {
			*current = minLogPosition{}
			r.writer.isDirty, r.writer.minLogPositionSequence = true, r.state.sequence+1
		}
	}
	if r.handshake == nil && r.hasReachedMinLogPositions() {
		r.state.isInitialized, r.state.hasLostWrites = true, false
	}
}

// hasRejoined reports whether the replica has synced all that it may ever have acknowledged.
func (r *rejoiner) hasRejoined() bool {
	return r.handshake == nil && r.hasReachedMinLogPositions() && r.writer.hasSyncedJoin() && r.writer.syncedSequence >= r.writer.minLogPositionSequence
}

// isMissingData reports whether the disk is known to be empty, rolled back or still catching up. All
// the evidence is on the disk, so a reboot does not conceal it.
func (r *rejoiner) isMissingData() bool {
	return r.hasLostData() || !r.hasReachedMinLogPositions() && !mutation.IsActive("partial-catch-up-counts-as-data")
}

// hasLostData reports whether the disk is known to have been empty or rolled back, and has not caught up since.
func (r *rejoiner) hasLostData() bool { return !r.state.isInitialized || r.lacksWrites() }

// lacksWrites reports whether the log or the store is known to have been rolled back.
func (r *rejoiner) lacksWrites() bool { return r.state.hasLostWrites || r.log.hasGap }

// checkOverride fails unless overrideWait would end a wait.
func (r *rejoiner) checkOverride() error {
	switch {
	case r.isRetired && !mutation.IsActive("override-revives-retired-holder"):
		return errors.New("override rejoin: the replica has moved to another host")
	case r.handshake == nil && r.hasReachedMinLogPositions():
		return errors.New("override rejoin: the replica is not waiting to rejoin")
	case r.handshake != nil && !r.isGroupInitialized():
		return errors.New("override rejoin: neither this replica nor a peer that replied is initialized")
	}
	return nil
}

// overrideWait drops the minimum log positions, and completes a handshake with the replies received so far.
func (r *rejoiner) overrideWait() {
	r.state.minLogPositions = [keyspace.ReplicaCount]minLogPosition{}
	r.writer.isDirty = true
	if r.handshake != nil {
		r.completeHandshake()
	}
	r.clearReachedMinLogPositions()
}

func (r *rejoiner) explainHandshake() string {
	if r.isRetired {
		return "the replica has moved to another host"
	}
	var missing []string
	for _, peer := range r.getPeers() {
		if !r.hasUsableReply(peer) {
			missing = append(missing, r.getPeerAddress(peer).String())
		}
	}
	const outdatedReason = "at least two replicas of this shard have outdated or empty data directories; restore the current ones, or run force-rejoin"
	if len(missing) == 0 && r.isGroupInitialized() {
		return outdatedReason
	}
	if len(missing) == 0 {
		return "no replica of this shard has an initialized data directory"
	}
	reason := "no restart marker proves that the disk is current, and a handshake reply is missing from " + strings.Join(missing, " and ")
	if len(missing) == 1 && r.isGroupInitialized() && r.needsCurrentDisks() {
		reason += "; " + outdatedReason
	}
	return reason
}

func (r *rejoiner) explainMinLogPosition() string {
	minLogPosition, last := r.getMinLogPosition(), r.log.getLastPosition()
	return fmt.Sprintf("catching up: the log ends at term %d index %d, and a peer reported term %d index %d",
		last.term, last.index, minLogPosition.term, minLogPosition.index)
}
