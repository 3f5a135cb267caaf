package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxLoadCount limits the rows that one leader reads from the disk at a time. It is reached before
	// maxDiskWaitCount, which would queue the transactions whose rows are cached too.
	maxLoadCount = maxDiskWaitCount * 3 / 4
	// longLoadCount is the number of loads from which a new one is a wait rather than work.
	longLoadCount = 64
)

// rowLoader is the lock table's source of rows. When the disk is the bottleneck, it refuses the
// requests that need it, and those whose rows are in memory continue.
type rowLoader struct {
	*environment
	rows rowstore.Rows
	// backlog counts the rows that are being read.
	backlog flow.Backlog
}

// acceptsLoad reports whether a request with this timeout should wait for the disk.
func (l *rowLoader) acceptsLoad(timeout time.Duration) bool {
	if l.backlog.GetCount() >= maxLoadCount {
		l.backlog.RecordRefusal(l.now)
		return false
	}
	return l.backlog.CheckArrival(l.now, timeout) == 0
}

func (l *rowLoader) isQueueLong() bool { return l.backlog.GetCount() >= longLoadCount }

func decodeFoundValue(key string, value []byte, found bool) kv.Row {
	if !found {
		return kv.Row{}
	}
	return mustDecodeStoredValue(key, value)
}

func (l *rowLoader) GetCachedRow(key string) (row kv.Row, isCached bool) {
	value, presence := l.rows.GetCached(key)
	return decodeFoundValue(key, value, presence == rowstore.Present), presence != rowstore.NotCached
}

func (l *rowLoader) BeginLoad(key string, onDone func(kv.Row)) {
	l.backlog.AddItem(l.now)
	l.rows.BeginGet(key, func(value []byte, found bool) {
		l.backlog.RemoveItem(l.now, true)
		onDone(decodeFoundValue(key, value, found))
	})
}

func (l *rowLoader) GetRow(key string) kv.Row {
	value, found := l.rows.Get(key)
	return decodeFoundValue(key, value, found)
}
