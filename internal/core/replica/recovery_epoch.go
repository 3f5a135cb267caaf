package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// This file lets a group continue after it may have lost committed entries. The replica that accepts or detects the loss
// begins a new format.RecoveryEpoch, and the others follow at its first message. Raft then needs no exception, because no term is
// reused. Only a replica that has applied an abandoned entry cannot continue. See journal/accepted-loss.md.

// ErrLogDiverged means that the replica has applied entries that its group has lost. It wraps ErrCorrupt, because the
// remedy is the same: the owner sets the files aside, and starts an empty replica.
var ErrLogDiverged = fmt.Errorf("%w: the shard has continued without entries that this replica had committed", ErrCorrupt)

// OverrideRejoin makes a waiting replica vote and campaign without the proof that it waits for, and
// makes a replica without a leader accept the peer that it has excluded. Commits that only an absent
// peer has are lost.
func (r *Replica) OverrideRejoin(now time.Duration) error {
	r.now = now
	if r.drainRaft(); r.leadership != nil || r.leader != wire.NoLeader && r.election.hasLease() || r.receiver.isInstalling() {
		return errors.New("override rejoin: the replica is not waiting for an absent peer; it has a leader, or installs the data of one")
	}
	endsExclusion := r.node != nil && r.state.exclusion.isActive()
	if err := r.rejoin.checkOverride(); err != nil && !endsExclusion {
		return err
	}
	r.logger.Warn("operator overrode the wait for a peer")
	if r.node != nil {
		r.stopRaft()
	}
	if endsExclusion {
		r.exclusion.setState(r.state.exclusion.getNextEpoch())
	}
	r.rejoin.overrideWait()
	if !mutation.IsActive("override-keeps-history") {
		r.rejoin.enterRecoveryEpoch(r.rejoin.getNextRecoveryEpoch())
	}
	r.startRaft()
	return nil
}

// followRecoveryEpoch is rejoin.enterRecoveryEpoch for a replica whose Raft node may be running.
func (r *Replica) followRecoveryEpoch(recoveryEpoch format.RecoveryEpoch) {
	switch {
	case recoveryEpoch <= r.GetRecoveryEpoch():
	case r.node == nil:
		r.rejoin.enterRecoveryEpoch(recoveryEpoch)
	default:
		r.drainRaft()
		r.stopRaft()
		r.rejoin.enterRecoveryEpoch(recoveryEpoch)
		r.startRaft()
	}
}

// enterRecoveryEpoch moves to the first term of recovery epoch. The Raft node must be stopped.
func (r *rejoiner) enterRecoveryEpoch(recoveryEpoch format.RecoveryEpoch) {
	r.logger.Warn("the shard may have lost committed transactions; entering a new history", "history", recoveryEpoch)
	r.state.raiseTerm(recoveryEpoch.GetFirstTerm(), r.self)
	r.writer.isDirty = true
	// The partner may have dropped its fence, so this disk no longer has every commit.
	if r.state.exclusion.isActive() && !mutation.IsActive("exclusion-survives-history") {
		r.state.exclusion = r.state.exclusion.withPhase(phaseRevoked)
	}
	if r.handshake != nil {
		clear(r.handshake.replies[:])
		r.handshake.retryTime = r.now
	}
}

func (r *rejoiner) getNextRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(r.state.term).GetNext(r.getWallClock())
}

// isOfEarlierRecoveryEpoch reports whether a peer in term has yet to learn of the replica's recovery epoch.
func (r *rejoiner) isOfEarlierRecoveryEpoch(term uint64) bool {
	return format.GetRecoveryEpoch(term) < format.GetRecoveryEpoch(r.state.term)
}

// addAcknowledgedTerm sets the LogTerm of a follower's MsgAppResp to the term of the entry that it acknowledges. Raft answers
// an append below its commit index with that index, without a comparison. The result is false if a later leader may have replaced the entry.
func (r *Replica) addAcknowledgedTerm(response *raftpb.Message) (isCurrent bool) {
	if response.GetReject() || response.GetIndex() == 0 || response.GetTo() == getRaftID(r.self) {
		return true
	}
	if isCurrent = response.GetTerm() == r.state.term; isCurrent {
		response.LogTerm = new(r.log.getPosition(response.GetIndex()).term)
	}
	return isCurrent
}

// checkAcknowledgedTerm reports whether Raft may see a response to this leader. It may not if that acknowledges an entry that the
// leader lacks. An entry before the leader's log needs no check, because a state transfer will replace it.
func (r *Replica) checkAcknowledgedTerm(from int, response *raftpb.Message) bool {
	acknowledged := position{term: response.GetLogTerm(), index: response.GetIndex()}
	switch {
	case response.GetReject() || acknowledged.term == 0 || acknowledged.index < r.log.baseIndex:
		return true
	case acknowledged.index <= r.log.getLastIndex() && (r.log.getPosition(acknowledged.index) == acknowledged || mutation.IsActive("abandoned-entry-is-accepted")):
		return true
	case r.rejoin.isOfEarlierRecoveryEpoch(acknowledged.term):
		r.sender.sendBody(from, kindAbandonment, acknowledged.appendTo(codec.AppendUint(nil, r.state.term)))
	default:
		// Two disks were rolled back, and no replica had evidence of it.
		r.followRecoveryEpoch(r.rejoin.getNextRecoveryEpoch())
	}
	return false
}

func (r *Replica) handleAbandonment(from int, reader *codec.Reader) {
	leaderTerm, abandoned := reader.ReadUint(), readPosition(reader)
	// A state transfer may have replaced the entry since.
	if term, err := r.log.Term(abandoned.index); reader.Finish() == nil && leaderTerm == r.state.term && err == nil && term == abandoned.term {
		r.err = fmt.Errorf("%w: the leader %v lacks the entry of term %d at index %d", ErrLogDiverged, r.getPeerAddress(from), term, abandoned.index)
	}
}

// Err returns ErrLogDiverged once the replica cannot continue, and otherwise nil.
func (r *Replica) Err() error { return r.err }

// GetRecoveryEpoch returns the recovery epoch of the replica's term.
func (r *Replica) GetRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(r.state.term)
}

// GetAppliedRecoveryEpoch returns the recovery epoch of the last applied entry.
func (r *Replica) GetAppliedRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(r.applier.applied.term)
}
