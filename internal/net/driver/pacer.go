package driver

import "time"

const (
	// pacingInterval is the time from one flush to the next under load.
	pacingInterval = time.Millisecond
	// rateWindow is the period over which the event rate is measured.
	rateWindow = 8 * time.Millisecond
	// pacingEventRate is the number of calls and responses per second from which the loop paces.
	pacingEventRate = 16000
)

// pacer decides when the loop trades latency for larger batches (journal/client-batching.md).
type pacer struct {
	// eventCount is the number of calls and responses since windowStart.
	eventCount  int
	windowStart time.Duration
	isPacing    bool
}

// getPause returns how long to sleep after an iteration that began at iterationStart.
func (p *pacer) getPause(iterationStart, now time.Duration) time.Duration {
	if elapsed := now - p.windowStart; elapsed >= rateWindow {
		p.isPacing = float64(p.eventCount) >= pacingEventRate*elapsed.Seconds()
		p.eventCount, p.windowStart = 0, now
	}
	if !p.isPacing {
		return 0
	}
	return iterationStart + pacingInterval - now
}
