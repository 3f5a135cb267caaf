package driver

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
)

// overloadGate publishes which commits a loop's session refuses for one shard, so that any
// goroutine can refuse them without copying them or waking the loop.
type overloadGate struct {
	// These are the fields of session.Overload. retryDelay is 0 unless refusals have begun.
	retryDelay, minTimeout, timeoutPerItem, maxCount atomic.Int64
	// hasRefused is set by a refusal, and cleared when the session has been told.
	hasRefused atomic.Bool
	// queuedCount is the number of commits since the last publication that will wait in the session. A loop
	// that lacks CPU time publishes late, and would otherwise receive all arrivals meanwhile.
	queuedCount atomic.Int64
	// The padding gives each gate a cache line.
	_ [16]byte
}

func (g *overloadGate) storeOverload(overload session.Overload) {
	if overload.RetryDelay == 0 && g.retryDelay.Load() == 0 {
		return
	}
	g.minTimeout.Store(int64(overload.MinTimeout))
	g.timeoutPerItem.Store(int64(overload.TimeoutPerItem))
	g.maxCount.Store(int64(overload.MaxCount))
	g.queuedCount.Store(-int64(overload.FreeCount))
	g.retryDelay.Store(int64(overload.RetryDelay))
}

// CheckOverload returns the retry delay if a commit with this timeout would now be refused as
// overloaded at shard, and otherwise 0. A timeout of 0 is session.DefaultTimeout.
func (l *Loop) CheckOverload(shard keyspace.ShardID, timeout time.Duration) time.Duration {
	gates := l.counters.Load().gates
	if int(shard) >= len(gates) {
		return 0
	}
	gate := &gates[shard]
	retryDelay := gate.retryDelay.Load()
	if retryDelay == 0 || timeout < 0 {
		return 0
	}
	limit := flow.ArrivalLimit{
		MinTimeout: time.Duration(gate.minTimeout.Load()), TimeoutPerItem: time.Duration(gate.timeoutPerItem.Load()), MaxCount: int(gate.maxCount.Load()),
	}
	if limit.AcceptsArrival(int(gate.queuedCount.Load()), cmp.Or(timeout, session.DefaultTimeout)) {
		return 0
	}
	if !gate.hasRefused.Load() {
		gate.hasRefused.Store(true)
	}
	return time.Duration(retryDelay)
}

// CountCommit tells CheckOverload of a commit that is being submitted for shard.
func (l *Loop) CountCommit(shard keyspace.ShardID) {
	if gates := l.counters.Load().gates; int(shard) < len(gates) && gates[shard].retryDelay.Load() != 0 {
		gates[shard].queuedCount.Add(1)
	}
}

// publishOverload returns the time at which it must run again.
func (l *Loop) publishOverload() (dueTime time.Duration) {
	dueTime = session.Never
	gates := l.counters.Load().gates
	for index := range gates {
		gate := &gates[index]
		overload := l.session.GetOverload(keyspace.ShardID(index), gate.hasRefused.Load() && gate.hasRefused.Swap(false))
		if gate.storeOverload(overload); overload.RetryDelay > 0 {
			dueTime = l.now + flow.MinRetryDelay
		}
	}
	return dueTime
}
