package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Pebble never merges the tables of appended ranges by itself. The store does once the last level has more than
	// defaultMaxSmallTableCount below smallTableBytes, which takes an hour of full load, so that a release does not pay for it.
	defaultMaxSmallTableCount = 1024
	smallTableBytes           = targetFileBytes / 2
	// maxConsolidationBytes bounds one such compaction, which delays those of level 0.
	maxConsolidationBytes = 2 * targetFileBytes
	// minConsolidatedTableCount excludes the ranges whose rewrite would not lower the table count.
	minConsolidatedTableCount = 4
)

// consolidateTables merges small tables after each signal in consolidationRequests, until ctx ends.
func (s *DiskStore) consolidateTables(ctx context.Context) error {
	for {
		select {
		case <-s.consolidationRequests:
		case <-ctx.Done():
			return ctx.Err()
		}
		levels, err := s.database.SSTables()
		if err != nil {
			return err
		}
		if tables := selectSmallTables(levels[len(levels)-1], s.config.maxSmallTableCount); tables != nil {
			err := s.rewriteRange(ctx, tables[0].Smallest.UserKey, tables[len(tables)-1].Largest.UserKey)
			if err = s.tolerateDamage("consolidate tables", err); err != nil {
				return err
			}
		}
	}
}

// selectSmallTables returns the most adjacent small tables that one compaction may merge, or nil if level has at most maxCount small ones.
func selectSmallTables(level []pebble.SSTableInfo, maxCount int) (selected []pebble.SSTableInfo) {
	smallCount, first, byteCount := 0, 0, uint64(0)
	for last := range level {
		if level[last].Size >= smallTableBytes {
			first, byteCount = last+1, 0
			continue
		}
		for smallCount, byteCount = smallCount+1, byteCount+level[last].Size; byteCount > maxConsolidationBytes; first++ {
			byteCount -= level[first].Size
		}
		if last+1-first > len(selected) {
			selected = level[first : last+1]
		}
	}
	if smallCount <= maxCount || len(selected) < minConsolidatedTableCount {
		return nil
	}
	return selected
}
