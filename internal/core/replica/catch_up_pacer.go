package replica

import "time"

const (
	// minPacedWriteRate is the least write rate, in bytes a second, at which a leader asks for pacing.
	minPacedWriteRate = 32 << 10
	// writeRateTime is the time constant of a leader's write rate.
	writeRateTime = time.Second
	// catchUpSlice is the time whose bytes a paced follower handles in one iteration.
	catchUpSlice = 20 * time.Millisecond
)

// writeRateMeter measures the bytes that a leader proposes in a second.
type writeRateMeter struct {
	rate       float64
	byteCount  int
	updateTime time.Duration
}

// updateRate requires that now is after updateTime.
func (m *writeRateMeter) updateRate(now time.Duration) {
	elapsed := now - m.updateTime
	average := (m.rate*writeRateTime.Seconds() + float64(m.byteCount)) / (writeRateTime + elapsed).Seconds()
	// A follower may handle twice the rate, so this lower bound keeps it from falling behind in a burst.
	m.rate = max(average, float64(m.byteCount)/elapsed.Seconds()/2)
	m.byteCount, m.updateTime = 0, now
}

// catchUpPacer limits the bytes of old entries and of snapshots that a follower handles while its
// leader serves clients. The limit is the leader's write rate plus at least as much again, so the
// follower catches up under any load. See journal/catch-up.md.
type catchUpPacer struct {
	*environment
	// writeRate is that of the leader's last header, in bytes a second. 0 disables pacing.
	writeRate int
	// paidTime is when the bytes so far are within the limit.
	paidTime time.Duration
}

// getResumeTime returns the time from which more bytes may be handled.
func (p *catchUpPacer) getResumeTime() time.Duration {
	if p.writeRate == 0 || p.paidTime < p.now+catchUpSlice {
		return p.now
	}
	return p.paidTime
}

func (p *catchUpPacer) recordBytes(byteCount int) {
	if p.writeRate == 0 {
		p.paidTime = 0
		return
	}
	rate := p.writeRate + max(p.writeRate, p.options.CatchUpBytesPerSecond)
	p.paidTime = max(p.paidTime, p.now) + time.Duration(byteCount)*time.Second/time.Duration(rate)
}
