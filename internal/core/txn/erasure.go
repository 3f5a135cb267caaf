package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

// erasureBatchCount is the lowest number of batches in Options.ErasureTime. A log always keeps its last
// entry, and replaces its files only as it is written, so the log of an idle shard needs empty batches.
const erasureBatchCount = 64

func (l *leader) scheduleErasureBatch() {
	if l.Options.ErasureTime > 0 && l.Now >= l.nextErasureBatch {
		l.nextErasureBatch = l.Now + l.Options.ErasureTime/erasureBatchCount
		l.feeds.EraseEntries()
		l.log.ScheduleBatch(0)
	}
}

func (l *leader) getErasureDeadline() time.Duration {
	if l.Options.ErasureTime == 0 {
		return env.Never
	}
	return l.nextErasureBatch
}
