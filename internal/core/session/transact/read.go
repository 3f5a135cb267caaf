package transact

import (
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// ReadResult is a strictly serializable read of some keys.
type ReadResult struct {
	// Rows has one element for each requested key, in the same order.
	Rows []kv.Row
	// Timestamp orders the read among the writes to its keys.
	Timestamp uint64
	// AttemptCount is set even if the read fails.
	AttemptCount int
}

// ReadCallback receives the result of Read.
type ReadCallback func(ReadResult, error)

type readCall struct {
	runner *Runner
	scope  exchange.Scope
	keys   []string
	reads  ReadSet
	result ReadResult
	done   ReadCallback
}

// Read reads one or more keys at one point of the serial order. Keys on one shard take one round.
// Otherwise it fetches, validates, and repeats both after a conflict. A read of a hot key with
// undecided deltas uses a barrier instead. The caller must not modify keys before done runs.
func (r *Runner) Read(options exchange.Options, keys []string, done ReadCallback) {
	call := &readCall{runner: r, scope: r.router.NewScope(options), keys: keys, done: done}
	call.startAttempt()
}

func (c *readCall) startAttempt() {
	c.result.AttemptCount++
	c.runner.fetchRows(c.scope, &c.reads, c.keys, wire.LockShared, func(rows []kv.Row, err error) {
		c.result.Rows = rows
		if err != nil || c.reads.isConfirmed {
			c.finishAttempt(c.reads.highestClock, err)
		} else {
			c.runner.validateStamps(c.scope, &c.reads, c.finishAttempt)
		}
	})
}

func (c *readCall) finishAttempt(timestamp uint64, err error) {
	switch {
	case exchange.IsConflict(err):
		c.startAttempt()
	case err != nil:
		c.done(ReadResult{AttemptCount: c.result.AttemptCount}, err)
	default:
		c.result.Timestamp = timestamp
		c.done(c.result, nil)
	}
}
