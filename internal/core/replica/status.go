package replica

import (
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Role is the state of a replica in its group.
type Role string

// The roles.
const (
	// RoleJoining is that of a replica whose handshake is not complete.
	RoleJoining   Role = "joining"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLeader    Role = "leader"
)

// Counters count events since New.
type Counters struct {
	ProposalCount uint64 `json:"proposal_count"`
	ProposalBytes uint64 `json:"proposal_bytes"`
	// SyncCount counts calls of Log.Sync.
	SyncCount uint64 `json:"sync_count"`
	// CampaignCount counts pre-vote rounds, and LeadershipCount the terms won.
	CampaignCount   uint64 `json:"campaign_count"`
	LeadershipCount uint64 `json:"leadership_count"`
	TransferCount   uint64 `json:"transfer_count"`
	// EarlyLazyAppendCount counts the appends that a late commit sent to the lazy follower, and
	// FollowerSwapCount the times that it became the eager one.
	EarlyLazyAppendCount      uint64 `json:"early_lazy_append_count"`
	FollowerSwapCount         uint64 `json:"follower_swap_count"`
	StateTransferSendCount    uint64 `json:"state_transfer_send_count"`
	StateTransferInstallCount uint64 `json:"state_transfer_install_count"`
	// FragmentedAppendCount counts the appends that this replica began to send in fragments.
	FragmentedAppendCount uint64 `json:"fragmented_append_count"`
	// ExclusionCount counts the exclusions of a peer that this replica started or joined.
	ExclusionCount uint64 `json:"exclusion_count"`
}

// applyingReason begins the Reason of a replica that meets every other condition of readiness.
const applyingReason = "applying the log"

// Status describes a replica.
type Status struct {
	Role Role   `json:"role"`
	Term uint64 `json:"term"`
	// Leader is a replica number, or wire.NoLeader.
	Leader int `json:"leader"`
	// IsServing is true on a leader that answers clients, and whose entries commit.
	IsServing bool `json:"is_serving"`
	// IsReady is true on a serving leader, and on a follower that has caught up with one.
	// Otherwise Reason says what the replica is waiting for.
	IsReady     bool          `json:"is_ready"`
	Reason      string        `json:"reason,omitempty"`
	RejoinPhase rejoin.Phase  `json:"rejoin_phase"`
	Data        DataCondition `json:"data"`
	// RecoveryEpoch is 0 unless an operator has accepted a loss of the shard's commits.
	RecoveryEpoch format.RecoveryEpoch `json:"recovery_epoch"`
	// MinGenerations has, for each peer, the generation below which RetirePeer has retired its instances.
	MinGenerations GenerationSet `json:"min_generations"`
	// IsOnlyApplying is true if the replica acknowledges current entries, and is not ready only because it has yet to apply its log.
	IsOnlyApplying bool `json:"is_only_applying,omitempty"`
	// HasRejoined is true in rejoin.PhaseJoined.
	HasRejoined bool `json:"has_rejoined"`
	// IsMissingData is true while the disk is known to be empty, rolled back or still catching up. If this and
	// HasRejoined are both false, the replica only waits for its peers to confirm that its disk is current.
	IsMissingData bool `json:"is_missing_data"`
	// IsRetired is true in rejoin.PhaseRetired.
	IsRetired bool `json:"is_retired"`
	// IsExcluded is true while a peer reports that it has excluded this replica.
	IsExcluded bool `json:"is_excluded"`
	// ExcludedPeer is the address of the peer that this replica has excluded, or empty. Once
	// IsExclusionConfirmed, the remaining peer can reboot without it.
	ExcludedPeer         string  `json:"excluded_peer,omitempty"`
	IsExclusionConfirmed bool    `json:"is_exclusion_confirmed"`
	Incarnation          uint64  `json:"incarnation"`
	FirstIndex           uint64  `json:"first_index"`
	LastIndex            uint64  `json:"last_index"`
	CommitIndex          uint64  `json:"commit_index"`
	AppliedIndex         uint64  `json:"applied_index"`
	CheckpointIndex      uint64  `json:"checkpoint_index"`
	LogBytes             int     `json:"log_bytes"`
	CachedLogBytes       int     `json:"cached_log_bytes"`
	SyncLatencyMS        float64 `json:"sync_latency_ms"`
	// SchedulingDelayMS is the recent peak of the time for which the event loop left work undone.
	SchedulingDelayMS float64         `json:"scheduling_delay_ms"`
	HostLoad          health.HostLoad `json:"host_load"`
	// PeerLatencyMS has the mean round trip to each replica of the shard. It is 0 for this one, a silent one, and in an idle shard.
	PeerLatencyMS [keyspace.ReplicaCount]float64 `json:"peer_latency_ms"`
	// LastTransferReason says why this replica last began to give up leadership. TransferCounts divides TransferCount by reason.
	LastTransferReason health.Reason            `json:"last_transfer_reason,omitempty"`
	TransferCounts     map[health.Reason]uint64 `json:"transfer_counts,omitempty"`
	Scrub              ScrubStatus              `json:"scrub"`
	Counters
}

// GetStatus describes the replica.
func (r *Replica) GetStatus(now time.Duration) Status {
	r.now = now
	reason, phase := r.explainWait(), r.rejoin.phase
	if reason == "" && r.isStalledByDamage() {
		reason = applyingReason + ": the store is damaged and takes no more writes"
	}
	isBelowMinLogPosition := !r.rejoin.hasReachedMinLogPositions() && !mutation.IsActive("partial-catch-up-counts-as-data")
	status := Status{
		Role: r.getRole(), Term: r.state.term, Leader: r.leader, IsServing: r.applier.published.isServing && reason == "",
		IsReady: reason == "", IsOnlyApplying: strings.HasPrefix(reason, applyingReason), Reason: reason, IsMissingData: r.rejoin.hasLostData() || isBelowMinLogPosition,
		RejoinPhase: phase, Data: r.rejoin.getDataCondition(), RecoveryEpoch: r.GetRecoveryEpoch(), MinGenerations: r.state.minGenerations,
		HasRejoined: phase == rejoin.PhaseJoined, IsRetired: phase == rejoin.PhaseRetired, IsExcluded: r.exclusion.isExcluded(),
		ExcludedPeer: r.formatExcludedPeer(), IsExclusionConfirmed: r.state.exclusion.getPhase() == phaseConfirmed,
		Incarnation: r.state.incarnations[r.self].number,
		FirstIndex:  r.log.baseIndex + 1, LastIndex: r.log.getLastIndex(), CommitIndex: r.state.commit,
		AppliedIndex: r.applier.applied.index, CheckpointIndex: r.store.GetCheckpoint().Index,
		LogBytes: r.log.countBytesAfter(0), CachedLogBytes: r.log.countBytesAfter(r.log.evictedIndex),
		SyncLatencyMS:      float64(r.writer.getSyncLatency()) / float64(time.Millisecond),
		SchedulingDelayMS:  float64(r.delay.peak) / float64(time.Millisecond),
		HostLoad:           r.history.GetHostLoad(),
		LastTransferReason: r.lastTransferReason,
		Scrub:              r.scrubber.getStatus(),
		Counters:           r.counters,
	}
	for replica, latency := range r.prober.getObservations(r.self) {
		status.PeerLatencyMS[replica] = float64(latency.GetMean()) / float64(time.Millisecond)
	}
	if r.counters.TransferCount > 0 {
		status.TransferCounts = map[health.Reason]uint64{}
	}
	for index, count := range r.transferCounts {
		if count > 0 {
			status.TransferCounts[health.Reasons[index]] = count
		}
	}
	return status
}

// IsLeader reports whether the replica has RoleLeader.
func (r *Replica) IsLeader() bool { return r.leadership != nil }

// GetAppliedIndex returns the index of the last entry that the store reflects.
func (r *Replica) GetAppliedIndex() uint64 { return r.applier.applied.index }

func (r *Replica) formatExcludedPeer() string {
	if !r.state.exclusion.isActive() {
		return ""
	}
	return r.getPeerAddress(r.state.exclusion.getExcludedReplica()).String()
}

func (r *Replica) getRole() Role {
	switch {
	case r.node == nil:
		return RoleJoining
	case r.role == raft.StateLeader:
		return RoleLeader
	case r.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// explainWait returns why the replica is not ready, or "".
func (r *Replica) explainWait() string {
	switch {
	case r.leadership != nil && r.applier.published.isServing && r.leadership.isCommitBlocked():
		return fmt.Sprintf("entry %d has not committed after %v", r.state.commit+1, (r.now - r.leadership.appends.uncommittedSince).Round(time.Second))
	case r.applier.published.isServing:
		return ""
	case r.writer.getPendingAge() >= stalledSyncLatency:
		return fmt.Sprintf("a log sync has not completed after %v", r.writer.getPendingAge().Round(time.Second))
	case r.node == nil:
		return r.rejoin.explainHandshake()
	case r.formats.requested > r.formats.active:
		return r.formats.explainWait()
	case r.exclusion.isExcluded():
		return "its peers excluded it while it was silent, and the readmission needs both of them"
	case r.leader == wire.NoLeader && r.state.exclusion.isActive():
		partner := r.getThirdReplica(r.state.exclusion.getExcludedReplica())
		return fmt.Sprintf("%s is excluded, so an election or its readmission needs %v", r.formatExcludedPeer(), r.getPeerAddress(partner))
	case r.receiver.current != nil:
		return fmt.Sprintf("receiving a state transfer at index %d: %d MiB so far", r.receiver.current.checkpoint.Index, r.receiver.current.receivedBytes>>20)
	case !r.rejoin.hasReachedMinLogPositions():
		return r.rejoin.explainMinLogPosition()
	case r.leader == wire.NoLeader:
		return "no leader is elected"
	case r.log.getPosition(r.state.commit).term != r.state.term:
		return fmt.Sprintf("no entry of term %d is known to be committed", r.state.term)
	case r.isBehindLeader() && !mutation.IsActive("ready-behind-leader"):
		return fmt.Sprintf("receiving the log: at index %d of %d", r.state.commit, r.commitLag.leaderIndex)
	case r.applier.applied.term != r.state.term || r.applier.countBacklogBytes(r.state.commit) > maxTransferLagBytes:
		return fmt.Sprintf("%s: at index %d of %d", applyingReason, r.applier.applied.index, r.state.commit)
	default:
		return ""
	}
}

// CheckInvariants returns an error if the indexes, the role or the rejoin phase of the replica are inconsistent.
func (r *Replica) CheckInvariants() error {
	indexes := [...]uint64{r.log.baseIndex, r.store.GetCheckpoint().Index, r.applier.applied.index, r.state.commit, r.log.getLastIndex()}
	for i := 1; i < len(indexes); i++ {
		if indexes[i-1] > indexes[i] {
			return fmt.Errorf("base, checkpoint, applied, commit and last index %v are not in order", indexes)
		}
	}
	switch {
	case r.log.evictedIndex > max(r.writer.syncedIndex, r.log.baseIndex):
		return fmt.Errorf("evicted index %d is above synced index %d", r.log.evictedIndex, r.writer.syncedIndex)
	case r.log.getPosition(r.applier.applied.index) != r.applier.applied:
		return fmt.Errorf("applied position %v differs from the log's %v", r.applier.applied, r.log.getPosition(r.applier.applied.index))
	case r.state.exclusion.excludesReplica(r.self):
		return fmt.Errorf("epoch %d excludes the replica itself", r.state.exclusion.getEpoch())
	case (r.node != nil) != r.rejoin.phase.RunsRaft():
		return fmt.Errorf("role is %v in phase %v", r.getRole(), r.rejoin.phase)
	case r.leadership != nil && !r.rejoin.hasReachedMinLogPositions():
		return fmt.Errorf("leader of term %d is below its minimum log position %v", r.state.term, r.rejoin.getMinLogPosition())
	}
	return r.rejoin.checkInvariants()
}
