package runner

import (
	"time"

	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// clock is the time base of a run's history.
type clock struct{ origin time.Time }

func (c *clock) getElapsed() time.Duration { return time.Since(c.origin) }

// getRequestKey returns the key of the request with number, which is scheduled at arrival.
func (c *clock) getRequestKey(number workload.RequestNumber, arrival time.Duration) workload.RequestKey {
	return workload.RequestKey{Number: number, ArrivalTime: workload.UnixMilli(c.origin.UnixMilli() + arrival.Milliseconds()), Arrival: arrival}
}
