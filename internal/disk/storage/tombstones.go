package storage

import "context"

const (
	// Scans may pass this many deleted keys in the write buffer, or in the tables, before the store
	// removes them. Both are about 0.1 s of work, which bounds how often a scan can cause a rewrite.
	maxSkippedBufferedKeyCount = 32 * maxCopiedTombstoneCount
	maxSkippedStoredKeyCount   = 8 * maxPageKeyCount
	// minSkippedKeysPerRow distinguishes deletions from the old versions of rows in level 0.
	minSkippedKeysPerRow = 2 * maxSublevelCount
)

// tombstoneCollector removes the deleted keys that slow down scans. Those in the write buffer make a
// checkpoint due, and those in the tables start a compaction of their range.
type tombstoneCollector struct {
	// bufferedKeyCount counts from the last checkpoint, and storedKeyCount from the last compaction.
	bufferedKeyCount, storedKeyCount int
	// compaction is nil before the first.
	compaction *job
}

func (c *tombstoneCollector) needsCheckpoint() bool {
	return c.bufferedKeyCount >= maxSkippedBufferedKeyCount
}

// collectTombstones accounts for a completed page of the current rows.
func (s *DiskStore) collectTombstones(reader *pageReader) {
	collector := &s.tombstones
	if s.checkpointJob == nil {
		collector.bufferedKeyCount += reader.tombstoneCount
	}
	isCompacting := collector.compaction != nil && !collector.compaction.hasSucceeded.Load()
	rowCount := len(reader.page.Rows) + reader.omittedRowCount
	if isCompacting || reader.keyCount < maxCopiedTombstoneCount+minSkippedKeysPerRow*rowCount {
		return
	}
	if collector.storedKeyCount += reader.keyCount; collector.storedKeyCount < maxSkippedStoredKeyCount {
		return
	}
	startKey, endKey := reader.getVisitedRange()
	collector.storedKeyCount = 0
	collector.compaction = s.startOptionalJob("compact deleted rows", func(ctx context.Context) error {
		return s.database.Compact(ctx, []byte(startKey), []byte(endKey), false)
	})
}
