package driver

import (
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
)

// reportInterval is the least time between two call reports. It is the error in the period of a
// rate that the dashboard derives from them.
const reportInterval = 100 * time.Millisecond

// refusalCounter counts the commits of one shard that were refused on their callers' goroutines.
type refusalCounter struct {
	count atomic.Uint64
	// timeout is that of the first since the last report.
	timeout atomic.Int64
}

// CountRefusal adds a commit that never reached the loop to the next call report.
func (l *Loop) CountRefusal(shard keyspace.ShardID, timeout time.Duration) {
	if counter := &l.refusals[shard]; counter.count.Add(1) == 1 {
		counter.timeout.Store(int64(timeout))
	}
}

// sendDueCallReport returns the time at which it must run again.
func (l *Loop) sendDueCallReport() time.Duration {
	if l.getTime() >= l.nextReportTime {
		l.sendCallReport()
	}
	if l.session.HasCallReport() {
		return l.nextReportTime
	}
	return session.Never
}

func (l *Loop) sendCallReport() {
	for index := range l.refusals {
		if counter := &l.refusals[index]; counter.count.Load() > 0 {
			timeout := time.Duration(counter.timeout.Load())
			l.session.RecordRefusals(keyspace.ShardID(index), counter.count.Swap(0), timeout)
		}
	}
	l.session.SendCallReport()
	l.nextReportTime = l.getTime() + reportInterval
}
