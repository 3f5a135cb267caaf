package exchange

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A caller's MinTimestamp advances a shard's clock. A jump of one clock abandons cuts and snapshots, and spends the
// budget with which the other shards follow it. So a session sends only a value that some shard has nearly reached.

const (
	// ClockMargin exceeds the distance by which a timestamp that the cluster has returned can be above every clock.
	ClockMargin = 1 << 10
	// clockCheckTimeout limits the wait for a shard that the calls themselves may not need.
	clockCheckTimeout = 500 * time.Millisecond
	// silentShardMargin replaces ClockMargin while a shard does not answer. That shard may be ahead of all others by
	// its own commits, and by the 2^32 of a cut that has advanced no other clock.
	silentShardMargin = 1 << 33
	// clockCheckInterval separates the checks of a timestamp above silentShardMargin.
	clockCheckInterval = 50 * time.Millisecond
)

// timestampChecker holds the exchanges whose MinTimestamp no shard is known to have reached.
type timestampChecker struct {
	// highestTimestamp is the highest that a shard has returned, or to which the session itself has advanced one.
	highestTimestamp uint64
	// waitingIDs are request IDs in order of arrival. The clocks are being read unless it is empty.
	waitingIDs []uint64
}

func (c *timestampChecker) isReached(timestamp uint64) bool {
	return timestamp <= c.highestTimestamp+ClockMargin
}

func (c *timestampChecker) recordTimestamp(timestamp uint64) {
	c.highestTimestamp = max(c.highestTimestamp, timestamp)
}

func (c *timestampChecker) recordResponse(response *wire.Response) {
	c.recordTimestamp(response.Outcome.Timestamp)
	if len(response.Bounds) > 0 {
		c.recordTimestamp(response.Bounds[len(response.Bounds)-1].Timestamp)
	}
	c.recordTimestamp(response.Timestamp)
}

// ReadClocks passes done the highest clock of all shards. A leader answers a validation only once it has confirmed that it leads.
func (r *Router) ReadClocks(scope Scope, done func(highestClock uint64, err error)) {
	r.CallAllShards(scope, wire.Request{Body: &wire.ValidateRequest{}}, done)
}

// checkMinTimestamp delays a new exchange until the clocks have been read.
func (r *Router) checkMinTimestamp(e *exchange) {
	r.exchanges.setDueTime(e, Never)
	if r.timestamps.waitingIDs = append(r.timestamps.waitingIDs, e.getRequestID(0)); len(r.timestamps.waitingIDs) == 1 {
		r.startClockCheck()
	}
}

func (r *Router) startClockCheck() {
	c := &r.timestamps
	// A later exchange may have a timestamp that its shard returned after it had answered this round.
	checkedCount := len(c.waitingIDs)
	// The waiting exchanges may fill the queue. A refusal of this round would send them unchecked.
	spec := Spec{Scope: r.NewScope(Options{Timeout: clockCheckTimeout}), IsContinuation: true}
	r.callAllShards(spec, wire.Request{Body: &wire.ValidateRequest{}}, func(_ uint64, err error) {
		if err != nil {
			checkedCount = len(c.waitingIDs)
		}
		// A callback may append to waitingIDs, which starts no round while these remain.
		for _, requestID := range c.waitingIDs[:checkedCount] {
			switch e, _ := r.exchanges.findExchange(requestID); {
			case e == nil:
			case err != nil && e.MinTimestamp > c.highestTimestamp+silentShardMargin:
				e.needsClockCheck, e.lastRefusal = true, kv.RefusalUnavailable
				r.exchanges.setDueTime(e, r.config.Clock()+clockCheckInterval)
			case err != nil && !mutation.IsActive("silent-shard-makes-min-timestamp-invalid") || c.isReached(e.MinTimestamp):
				// A shard that did not answer may have returned the timestamp, and must not block calls to the others.
				r.exchanges.setDueTime(e, e.StartTime)
			default:
				r.finishExchange(e, &wire.Response{Code: wire.CodeInvalid, Message: fmt.Sprintf(
					"min_timestamp %d is above the highest clock %d, expected a timestamp that this cluster returned", e.MinTimestamp, c.highestTimestamp)})
			}
		}
		if c.waitingIDs = slices.Delete(c.waitingIDs, 0, checkedCount); len(c.waitingIDs) > 0 {
			r.startClockCheck()
		}
	})
}
