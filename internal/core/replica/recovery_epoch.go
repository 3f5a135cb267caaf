package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// This file lets a group continue after an operator has accepted a loss of committed entries. One replica begins a new
// format.RecoveryEpoch, and the others follow at its first message. Raft then needs no exception, because no term is
// reused. Only a replica that has applied an abandoned entry cannot continue. See journal/accepted-loss.md.

// ErrLogDiverged means that the replica has applied entries that its group has lost. It wraps ErrCorrupt, because the
// remedy is the same: the owner sets the files aside, and starts an empty replica.
var ErrLogDiverged = fmt.Errorf("%w: the shard has continued without entries that this replica had committed", ErrCorrupt)

// logDivergedError is the ErrLogDiverged of a replica that has acknowledged no entry of leaderTerm.
type logDivergedError struct {
	leader     wire.Address
	leaderTerm uint64
	abandoned  position
}

func (e *logDivergedError) Error() string {
	return fmt.Sprintf("%v: the leader %v lacks the entry of term %d at index %d", ErrLogDiverged, e.leader, e.abandoned.term, e.abandoned.index)
}

func (e *logDivergedError) Unwrap() error { return ErrLogDiverged }

// OverrideRejoin makes a waiting replica vote and campaign without the proof that it waits for, and
// makes a replica without a leader accept the peer that it has excluded. Commits that only an absent
// peer has are lost.
func (r *Replica) OverrideRejoin(now time.Duration) error {
	r.now = now
	if r.drainRaft(); r.leadership != nil || r.leader != wire.NoLeader && r.election.hasLease(health.Standing{}) || r.receiver.isInstalling() {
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
		r.rejoin.beginRecoveryEpoch()
	}
	r.startRaft()
	return nil
}

// IsOverrideDurable reports whether the result of OverrideRejoin is synced, and in the machine record.
func (r *Replica) IsOverrideDurable() bool { return r.writer.hasSyncedJoin() }

// checkOverride fails unless overrideWait would end a wait.
func (r *rejoiner) checkOverride() error {
	switch {
	case r.isRetired() && !mutation.IsActive("override-revives-retired-holder"):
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
	clear(r.state.minLogPositions[:])
	r.writer.isDirty = true
	if r.handshake != nil {
		r.completeHandshake()
	}
}

// followRecoveryEpoch is rejoiner.enterRecoveryEpoch for a replica whose Raft node may be running.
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

// enterRecoveryEpoch moves to the first term of recoveryEpoch. The Raft node must be stopped.
func (r *rejoiner) enterRecoveryEpoch(recoveryEpoch format.RecoveryEpoch) {
	r.logger.Warn("the shard may have lost committed transactions; entering a new recovery epoch", "recovery_epoch", recoveryEpoch)
	r.state.raiseTerm(recoveryEpoch.GetFirstTerm(), r.self)
	r.writer.isDirty = true
	if r.state.data == DataDiverged {
		r.state.data = DataOutdated
	}
	// The partner may have dropped its fence, so this disk no longer has every commit.
	if r.state.exclusion.isActive() && !mutation.IsActive("exclusion-survives-history") {
		r.state.exclusion = r.state.exclusion.withPhase(phaseRevoked)
	}
	if r.handshake != nil {
		clear(r.handshake.replies[:])
		r.handshake.retryTime = r.now
	}
}

// beginRecoveryEpoch acts on an operator's consent, and passes it on to the peers that still wait.
func (r *rejoiner) beginRecoveryEpoch() {
	r.state.acceptedEpoch = format.GetRecoveryEpoch(r.state.term).GetNext(r.getWallClock())
	r.enterRecoveryEpoch(r.state.acceptedEpoch)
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
	case !mutation.IsActive("diverged-leader-continues"):
		r.logger.Error("a peer has a committed entry that this leader lacks; two disks were rolled back", "peer", from, "index", acknowledged.index)
		r.drainRaft()
		r.rejoin.recordLoss()
		r.state.data = DataDiverged
		r.restartHandshake()
	}
	return false
}

func (r *Replica) handleAbandonment(from int, reader *codec.Reader) {
	leaderTerm, abandoned := reader.ReadUint(), readPosition(reader)
	// A state transfer may have replaced the entry since.
	if term, err := r.log.Term(abandoned.index); reader.Finish() == nil && leaderTerm == r.state.term && err == nil && term == abandoned.term {
		r.err = &logDivergedError{leader: r.getPeerAddress(from), leaderTerm: leaderTerm, abandoned: abandoned}
	}
}

// Err wraps ErrLogDiverged or ErrRowsDiverged once the replica cannot continue, and otherwise nil.
func (r *Replica) Err() error { return r.err }

// GetRecoveryEpoch returns the recovery epoch of the replica's term.
func (r *Replica) GetRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(r.state.term)
}

// GetAppliedRecoveryEpoch returns the recovery epoch of the last applied entry.
func (r *Replica) GetAppliedRecoveryEpoch() format.RecoveryEpoch {
	return format.GetRecoveryEpoch(r.applier.applied.term)
}
