package replica

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

const (
	// transferRetryDelay is the pause after a failed transfer.
	transferRetryDelay = 2 * time.Second
	// maxTransferLagBytes is how far the log or the store of a transfer's target may be behind.
	maxTransferLagBytes = 2 << 20
)

// leaderTransfer moves leadership to a follower.
//
// The leader first stops proposing and applies its last entry, so that every logged request gets
// its answer. One that does not serve yet has no such request. If the target fails, the leader resumes at the deadline, and waits before it retries.
type leaderTransfer struct {
	*environment
	node          *raftNode
	applier       *applier
	store         rowstore.Store
	commitLatency *time.Duration
	// target is nil unless a transfer is in progress. Invariant: nothing is proposed meanwhile.
	target       *follower
	hasSignalled bool
	deadline     time.Duration
	retryTime    time.Duration
}

func (t *leaderTransfer) canBegin() bool { return t.target == nil && t.now >= t.retryTime }

func (t *leaderTransfer) isOverdue() bool { return t.target != nil && t.now >= t.deadline }

// beginTransfer requires canBegin. roundTrip is that to target, which follows a new delay sooner than the commit latency.
func (t *leaderTransfer) beginTransfer(target *follower, reason health.Reason, roundTrip time.Duration, logAttributes ...any) {
	t.logger.Info("transferring leadership", append([]any{"target", target.replica, "reason", reason}, logAttributes...)...)
	t.counters.TransferCount++
	t.transferCounts[slices.Index(health.Reasons[:], reason)]++
	t.lastTransferReason = reason
	t.target, t.hasSignalled = target, false
	t.deadline = t.now + t.options.ElectionTimeout/2 + 2*(*t.commitLatency+target.report.syncLatency+t.delay.getGroupPeak(t.now)+roundTrip)
}

func (t *leaderTransfer) advanceTransfer() (next time.Duration) {
	switch {
	case t.target == nil:
		return never
	case t.isOverdue():
		t.logger.Warn("leadership transfer timed out", "target", t.target.replica)
		// A transfer to the leader itself cancels the one in progress.
		t.node.TransferLeader(getRaftID(t.self))
		t.target, t.retryTime = nil, t.now+transferRetryDelay
		return never
	case !t.hasSignalled && (!t.applier.hasUnappliedEntries() || t.store.IsFull() || !t.applier.published.isServing):
		t.hasSignalled = true
		t.node.TransferLeader(getRaftID(t.target.replica))
	}
	return t.deadline
}
