package peer

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// clockSampleInterval is the period of a leader's pings to its followers, once IsShardTimeSettled.
	clockSampleInterval = time.Second
	// secondSampleTimeout is how long after the start of a term IsShardTimeSettled waits for the second follower.
	secondSampleTimeout = 250 * time.Millisecond
	// maxPingAge is how long the answer to a ping can still become a sample.
	maxPingAge = time.Minute
)

// shardClock estimates the *shard time*: the median of the three replicas' wall clocks, which one wrong clock cannot move.
// Samples advance with this replica's monotonic clock, so a jump of its own wall clock is outvoted at once.
type shardClock struct {
	samples                 [keyspace.ReplicaCount]clockSample
	startTime, lastPingTime time.Duration
	isSettled               bool
	// pingTimes has the times of this term's pings within maxPingAge, in ascending order.
	pingTimes []time.Duration
}

// clockSample is the wall clock that a follower read between pingTime and pongTime. Without a sample, pingTime is 0.
type clockSample struct {
	unixMilliseconds   uint64
	pingTime, pongTime time.Duration
}

// addClockSample ignores the answer to a ping of an earlier process, whose monotonic clock had another origin.
func (t *Table) addClockSample(replica int, unixMilliseconds uint64, pingTime time.Duration) {
	_, isOwnPing := slices.BinarySearch(t.shardClock.pingTimes, pingTime)
	isOwnPing = isOwnPing || mutation.IsActive("shard-time-trusts-any-pong") && pingTime <= t.Now
	if sample := &t.shardClock.samples[replica]; pingTime > sample.pingTime && isOwnPing {
		*sample = clockSample{unixMilliseconds: unixMilliseconds, pingTime: pingTime, pongTime: t.GetTime()}
	}
}

// GetShardTime returns the bounds of the shard time, whatever the clock of a follower without a sample is. Without
// any sample, isKnown is false and both are this replica's wall clock.
func (t *Table) GetShardTime() (earliest, latest time.Time, isKnown bool) {
	ownClock, now := t.GetWallClock().UnixMicro(), t.GetTime()
	clocks := append(make([]int64, 0, keyspace.ReplicaCount), ownClock)
	for _, sample := range t.shardClock.samples {
		if sample.pingTime > 0 {
			// A sample that is consistent with ownClock counts as equal, so a message's delay does not move correct clocks.
			sampled := time.UnixMilli(int64(sample.unixMilliseconds))
			lowest, highest := sampled.Add(now-sample.pongTime), sampled.Add(now-sample.pingTime+time.Millisecond)
			clocks = append(clocks, min(max(ownClock, lowest.UnixMicro()), highest.UnixMicro()))
		}
	}
	slices.Sort(clocks)
	return time.UnixMicro(clocks[(len(clocks)-1)/2]), time.UnixMicro(clocks[len(clocks)/2]), len(clocks) > 1
}

// IsShardTimeSettled reports whether GetShardTime is known, and no missing sample is likely to narrow it. It stays true for the term.
func (t *Table) IsShardTimeSettled() bool {
	c := &t.shardClock
	if !c.isSettled {
		earliest, latest, isKnown := t.GetShardTime()
		c.isSettled = isKnown && (earliest.Equal(latest) || t.Now >= c.startTime+secondSampleTimeout)
	}
	return c.isSettled
}

// SampleWallClocks pings the followers if that is due. It needs no timer, because Raft's heartbeats wake an idle leader.
func (t *Table) SampleWallClocks() {
	c, interval := &t.shardClock, probeInterval
	if t.IsShardTimeSettled() {
		interval = clockSampleInterval
	}
	if c.lastPingTime == 0 || t.Now >= c.lastPingTime+interval {
		t.PingFollowers()
	}
}

// PingFollowers asks the other replicas of this shard for their wall clocks.
func (t *Table) PingFollowers() {
	c := &t.shardClock
	expiredCount, _ := slices.BinarySearch(c.pingTimes, t.Now-maxPingAge)
	c.lastPingTime, c.pingTimes = t.Now, append(c.pingTimes[expiredCount:], t.Now)
	for offset := 1; offset < keyspace.ReplicaCount; offset++ {
		t.SendPing(wire.GetNodeAddress(t.Shard, (t.Self.GetReplica()+offset)%keyspace.ReplicaCount))
	}
}

// anchorWallClock records this process's first reading of the wall clock. A follower takes it for its leader's first ping.
func (t *Table) anchorWallClock() {
	if t.wallClockOrigin.IsZero() {
		t.wallClockOrigin = time.UnixMicro(t.GetWallClock().UnixMicro()).Add(-t.GetTime())
	}
}

// GetSteadyClock returns, in Unix milliseconds, what this replica's wall clock would be without any jump since the start of the process.
func (t *Table) GetSteadyClock() uint64 {
	t.anchorWallClock()
	return uint64(max(t.wallClockOrigin.Add(t.Now).UnixMilli(), 0))
}
