// Package wal is the Raft log on disk.
package wal

import "time"

// Statistics has counters since Open, and the gauges SegmentCount and DiskBytes.
type Statistics struct {
	Syncs uint64 `json:"syncs"`
	// SyncTime is the sum of the times from submitting a write to handling its completion.
	SyncTime     time.Duration `json:"sync_time"`
	BytesWritten uint64        `json:"bytes_written"`
	// ExtendingSyncs counts the slow syncs, which grew a file because no spare segment was ready.
	ExtendingSyncs uint64 `json:"extending_syncs"`
	SegmentCount   int    `json:"segment_count"`
	DiskBytes      int64  `json:"disk_bytes"`
}
