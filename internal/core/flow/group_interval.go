package flow

import "time"

// MinGroupInterval is the shortest interval of a read group or a return group. Each other is a power of two times as long, so that the
// intervals of different shards share their boundaries.
const MinGroupInterval = 25 * time.Millisecond

// RoundGroupInterval returns the shortest interval of at least duration, or else the longest within limit, or else MinGroupInterval.
func RoundGroupInterval(duration, limit time.Duration) time.Duration {
	interval := MinGroupInterval
	for interval < duration && 2*interval <= limit {
		interval *= 2
	}
	return interval
}
