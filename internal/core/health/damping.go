package health

import "time"

const (
	// maxEvidenceStep keeps a pause or a clock jump of the judging process from counting as a lasting condition.
	maxEvidenceStep = 300 * time.Millisecond
	// A Backoff lasts for minBackoff. That doubles up to maxBackoff each time that it begins within
	// maxBackoff of the end of the last one.
	minBackoff, maxBackoff = 20 * time.Second, 320 * time.Second
)

// Evidence is the time for which a condition has been true, less the time for which it has since been false.
// So one noisy observation neither causes a change nor restarts the wait for it. The zero value has none.
type Evidence struct{ duration, updateTime time.Duration }

// RecordCondition records the condition at now, and reports whether it is true and has reached requiredDuration.
func (e *Evidence) RecordCondition(now time.Duration, isTrue bool, requiredDuration time.Duration) bool {
	step := min(now-e.updateTime, maxEvidenceStep)
	if e.updateTime == 0 {
		step = 0
	}
	if e.updateTime = now; !isTrue {
		step = -step
	}
	e.duration = min(max(e.duration+step, 0), requiredDuration)
	return isTrue && e.duration == requiredDuration
}

// Backoff is the period for which a component that has lost its work does not get it back. Without that work it
// may look healthy, so only a trial shows whether it is, and each failed trial doubles the period. The zero value is inactive.
type Backoff struct{ endTime, duration time.Duration }

// BeginPeriod starts the next period at now.
func (b *Backoff) BeginPeriod(now time.Duration) {
	if now >= b.endTime+maxBackoff {
		b.duration = 0
	}
	b.duration = min(max(2*b.duration, minBackoff), maxBackoff)
	b.endTime = now + b.duration
}

// IsActive reports whether now is within a period.
func (b *Backoff) IsActive(now time.Duration) bool { return now < b.endTime }
