package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// A disk is slow if its syncs take slowSyncLatency, and slowSyncFactor times as long as a
	// peer's. The comparison prevents transfers while a disk that all share is busy.
	slowSyncLatency = 50 * time.Millisecond
	slowSyncFactor  = 4
	// transferDelay is how long a reason for a transfer must last, and the pause after a failed one.
	transferDelay = time.Second
	// slowDiskDelay replaces it for a slow disk. It outlasts a checkpoint or a
	// burst on a busy machine, and costs little, because the two followers commit meanwhile.
	slowDiskDelay = 4 * time.Second
	// The leaders of one zone return in returnSlotCount slots that are returnSpacing apart.
	returnSlotCount = 16
	returnSpacing   = 300 * time.Millisecond
	// maxTransferSchedulingDelay is the scheduling delay above which leadership stays where it is.
	maxTransferSchedulingDelay = 2 * normalSchedulingDelay
	// maxTransferLagBytes is how far the log or the store of a transfer's target may be behind.
	maxTransferLagBytes = 2 << 20
)

// leaderTransfer moves leadership to a follower.
//
// The leader first stops proposing and applies its last entry, so that every logged request gets
// its answer. If the target fails, the leader resumes at the deadline, and waits before it retries.
type leaderTransfer struct {
	*environment
	node          *raftNode
	log           *entryLog
	applier       *applier
	store         rowstore.Store
	followers     followerPair
	commitLatency *time.Duration
	// target is nil unless a transfer is in progress. Invariant: nothing is proposed meanwhile.
	target       *follower
	hasSignalled bool
	deadline     time.Duration
	retryTime    time.Duration
	// slowSince and fullSince are when the leader's disk became slow and its store full, or never.
	slowSince, fullSince time.Duration
}

func isSlower(latency, other time.Duration) bool {
	return latency >= slowSyncLatency && latency >= slowSyncFactor*other
}

// isEligibleToLead reports whether follower can become leader quickly.
func (t *leaderTransfer) isEligibleToLead(follower *follower) bool {
	return follower.report.canLead && follower.report.syncLatency < stalledSyncLatency &&
		!follower.isSilent(2*t.options.HeartbeatInterval) &&
		follower.matchIndex > 0 && t.log.countBytesAfter(follower.matchIndex) <= maxTransferLagBytes
}

// trackCondition sets startTime to when a condition became true, and reports whether it has lasted
// for delay.
func (t *leaderTransfer) trackCondition(startTime *time.Duration, isTrue bool, delay time.Duration) bool {
	if !isTrue {
		*startTime = never
		return false
	}
	*startTime = min(*startTime, t.now)
	return t.now-*startTime >= delay
}

// findTransferTarget returns the best follower that is eligible to lead, or nil.
func (t *leaderTransfer) findTransferTarget() *follower {
	var best *follower
	for _, follower := range t.followers {
		if t.isEligibleToLead(follower) && (best == nil || t.isBetterLeader(follower, best)) {
			best = follower
		}
	}
	return best
}

func (t *leaderTransfer) isBetterLeader(follower, other *follower) bool {
	switch {
	case isSlower(follower.report.syncLatency, other.report.syncLatency):
		return false
	case isSlower(other.report.syncLatency, follower.report.syncLatency):
		return true
	case follower.report.prefersToLead != other.report.prefersToLead:
		return follower.report.prefersToLead
	default:
		return follower.replica == t.getPreferredLeader()
	}
}

// considerTransfer runs at every heartbeat. ownLatency is the sync latency of the leader.
func (t *leaderTransfer) considerTransfer(ownLatency time.Duration, engine Engine) {
	if target := t.findTransferTarget(); target != nil {
		if t.trackCondition(&t.slowSince, isSlower(ownLatency, target.report.syncLatency), slowDiskDelay) {
			t.beginTransfer(target, "the log's disk is slow")
		}
		if t.trackCondition(&t.fullSince, t.store.IsFull(), transferDelay) {
			t.beginTransfer(target, "the store is full")
		}
	}
	if t.self != t.getPreferredLeader() {
		preferred := t.followers.getFollower(t.getPreferredLeader())
		// The factor of 2 keeps a disk near the threshold from making leadership oscillate.
		isEligible := t.isEligibleToLead(preferred) && preferred.report.prefersToLead && !isSlower(2*preferred.report.syncLatency, ownLatency) &&
			t.hasSpareCPUTime(preferred) && t.host.allowsReturn(preferred.report.host)
		// A new leader would take seconds to find the unreachable shards again, and refuse nothing meanwhile.
		if t.trackCondition(&preferred.eligibleSince, isEligible, t.getReturnDelay()) && len(engine.GetUnreachableShards()) == 0 {
			t.beginTransfer(preferred, "the preferred leader has caught up")
		}
	}
}

// hasSpareCPUTime reports whether a transfer to follower is cheap, or relieves an overloaded host. While
// both lack CPU time, it would abort the transactions in progress and gain nothing.
func (t *leaderTransfer) hasSpareCPUTime(follower *follower) bool {
	delay := follower.report.schedulingDelay
	return max(delay, t.delay.peak) <= maxTransferSchedulingDelay || delay <= normalSchedulingDelay/2
}

// getReturnDelay returns for how long the preferred leader must be eligible. It differs among the
// shards that prefer one zone, so that their transfers do not delay the same transactions.
func (t *leaderTransfer) getReturnDelay() time.Duration {
	return transferDelay + time.Duration(int(t.address.GetShard())/keyspace.ReplicaCount%returnSlotCount)*returnSpacing
}

// beginTransfer reports whether it began the transfer.
func (t *leaderTransfer) beginTransfer(target *follower, reason string) bool {
	if t.target != nil || t.now < t.retryTime {
		return false
	}
	t.logger.Info("transferring leadership", "target", target.replica, "reason", reason)
	t.counters.TransferCount++
	t.target, t.hasSignalled = target, false
	t.deadline = t.now + t.options.ElectionTimeout/2 + 2*(*t.commitLatency+target.report.syncLatency+t.delay.getGroupPeak(t.now))
	return true
}

func (t *leaderTransfer) advanceTransfer(isHandingOver bool) (next time.Duration) {
	if isHandingOver && t.target == nil {
		if target := t.findTransferTarget(); target != nil {
			t.beginTransfer(target, "the node is shutting down or moving")
		}
	}
	switch {
	case t.target == nil:
		return never
	case t.now >= t.deadline:
		t.logger.Warn("leadership transfer timed out", "target", t.target.replica)
		// A transfer to the leader itself cancels the one in progress.
		t.node.TransferLeader(getRaftID(t.self))
		t.target.eligibleSince = never
		t.target, t.retryTime = nil, t.now+2*transferDelay
		return never
	case !t.hasSignalled && (!t.applier.hasUnappliedEntries() || t.store.IsFull()):
		t.hasSignalled = true
		t.node.TransferLeader(getRaftID(t.target.replica))
	}
	return t.deadline
}
