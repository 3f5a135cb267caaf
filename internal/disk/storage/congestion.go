package storage

import (
	"sync/atomic"
	"time"
)

const (
	// A chunk's write time is normal up to twice the lowest seen, plus writeTimeTolerance.
	writeTimeTolerance = 2 * time.Millisecond
	// The pause after a chunk is congestionDelayFactor times the excess, up to maxCongestionDelay.
	congestionDelayFactor, maxCongestionDelay = 64, 500 * time.Millisecond
	// The pause shrinks to nothing between these fills of the next buffer, which stops the replica at 100.
	fullDelayFillPercent, noDelayFillPercent = 60, 90
)

// diskCongestion makes checkpoints and compactions yield to the logs while their disk is saturated. Commits wait for the logs, and
// a checkpoint can be late for as long as the next buffer has capacity. See journal/one-machine.md.
type diskCongestion struct {
	// fillPercent is that of the active buffer during a checkpoint, and 0 for compactions.
	fillPercent atomic.Int64
	// excusedPercent is the lag that pauses have caused in this checkpoint.
	excusedPercent atomic.Int64

	// The writing goroutine owns the remaining fields. minWriteTime is 0 before the first chunk.
	minWriteTime time.Duration
	// isYielding and wasYielding are true if the last result of getDelay, and the one before, were a pause.
	isYielding, wasYielding bool
}

// excuseLag returns lagPercent without the part that pauses have caused. All replicas on a disk pause together,
// and would take all CPUs of their host if they then caught up.
func (c *diskCongestion) excuseLag(lagPercent int) int {
	if c.wasYielding {
		c.excusedPercent.Store(max(c.excusedPercent.Load(), int64(lagPercent)))
	}
	return lagPercent - int(c.excusedPercent.Load())
}

func (c *diskCongestion) hasExcusedLag() bool { return c.excusedPercent.Load() > 0 }

// getDelay returns the least pause after a chunk that the disk wrote in writeTime.
func (c *diskCongestion) getDelay(writeTime time.Duration) time.Duration {
	if c.minWriteTime == 0 || writeTime < c.minWriteTime {
		c.minWriteTime = max(writeTime, 1)
	}
	delay := min(congestionDelayFactor*max(writeTime-2*c.minWriteTime-writeTimeTolerance, 0), maxCongestionDelay)
	c.wasYielding, c.isYielding = c.isYielding, delay > 0
	remainingPercent := min(max(noDelayFillPercent-c.fillPercent.Load(), 0), noDelayFillPercent-fullDelayFillPercent)
	return delay * time.Duration(remainingPercent) / (noDelayFillPercent - fullDelayFillPercent)
}
