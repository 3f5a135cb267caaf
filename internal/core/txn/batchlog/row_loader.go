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
)

// RowLoader is the lock table's source of rows. When the disk is the bottleneck, it refuses the
// requests that need it, and those whose rows are in memory continue.
type RowLoader struct {
	*env.Environment
	rows rowstore.Rows
	// backlog counts the rows that are being read.
	backlog flow.Backlog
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
	l.backlog.AddItem(l.Now)
	l.rows.BeginGet(key, func(value []byte, found bool) {
		l.backlog.RemoveItem(l.Now, true)
		onDone(protocol.DecodeFoundValue(key, value, found))
	})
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
