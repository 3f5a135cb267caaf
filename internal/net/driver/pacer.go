package driver

import "time"

const (
	// pacingInterval is the time from one flush to the next under load. It doubles from heavyEventRate,
	// where the leaders read no more often than that.
	pacingInterval = time.Millisecond
	heavyEventRate = 80_000
	// A flush writes to every leader, so beyond referenceShardCount the doubled interval grows with the
	// shard count, up to maxPacingInterval.
	referenceShardCount, maxPacingInterval = 48, 8 * time.Millisecond
	// rateWindow is the period over which the event rate is measured.
	rateWindow = 8 * time.Millisecond
	// pacingEventRate is the number of calls and responses per second from which the loop paces.
	pacingEventRate = 16000
)

// pacer decides when the loop trades latency for larger batches (journal/client-batching.md).
type pacer struct {
	shardCount int
	// eventCount is the number of calls and responses since windowStart.
	eventCount  int
	windowStart time.Duration
	// interval is 0 while the loop does not pace.
	interval time.Duration
}

// getPause returns how long to sleep after an iteration that began at iterationStart.
func (p *pacer) getPause(iterationStart, now time.Duration) time.Duration {
	if elapsed := now - p.windowStart; elapsed >= rateWindow {
		switch rate := float64(p.eventCount) / elapsed.Seconds(); {
		case rate >= heavyEventRate:
			p.interval = min(2*pacingInterval*time.Duration(max(p.shardCount, referenceShardCount))/referenceShardCount, maxPacingInterval)
		case rate >= pacingEventRate:
			p.interval = pacingInterval
		default:
			p.interval = 0
		}
		p.eventCount, p.windowStart = 0, now
	}
	if p.interval == 0 {
		return 0
	}
	return iterationStart + p.interval - now
}
