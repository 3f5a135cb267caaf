package storage

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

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
		if err := s.rewriteTables(ctx); err != nil {
			return err
		}
	}
}

// rewriteTables removes deleted rows, their tombstones and replaced values from all tables.
func (s *DiskStore) rewriteTables(ctx context.Context) error {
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
