package flow

import "time"

const (
	// toleratedWakeDelay is that of a busy host which still has spare CPU time.
	toleratedWakeDelay = time.Millisecond
	// maxWakeDelaySample bounds the effect of one stall.
	maxWakeDelaySample = 30 * time.Millisecond
)

// WakeDelay is the moving average of the time from the end of a pause until the process runs again. It
// measures the host's run queue. The zero value is ready for use.
type WakeDelay struct{ average time.Duration }

// RecordSample adds the delay of one pause. It is negative for a pause that ended early.
func (d *WakeDelay) RecordSample(delay time.Duration) {
	d.average += (min(max(delay, 0), maxWakeDelaySample) - d.average) / smoothingWeight
}

// GetExcess returns 0 unless the host is short of CPU time.
func (d *WakeDelay) GetExcess() time.Duration { return max(d.average-toleratedWakeDelay, 0) }
