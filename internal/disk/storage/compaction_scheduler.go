package storage

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler starts no compaction during pebble.Open, which would wait for it. A paced
// compaction takes tens of seconds, and the replica would be down meanwhile.
type compactionScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	// openGrant occupies the only compaction slot from Register until startCompactions.
	openGrant pebble.CompactionGrantHandle
}

func newCompactionScheduler() *compactionScheduler {
	// The default scheduler wakes an idle process ten times a second to detect a changed
	// concurrency limit. The limit here is constant.
	return &compactionScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// Register implements pebble.CompactionScheduler. Open calls it before it schedules any work.
func (s *compactionScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.ConcurrencyLimitScheduler.Register(goroutineCount, database)
	_, s.openGrant = s.TrySchedule()
}

// startCompactions must be called once, after Open has succeeded.
func (s *compactionScheduler) startCompactions() { s.openGrant.Done() }
