package flow

import "time"

// peakRateLifetime is the time constant with which a PeakRate decays. It outlasts the replacement of a slow leader.
const peakRateLifetime = 3 * time.Second

// PeakRate is the highest recent rate of some event. The zero value has counted none.
type PeakRate struct {
	intervalStart time.Duration
	count         int
	// rate is in events per second, as of intervalStart.
	rate float64
}

// AddEvent counts one event.
func (p *PeakRate) AddEvent(now time.Duration) {
	if elapsed := now - p.intervalStart; elapsed >= rateInterval {
		p.intervalStart, p.count, p.rate = now, 0, max(p.GetRate(now), float64(p.count)/elapsed.Seconds())
	}
	p.count++
}

// GetRate returns events per second.
func (p *PeakRate) GetRate(now time.Duration) float64 {
	return p.rate * max(1-float64(now-p.intervalStart)/float64(peakRateLifetime), 0)
}
