// Package flow has the controllers that keep a cluster at its capacity when demand exceeds it. They
// are deterministic, take constant time, and affect only when work starts or is refused.
//
// Work waits where waiting is cheapest. A Limit keeps the transactions in progress few enough to
// finish well within their timeouts. The rest queue before it. A Window moves that queue from the
// leader to its clients. A Backlog refuses the arrivals that a queue could not serve in time.
// See journal/overload.md.
package flow

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

const (
	// The latency target is a fraction of the clients' timeout within these bounds.
	minTarget, maxTarget = 40 * time.Millisecond, 500 * time.Millisecond
	targetsPerTimeout    = 6
	// baseLatencyFactor keeps the target above what a distant or slow shard needs without any queue.
	baseLatencyFactor = 2
	// A latency of queueingFactor times a provisional base latency shows that it depends on the work in progress.
	queueingFactor = 1.75
	// Batches gain little from more than efficientCount transactions, which only take more memory and
	// cache. Above it, the target falls in inverse proportion to the count. Below inefficientCount it
	// rises in the same way, up to maxTargetFactor, because the throughput then falls with the count.
	efficientCount, inefficientCount = 1024, 512
	maxTargetFactor                  = 1.75
	// smoothingWeight is the inverse weight of a sample in the moving average.
	smoothingWeight = 16

	// A limit stays between minLimit and maxLimit. It exceeds twice its use by at most spareLimit, so
	// that a surge meets a limit that the cluster has recently carried.
	minLimit, maxLimit = 32, 1 << 14
	spareLimit         = 256
	// baseCount is the highest concurrency at which latency counts as free of queueing. Below it, the
	// fixed cost of an iteration dominates, and a lower limit would lower the throughput but not the latency.
	baseCount = 64
	// peerShift scales minLimit, spareLimit, baseCount and inefficientCount to a quarter.
	peerShift = 2
	// A sample changes the limit by at most maxIncrease or maxDecrease, so one round of samples can
	// quadruple or halve it.
	maxIncrease, maxDecrease = 3, 0.5
)

// GetTarget returns the latency that a Limit should hold for clients with this timeout.
func GetTarget(timeout time.Duration) time.Duration {
	return min(max(timeout/targetsPerTimeout, minTarget), maxTarget)
}

// Limit bounds the work in progress so that its latency stays near a target. Latency is work in
// progress over throughput, so the limit follows the throughput. The zero value is ready for use.
type Limit struct {
	// networkLatency is the part of a latency that the network is known to take, and transitCount the work that it holds.
	networkLatency time.Duration
	transitCount   float64
	// sampleRate counts completions. A rate of starts would include the growth of the limit, and so amplify it.
	sampleRate PeakRate
	// count is the work in progress. The limit is spareLimit>>shift + offset.
	count  int
	offset float64
	shift  uint8
	// Work begins and ends in batches, so the use of the limit is the highest count of this round
	// and the one before. A round is as many samples as that use, or as the limit once that has fallen below it.
	peakCount, previousPeakCount, roundSampleCount int
	// latency is the moving average of the samples, and baseLatency its value without queueing.
	latency, baseLatency time.Duration
	// lowUseLatency is baseLatency at the last use of at most baseCount, and highUseSampleCount counts the samples since.
	lowUseLatency      time.Duration
	highUseSampleCount int
}

// NewPeerLimit returns a Limit for one participant's share of the work. It starts lower, so that a slow
// participant cannot take all of a leader's limit.
func NewPeerLimit() Limit { return Limit{shift: peerShift} }

// GetCount returns the work in progress.
func (l *Limit) GetCount() int { return l.count }

// GetLimit returns the count from which HasCapacity is false.
func (l *Limit) GetLimit() int { return int(float64(int(spareLimit)>>l.shift) + l.offset) }

// GetLatency returns the moving average of the samples.
func (l *Limit) GetLatency() time.Duration { return l.latency }

// HasCapacity reports whether more work may begin.
func (l *Limit) HasCapacity() bool { return l.count < l.GetLimit() }

// BeginWork counts one unit of work, even above the limit.
func (l *Limit) BeginWork() {
	l.count++
	l.peakCount = max(l.peakCount, l.count)
}

// EndWork undoes one BeginWork.
func (l *Limit) EndWork() { l.count-- }

// RecordNetworkLatency precedes each RecordLatency with the part of its latency that the network is known to take. The
// limit then stays high enough for the recent throughput, however far that part has jumped.
func (l *Limit) RecordNetworkLatency(now, latency time.Duration) {
	l.sampleRate.AddEvent(now)
	l.networkLatency, l.transitCount = latency, l.sampleRate.GetRate(now)*latency.Seconds()
}

// scaleTarget returns the target for usedCount transactions in progress.
func (l *Limit) scaleTarget(target time.Duration, usedCount int) time.Duration {
	switch smallCount := inefficientCount >> l.shift; {
	case usedCount > efficientCount:
		return max(target*efficientCount/time.Duration(usedCount), minTarget)
	case usedCount < smallCount:
		return time.Duration(float64(target) * min(float64(smallCount)/float64(usedCount), maxTargetFactor))
	default:
		return target
	}
}

// updateLatencies adds a sample to latency, and measures baseLatency.
//
// When the round-trip time jumps, nothing completes for a while, so the use is high before the first slow sample.
// A new leader has no low use at all. So the first samples at a high use are a provisional baseLatency. It lets the
// limit grow, and is discarded if the latency then grows too.
func (l *Limit) updateLatencies(latency time.Duration, usedCount int) {
	l.latency += (latency - l.latency) / smoothingWeight
	switch {
	case usedCount <= baseCount>>l.shift:
		l.baseLatency, l.lowUseLatency, l.highUseSampleCount = l.latency, l.latency, 0
	case l.highUseSampleCount < spareLimit>>l.shift && !mutation.IsActive("round-trip-jump-counts-as-queueing"):
		if l.highUseSampleCount == 0 {
			l.latency = latency
		}
		l.highUseSampleCount++
		l.baseLatency = l.latency
	case float64(l.latency) > queueingFactor*float64(l.baseLatency):
		l.baseLatency = l.lowUseLatency
	default:
		l.baseLatency, l.lowUseLatency = min(l.baseLatency, l.latency), min(l.lowUseLatency, l.latency)
	}
}

// RecordLatency adjusts the limit for work that has just been completed, and has yet to call EndWork.
func (l *Limit) RecordLatency(latency, target time.Duration) {
	usedCount := max(l.peakCount, l.previousPeakCount)
	if l.roundSampleCount++; l.roundSampleCount >= min(usedCount, l.GetLimit()) {
		l.peakCount, l.previousPeakCount, l.roundSampleCount = l.count, l.peakCount, 0
	}
	l.updateLatencies(latency, usedCount)
	target = l.scaleTarget(target, usedCount)
	// Far below the target, one round covers half of the distance to it.
	ratio := float64(max(latency, 1)) / max(float64(target), baseLatencyFactor*float64(max(l.baseLatency, l.networkLatency)))
	step := 1 - ratio
	if ratio < 0.5 {
		step /= 2 * ratio
	}
	offset := min(l.offset+min(max(step, -maxDecrease), maxIncrease), 2*float64(usedCount))
	lowestLimit := float64(int(minLimit) >> l.shift)
	if !mutation.IsActive("limit-ignores-work-in-transit") {
		lowestLimit = max(lowestLimit, baseLatencyFactor*l.transitCount)
	}
	l.offset = min(max(offset, lowestLimit-float64(int(spareLimit)>>l.shift)), maxLimit)
}
