package runner

import "time"

// clock is the time base of a run's history.
type clock struct{ origin time.Time }

func (c *clock) getElapsed() time.Duration { return time.Since(c.origin) }
