package driver

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
)

// overloadGate publishes which commits a loop's session refuses for one shard, so that any
// goroutine can refuse them without copying them or waking the loop.
type overloadGate struct {
	// Commits with a timeout below minTimeout are refused, and may be retried after retryDelay.
	minTimeout, retryDelay atomic.Int64
	// hasRefused is set by a refusal, and cleared when the session has been told.
	hasRefused atomic.Bool
}

// CheckOverload returns the retry delay if a commit with this timeout would now be refused as
// overloaded at shard, and otherwise 0. A timeout of 0 is session.DefaultTimeout.
func (l *Loop) CheckOverload(shard keyspace.ShardID, timeout time.Duration) time.Duration {
	gate := &l.gates[shard]
	if timeout < 0 || int64(cmp.Or(timeout, session.DefaultTimeout)) >= gate.minTimeout.Load() {
		return 0
	}
	if !gate.hasRefused.Load() {
		gate.hasRefused.Store(true)
	}
	return time.Duration(gate.retryDelay.Load())
}

func (l *Loop) publishOverload() {
	for index := range l.gates {
		gate := &l.gates[index]
		minTimeout, retryDelay := l.session.GetOverload(keyspace.ShardID(index), gate.hasRefused.Load() && gate.hasRefused.Swap(false))
		if int64(minTimeout) != gate.minTimeout.Load() {
			gate.retryDelay.Store(int64(retryDelay))
			gate.minTimeout.Store(int64(minTimeout))
		}
	}
}
