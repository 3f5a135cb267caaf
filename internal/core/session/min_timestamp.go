package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A caller's MinTimestamp advances a shard's clock. A jump of one clock abandons cuts and snapshots, and spends the
// budget with which the other shards follow it. So a session sends only a value that some shard has nearly reached.

const (
	// clockMargin exceeds the distance by which a timestamp that the cluster has returned can be above every clock.
	clockMargin = 1 << 10
	// clockCheckTimeout limits the wait for a shard that the calls themselves may not need.
	clockCheckTimeout = 500 * time.Millisecond
)

// timestampChecker holds the exchanges whose MinTimestamp no shard is known to have reached.
type timestampChecker struct {
	// highestTimestamp is the highest that a shard has returned, or to which the session itself has advanced one.
	highestTimestamp uint64
	// waitingIDs are request IDs in order of arrival. The clocks are being read unless it is empty.
	waitingIDs []uint64
}

func (c *timestampChecker) isReached(timestamp uint64) bool {
	return timestamp <= c.highestTimestamp+clockMargin
}

func (c *timestampChecker) recordTimestamp(timestamp uint64) {
	c.highestTimestamp = max(c.highestTimestamp, timestamp)
}

func (c *timestampChecker) recordResponse(response *wire.Response) {
	c.recordTimestamp(response.Outcome.Timestamp)
	if len(response.Bounds) > 0 {
		c.recordTimestamp(response.Bounds[len(response.Bounds)-1].Timestamp)
	}
	// In other responses Timestamp need not be a clock.
	if response.Method == wire.MethodFetch || response.Method == wire.MethodValidate {
		c.recordTimestamp(response.Timestamp)
	}
}

// readClocks passes done the highest clock of all shards. A leader answers a validation only once it has confirmed that it leads.
func (s *Session) readClocks(scope callScope, done func(highestClock uint64, err error)) {
	s.callAllShards(scope, wire.Request{Method: wire.MethodValidate}, done)
}

// checkMinTimestamp delays a new exchange until the clocks have been read.
func (s *Session) checkMinTimestamp(e *exchange) {
	s.exchanges.setDueTime(e, Never)
	if s.timestamps.waitingIDs = append(s.timestamps.waitingIDs, e.getRequestID(0)); len(s.timestamps.waitingIDs) == 1 {
		s.startClockCheck()
	}
}

func (s *Session) startClockCheck() {
	c := &s.timestamps
	// A later exchange may have a timestamp that its shard returned after it had answered this round.
	checkedCount := len(c.waitingIDs)
	s.readClocks(s.newScope(Options{Timeout: clockCheckTimeout}), func(_ uint64, err error) {
		if err != nil {
			checkedCount = len(c.waitingIDs)
		}
		// A callback may append to waitingIDs, which starts no round while these remain.
		for _, requestID := range c.waitingIDs[:checkedCount] {
			switch e, _ := s.exchanges.findExchange(requestID); {
			case e == nil:
			case err != nil || c.isReached(e.minTimestamp):
				// A shard that did not answer may have returned the timestamp, and must not block calls to the others.
				s.exchanges.setDueTime(e, e.startTime)
			default:
				s.finishExchange(e, &wire.Response{Code: wire.CodeInvalid, Message: fmt.Sprintf(
					"min_timestamp %d is above the highest clock %d, expected a timestamp that this cluster returned", e.minTimestamp, c.highestTimestamp)})
			}
		}
		if c.waitingIDs = slices.Delete(c.waitingIDs, 0, checkedCount); len(c.waitingIDs) > 0 {
			s.startClockCheck()
		}
	})
}
