package hold

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// clockLogInterval is the period of protocol.RecordHoldClock while a shard has active holds.
const clockLogInterval = time.Second

// Clock is a replica's view of the hold clock: a time of the shard that advances only with monotonic clocks, and so never
// faster than real time, across leader changes and restarts. Its first value is a wall clock. See journal/hold-clock.md.
//
// A leader logs its reading. Every replica continues from the last logged one, from the moment at which it applies that record.
// That moment follows the reading, so a later leader's clock is never ahead of an earlier one's. It loses the time
// until it has applied the record, which is long only if it has restarted since.
type Clock struct {
	// loggedMilliseconds is replicated. It is 0 until the first record.
	loggedMilliseconds uint64
	// applyTime is this process's monotonic time, no earlier than the application of that record, once hasApplyTime is true.
	applyTime    time.Duration
	hasApplyTime bool
}

// ApplyRecord applies what follows the kind of a protocol.RecordHoldClock. SetApplyTime must follow.
func (c *Clock) ApplyRecord(r *codec.Reader) { *c = Clock{loggedMilliseconds: r.ReadUint()} }

// SetApplyTime follows the application of a batch or of metadata. It reads the monotonic clock only if that had a record.
func (c *Clock) SetApplyTime(getTime func() time.Duration) {
	if !c.hasApplyTime {
		c.applyTime, c.hasApplyTime = getTime(), true
	}
}

// AppendMetadata appends the records that recreate the replicated state.
func (c *Clock) AppendMetadata(buffer []byte) []byte {
	if c.loggedMilliseconds == 0 || mutation.IsActive("checkpoint-omits-hold-clock") {
		return buffer
	}
	return protocol.AppendTimeRecord(buffer, protocol.RecordHoldClock, c.loggedMilliseconds)
}

// leaderClock is the hold clock during one term.
type leaderClock struct {
	log *batchlog.Log
	// origin is the hold clock at the monotonic time 0.
	origin      time.Time
	nextLogTime time.Duration
}

func newLeaderClock(log *batchlog.Log, applied *Clock) leaderClock {
	if applied.loggedMilliseconds == 0 || mutation.IsActive("hold-clock-follows-wall-clock") {
		return leaderClock{log: log, origin: time.UnixMilli(max(log.GetWallClock().UnixMilli(), 1)).Add(-log.Now)}
	}
	if mutation.IsActive("hold-clock-stops-on-followers") {
		applied.applyTime = log.Now
	}
	return leaderClock{log: log, origin: time.UnixMilli(int64(applied.loggedMilliseconds)).Add(-applied.applyTime)}
}

// logIfDue must precede each use of the clock in a row, so that later leaders continue from this one's clock or a slower one.
func (c *leaderClock) logIfDue() {
	if now := c.log.Now; now >= c.nextLogTime {
		c.nextLogTime = now + clockLogInterval
		c.log.AddStateRecord(protocol.AppendTimeRecord(nil, protocol.RecordHoldClock, uint64(max(c.origin.Add(now).UnixMilli(), 1))))
	}
}
