package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// electionTimer decides when a replica that does not lead campaigns and votes.
type electionTimer struct {
	deadline time.Duration
	// leaseExpiry is the time until which the replica ignores challengers of its leader.
	leaseExpiry time.Duration
	// termCount counts the terms that began since the last contact with a leader.
	termCount int
	// termStartTime is when the latest of them began.
	termStartTime time.Duration
	// isExtended is true if deadline was postponed because this process did not run.
	isExtended bool
}

func (r *Replica) isPreferredLeader() bool {
	return r.self == keyspace.GetPreferredLeader(r.address.GetShard())
}

// drawCampaignDelay separates the campaigns of the replicas, the preferred leader first, so that
// they rarely split the vote. The result is at most 1.25 heartbeat intervals.
func (r *Replica) drawCampaignDelay() time.Duration {
	rank := (r.self + keyspace.ReplicaCount - keyspace.GetPreferredLeader(r.address.GetShard())) % keyspace.ReplicaCount
	slot := r.options.HeartbeatInterval / 2
	return time.Duration(rank)*slot + r.drawDuration(slot/2)
}

// scheduleFirstElection campaigns early. The pre-vote round protects an existing leader.
func (r *Replica) scheduleFirstElection() {
	r.election = electionTimer{deadline: r.now}
	if !r.isPreferredLeader() {
		r.election.deadline += 2*r.options.HeartbeatInterval + r.drawCampaignDelay()
	}
}

// resetElectionTimer gives a new term time to elect its leader. The timeout and the separation of
// the campaigns grow with each term that fails, until they exceed any network and disk latency.
func (r *Replica) resetElectionTimer() {
	r.election.termCount++
	r.election.termStartTime = r.now
	r.election.deadline = r.now + time.Duration(r.election.termCount)*(r.options.ElectionTimeout+r.drawCampaignDelay())
}

func (r *Replica) recordLeaderContact(timeoutExtension time.Duration) {
	timeout := r.options.ElectionTimeout + timeoutExtension
	// The lease ends first, so that the other follower's campaign is not ignored.
	r.election = electionTimer{
		deadline:    r.now + timeout + r.drawCampaignDelay(),
		leaseExpiry: r.now + timeout - r.options.HeartbeatInterval,
	}
}

// suspectLeader shortens the timeout if peer is the leader. The campaign succeeds only if the
// other follower has lost the leader too.
func (r *Replica) suspectLeader(peer int) {
	if peer == r.leader {
		r.election.leaseExpiry = r.now
		r.election.deadline = min(r.election.deadline, r.now+r.options.HeartbeatInterval/4+r.drawCampaignDelay())
	}
}

func (r *Replica) canCampaign() bool { return r.hasReachedFloors() && !r.isHandingOver }

// admitVoteRequest reports whether Raft may see a MsgVote or MsgPreVote.
func (r *Replica) admitVoteRequest(from int, request *raftpb.Message) bool {
	r.drainRaft()
	if r.leadership != nil {
		return true
	}
	candidateLast := position{term: request.GetLogTerm(), index: request.GetIndex()}
	if candidateLast.isBefore(r.getFloor()) {
		return false
	}
	if request.GetTerm() > r.state.term && (from == r.leader || r.now >= r.election.leaseExpiry) {
		r.stepLocal(raftpb.MsgForgetLeader)
		if candidateLast.isBefore(r.log.getLastPosition()) && r.role == raft.StateFollower && r.election.termCount == 0 {
			// The lazy follower cannot win, so this one need not wait for its own timeout.
			r.election.deadline = r.now
		}
	}
	return true
}

func (r *Replica) advanceElection() (next time.Duration) {
	timer := &r.election
	switch {
	case r.now < timer.deadline:
	case !r.writer.isSynced() && timer.termCount > 0:
		// The vote that waits for this sync may end the election.
		timer.deadline = r.now + r.options.ElectionTimeout
	case !r.writer.isSynced() || !r.canCampaign():
		return never
	case r.leader >= 0 && !timer.isExtended && r.now > timer.deadline+r.options.HeartbeatInterval:
		// This process was not running, so the leader may not have been either.
		timer.isExtended, timer.deadline = true, r.now+r.options.HeartbeatInterval
	default:
		r.counters.CampaignCount++
		// A pre-vote changes no state, so it is repeated soon.
		timer.deadline = r.now + r.options.HeartbeatInterval + r.drawDuration(r.options.HeartbeatInterval/2)
		r.stepLocal(raftpb.MsgHup)
	}
	return timer.deadline
}

// stepDown makes a leader a follower in the same term.
func (r *Replica) stepDown() {
	// The first check marks the followers inactive, and the second finds no active quorum.
	r.stepLocal(raftpb.MsgCheckQuorum)
	r.stepLocal(raftpb.MsgCheckQuorum)
	r.drainRaft()
}

// restartTerm makes a leader campaign for the next term, as the target of a transfer does.
func (r *Replica) restartTerm() {
	r.stepDown()
	r.stepLocal(raftpb.MsgTimeoutNow)
	r.drainRaft()
}
