package replica

import (
	"fmt"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// rejoiner makes a start with an old or empty disk safe.
//
// A disk restored from an older copy passes every checksum. A replica that trusted it could vote twice in a term, or elect
// a leader that lacks a committed entry. So unless the restart marker proves that the disk is current, the replica proposes
// a new incarnation to both peers. Each peer stops accepting messages of older incarnations, syncs its log, and replies with
// its term and last position. Everything that an older incarnation voted for or helped to commit is then covered by those
// replies: the replica does not vote in their terms, and their positions become its minimum log positions.
// While one peer is excluded, the reply of the other is enough: see isPairSufficient.
//
// handshake.go has the exchange, min_log_position.go the catch-up, witness.go the peers' evidence, and data_loss.go the decision after two lost disks.
type rejoiner struct {
	*environment
	// state is shared. Only rejoiner changes its incarnations, minLogPositions, data, lossBound and the progress of peers.
	state  *durableState
	log    *entryLog
	writer *logWriter
	sender *peerSender
	// getWallClock is that of Config, and disk that of Recovered.
	getWallClock func() time.Time
	disk         rejoin.DiskState

	phase rejoin.Phase
	// handshake is nil exactly if phase.RunsRaft. While it is not nil, the marker proves nothing.
	handshake *handshake
}

// beginRejoin makes the recovered state consistent with the recovered log and with checkpoint. It starts a handshake,
// unless the disk is proven current.
func (r *rejoiner) beginRejoin(config *Config, checkpoint position, relation checkpointRelation) {
	last := r.log.getLastPosition()
	// The saved commit index can precede the log's truncation, so it does not reveal every gap.
	hasOlderStore := r.log.hasGap && !mutation.IsActive("ignore-gap-before-log") || r.state.commit > last.index
	r.assessRecoveredData(&config.Recovered, hasOlderStore, relation)
	if hasOlderStore && r.state.exclusion.getPhase() == phaseConfirmed && !mutation.IsActive("older-store-stays-confirmed") {
		// Unlike a copy of the whole disk, this one lacks commits from before the confirmation.
		r.state.exclusion = r.state.exclusion.withPhase(phaseFenced)
	}
	r.state.commit = max(checkpoint.index, min(r.state.commit, last.index))
	if last.term > r.state.term {
		r.state.raiseTerm(last.term, r.self)
	}
	if r.disk == rejoin.DiskNew || r.disk == rejoin.DiskEmpty && mutation.IsActive("replacement-accepts-later-loss") {
		r.initializeNewInstance(config)
	}
	// A new instance needs a handshake even with the latest disk, so that the peers ignore the former one.
	diskGeneration := r.state.incarnations[r.self].getGeneration()
	isLogCurrent := r.disk == rejoin.DiskCurrent || mutation.IsActive("trust-old-disk") && r.state.term > 0
	if isLogCurrent && (!hasOlderStore || mutation.IsActive("trust-older-store")) && (diskGeneration == r.generation || mutation.IsActive("new-holder-trusts-marker")) {
		r.trustDisk(decodeMarker(config.Recovered.Marker))
		return
	}
	r.state.sequence = 0
	r.startHandshake()
	if diskGeneration > r.generation && !mutation.IsActive("holder-ignores-later-disk") {
		r.phase.HandleEvent(rejoin.EventSuperseded)
	}
}

func (r *rejoiner) trustDisk(marker restartMarker) {
	marker.startCount++
	r.writer.storeMarker(marker)
	r.state.sequence = marker.startCount << sequenceBitsPerStart
	r.phase.HandleEvent(rejoin.EventDiskAccepted)
}

func (r *rejoiner) isRetired() bool { return r.phase == rejoin.PhaseRetired }

// hasSyncedCatchUp reports whether the replica has synced all that it may ever have acknowledged.
func (r *rejoiner) hasSyncedCatchUp() bool {
	return r.phase.RunsRaft() && r.hasReachedMinLogPositions() && r.writer.hasSyncedJoin() && r.writer.syncedSequence >= r.writer.minLogPositionSequence
}

// handleSynced follows each completed sync.
func (r *rejoiner) handleSynced() {
	if r.phase == rejoin.PhaseCatchingUp && r.hasSyncedCatchUp() {
		r.phase.HandleEvent(rejoin.EventCaughtUp)
	}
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

// isRolledBack reports whether the sender of header knows a progress of this replica that it lacks.
func (r *rejoiner) isRolledBack(header *header) bool {
	return computeProgress(r.state, r.log.getLastPosition()).isBefore(header.progress[r.self])
}

// mergeProgress records what header says about the peers. It is saved with the next write.
func (r *rejoiner) mergeProgress(header *header) {
	for _, peer := range r.getPeers() {
		if header.incarnationNumbers[peer] == r.state.incarnations[peer].number && r.state.progress[peer].isBefore(header.progress[peer]) {
			r.state.progress[peer], r.state.formerProgress[peer] = header.progress[peer], progress{}
		}
	}
}

// explainHandshake returns what a replica that does not run Raft waits for.
func (r *rejoiner) explainHandshake() string {
	if r.isRetired() {
		return "the replica has moved to another host"
	}
	var missing, reasons []string
	for _, peer := range r.getPeers() {
		if !r.hasUsableReply(peer) {
			missing = append(missing, r.getPeerAddress(peer).String())
		}
	}
	if len(missing) > 0 {
		reasons = append(reasons, "no restart marker proves that the disk is current, and a handshake reply is missing from "+strings.Join(missing, " and "))
	}
	if loss := r.explainLoss(); loss != "" {
		reasons = append(reasons, loss)
	}
	return strings.Join(reasons, "; ")
}

func (r *rejoiner) checkInvariants() error {
	switch phase := r.phase; {
	case phase.RunsRaft() != (r.handshake == nil):
		return fmt.Errorf("phase is %v, and the handshake is %+v", phase, r.handshake)
	case (phase == rejoin.PhaseJoined) != r.hasSyncedCatchUp():
		return fmt.Errorf("phase is %v with the minimum log position %v and the synced sequence %d", phase, r.getMinLogPosition(), r.writer.syncedSequence)
	case phase == rejoin.PhaseJoined && r.hasLostData(), phase.RunsRaft() && (r.log.hasGap || r.state.data == DataDiverged):
		return fmt.Errorf("phase is %v with data condition %v and hasGap %t", phase, r.state.data, r.log.hasGap)
	case phase == rejoin.PhaseCatchingUp && r.hasLostData() != r.state.lossBound.isKnown, !r.hasLostData() && r.state.lossBound.isKnown:
		return fmt.Errorf("phase is %v with data condition %v and the loss bound %+v", phase, r.state.data, r.state.lossBound)
	case r.state.minLogPositions[r.self] != minLogPosition{}:
		return fmt.Errorf("the replica has the minimum log position %v for itself", r.state.minLogPositions[r.self])
	}
	return nil
}

// getIncarnations returns the incarnations that this replica announces.
func (r *rejoiner) getIncarnations() [keyspace.ReplicaCount]incarnation {
	incarnations := r.state.incarnations
	if r.handshake != nil {
		incarnations[r.self] = r.handshake.proposal
	}
	return incarnations
}
