package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

const (
	// idleHeartbeatFactor multiplies the heartbeat interval of a leader that has not proposed for
	// idleAfterHeartbeats intervals.
	idleHeartbeatFactor = 3
	idleAfterHeartbeats = 10
	// After a batch of largeBatchBytes, waiting would not merge more, and the engine may have
	// further full batches queued. Up to largeBatchesInFlight proposals are then allowed.
	largeBatchBytes      = 512 << 10
	largeBatchesInFlight = 3
)

// follower is a leader's view of one peer.
type follower struct {
	replica    int
	matchIndex uint64
	// report is the header of its latest message.
	report                            header
	lastRequestTime, lastResponseTime time.Duration
	// silentSince is the time of the first request after its latest message, or never.
	silentSince time.Duration
	// eligibleSince is the time since which it has been eligible to lead at every heartbeat, or never.
	eligibleSince time.Duration
	// needsProbe is true if the next append to it must be sent even if it is empty.
	needsProbe bool
	snapshot   *outgoingSnapshot
	// isCatchingUp is true from the start of a snapshot until it has the leader's checkpoint.
	isCatchingUp bool
}

func (f *follower) recordRequest(now time.Duration) {
	f.lastRequestTime, f.silentSince = now, min(f.silentSince, now)
}

func (f *follower) recordResponse(now time.Duration, report *header) {
	f.lastResponseTime, f.silentSince, f.report = now, never, *report
}

// isSilent reports whether the follower has left a request unanswered for timeout.
func (f *follower) isSilent(now, timeout time.Duration) bool { return f.silentSince <= now-timeout }

// leadership is the state of one term as leader.
type leadership struct {
	followers [2]follower
	// commitLatency is a moving average that starts from the duration of the election. It extends
	// the timeouts of the group, because a slow network or disk also varies more.
	commitLatency    time.Duration
	lazy             lazyAppends
	transfer         transfer
	probe            reachabilityProbe
	heartbeatTime    time.Duration
	lastProposalTime time.Duration
	isLastBatchLarge bool
	isIdle           bool
}

func (l *leadership) getFollower(replica int) *follower {
	if l.followers[0].replica == replica {
		return &l.followers[0]
	}
	return &l.followers[1]
}

func (l *leadership) getOtherFollower(replica int) *follower {
	if l.followers[0].replica == replica {
		return &l.followers[1]
	}
	return &l.followers[0]
}

func (l *leadership) hasFollowerCatchingUp() bool {
	return l.followers[0].isCatchingUp || l.followers[1].isCatchingUp
}

// recordAcknowledgement notes a MsgAppResp or MsgHeartbeatResp of the current term.
func (l *leadership) recordAcknowledgement(from int, response *raftpb.Message) {
	follower := l.getFollower(from)
	if response.GetType() == raftpb.MsgHeartbeatResp || response.GetReject() {
		follower.needsProbe = true
		return
	}
	follower.needsProbe = false
	follower.matchIndex = max(follower.matchIndex, response.GetIndex())
}

func (r *Replica) beginLeadership() {
	r.counters.LeadershipCount++
	r.leadership = &leadership{
		// A longer wait would have ended the candidacy, unless the process did not run.
		commitLatency:    min(r.now, r.election.deadline) - r.election.termStartTime,
		lazy:             lazyAppends{replica: r.getPeers()[1], uncommittedSince: never},
		transfer:         transfer{slowSince: never, fullSince: never},
		heartbeatTime:    r.now + r.options.HeartbeatInterval,
		lastProposalTime: r.now,
	}
	for index, peer := range r.getPeers() {
		r.leadership.followers[index] = follower{replica: peer, silentSince: never, eligibleSince: never}
	}
}

func (r *Replica) endLeadership() {
	if r.leadership == nil {
		return
	}
	for index := range r.leadership.followers {
		r.leadership.followers[index].closeSnapshot()
	}
	r.leadership = nil
}

func (r *Replica) advanceLeadership() (next time.Duration) {
	leadership := r.leadership
	r.retainIndex = min(leadership.followers[0].matchIndex, leadership.followers[1].matchIndex, r.writer.syncedIndex, r.state.commit)
	if r.now >= leadership.heartbeatTime {
		// If this process was not running, its followers have had no chance to respond.
		if r.hasLostQuorum() && r.now < leadership.heartbeatTime+r.options.HeartbeatInterval {
			r.resign()
			return r.now
		}
		r.runHeartbeat()
	}
	next = min(r.advanceTransfer(), r.proposeBatches())
	return min(next, leadership.heartbeatTime)
}

func (r *Replica) hasLostQuorum() bool {
	followers, timeout := &r.leadership.followers, r.options.ElectionTimeout+r.leadership.commitLatency
	return followers[0].isSilent(r.now, timeout) && followers[1].isSilent(r.now, timeout)
}

// getTimeoutExtension returns what the followers add to their election timeout.
func (r *Replica) getTimeoutExtension() time.Duration {
	switch {
	case r.leadership == nil:
		return 0
	case r.leadership.isIdle:
		return r.leadership.commitLatency + (idleHeartbeatFactor-1)*r.options.HeartbeatInterval
	default:
		return r.leadership.commitLatency
	}
}

// resign steps down and says so, for followers that can hear this replica but cannot reach it.
func (r *Replica) resign() {
	r.logger.Warn("no follower responds; stepping down", "term", r.state.term)
	for _, peer := range r.getPeers() {
		r.send(peer, codec.AppendUint(r.beginMessage(kindResignation, peer), r.state.term))
	}
	r.stepDown()
}

// runHeartbeat does the periodic work of a leader.
func (r *Replica) runHeartbeat() {
	leadership, interval := r.leadership, r.options.HeartbeatInterval
	needsHeartbeat := false
	for index := range leadership.followers {
		follower := &leadership.followers[index]
		needsHeartbeat = needsHeartbeat || r.needsHeartbeat(follower)
		r.checkOutgoingSnapshot(follower)
	}
	r.advanceProbe()
	r.considerTransfer()
	leadership.isIdle = r.now-leadership.lastProposalTime >= idleAfterHeartbeats*interval &&
		!r.HasProposalsInFlight() && !leadership.hasFollowerCatchingUp()
	if leadership.isIdle {
		interval *= idleHeartbeatFactor
	}
	leadership.heartbeatTime = r.now + interval
	if needsHeartbeat {
		r.stepLocal(raftpb.MsgBeat)
	}
}

// needsHeartbeat is false for a follower that is receiving and acknowledging appends.
func (r *Replica) needsHeartbeat(follower *follower) bool {
	return r.now-min(follower.lastRequestTime, follower.lastResponseTime) >= r.options.HeartbeatInterval/2
}

func (r *Replica) sendHeartbeat(message *raftpb.Message) {
	if r.leadership != nil && r.needsHeartbeat(r.leadership.getFollower(getReplicaNumber(message.GetTo()))) {
		r.deliver(message)
	}
}

// HasProposalsInFlight reports whether this replica leads and has entries that it has not applied.
func (r *Replica) HasProposalsInFlight() bool {
	return r.leadership != nil && r.applied.index < r.log.getLastIndex()
}

func (r *Replica) canPropose() bool {
	limit := r.options.MaxProposalsInFlight
	if r.leadership.isLastBatchLarge {
		limit = max(limit, largeBatchesInFlight)
	}
	return r.published.isServing && r.leadership.transfer.target == nil &&
		r.log.getLastIndex()-r.applied.index < uint64(limit) && !r.isLogBacklogged()
}

func (r *Replica) proposeBatches() (next time.Duration) {
	leadership := r.leadership
	for r.canPropose() && r.engine.HasBatch() {
		if allowedTime := leadership.lastProposalTime + r.proposalInterval; r.now < allowedTime && !leadership.isLastBatchLarge {
			return allowedTime
		}
		// The engine reuses batch once it is applied, so the log relies on Propose to copy it.
		batch := r.engine.TakeBatch()
		if err := r.raft.Propose(batch); err != nil {
			panic(fmt.Sprintf("propose a batch of %d bytes in term %d: %v", len(batch), r.state.term, err))
		}
		r.counters.ProposalCount++
		r.counters.ProposalBytes += uint64(len(batch))
		leadership.lastProposalTime, leadership.isLastBatchLarge = r.now, len(batch) >= largeBatchBytes
		leadership.isIdle = false
		leadership.heartbeatTime = min(leadership.heartbeatTime, r.now+r.options.HeartbeatInterval)
		r.drainRaft()
	}
	return never
}

// SetProposalInterval sets the least time between two proposals, which is 0 at first. Leaders that
// share a disk and propose as fast as they can only lengthen its queue.
func (r *Replica) SetProposalInterval(interval time.Duration) { r.proposalInterval = interval }
