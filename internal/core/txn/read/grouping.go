package read

import "time"

// A read that locks a row with pending deltas stops new deltas until those are decided. The stopped
// transactions hold other hot rows meanwhile, so every such read pauses all hot rows together, and
// a few dozen a second leave no time for deltas. The leader therefore asks frequent readers to come
// back at the next multiple of an interval on their wall clocks, where they share one pause on all
// shards. See journal/read-groups.md.
const (
	// The interval is minGroupInterval times a power of two, so that the intervals of different
	// shards share their boundaries.
	minGroupInterval = 25 * time.Millisecond
	maxGroupInterval = 400 * time.Millisecond
	// pausesPerInterval makes the pause a minor part of the interval.
	pausesPerInterval = 3
	// Any read of a busy row pauses it for about minPauseVoteCount vote delays, whatever the average of its shard.
	minPauseVoteCount = 2
	// loneReadGap is the time since the previous activity after which such a read is not deferred.
	loneReadGap = 250 * time.Millisecond
	// loneReadInterval is the shortest interval that a response can encode.
	loneReadInterval = time.Millisecond
	// pauseWeight is the inverse weight of a new sample in the moving average.
	pauseWeight = 8
)

// readGrouper chooses the interval of a leader.
type readGrouper struct {
	// pause is the moving average of the time for which such a read stops deltas.
	pause            time.Duration
	lastActivityTime time.Duration
}

// recordActivity notes a read that stops deltas, or a blocked vote, which shows the pauses of other
// shards. Reads that are rare on each shard can still be frequent in the cluster.
func (g *readGrouper) recordActivity(now time.Duration) { g.lastActivityTime = now }

func (g *readGrouper) recordPause(sample time.Duration) {
	g.pause += (min(sample, maxGroupInterval) - g.pause) / pauseWeight
}

// getInterval records a read that would stop deltas, and returns 0 if it should run at once.
func (g *readGrouper) getInterval(now, timeout, voteDelay time.Duration) time.Duration {
	gap := now - g.lastActivityTime
	g.recordActivity(now)
	limit := min(maxGroupInterval, timeout/4)
	if gap >= loneReadGap || limit < minGroupInterval {
		return 0
	}
	interval := minGroupInterval
	for interval < pausesPerInterval*max(g.pause, minPauseVoteCount*voteDelay) && 2*interval <= limit {
		interval *= 2
	}
	return interval
}
