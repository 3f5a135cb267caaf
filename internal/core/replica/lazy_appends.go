package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A commit is late after lateCommitFactor times the usual latency, and minLateCommit at least.
	lateCommitFactor = 3
	minLateCommit    = 5 * time.Millisecond
)

// lazyAppends coalesces the appends to one follower. A commit needs only the leader and the other,
// eager follower, so the lazy one wakes and syncs once for several entries. To Raft this is a
// network delay.
type lazyAppends struct {
	replica int
	// message holds the appends since heldSince, or is nil.
	message   *raftpb.Message
	heldSince time.Duration
	// uncommittedSince is when the leader began to wait for awaitedIndex to commit, or never.
	uncommittedSince time.Duration
	awaitedIndex     uint64
}

// sendAppend sends, holds or drops a MsgApp.
func (r *Replica) sendAppend(message *raftpb.Message) {
	if r.leadership == nil {
		return
	}
	follower, lazy := r.leadership.getFollower(getReplicaNumber(message.GetTo())), &r.leadership.lazy
	isProbe := follower.needsProbe
	follower.needsProbe = false
	switch {
	case len(message.GetEntries()) == 0 && !isProbe:
		// It only carries a commit index, which the next append or heartbeat will carry too. The
		// empty append that follows a heartbeat response is sent, because it reveals a lost one.
	case follower.replica != lazy.replica || r.options.ThreeEagerSyncs:
		r.deliver(message)
	case lazy.message != nil && message.GetIndex() == lazy.message.GetIndex()+uint64(len(lazy.message.GetEntries())):
		lazy.message.Entries = append(lazy.message.Entries, message.GetEntries()...)
		lazy.message.Commit = message.Commit
		r.limitLazyMessage()
	default:
		r.sendLazyMessage()
		message.Entries = slices.Clip(message.Entries)
		lazy.message, lazy.heldSince = message, r.now
		r.limitLazyMessage()
	}
}

func (r *Replica) limitLazyMessage() {
	if r.log.countBytesAfter(r.leadership.lazy.message.GetIndex()) >= r.options.MessageBytes {
		r.sendLazyMessage()
	}
}

func (r *Replica) sendLazyMessage() {
	if lazy := &r.leadership.lazy; lazy.message != nil {
		r.deliver(lazy.message)
		lazy.message = nil
	}
}

// flushLazyAppends sends the held appends if they are due or a commit needs them.
func (r *Replica) flushLazyAppends() (next time.Duration) {
	leadership, lazy := r.leadership, &r.leadership.lazy
	r.trackCommitLatency()
	eager := leadership.getOtherFollower(lazy.replica)
	if leadership.getFollower(lazy.replica).matchIndex > eager.matchIndex && !r.options.ThreeEagerSyncs {
		r.swapFollowerRoles()
	}
	if lazy.message == nil {
		return never
	}
	dueTime := lazy.heldSince + r.options.LazyAppendInterval
	lateDelay := min(max(lateCommitFactor*leadership.commitLatency, minLateCommit), r.options.LazyAppendInterval)
	next = dueTime
	if lazy.uncommittedSince != never {
		next = min(next, lazy.uncommittedSince+lateDelay)
	}
	isUrgent := !r.published.isServing || leadership.transfer.target != nil || r.writer.getPendingAge(r.now) >= lateDelay
	if r.now < next && !isUrgent {
		return next
	}
	if r.now < dueTime {
		r.counters.EarlyLazyAppendCount++
	}
	r.sendLazyMessage()
	return never
}

func (r *Replica) trackCommitLatency() {
	lazy := &r.leadership.lazy
	if lazy.uncommittedSince != never && r.state.commit >= lazy.awaitedIndex {
		// The limit keeps a pause or a clock jump from distorting the average for long.
		deviation := min(r.now-lazy.uncommittedSince-r.leadership.commitLatency, r.options.ElectionTimeout)
		r.leadership.commitLatency += deviation / 8
		lazy.uncommittedSince = never
	}
	if lazy.uncommittedSince == never && r.state.commit < r.log.getLastIndex() {
		lazy.uncommittedSince, lazy.awaitedIndex = r.now, r.state.commit+1
	}
}

func (r *Replica) swapFollowerRoles() {
	r.counters.FollowerSwapCount++
	r.sendLazyMessage()
	lazy := &r.leadership.lazy
	lazy.replica = r.leadership.getOtherFollower(lazy.replica).replica
}

// resetReplication assumes that the messages on their way to follower are lost.
func (r *Replica) resetReplication(follower *follower) {
	if follower.replica != r.leadership.lazy.replica {
		r.swapFollowerRoles()
	}
	r.leadership.lazy.message = nil
	follower.report, follower.eligibleSince = header{}, never
	r.abortOutgoingSnapshot(follower)
	r.raft.ReportUnreachable(getRaftID(follower.replica))
}
