package replica

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// A machine can return with an old disk and no evidence of its own. Its peers may still know of a later write, so each handshake
// reply has that knowledge. The replica itself and the third replica both check it, because either may be about to decide
// whether two disks are lost.

// witnessedProgress is the latest progress that a replica knows of a peer.
type witnessedProgress struct {
	progress progress
	// isFormer is true if progress precedes all writes of the incarnation that the witness knows, or is from its handshake reply.
	isFormer bool
}

// witnessReport is the part of a handshakeMessage that describes the sender's peers.
type witnessReport [keyspace.ReplicaCount]witnessedProgress

func (w *witnessReport) appendTo(buffer []byte) []byte {
	for _, peer := range w {
		buffer = codec.AppendFlags(peer.progress.appendTo(buffer), peer.isFormer)
	}
	return buffer
}

func readWitnessReport(reader *codec.Reader) (report witnessReport) {
	for peer := range report {
		report[peer].progress = readProgress(reader)
		reader.ReadFlags(&report[peer].isFormer)
	}
	return report
}

func (r *rejoiner) describePeers() (report witnessReport) {
	for _, peer := range r.getPeers() {
		if report[peer].progress = r.state.progress[peer]; report[peer].progress == (progress{}) {
			report[peer] = witnessedProgress{progress: r.state.formerProgress[peer], isFormer: true}
		}
	}
	return report
}

// keepFormerProgress precedes the adoption of a later incarnation of peer.
func (r *rejoiner) keepFormerProgress(peer int) {
	if r.state.progress[peer] != (progress{}) && !mutation.IsActive("adoption-erases-the-witnessed-progress") {
		r.state.formerProgress[peer] = r.state.progress[peer]
	}
}

// keepReplyProgress makes the replica a witness of a peer from which it may catch up.
func (r *rejoiner) keepReplyProgress(peer int, reply *handshakeMessage) {
	reported := computeProgress(&durableState{term: reply.term}, reply.last)
	if r.state.progress[peer] == (progress{}) && r.state.formerProgress[peer].isBefore(reported) && !mutation.IsActive("reply-is-not-witnessed") {
		r.state.formerProgress[peer] = reported
	}
}

// lacksProgress reports whether the disk that m describes lacks witnessed, unless it already admits that: by a loss without a bound,
// by a bound that covers witnessed, or by never having joined.
func (m *handshakeMessage) lacksProgress(witnessed progress) bool {
	claimed := m.last
	if m.data.hasLostData {
		if !m.data.lossBound.isKnown || m.diskIncarnationNumber == 0 || mutation.IsActive("loss-bound-ignores-the-witness") {
			return false
		}
		claimed = getLaterPosition(claimed, m.data.lossBound.position)
	}
	// The message omits the vote, so the sender may have cast one.
	return computeProgress(&durableState{term: m.term, vote: 1}, claimed).isBefore(witnessed)
}

// isContradictedBy reports whether the sender of m is in a handshake, and lacks a write that a witness of knownIncarnation has seen.
// The progress of the proposed incarnation does not count, because m may precede it.
func (m *handshakeMessage) isContradictedBy(sender int, witnessed witnessedProgress, knownIncarnation incarnation) bool {
	proposal := m.incarnations[sender]
	isEarlier := witnessed.isFormer || knownIncarnation != proposal || mutation.IsActive("later-progress-contradicts-a-reply")
	return m.diskIncarnationNumber != proposal.number && isEarlier && m.lacksProgress(witnessed.progress)
}

// hasWitnessedLoss reports whether this replica or witness, which may be nil, knows that the sender of message has lost data.
func (r *rejoiner) hasWitnessedLoss(from int, message, witness *handshakeMessage) bool {
	return !mutation.IsActive("witnessed-loss-of-a-peer-is-ignored") && (message.isContradictedBy(from, r.describePeers()[from], r.state.incarnations[from]) ||
		witness != nil && message.isContradictedBy(from, witness.peers[from], witness.incarnations[from]))
}

// checkWitness records a loss if the sender of message knows of a write that this replica's unproven disk lacks.
func (r *rejoiner) checkWitness(from int, message *handshakeMessage) {
	if r.handshake == nil || mutation.IsActive("witnessed-loss-is-ignored") {
		return
	}
	own := handshakeMessage{data: r.describeData(), term: r.state.term, last: r.log.getLastPosition(), diskIncarnationNumber: r.state.incarnations[r.self].number}
	if own.lacksProgress(message.peers[r.self].progress) {
		r.logger.Warn("a peer reports a later write than this disk has; the disk was rolled back", "peer", from)
		r.recordLoss()
		r.writer.isDirty = true
	}
}
