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

// A packed progress has the offset of its term from that of the state record, and the offset of its stepCount from the record's
// commit index. Each is biased by half of its range. A term code of 0 means no progress, and a step code of 0 a stepCount of 0.
const (
	packedTermBits     = 8
	packedStepBits     = 20
	packedProgressBits = packedTermBits + packedStepBits
)

// packOffset returns the highest code of bitCount bits for which unpackOffset is at most value.
func packOffset(value, base uint64, bitCount int) uint64 {
	bias := uint64(1) << (bitCount - 1)
	if value >= base {
		return bias + min(value-base, bias-1)
	}
	return bias - min(base-value, bias)
}

func unpackOffset(code, base uint64, bitCount int) uint64 {
	if code == 0 {
		return 0
	}
	return base + code - 1<<(bitCount-1)
}

// packFormerProgress moves formerProgress into the 56 unused flags of the record. The previous release ignores them, and clears them
// with its first write, so they are never outdated. A progress beyond their range is lowered, which only weakens the evidence.
func (s *durableState) packFormerProgress(peers [2]int) {
	for index, peer := range peers {
		former := s.formerProgress[peer]
		if termCode := packOffset(former.term, s.term, packedTermBits); former != (progress{}) && termCode > 0 && !mutation.IsActive("former-progress-needs-format-7") {
			s.packedFormerProgress |= (termCode<<packedStepBits | packOffset(former.stepCount, s.commit, packedStepBits)) << (index * packedProgressBits)
		}
	}
	clear(s.formerProgress[:])
}

// unpackFormerProgress reverses packFormerProgress, before any change of the term or the commit index.
func (s *durableState) unpackFormerProgress(peers [2]int) {
	for index, peer := range peers {
		if packed := s.packedFormerProgress >> (index * packedProgressBits) & (1<<packedProgressBits - 1); packed != 0 {
			s.formerProgress[peer] = progress{
				term:      unpackOffset(packed>>packedStepBits, s.term, packedTermBits),
				stepCount: unpackOffset(packed&(1<<packedStepBits-1), s.commit, packedStepBits),
			}
		}
	}
	s.packedFormerProgress = 0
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
