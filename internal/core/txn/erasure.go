package txn

import "time"

// erasureBatchCount is the lowest number of batches in Options.ErasureTime. A log always keeps its last
// entry, and replaces its files only as it is written, so the log of an idle shard needs empty batches.
const erasureBatchCount = 64

func (l *leader) scheduleErasureBatch() {
	if l.options.ErasureTime > 0 && l.now >= l.nextErasureBatch {
		l.nextErasureBatch = l.now + l.options.ErasureTime/erasureBatchCount
		l.log.feeds.eraseEntries()
		l.log.scheduleBatch(0)
	}
}

func (l *leader) getErasureDeadline() time.Duration {
	if l.options.ErasureTime == 0 {
		return never
	}
	return l.nextErasureBatch
}
