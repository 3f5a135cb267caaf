// Package wallclock is the wall clock of the process, which the clock_skew fault can shift. All
// code that acts on the date reads it here, crypto/tls included, so that the fault reaches it.
// Durations are measured with the monotonic clock of package time instead.
package wallclock

import (
	"sync/atomic"
	"time"
)

var (
	offset           atomic.Int64
	shiftedReadCount atomic.Uint64
)

// Now returns the date and time, without a monotonic reading.
func Now() time.Time {
	shift := time.Duration(offset.Load())
	if shift != 0 {
		shiftedReadCount.Add(1)
	}
	return time.Now().Round(0).Add(shift)
}

// SetOffset makes Now differ from the system's clock by shift.
func SetOffset(shift time.Duration) { offset.Store(int64(shift)) }

// GetShiftedReadCount returns the number of calls of Now that had an offset.
func GetShiftedReadCount() uint64 { return shiftedReadCount.Load() }
