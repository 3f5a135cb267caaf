package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// reportIntervalHeartbeats is the interval of an active exclusion's reports, in heartbeat intervals.
	reportIntervalHeartbeats = 2
	// reportLifetimeHeartbeats is how long a report marks its receiver as excluded.
	reportLifetimeHeartbeats = 3 * reportIntervalHeartbeats
)

// exclusion lets two replicas survive a reboot while the third is down.
//
// A rebooted replica needs both peers, because it may have committed entries together with either.
// So when one replica is silent, the other two stop accepting its messages. Every commit and
// election then involves both, and one survivor's handshake reply is enough for the other.
//
// Each survivor moves through the phases of exclusionState, and reports a phase only after it is
// synced. The readmission takes two steps: a survivor that accepted the third replica again while
// its partner was still in phaseConfirmed could commit without the partner, lose its disk, and
// rejoin on the partner's reply. The cost is that the excluded replica cannot replace a survivor
// that fails before the readmission. See journal/exclusion.md.
type exclusion struct {
	*environment
	// state is shared. Only exclusion and rejoin change state.exclusion.
	state  *durableState
	log    *entryLog
	writer *logWriter
	sender *peerSender
	rejoin *rejoiner

	// partnerReport is the first report that can confirm phaseFenced, or nil. Invariant: it is of
	// the current epoch.
	partnerReport *exclusionReport
	// isUnreported is true if the state has changed since the last report to both peers.
	isUnreported bool
	// reportTime is when an active state is reported again.
	reportTime time.Duration
	// excludedUntil has, for each peer, the time until which it is known to exclude this replica.
	excludedUntil [keyspace.ReplicaCount]time.Duration
}

// exclusionReport is a synced exclusionState, with bounds on all that its sender has acknowledged.
type exclusionReport struct {
	state exclusionState
	term  uint64
	last  position
}

func (r *exclusionReport) encodeBody() []byte {
	return r.last.appendTo(codec.AppendUint(codec.AppendUint(nil, uint64(r.state)), r.term))
}

func decodeExclusionReport(reader *codec.Reader) (exclusionReport, error) {
	report := exclusionReport{state: exclusionState(reader.ReadUint()), term: reader.ReadUint(), last: readPosition(reader)}
	return report, reader.Finish()
}

// isFenced reports whether the messages of peer are ignored. That lasts until the readmission is
// synced: a leader with a slow disk could otherwise commit an entry on its two followers, reboot
// without the entry in phaseConfirmed, and then complete the handshake of a partner that lost it.
func (e *exclusion) isFenced(peer int) bool {
	return e.state.exclusion.excludesReplica(peer) || e.writer.syncedExclusion.excludesReplica(peer) && !mutation.IsActive("drop-fence-before-sync")
}

// isExcluded reports whether a peer ignores this replica.
func (e *exclusion) isExcluded() bool {
	peers := e.getPeers()
	return e.now < max(e.excludedUntil[peers[0]], e.excludedUntil[peers[1]])
}

func (e *exclusion) setState(next exclusionState) {
	previous := e.state.exclusion
	e.state.exclusion, e.writer.isDirty = next, true
	e.partnerReport, e.isUnreported = nil, true
	switch {
	case next.getPhase() == phaseFenced:
		e.counters.ExclusionCount++
	case next.getPhase() == phaseConfirmed:
		e.logger.Warn("excluded a silent replica", "excluded", next.getExcludedReplica(), "epoch", next.getEpoch())
	case !next.isActive() && previous.isActive():
		e.logger.Info("readmitted a replica", "readmitted", previous.getExcludedReplica(), "epoch", previous.getEpoch())
	}
}

// excludeReplica starts the next epoch that excludes replica. No exclusion may be active.
func (e *exclusion) excludeReplica(replica int) {
	next := e.state.exclusion
	for next.getExcludedReplica() != replica {
		next = next.getNextEpoch()
	}
	e.setState(next.withPhase(phaseFenced))
}

// handleReport applies a peer's report. It returns true if that ends an exclusion because one of
// the survivors had an answer from the excluded replica.
func (e *exclusion) handleReport(from int, report *exclusionReport) (isReadmitted bool) {
	e.excludedUntil[from] = 0
	if report.state.excludesReplica(e.self) {
		e.excludedUntil[from] = e.now + reportLifetimeHeartbeats*e.options.HeartbeatInterval
	}
	own := e.state.exclusion
	switch revoked := own.withPhase(phaseRevoked); {
	case !own.isActive():
	case own.excludesReplica(from):
		// Its report has waited for a sync, so it can answer a handshake again.
		if own != revoked && mutation.IsActive("readmit-without-partner") {
			e.setState(own.getNextEpoch())
		} else if own != revoked {
			e.setState(revoked)
		}
	case report.state >= revoked:
		e.setState(max(own.getNextEpoch(), report.state.withPhase(phaseNone)))
		isReadmitted = own == revoked || report.state == revoked
	}
	if !e.state.exclusion.isActive() && report.state.isActive() {
		e.answerExclusion(from, report.state)
	}
	if own = e.state.exclusion; own.getPhase() == phaseFenced && !own.excludesReplica(from) && report.state >= own && e.partnerReport == nil {
		e.partnerReport = report
	}
	if number := e.state.incarnations[from].number; own.bindsReplica(from) && number != e.state.partnerIncarnationNumber {
		e.state.partnerIncarnationNumber, e.writer.isDirty = number, true
	}
	return isReadmitted
}

// answerExclusion joins or declines the active exclusion that a peer reported.
func (e *exclusion) answerExclusion(from int, reported exclusionState) {
	switch {
	case reported.excludesReplica(e.self) || reported < e.state.exclusion:
		e.sendReport(from)
	case reported.getPhase() == phaseRevoked:
		e.setState(reported.getNextEpoch())
	default:
		e.setState(reported.withPhase(phaseFenced))
	}
}

func (e *exclusion) sendReport(to int) {
	report := exclusionReport{state: e.state.exclusion, term: e.state.term, last: e.log.getLastPosition()}
	// A replica that lost data may have acknowledged entries up to its minimum log position.
	if minLogPosition := e.rejoin.getMinLogPosition(); report.last.isBefore(minLogPosition) && !mutation.IsActive("report-omits-floor") {
		report.last = minLogPosition
	}
	deferred := deferredMessage{to: to, receiverIncarnation: e.state.incarnations[to].number, kind: kindExclusionReport, payload: report.encodeBody()}
	if mutation.IsActive("report-before-sync") || !e.writer.deferUntilSynced(deferred) {
		e.sender.sendBody(to, deferred.kind, deferred.payload)
	}
}

func (e *exclusion) canConfirm() bool {
	report := e.partnerReport
	if report == nil {
		return false
	}
	// A handshake request may have revoked the exclusion since the report.
	isFenced := e.state.exclusion.getPhase() == phaseFenced || mutation.IsActive("confirm-after-revocation")
	// Otherwise exclusion.isFenced could end while a write with phaseConfirmed is still pending.
	isFenceSynced := e.writer.syncedExclusion == e.state.exclusion || mutation.IsActive("confirm-before-fence-sync")
	coversTerm := e.state.term >= report.term || mutation.IsActive("confirm-with-lower-term")
	coversLog := !e.log.getLastPosition().isBefore(report.last) || mutation.IsActive("confirm-with-short-log")
	return isFenced && isFenceSynced && coversTerm && coversLog
}

func (e *exclusion) advanceExclusion() (next time.Duration) {
	if e.canConfirm() {
		e.setState(e.state.exclusion.withPhase(phaseConfirmed))
	}
	isActive := e.state.exclusion.isActive()
	if e.isUnreported || isActive && e.now >= e.reportTime {
		for _, peer := range e.getPeers() {
			e.sendReport(peer)
		}
		e.isUnreported, e.reportTime = false, e.now+reportIntervalHeartbeats*e.options.HeartbeatInterval
	}
	if !isActive {
		return never
	}
	return e.reportTime
}
