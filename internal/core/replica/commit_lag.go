package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// maxCommitLagHeartbeats is the time, in heartbeat intervals, that a ready follower may take to reach its leader's commit index.
const maxCommitLagHeartbeats = 10

// commitLag tells whether a follower keeps up with its leader. Raft limits a follower's own commit index to
// the entries that it has received, so that index does not show what is missing.
type commitLag struct {
	// leaderIndex is the leader's commit index in its last message.
	leaderIndex uint64
	// targetIndex was the leader's commit index at targetTime. It advances once the follower has reached it.
	targetIndex uint64
	targetTime  time.Duration
	// wasTimely is true if the follower reached the previous target within the limit.
	wasTimely bool
}

// recordLeaderCommit receives each MsgApp and MsgHeartbeat. The latter has the leader's commit index in its index field.
func (r *Replica) recordLeaderCommit(message *raftpb.Message) {
	lag, leaderCommit := &r.commitLag, message.GetCommit()
	if message.GetType() == raftpb.MsgHeartbeat {
		leaderCommit = message.GetIndex()
	}
	if r.state.commit >= lag.targetIndex {
		*lag = commitLag{targetIndex: leaderCommit, targetTime: r.now, wasTimely: lag.targetIndex > 0 && !r.isCommitTargetOverdue()}
	}
	// A new leader can have a lower commit index.
	lag.leaderIndex, lag.targetIndex = leaderCommit, min(lag.targetIndex, leaderCommit)
}

func (r *Replica) isCommitTargetOverdue() bool {
	return r.now-r.commitLag.targetTime > maxCommitLagHeartbeats*r.options.HeartbeatInterval+r.getDelayAllowance()
}

func (r *Replica) isBehindLeader() bool {
	return r.state.commit < r.commitLag.leaderIndex && (!r.commitLag.wasTimely || r.isCommitTargetOverdue())
}
