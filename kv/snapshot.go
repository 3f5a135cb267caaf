package kv

import "time"

// A snapshot expires when it has not been read for SnapshotIdleTimeout, and at MaxSnapshotAge.
const (
	SnapshotIdleTimeout = time.Minute
	MaxSnapshotAge      = time.Hour
)

// ActiveHold is a hold that has not ended in a snapshot.
type ActiveHold struct {
	TransactionID string
	// Timestamp is that of the hold's commit.
	Timestamp uint64
	Deadline  time.Time
	// Reversal has the operations that a release or expiry would apply. See Hold.
	Reversal []Operation
}
