package runner

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// pendingEnd is a confirmation or release that waits for its payment delay. A crush has hundreds of thousands,
// so it is small and has no pointer, and its request is generated again.
type pendingEnd struct {
	unendedHold
	dueTime     time.Duration
	assignments workload.Assignments
}

// endSchedule has the pending ends of each tick from nextTick on.
type endSchedule struct {
	ticks    map[time.Duration][]pendingEnd
	nextTick time.Duration
	// spareSlices is the memory of past ticks.
	spareSlices [][]pendingEnd
}

// addEnd rounds the payment delay up to the next tick.
func (s *endSchedule) addEnd(hold unendedHold, dueTime time.Duration, assignments workload.Assignments) {
	dueTime = dueTime.Truncate(tickInterval) + tickInterval
	tick := max(dueTime, s.nextTick)
	ends, exists := s.ticks[tick]
	if !exists && len(s.spareSlices) > 0 {
		ends = pool.TakeLast(&s.spareSlices)
	}
	s.ticks[tick] = append(ends, pendingEnd{hold, dueTime, assignments})
}

// submitHoldEnds submits the ends that are due at now, and returns the time of the next call.
func (w *worker) submitHoldEnds(now time.Duration) (time.Duration, error) {
	s := &w.pendingEnds
	for ; s.nextTick <= now; s.nextTick += tickInterval {
		ends, exists := s.ticks[s.nextTick]
		if !exists {
			continue
		}
		for _, end := range ends {
			c, key := w.acquireCall(roleScheduled, end.dueTime), w.clock.getRequestKey(end.number, end.arrival)
			key.Assignments = end.assignments
			if err := w.generator.GenerateRequest(key, &c.request); err != nil {
				return 0, err
			}
			c.holdArrival = end.arrival
			c.request.BeginHoldEnd()
			w.scheduleDuplicate(c)
			w.submitCall(c)
		}
		delete(s.ticks, s.nextTick)
		s.spareSlices = append(s.spareSlices, ends[:0])
	}
	if len(s.ticks) == 0 {
		return workload.Never, nil
	}
	return s.nextTick, nil
}
