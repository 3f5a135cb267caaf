package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// A disk is slow if its syncs take slowSyncLatency, and slowSyncFactor times as long as a
	// peer's. The comparison keeps leaders in place while a disk that all share is busy.
	slowSyncLatency = 50 * time.Millisecond
	slowSyncFactor  = 4
	// transferDelay is how long a reason for a transfer must last, and the pause after a failed one.
	transferDelay = time.Second
	// slowDiskDelay replaces it for a slow disk. It outlasts a checkpoint or a
	// burst on a busy machine, and costs little, because the two followers commit meanwhile.
	slowDiskDelay = 4 * time.Second
	// maxTransferLagBytes is how far the log or the store of a transfer's target may be behind.
	maxTransferLagBytes = 2 << 20
)

// transfer moves leadership to a follower. The leader first stops proposing and applies its last
// entry, so that every logged request gets its answer.
type transfer struct {
	// target is nil unless a transfer is in progress.
	target       *follower
	hasSignalled bool
	deadline     time.Duration
	retryTime    time.Duration
	// slowSince and fullSince are when the leader's disk became slow and its store full, or never.
	slowSince, fullSince time.Duration
}

// BeginHandOver makes the replica give up leadership and stop campaigning, before a shutdown.
func (r *Replica) BeginHandOver() {
	r.isHandingOver = true
	if r.leadership != nil {
		r.leadership.transfer.retryTime = 0
	}
}

// IsHandedOver reports whether the replica can stop without interrupting a leader or a transfer.
// It stays false if no follower is able to lead, so the caller needs a timeout.
func (r *Replica) IsHandedOver() bool {
	return r.leadership == nil && (r.leader >= 0 || r.election.termCount == 0)
}

// SetWarm reports whether the node's caches are loaded. Leadership returns to the preferred
// leader only while they are. The initial value is true.
func (r *Replica) SetWarm(isWarm bool) { r.isWarm = isWarm }

func (r *Replica) canLead() bool {
	return r.canCampaign() && !r.store.IsFull() && r.log.countBytesAfter(r.applied.index) <= maxTransferLagBytes
}

func (r *Replica) prefersToLead() bool { return r.isWarm && len(r.blockedShards) == 0 }

func isSlower(latency, other time.Duration) bool {
	return latency >= slowSyncLatency && latency >= slowSyncFactor*other
}

// isEligibleToLead reports whether follower can take over quickly.
func (r *Replica) isEligibleToLead(follower *follower) bool {
	return follower.report.canLead && follower.report.syncLatency < stalledSyncLatency &&
		!follower.isSilent(r.now, 2*r.options.HeartbeatInterval) &&
		follower.matchIndex > 0 && r.log.countBytesAfter(follower.matchIndex) <= maxTransferLagBytes
}

// trackCondition sets since to when a condition became true, and reports whether it has lasted
// for delay.
func (r *Replica) trackCondition(since *time.Duration, isTrue bool, delay time.Duration) bool {
	if !isTrue {
		*since = never
		return false
	}
	*since = min(*since, r.now)
	return r.now-*since >= delay
}

// findTransferTarget returns the best follower that is eligible to lead, or nil.
func (r *Replica) findTransferTarget() *follower {
	var best *follower
	for index := range r.leadership.followers {
		if follower := &r.leadership.followers[index]; r.isEligibleToLead(follower) && (best == nil || r.isBetterLeader(follower, best)) {
			best = follower
		}
	}
	return best
}

func (r *Replica) isBetterLeader(follower, other *follower) bool {
	switch {
	case isSlower(follower.report.syncLatency, other.report.syncLatency):
		return false
	case isSlower(other.report.syncLatency, follower.report.syncLatency):
		return true
	case follower.report.prefersToLead != other.report.prefersToLead:
		return follower.report.prefersToLead
	default:
		return follower.replica == keyspace.GetPreferredLeader(r.address.GetShard())
	}
}

// considerTransfer runs at every heartbeat.
func (r *Replica) considerTransfer() {
	transfer, ownLatency := &r.leadership.transfer, r.writer.getSyncLatency(r.now)
	if target := r.findTransferTarget(); target != nil {
		if r.trackCondition(&transfer.slowSince, isSlower(ownLatency, target.report.syncLatency), slowDiskDelay) {
			r.beginTransfer(target, "the log's disk is slow")
		}
		if r.trackCondition(&transfer.fullSince, r.store.IsFull(), transferDelay) {
			r.beginTransfer(target, "the store is full")
		}
	}
	if !r.isPreferredLeader() {
		preferred := r.leadership.getFollower(keyspace.GetPreferredLeader(r.address.GetShard()))
		// The factor of 2 keeps a disk near the threshold from moving leadership back and forth.
		isEligible := r.isEligibleToLead(preferred) && preferred.report.prefersToLead && !isSlower(2*preferred.report.syncLatency, ownLatency)
		// A new leader would take seconds to find the unreachable shards again, and refuse nothing meanwhile.
		if r.trackCondition(&preferred.eligibleSince, isEligible, transferDelay) && len(r.engine.GetUnreachableShards()) == 0 {
			r.beginTransfer(preferred, "the preferred leader has caught up")
		}
	}
}

// beginTransfer reports whether it began the transfer.
func (r *Replica) beginTransfer(target *follower, reason string) bool {
	transfer := &r.leadership.transfer
	if transfer.target != nil || r.now < transfer.retryTime {
		return false
	}
	r.logger.Info("transferring leadership", "target", target.replica, "reason", reason)
	r.counters.TransferCount++
	transfer.target, transfer.hasSignalled = target, false
	transfer.deadline = r.now + r.options.ElectionTimeout/2 + 2*(r.leadership.commitLatency+target.report.syncLatency)
	return true
}

func (r *Replica) advanceTransfer() (next time.Duration) {
	transfer := &r.leadership.transfer
	if r.isHandingOver && transfer.target == nil {
		if target := r.findTransferTarget(); target != nil {
			r.beginTransfer(target, "the node is shutting down")
		}
	}
	switch {
	case transfer.target == nil:
		return never
	case r.now >= transfer.deadline:
		r.logger.Warn("leadership transfer timed out", "target", transfer.target.replica)
		// A transfer to the leader itself cancels the one in progress.
		r.raft.TransferLeader(getRaftID(r.self))
		transfer.target.eligibleSince = never
		transfer.target, transfer.retryTime = nil, r.now+2*transferDelay
		return never
	case !transfer.hasSignalled && (!r.HasProposalsInFlight() || r.store.IsFull()):
		transfer.hasSignalled = true
		r.raft.TransferLeader(getRaftID(transfer.target.replica))
	}
	return transfer.deadline
}
