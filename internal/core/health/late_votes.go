package health

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// A vote is late after twice the usual delay plus lateVoteMargin.
	lateVoteMargin = 40 * time.Millisecond
	// lateVoteTime is the time constant of the counts, and the longest time after a late vote for which a leader is suspected.
	// A shard with a late vote counts as affected for affectedTime.
	lateVoteTime, affectedTime = time.Second, 3 * time.Second
	// A share needs minVoteCount votes. Its cause is the coordinator if one shard in affectedShardDivisor is affected.
	minVoteCount, affectedShardDivisor = 200, 4
	// The first warmUpIntervalCount intervals with votes only measure the usual delay. They include the backlog of a new leader.
	warmUpIntervalCount = 5
)

// LeaderReport describes a leader to the other leaders. The zero value describes a healthy one.
type LeaderReport struct {
	// Jitter is Group.GetLeaderJitter, and LateVotePermille is VoteMeter.UpdateShare.
	Jitter           time.Duration
	LateVotePermille int
}

// VoteMeter measures the share of a coordinator's votes that are late. On a link that loses packets each connection
// stalls too rarely for the probes of one shard, but the votes use the connections to all hosts.
type VoteMeter struct {
	// lateTimes has the time of each shard's last late vote.
	lateTimes []time.Duration
	// usualDelay follows the average of intervalSum over intervalCount, which UpdateShare resets.
	usualDelay, intervalSum, updateTime time.Duration
	intervalCount, updateCount          int
	voteCount, lateCount                float64
}

// NewVoteMeter returns a meter without votes.
func NewVoteMeter(shardCount int) VoteMeter {
	return VoteMeter{lateTimes: make([]time.Duration, shardCount)}
}

// SetShardCount keeps the late votes of the shards below shardCount.
func (m *VoteMeter) SetShardCount(shardCount int) {
	lateTimes := make([]time.Duration, shardCount)
	copy(lateTimes, m.lateTimes)
	m.lateTimes = lateTimes
}

// RecordVote records the time from a prepare to the vote of shard.
func (m *VoteMeter) RecordVote(now time.Duration, shard int, delay time.Duration) {
	if limit := 2*m.usualDelay + lateVoteMargin; delay > limit && !m.isWarmingUp() {
		m.lateTimes[shard], m.lateCount, delay = now, m.lateCount+1, limit
	}
	m.intervalSum, m.intervalCount = m.intervalSum+delay, m.intervalCount+1
}

func (m *VoteMeter) isWarmingUp() bool {
	return m.updateCount < warmUpIntervalCount && !mutation.IsActive("first-votes-are-late")
}

// UpdateShare returns the recent share in permille, and whether late votes still arrive and come from many shards.
// The caller repeats it about every 100 ms.
func (m *VoteMeter) UpdateShare(now time.Duration) (permille int, areManyShardsAffected bool) {
	if m.intervalCount > 0 {
		weight := time.Duration(8)
		if m.isWarmingUp() {
			weight = 1
		}
		m.usualDelay += (m.intervalSum/time.Duration(m.intervalCount) - m.usualDelay) / weight
		m.updateCount++
	}
	decay := float64(lateVoteTime) / float64(lateVoteTime+now-m.updateTime)
	m.voteCount, m.lateCount = (m.voteCount+float64(m.intervalCount))*decay, m.lateCount*decay
	m.intervalSum, m.intervalCount, m.updateTime = 0, 0, now
	if m.voteCount < minVoteCount {
		return 0, false
	}
	affectedCount := 0
	for _, lateTime := range m.lateTimes {
		if lateTime > 0 && now-lateTime < affectedTime {
			affectedCount++
		}
	}
	return min(int(1000*m.lateCount/m.voteCount), 1000), affectedCount*affectedShardDivisor >= len(m.lateTimes) && now-slices.Max(m.lateTimes) < lateVoteTime
}
