package replica

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// minPacedWriteRate is the least write rate, in bytes a second, at which a leader asks for pacing.
	minPacedWriteRate = 32 << 10
	// writeRateTime is the time constant of a leader's write rate.
	writeRateTime = time.Second
	// catchUpSlice is the time whose bytes a paced follower handles in one iteration.
	catchUpSlice = 20 * time.Millisecond
	// The first entries that a process applies make its buffers, filters and cache resident. That
	// costs about as much CPU time as firstApplyBytes of entries.
	firstApplyBytes = 8 << 20
	maxStartOffset  = 10 * time.Second
	// When a whole group starts, a follower defers its replay for up to maxReplayDeferral, and reconsiders that at deferralCheckInterval.
	maxReplayDeferral, deferralCheckInterval = 5 * time.Second, 100 * time.Millisecond

	// A state transfer may receive in accelerationTime as much as it has so far, up to maxTransferRate in bytes a second.
	// So a small one keeps the usual pace, and a large one takes little longer. See journal/large-stores.md.
	accelerationTime, maxTransferRate = 8 * time.Second, 128 << 20
	// While CPU time is short, each byte takes back decelerationFactor bytes of that progress.
	decelerationFactor = 2
	// A byte of the entries that follow the transfer costs about as much CPU time as entryCostFactor bytes of its rows.
	entryCostFactor = 8
)

// SetCatchUpRate replaces Options.CatchUpBytesPerSecond. bytesPerSecond must be positive.
func (r *Replica) SetCatchUpRate(bytesPerSecond int) {
	r.options.CatchUpBytesPerSecond = bytesPerSecond
}

// writeRateMeter measures the bytes that a leader proposes in a second.
type writeRateMeter struct {
	rate       float64
	byteCount  int
	updateTime time.Duration
}

// updateRate requires that now is after updateTime.
func (m *writeRateMeter) updateRate(now time.Duration) {
	elapsed := now - m.updateTime
	average := (m.rate*writeRateTime.Seconds() + float64(m.byteCount)) / (writeRateTime + elapsed).Seconds()
	// A follower may handle twice the rate, so this lower bound keeps it from falling behind in a burst.
	m.rate = max(average, float64(m.byteCount)/elapsed.Seconds()/2)
	m.byteCount, m.updateTime = 0, now
}

// catchUpPacer limits the bytes of old entries and of state transfers that a follower handles while its
// leader serves clients. The limit is the leader's write rate plus at least as much again, or half of
// that while CPU time is short, so the follower catches up under any load. See journal/catch-up.md.
type catchUpPacer struct {
	*environment
	// writeRate is that of the leader's last header, in bytes a second. 0 disables pacing.
	writeRate int
	// isLeaderWarm is that of the leader's last header, and hasSeenColdLeader is true once one had false.
	isLeaderWarm, hasSeenColdLeader bool
	// isUrgent is true for a leader, and for the successor that one waits for.
	isUrgent bool
	// excessBytes is the part of the bytes so far that exceeded the limit at updateTime.
	excessBytes float64
	updateTime  time.Duration
	// pacingEnd is the time until which the last pause counts as a catch-up in progress.
	pacingEnd time.Duration
	// firstApplyTime is the earliest paced application of a backlog. It is 0 until there is one.
	firstApplyTime time.Duration
	// deferralEnd is the time until which yieldsToLeaders postpones firstApplyTime.
	deferralEnd time.Duration
	// transferBytes is the progress of a state transfer, which raises the limit until accelerationEnd.
	transferBytes   int
	accelerationEnd time.Duration
	// isTransferring is true if the last bytes were those of a state transfer.
	isTransferring bool
}

func (p *catchUpPacer) recordLeaderHeader(leader *header) {
	p.writeRate, p.isUrgent = leader.writeRate, leader.needsSuccessor
	p.isLeaderWarm, p.hasSeenColdLeader = leader.isWarm, p.hasSeenColdLeader || !leader.isWarm
}

// yieldsToLeaders reports whether the leaders need the CPU time for their own start, or for the requests that have
// queued meanwhile. Commits need only the log of a follower.
func (p *catchUpPacer) yieldsToLeaders() bool {
	return !p.isUrgent && (!p.isLeaderWarm || p.hasSeenColdLeader && p.history.GetHostLoad().IsExhausted()) && !mutation.IsActive("followers-replay-beside-leaders")
}

func (p *catchUpPacer) isCPUTimeShort() bool {
	return p.delay.getGroupPeak(p.now) > health.NormalSchedulingDelay
}

// getAcceleratedRate returns the extra rate that transferBytes permit.
func (p *catchUpPacer) getAcceleratedRate() int {
	if p.now >= p.accelerationEnd {
		p.transferBytes = 0
	}
	rate := p.transferBytes / int(accelerationTime/time.Second)
	if p.isTransferring {
		return rate
	}
	return rate / entryCostFactor
}

// getResumeTime returns the time from which more bytes may be handled.
func (p *catchUpPacer) getResumeTime() time.Duration {
	if p.writeRate == 0 {
		p.excessBytes = 0
		return p.now
	}
	extraRate := max(p.writeRate, p.options.CatchUpBytesPerSecond, p.getAcceleratedRate())
	if p.isCPUTimeShort() {
		extraRate /= 2
	}
	rate := float64(p.writeRate + extraRate)
	p.excessBytes, p.updateTime = max(p.excessBytes-rate*(p.now-p.updateTime).Seconds(), 0), p.now
	if pause := time.Duration(p.excessBytes / rate * float64(time.Second)); pause >= catchUpSlice {
		return p.now + pause
	}
	return p.now
}

// GetStartOffset returns a shard's time offset in a step that costs each node as much as byteCount bytes of
// entries. The offsets of any range of shards are spread evenly over the time of one such step.
func GetStartOffset(shard keyspace.ShardID, byteCount, bytesPerSecond int) time.Duration {
	_, fraction := math.Modf(float64(shard) * math.Phi)
	return min(time.Duration(float64(byteCount)/float64(bytesPerSecond)*float64(time.Second)), maxStartOffset) * time.Duration(1000*fraction) / 1000
}

// getApplyTime is getResumeTime for log entries. It keeps the replicas of a zone from beginning together.
func (p *catchUpPacer) getApplyTime() time.Duration {
	if p.firstApplyTime == 0 {
		p.deferralEnd = p.now + maxReplayDeferral
	}
	if p.now < p.deferralEnd {
		p.firstApplyTime = p.now + GetStartOffset(p.address.GetShard(), firstApplyBytes, p.options.CatchUpBytesPerSecond)
		if p.yieldsToLeaders() {
			return p.now + deferralCheckInterval
		}
		p.deferralEnd = 0
	}
	if p.writeRate == 0 {
		return p.getResumeTime()
	}
	return max(p.getResumeTime(), p.firstApplyTime)
}

// recordPause records that the caller has work left until resumeTime.
func (p *catchUpPacer) recordPause(resumeTime time.Duration) {
	p.pacingEnd, p.accelerationEnd = resumeTime+p.options.ElectionTimeout, resumeTime+accelerationTime
}

// recordBytes follows a call of getResumeTime. The limit bounds the pause after one huge entry.
func (p *catchUpPacer) recordBytes(byteCount int) {
	p.excessBytes += float64(min(byteCount, 2*p.options.MessageBytes))
	p.isTransferring = false
}

// recordTransferBytes is recordBytes for a chunk of a state transfer.
func (p *catchUpPacer) recordTransferBytes(byteCount int) {
	if p.recordBytes(byteCount); p.isCPUTimeShort() {
		byteCount *= -decelerationFactor
	}
	p.transferBytes = min(max(p.transferBytes+byteCount, 0), maxTransferRate*int(accelerationTime/time.Second))
	p.isTransferring, p.accelerationEnd = true, p.now+accelerationTime
}
