package barrier

import "time"

const (
	// An arm request has been queued if it takes minQueueingDelay longer than the fastest recent one.
	minQueueingDelay = 10 * time.Millisecond
	// queuedFractionWeight and minArmWeight are the inverse weights of a sample.
	queuedFractionWeight, minArmWeight = 32, 256
	// congestionDuration is the time for which congestion outlasts its last evidence, and for which it explains consecutive failures.
	congestionDuration = 2 * time.Second
)

// congestionDetector tells barriers that fail because most shards are busy from those that one shard makes fail. Locks help
// only against the second cause. With the first, they stop additions until their backlog keeps the shards busy by itself.
// See journal/read-pauses.md.
type congestionDetector struct {
	minArmDuration time.Duration
	// queuedFraction is the moving average of the share of arm requests that have been queued.
	queuedFraction float64
	congestionEnd  time.Duration
}

func (d *congestionDetector) recordArm(now, duration time.Duration) {
	if d.minArmDuration == 0 {
		d.minArmDuration = duration
	}
	d.minArmDuration = min(duration, d.minArmDuration+(duration-d.minArmDuration)/minArmWeight)
	if d.queuedFraction -= d.queuedFraction / queuedFractionWeight; duration-d.minArmDuration >= minQueueingDelay {
		d.queuedFraction += 1.0 / queuedFractionWeight
	}
	if d.queuedFraction > 0.5 {
		d.congestionEnd = now + congestionDuration
	}
}

func (d *congestionDetector) isCongested(now time.Duration) bool { return now < d.congestionEnd }
