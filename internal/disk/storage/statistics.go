package storage

import "github.com/puckett-rail/puckett/internal/core/rowstore"

// Statistics describes a DiskStore. Counts of events start at Open.
type Statistics struct {
	// CheckpointIndex is the log index of the latest durable checkpoint.
	CheckpointIndex uint64 `json:"checkpoint_index"`
	CheckpointCount uint64 `json:"checkpoint_count"`
	// MemoryBudgetBytes is Options.MemoryBytes, and MemoryBytes the part of it that is in use.
	MemoryBudgetBytes uint64 `json:"memory_budget_bytes"`
	MemoryBytes       uint64 `json:"memory_bytes"`
	// BufferedBytes is the size of the writes that are not yet durable.
	BufferedBytes  uint64 `json:"buffered_bytes"`
	CachedRowCount uint64 `json:"cached_row_count"`
	EvictionCount  uint64 `json:"eviction_count"`
	// GetCount counts all lookups, and DiskGetCount those that memory could not answer.
	GetCount     uint64 `json:"get_count"`
	DiskGetCount uint64 `json:"disk_get_count"`
	// BlockingGetCount counts the disk lookups for which the event loop waited.
	BlockingGetCount uint64 `json:"blocking_get_count"`
	// HitRate is the share of all lookups that memory answered, or 1 before the first.
	HitRate float64 `json:"hit_rate"`
	// IsWarm is true once the row cache and the key filter have been loaded from disk.
	IsWarm bool `json:"is_warm"`
	// DiskBytes is the size of the live files.
	DiskBytes uint64 `json:"disk_bytes"`
	// CheckpointBytes and CompactionBytes count the bytes written to tables.
	CheckpointBytes uint64 `json:"checkpoint_bytes"`
	CompactionBytes uint64 `json:"compaction_bytes"`
	// ReadAmplification is the highest number of tables that a lookup on disk reads.
	ReadAmplification uint64 `json:"read_amplification"`
	// WriteLimit is the rate, in bytes a second, at which checkpoints and compactions limit the writes. It is 0 unless they are at that rate.
	WriteLimit uint64 `json:"write_limit"`
}

// GetStatistics returns the current statistics. Those of Pebble are from its latest change of the
// tables or the previous call, because reading them waits for any sync of its manifest.
func (s *DiskStore) GetStatistics() Statistics {
	metrics := s.tableMetrics.Load()
	s.requestTableMetrics()
	statistics := s.counts
	statistics.CheckpointIndex = s.checkpoint.Index
	statistics.BufferedBytes = uint64(len(s.queue.records) + len(s.active.records) + len(s.immutable.records))
	statistics.CachedRowCount, statistics.EvictionCount = s.cache.rowCount, s.cache.evictionCount
	statistics.MemoryBudgetBytes = uint64(s.memory.totalBytes)
	statistics.MemoryBytes = uint64(metrics.BlockCache.Size) +
		uint64(s.active.getMemoryBytes()+s.immutable.getMemoryBytes()+s.cache.getBucketCount()*cacheBucketBytes) +
		uint64(s.filters[clientFilter].getByteCount()+s.filters[outcomeFilter].getByteCount())
	statistics.HitRate = 1 - min(float64(statistics.DiskGetCount)/float64(max(statistics.GetCount, 1)), 1)
	statistics.IsWarm = s.IsWarm()
	statistics.DiskBytes = metrics.diskBytes
	statistics.CheckpointBytes, statistics.CompactionBytes = s.checkpointBytes.Load(), s.compactionBytes.Load()
	statistics.ReadAmplification = uint64(metrics.ReadAmp())
	if s.limiter.pressure == rowstore.PressureAtLimit {
		statistics.WriteLimit = uint64(s.limiter.bytesPerSecond)
	}
	return statistics
}
