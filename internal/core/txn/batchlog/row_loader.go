package batchlog

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// MaxLoadCount limits the rows that one leader reads from the disk at a time. It is reached before
	// the limit of admission, which would queue the transactions whose rows are cached too.
	MaxLoadCount = 6144
	// LongLoadCount is the number of loads from which a new one is a wait rather than work.
	LongLoadCount = 64
	// loadStallTimeout is the time without a finished load after which the disk may have stalled.
	loadStallTimeout = 250 * time.Millisecond
)

// RowLoader is the lock table's source of rows. When the disk is the bottleneck, it refuses the
// requests that need it, and those whose rows are in memory continue.
type RowLoader struct {
	*env.Environment
	rows rowstore.Rows
	// backlog counts the rows that are being read.
	backlog flow.Backlog
	// progressTime is the latest of the start of the backlog, the end of a load and the report of a stall.
	progressTime time.Duration
}

// AcceptsLoad reports whether a request with this timeout should wait for the disk.
func (l *RowLoader) AcceptsLoad(timeout time.Duration) bool {
	if l.backlog.GetCount() >= MaxLoadCount {
		l.backlog.RecordRefusal(l.Now)
		return false
	}
	return l.backlog.CheckArrival(l.Now, timeout) == 0
}

// IsQueueLong reports whether a new load would be a long wait.
func (l *RowLoader) IsQueueLong() bool { return l.backlog.GetCount() >= LongLoadCount }

// GetCachedRow returns the row of key if that needs no disk read.
func (l *RowLoader) GetCachedRow(key string) (row kv.Row, isCached bool) {
	value, presence := l.rows.GetCached(key)
	return protocol.DecodeFoundValue(key, value, presence == rowstore.Present), presence != rowstore.NotCached
}

// BeginLoad reads the row of key off the event loop.
func (l *RowLoader) BeginLoad(key string, onDone func(kv.Row)) {
	if l.backlog.GetCount() == 0 {
		l.progressTime = l.Now
	}
	l.backlog.AddItem(l.Now)
	l.rows.BeginGet(key, func(value []byte, found bool) {
		l.backlog.RemoveItem(l.Now, true)
		l.progressTime = l.Now
		onDone(protocol.DecodeFoundValue(key, value, found))
	})
}

// GetStallTime returns the time from which TakeStall is true, or env.Never.
func (l *RowLoader) GetStallTime() time.Duration {
	if l.backlog.GetCount() == 0 {
		return env.Never
	}
	return l.progressTime + loadStallTimeout
}

// TakeStall reports, once in each loadStallTimeout, that loads wait and none finishes. The leader must then propose
// a batch: its replica measures the disk only by syncs, and all its requests may be waiting for rows.
func (l *RowLoader) TakeStall() (isStalled bool) {
	if isStalled = l.Now >= l.GetStallTime(); isStalled {
		l.progressTime = l.Now
	}
	return isStalled
}

// GetRow reads the row of key on the event loop.
func (l *RowLoader) GetRow(key string) kv.Row {
	value, found := l.rows.Get(key)
	return protocol.DecodeFoundValue(key, value, found)
}

// NewRowLoader returns a loader that reads from rows.
func NewRowLoader(e *env.Environment, rows rowstore.Rows) *RowLoader {
	return &RowLoader{Environment: e, rows: rows}
}

// GetLoadCount returns the number of rows that are being read.
func (l *RowLoader) GetLoadCount() int { return l.backlog.GetCount() }
