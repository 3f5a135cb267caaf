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
	// LeastVoteDelay is the mean delay of the votes from the best other zone, or 0. It includes the leader's relay.
	LeastVoteDelay time.Duration
}

// GetMedians returns the median of each field of reports, which must not be empty. It reorders them.
func GetMedians(reports []LeaderReport) LeaderReport {
	return LeaderReport{
		Jitter:                getMedian(reports, func(r LeaderReport) time.Duration { return r.Jitter }),
		LateVotePermille:      getMedian(reports, func(r LeaderReport) int { return r.LateVotePermille }),
		LeastLateVotePermille: getMedian(reports, func(r LeaderReport) int { return r.LeastLateVotePermille }),
		LeastVoteDelay:        getMedian(reports, func(r LeaderReport) time.Duration { return r.LeastVoteDelay }),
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
	// usualDelay follows the mean delay of each interval between two calls of UpdateReport. updateCount counts those with votes.
	usualDelay, updateTime time.Duration
	updateCount            int
	// zones is by the zone of the voter.
	zones [keyspace.ReplicaCount]zoneVotes
}

type zoneVotes struct {
	voteCount, lateCount float64
	// delay follows intervalSum over intervalCount more closely than VoteMeter.usualDelay.
	delay, intervalSum time.Duration
	intervalCount      int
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
	votes := &m.zones[zone]
	if limit := 2*m.usualDelay + lateVoteMargin; delay > limit && !m.isWarmingUp() {
		m.lateTimes[shard], votes.lateCount, delay = now, votes.lateCount+1, limit
	}
	votes.voteCount, votes.intervalSum, votes.intervalCount = votes.voteCount+1, votes.intervalSum+delay, votes.intervalCount+1
}

func (m *VoteMeter) isWarmingUp() bool {
	return m.updateCount < warmUpIntervalCount && !mutation.IsActive("first-votes-are-late")
}

// UpdateReport sets all fields of report but Jitter, and returns whether late votes still arrive and come from many shards.
// The caller repeats it about every 100 ms.
func (m *VoteMeter) UpdateReport(now time.Duration, ownZone int, report *LeaderReport) (areManyShardsAffected bool) {
	total := m.finishInterval(now)
	report.LateVotePermille = int(1000 * total.lateCount / max(total.voteCount, keyspace.ReplicaCount*minVoteCount))
	report.LeastLateVotePermille, report.LeastVoteDelay = m.describeBestZones(ownZone)
	affectedCount := 0
	for _, lateTime := range m.lateTimes {
		if lateTime > 0 && now-lateTime < affectedTime {
			affectedCount++
		}
	}
	return affectedCount*affectedShardDivisor >= len(m.lateTimes) && now-slices.Max(m.lateTimes) < lateVoteTime
}

// finishInterval updates the averages, and returns the sums over all zones.
func (m *VoteMeter) finishInterval(now time.Duration) (total zoneVotes) {
	decay := float64(countTime) / float64(countTime+now-m.updateTime)
	for zone := range m.zones {
		votes := &m.zones[zone]
		if votes.intervalCount > 0 {
			votes.delay += (votes.intervalSum/time.Duration(votes.intervalCount) - votes.delay) / 2
		}
		total.intervalSum, total.intervalCount = total.intervalSum+votes.intervalSum, total.intervalCount+votes.intervalCount
		*votes = zoneVotes{voteCount: votes.voteCount * decay, lateCount: votes.lateCount * decay, delay: votes.delay}
		total.voteCount, total.lateCount = total.voteCount+votes.voteCount, total.lateCount+votes.lateCount
	}
	if m.updateTime = now; total.intervalCount > 0 {
		weight := time.Duration(8)
		if m.isWarmingUp() {
			weight = 1
		}
		m.usualDelay += (total.intervalSum/time.Duration(total.intervalCount) - m.usualDelay) / weight
		m.updateCount++
	}
	return total
}

// describeBestZones counts ownZone, in which some votes pass no network, only if another zone has no leaders.
func (m *VoteMeter) describeBestZones(ownZone int) (latePermille int, delay time.Duration) {
	var shares []int
	var delays []time.Duration
	for offset := 1; offset <= keyspace.ReplicaCount && len(shares) < 2; offset++ {
		if votes := &m.zones[(ownZone+offset)%keyspace.ReplicaCount]; votes.voteCount >= minVoteCount {
			shares, delays = append(shares, int(1000*votes.lateCount/votes.voteCount)), append(delays, votes.delay)
		}
	}
	switch {
	case len(shares) == 0:
		return 0, 0
	case mutation.IsActive("late-zone-raises-every-share"):
		return slices.Max(shares), slices.Max(delays)
	default:
		return slices.Min(shares), slices.Min(delays)
	}
}
