package kv

import "time"

// A snapshot expires when it has not been read for SnapshotIdleTimeout, and at MaxSnapshotAge.
const (
	SnapshotIdleTimeout = time.Minute
	MaxSnapshotAge      = time.Hour
)
