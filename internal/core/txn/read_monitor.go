package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// stalledReadTime is the time without a completed read after which a leader tests its disk with a sync.
const stalledReadTime = 250 * time.Millisecond

// readMonitor notices that a leader's reads have stalled. Its replica judges the disk by the log's syncs, and
// requests that wait for their rows cause none.
type readMonitor struct {
	rowstore.Rows
	pendingCount int
	// hasProgress is true if a read has completed since progressTime.
	hasProgress  bool
	progressTime time.Duration
}

// BeginGet implements rowstore.Rows.
func (m *readMonitor) BeginGet(key string, onDone func(value []byte, found bool)) {
	m.beginRead()
	m.Rows.BeginGet(key, func(value []byte, found bool) {
		m.endRead()
		onDone(value, found)
	})
}

// BeginScan implements rowstore.Rows.
func (m *readMonitor) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	m.beginRead()
	m.Rows.BeginScan(selection, func(page rowstore.Page) {
		m.endRead()
		onDone(page)
	})
}

func (m *readMonitor) beginRead() {
	m.pendingCount, m.hasProgress = m.pendingCount+1, m.hasProgress || m.pendingCount == 0
}

func (m *readMonitor) endRead() { m.pendingCount, m.hasProgress = m.pendingCount-1, true }

// takeStall is true once in each stalledReadTime of a stall. It needs no timer, because heartbeats wake a leader.
func (m *readMonitor) takeStall(now time.Duration) (isStalled bool) {
	isStalled = m.pendingCount > 0 && !m.hasProgress && now >= m.progressTime+stalledReadTime
	if isStalled || m.hasProgress {
		m.hasProgress, m.progressTime = false, now
	}
	return isStalled && !mutation.IsActive("stalled-reads-go-unnoticed")
}
