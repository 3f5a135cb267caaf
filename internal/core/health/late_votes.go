package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// A vote is late after twice the usual delay plus lateVoteMargin.
	lateVoteMargin = 40 * time.Millisecond
	// lateVoteTime is the longest time after a late vote for which a leader is suspected, and countTime the time constant
	// of the counts. A shard with a late vote counts as affected for affectedTime.
	lateVoteTime, countTime, affectedTime = time.Second, 2 * time.Second, 3 * time.Second
	// The share of a zone needs minVoteCount votes. Its cause is the coordinator if one shard in affectedShardDivisor is affected.
	minVoteCount, affectedShardDivisor = 100, 4
	// The first warmUpIntervalCount intervals with votes only measure the usual delay. They include the backlog of a new leader.
	warmUpIntervalCount = 5
)

// LeaderReport describes a leader to the other leaders. The zero value describes a healthy one.
type LeaderReport struct {
	// Jitter is Group.GetLeaderJitter.
	Jitter time.Duration
	// LateVotePermille is the share of all votes, and LeastLateVotePermille that of the best other zone. If a whole zone is
	// late, every leader has many late votes, but only that zone's leaders have them from both other zones.
	LateVotePermille, LeastLateVotePermille int
}

// GetMedians returns the median of each field of reports, which must not be empty. It reorders them.
func GetMedians(reports []LeaderReport) LeaderReport {
	return LeaderReport{
		Jitter:                getMedian(reports, func(r LeaderReport) time.Duration { return r.Jitter }),
		LateVotePermille:      getMedian(reports, func(r LeaderReport) int { return r.LateVotePermille }),
		LeastLateVotePermille: getMedian(reports, func(r LeaderReport) int { return r.LeastLateVotePermille }),
	}
}

func getMedian[T cmp.Ordered](reports []LeaderReport, getField func(LeaderReport) T) T {
	slices.SortFunc(reports, func(a, b LeaderReport) int { return cmp.Compare(getField(a), getField(b)) })
	return getField(reports[len(reports)/2])
}

// VoteMeter measures the share of a coordinator's votes that are late. On a link that loses packets each connection
// stalls too rarely for the probes of one shard, but the votes use the connections to all hosts.
type VoteMeter struct {
	// lateTimes has the time of each shard's last late vote.
	lateTimes []time.Duration
	// usualDelay follows the average of intervalSum over intervalCount, which UpdateShares resets.
	usualDelay, intervalSum, updateTime time.Duration
	intervalCount, updateCount          int
	// voteCounts and lateCounts are by the zone of the voter.
	voteCounts, lateCounts [keyspace.ReplicaCount]float64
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

// RecordVote records the time from a prepare to the vote of shard, whose leader is in zone.
func (m *VoteMeter) RecordVote(now time.Duration, shard, zone int, delay time.Duration) {
	if limit := 2*m.usualDelay + lateVoteMargin; delay > limit && !m.isWarmingUp() {
		m.lateTimes[shard], delay = now, limit
		m.lateCounts[zone]++
	}
	m.voteCounts[zone]++
	m.intervalSum, m.intervalCount = m.intervalSum+delay, m.intervalCount+1
}

func (m *VoteMeter) isWarmingUp() bool {
	return m.updateCount < warmUpIntervalCount && !mutation.IsActive("first-votes-are-late")
}

// UpdateShares sets the shares of report, and returns whether late votes still arrive and come from many shards.
// The caller repeats it about every 100 ms.
func (m *VoteMeter) UpdateShares(now time.Duration, ownZone int, report *LeaderReport) (areManyShardsAffected bool) {
	if m.intervalCount > 0 {
		weight := time.Duration(8)
		if m.isWarmingUp() {
			weight = 1
		}
		m.usualDelay += (m.intervalSum/time.Duration(m.intervalCount) - m.usualDelay) / weight
		m.updateCount++
	}
	decay := float64(countTime) / float64(countTime+now-m.updateTime)
	var voteCount, lateCount float64
	for zone := range m.voteCounts {
		m.voteCounts[zone], m.lateCounts[zone] = m.voteCounts[zone]*decay, m.lateCounts[zone]*decay
		voteCount, lateCount = voteCount+m.voteCounts[zone], lateCount+m.lateCounts[zone]
	}
	report.LateVotePermille, report.LeastLateVotePermille = int(1000*lateCount/max(voteCount, keyspace.ReplicaCount*minVoteCount)), m.getLeastShare(ownZone)
	m.intervalSum, m.intervalCount, m.updateTime = 0, 0, now
	affectedCount := 0
	for _, lateTime := range m.lateTimes {
		if lateTime > 0 && now-lateTime < affectedTime {
			affectedCount++
		}
	}
	return affectedCount*affectedShardDivisor >= len(m.lateTimes) && now-slices.Max(m.lateTimes) < lateVoteTime
}

// getLeastShare counts ownZone, in which some votes pass no network, only if another zone has no leaders.
func (m *VoteMeter) getLeastShare(ownZone int) (permille int) {
	var shares []int
	for offset := 1; offset <= keyspace.ReplicaCount && len(shares) < 2; offset++ {
		if zone := (ownZone + offset) % keyspace.ReplicaCount; m.voteCounts[zone] >= minVoteCount {
			shares = append(shares, int(1000*m.lateCounts[zone]/m.voteCounts[zone]))
		}
	}
	switch {
	case len(shares) == 0:
		return 0
	case mutation.IsActive("late-zone-raises-every-share"):
		return slices.Max(shares)
	default:
		return slices.Min(shares)
	}
}
