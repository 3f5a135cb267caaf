// Package health judges a component by the latency that others observe, against that of its alternatives.
// It is deterministic, and its results affect only where work runs, so a wrong one costs time.
//
// A Meter turns the round trips to one replica or relay into a Latency. Latency.IsSlowerThan compares two
// alternatives. Evidence delays a change until its reason has
// lasted, and Backoff delays the reversal of a change. See journal/health-model.md.
package health

import (
	"slices"
	"time"
)

const (
	// The floor is the least sample of floorPeriodCount periods, the latest of which is incomplete.
	floorPeriod      = 200 * time.Millisecond
	floorPeriodCount = 5
	// maxJitter limits the weight of one pause. It also makes all severely starved processes equal.
	maxJitter = 40 * time.Millisecond
	// jitterTime and pastJitterTime are the time constants of Latency.Jitter and Latency.PastJitter.
	jitterTime, pastJitterTime = 350 * time.Millisecond, 8 * time.Second
	// minObservationTime is how long samples must have been sent before they give a Latency.
	minObservationTime = 300 * time.Millisecond
	// Lifetime is how long a Latency stays valid without a further sample.
	Lifetime = 1500 * time.Millisecond
)

// Latency describes the recent round trips from an observer to a component. The zero value is unknown.
type Latency struct {
	IsKnown bool
	// Floor is the least of the last second: the delay of the link, and of a queue that never empties.
	// Busy processes hardly affect it.
	Floor time.Duration
	// RecentFloor is the lesser of the last two samples. It shows a new delay sooner, but also any long pause.
	RecentFloor time.Duration
	// Jitter is the average excess over Floor, which pauses, a shortage of CPU time and lost packets cause.
	// PastJitter is the same over a longer time.
	Jitter, PastJitter time.Duration
}

// GetMean returns the expected duration of a round trip.
func (l Latency) GetMean() time.Duration { return l.Floor + l.Jitter }

// getWorstJitter keeps a short calm period from making an unsteady alternative look better.
func (l Latency) getWorstJitter() time.Duration { return max(l.Jitter, l.PastJitter) }

// hasHigherFloor and hasHigherJitter each require a ratio, so that equally slow components are equal, and
// margin, so that fast ones are. Jitter needs the higher ratio because it varies more.
func (l Latency) hasHigherFloor(alternative Latency, margin time.Duration) bool {
	return l.Floor >= alternative.Floor*3/2+margin && l.GetMean() >= alternative.Floor+alternative.getWorstJitter()+margin
}

func (l Latency) hasHigherJitter(alternative Latency, margin time.Duration) bool {
	return l.Jitter >= 3*alternative.getWorstJitter()+margin && l.GetMean() >= alternative.GetMean()+margin
}

// IsSlowerThan reports whether both latencies are known, and alternative is clearly better, by at least margin.
// It is never true in both directions.
func (l Latency) IsSlowerThan(alternative Latency, margin time.Duration) bool {
	return l.IsKnown && alternative.IsKnown && (l.hasHigherFloor(alternative, margin) || l.hasHigherJitter(alternative, margin))
}

// IsSeverelySlowerThan is IsSlowerThan for the latest samples, and for a delay of severeDelay beyond margin.
func (l Latency) IsSeverelySlowerThan(alternative Latency, margin time.Duration) bool {
	return l.IsKnown && alternative.IsKnown && l.RecentFloor >= 2*max(alternative.RecentFloor, alternative.GetMean())+severeDelay+margin
}

// Meter measures the Latency of one component. It needs a sample about every 100 ms, and accepts any higher
// rate. The send times should not depend on the answers, or a pause would count as one sample. The zero value has no sample.
type Meter struct {
	// floors has the least sample of each period, the latest first. That one began at periodStart.
	floors      [floorPeriodCount]time.Duration
	periodStart time.Duration
	// firstSendTime is that of the first sample since the Latency was last unknown.
	firstSendTime, lastSendTime, expiry time.Duration
	jitter, pastJitter                  time.Duration
	lastSample, previousSample          time.Duration
}

// RecordSample records that the answer to a message of sendTime has arrived at now.
func (m *Meter) RecordSample(sendTime, now time.Duration) {
	sample := now - sendTime
	switch {
	case sample < 0:
		return
	case sendTime >= m.expiry:
		m.firstSendTime, m.lastSendTime, m.periodStart, m.jitter = sendTime, sendTime, sendTime, m.pastJitter
		for index := range m.floors {
			m.floors[index] = sample
		}
	case sendTime >= m.periodStart+floorPeriod:
		copy(m.floors[1:], m.floors[:])
		m.floors[0], m.periodStart = sample, sendTime
	default:
		m.floors[0] = min(m.floors[0], sample)
	}
	excess, weight := min(sample-slices.Min(m.floors[:]), maxJitter), min(max(sendTime-m.lastSendTime, 0), floorPeriod)
	m.jitter += scaleDuration(excess-m.jitter, float64(weight)/float64(jitterTime+weight))
	m.pastJitter += scaleDuration(excess-m.pastJitter, float64(weight)/float64(pastJitterTime+weight))
	m.lastSample, m.previousSample = sample, m.lastSample
	m.lastSendTime, m.expiry = max(m.lastSendTime, sendTime), now+Lifetime
}

// GetLatency returns the Latency at now.
func (m *Meter) GetLatency(now time.Duration) Latency {
	if now >= m.expiry || m.lastSendTime-m.firstSendTime < minObservationTime {
		return Latency{}
	}
	return Latency{IsKnown: true, Floor: slices.Min(m.floors[:]), RecentFloor: min(m.lastSample, m.previousSample), Jitter: m.jitter, PastJitter: m.pastJitter}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
