package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// A replica that has lost only its store still has its log, but cannot lead. If a second replica has lost data too, the third
// may lack the last commits, as the lazy follower always does. The first then sends it the log tail: the entries after the
// third's last. That log then reaches the loss bound, and the group continues without an operator.
//
// A log tail is as safe as a delayed append. The receiver's log stays a prefix of a former leader's, loses no entry, and
// acknowledges and commits none. See journal/consent-to-a-loss.md.

// sendLogTail follows a handshake reply of peer. Each repeated reply asks for the next part.
func (r *Replica) sendLogTail(peer int, reply *handshakeMessage) {
	log := r.log.afterGap
	if log == nil || r.rejoin.phase != rejoin.PhaseAwaitingOperator || !r.state.lossBound.isKnown || reply.data.hasLostData || mutation.IsActive("lost-store-sends-no-log-tail") {
		return
	}
	if reply.last.index < log.baseIndex || reply.last.index >= log.getLastIndex() {
		return
	}
	previous := log.getPosition(reply.last.index)
	entries, _ := log.Entries(previous.index+1, log.getLastIndex()+1, uint64(r.options.MaxAppendBytes)) // The range is in the log.
	tail := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: entries[len(entries)-1].Term, LogTerm: &previous.term, Index: &previous.index, Entries: entries,
	}
	if countEntryBytes(tail) <= MaxMessageDataBytes {
		r.sender.sendPayload(peer, appendRaftMessage(r.rejoin.handshake.proposal.appendTo(r.sender.beginMessage(kindLogTail, peer)), tail))
	}
}

func (r *Replica) handleLogTail(from int, reader *codec.Reader) {
	header, sender := readHeader(reader), readIncarnation(reader)
	tail, err := decodeRaftMessage(reader.ReadRest(), from, r.self)
	if r.drainRaft(); err != nil || len(tail.Entries) == 0 || r.rejoin.phase != rejoin.PhaseJoined || r.leadership != nil {
		return
	}
	if sender != r.state.incarnations[from] || header.incarnationNumbers[r.self] != r.state.incarnations[r.self].number || r.rejoin.isRolledBack(&header) {
		return
	}
	if r.formats.requested = max(r.formats.requested, header.activeFormat); !r.formats.acceptsData(&header) || !r.isContinuedBy(tail) {
		return
	}
	r.logger.Warn("appending the last entries of a peer that has lost its store", "peer", from, "entry_count", len(tail.Entries))
	r.stopRaft()
	if tail.GetTerm() > r.state.term {
		r.state.raiseTerm(tail.GetTerm(), r.self)
	}
	r.writer.appendEntries(tail.Entries)
	r.startRaft()
}

// isContinuedBy reports whether tail follows the last entry of the log, and has only entries of the current recovery epoch.
func (r *Replica) isContinuedBy(tail *raftpb.Message) bool {
	last, epoch := r.log.getLastPosition(), r.GetRecoveryEpoch()
	hasOnlyCurrentEntries := format.GetRecoveryEpoch(tail.Entries[0].GetTerm()) == epoch && format.GetRecoveryEpoch(tail.GetTerm()) == epoch
	return tail.GetIndex() == last.index && (tail.GetLogTerm() == last.term || mutation.IsActive("log-tail-follows-any-entry")) &&
		(hasOnlyCurrentEntries || mutation.IsActive("log-tail-ignores-recovery-epoch"))
}
