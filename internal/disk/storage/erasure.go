package storage

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// pacedIntervalDivisor gives the part of Options.RewriteInterval after which a checkpoint or a rewrite no longer pauses.
const pacedIntervalDivisor = 4

// getErasureBacklogPercent is writePacer.getBacklogPercent for work that the erasure has waited for since startTime.
func (s *DiskStore) getErasureBacklogPercent(startTime time.Time) int {
	if s.config.Options.RewriteInterval == 0 {
		return 0
	}
	return int(min(100, 100*pacedIntervalDivisor*time.Since(startTime).Seconds()/s.config.Options.RewriteInterval.Seconds()))
}

// rewritePeriodically calls rewriteTables at Options.RewriteInterval, with a random phase, until ctx ends.
func (s *DiskStore) rewritePeriodically(ctx context.Context) error {
	interval := s.config.Options.RewriteInterval
	for startTime := time.Now().Add(rand.N(interval)); ; startTime = startTime.Add(interval) {
		if err := waitForDelay(ctx, time.Until(startTime)); err != nil {
			return err
		}
		if now := time.Now(); now.After(startTime.Add(interval)) {
			startTime = now
		}
		if err := s.tolerateDamage("rewrite tables", s.rewriteTables(ctx)); err != nil {
			return err
		}
	}
}

// rewriteTables removes deleted rows, their tombstones and replaced values from all tables.
func (s *DiskStore) rewriteTables(ctx context.Context) error {
	s.rewriteStartTime.Store(new(time.Now()))
	defer s.rewriteStartTime.Store(nil)
	return s.rewriteRange(ctx, []byte(minKey), []byte(databaseKeyLimit))
}

// rewriteRange merges all tables with keys from startKey to endKey into new ones of the last level.
//
// Compact rewrites a table of the last level only if a higher one overlaps it, and an ingestion can put
// tombstones there. A deletion of range keys affects no row, and overlaps every table.
func (s *DiskStore) rewriteRange(ctx context.Context, startKey, endKey []byte) error {
	if err := s.database.RangeKeyDelete(startKey, endKey, pebble.NoSync); err != nil {
		return err
	}
	return s.database.Compact(ctx, startKey, endKey, false)
}
