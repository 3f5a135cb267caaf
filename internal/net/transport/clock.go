package transport

import (
	"math"
	"time"
)

// never is the deadline or timeout that does not expire.
const never = time.Duration(math.MaxInt64)

var (
	clockOrigin = time.Now()
	// hostClockID is equal in processes whose readClock values are comparable, or else empty.
	hostClockID, hostClockOffset = identifyHostClock(clockOrigin)
)

// readClock returns the monotonic time. All times in this package are on this clock.
func readClock() time.Duration { return time.Since(clockOrigin) + hostClockOffset }

// addTimeout returns the deadline for timeout, without overflow.
func addTimeout(now, timeout time.Duration) time.Duration { return now + min(timeout, never-now) }

// timestamp is a time in microseconds, modulo 2^32.
type timestamp uint32

func roundUpToMicroseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Microsecond - 1) / time.Microsecond)
}

func makeTimestamp(now time.Duration) timestamp { return timestamp(roundUpToMicroseconds(now)) }

// getAge returns the time from t until now, rounded down, and 0 if t is later than now.
func (t timestamp) getAge(now time.Duration) time.Duration {
	return time.Duration(max(int32(timestamp(now/time.Microsecond)-t), 0)) * time.Microsecond
}
