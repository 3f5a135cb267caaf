// Package diskfault injects disk faults into the log and the store of a node.
package diskfault

import "time"

// Faults is the complete set of lasting disk faults. The zero value is none.
type Faults struct {
	// SyncDelay is added to each sync.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// SyncDelayInterval, if above 1, delays only one sync in that many.
	SyncDelayInterval uint64 `json:"sync_delay_interval,omitempty"`
	// IsFull fails each write and each file creation with ENOSPC.
	IsFull bool `json:"is_full,omitempty"`
}

// Evidence counts the operations that Faults affected.
type Evidence struct {
	DelayedSyncs uint64 `json:"delayed_syncs"`
	FailedWrites uint64 `json:"failed_writes"`
}

// PowerLoss describes what CutPower destroyed. All fields are zero on a node that had nothing to write.
type PowerLoss struct {
	// LostBytes counts written bytes that were not synced, and LostFiles new files whose directory was not.
	LostBytes int64 `json:"lost_bytes"`
	LostFiles int   `json:"lost_files"`
	// IsLogTorn is true if a log write was left incomplete.
	IsLogTorn bool `json:"is_log_torn"`
}
