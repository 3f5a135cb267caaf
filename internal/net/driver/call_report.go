package driver

import (
	"sync"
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

// refusalStripeCount is the number of refusalCounters of a shard. Under overload many goroutines refuse millions
// of commits a second, and one counter's cache line took a sixth of their CPU time. See journal/overload.md.
const refusalStripeCount = 32

// stripeIndexes has an index below refusalStripeCount for each processor, since a sync.Pool is local to one.
var (
	lastStripeIndex atomic.Uint32
	stripeIndexes   = sync.Pool{New: func() any { return new(int(lastStripeIndex.Add(1) % refusalStripeCount)) }}
)

// CountRefusal adds a commit that never reached the loop to the next call report.
func (l *Loop) CountRefusal(shard keyspace.ShardID, timeout time.Duration) {
	stripeIndex, _ := stripeIndexes.Get().(*int)
	counters := l.counters.Load()
	counter := &counters.refusals[*stripeIndex*len(counters.gates)+int(shard)%len(counters.gates)]
	stripeIndexes.Put(stripeIndex)
	if counter.count.Add(1) == 1 {
		counter.timeout.Store(int64(timeout))
		l.hasRefusals.Store(true)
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
	if l.hasRefusals.Swap(false) {
		l.collectRefusals(l.counters.Load())
	}
	l.session.SendCallReport()
	l.nextReportTime = l.getTime() + reportInterval
}

func (l *Loop) collectRefusals(counters *shardCounters) {
	for index := range counters.refusals {
		if counter := &counters.refusals[index]; counter.count.Load() > 0 {
			timeout := time.Duration(counter.timeout.Load())
			l.session.RecordRefusals(keyspace.ShardID(index%len(counters.gates)), counter.count.Swap(0), timeout)
		}
	}
}
