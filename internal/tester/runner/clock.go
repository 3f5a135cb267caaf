package runner

import (
	"sync/atomic"
	"time"
)

// clock is the time base of a run's history, and the highest timestamp that the run has received.
//
// A call takes its invocation time and then reads the timestamp. Its answer raises the timestamp and
// then takes the completion time. So a call that starts after another has completed carries that
// call's timestamp, and the store's timestamps follow real-time order.
type clock struct {
	origin           time.Time
	highestTimestamp atomic.Uint64
}

func (c *clock) getElapsed() time.Duration { return time.Since(c.origin) }

// beginCall returns the invocation time and the min_timestamp of a call.
func (c *clock) beginCall() (invoked time.Duration, minTimestamp uint64) {
	invoked = c.getElapsed()
	return invoked, c.highestTimestamp.Load()
}

// endCall returns the completion time of a call whose answer has timestamp.
func (c *clock) endCall(timestamp uint64) time.Duration {
	c.observeTimestamp(timestamp)
	return c.getElapsed()
}

func (c *clock) observeTimestamp(timestamp uint64) {
	for {
		highest := c.highestTimestamp.Load()
		if timestamp <= highest || c.highestTimestamp.CompareAndSwap(highest, timestamp) {
			return
		}
	}
}
