package exchange

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Options are the settings of one call.
type Options struct {
	// Timeout limits the call, retries included. A negative value has already expired.
	Timeout time.Duration
	// MinTimestamp makes the timestamp of the result at least this high. One that the cluster has not returned may be invalid.
	MinTimestamp uint64
	// WasUnknown marks the retry of a call that ended with kv.StatusUnknown. The retry then ends
	// with a final status or kv.StatusUnknown, never with kv.StatusRefused.
	WasUnknown bool
	// Explain makes the outcome of a commit have a kv.Explanation.
	Explain bool
	// Traceparent identifies the caller's trace in the log of slow commits.
	Traceparent string

	// snapshotTimestamp, unless it is 0, makes a read or scan use that snapshot. See AtSnapshot.
	snapshotTimestamp uint64
	// queueDelay is the time that the call has waited before it reached the session.
	queueDelay time.Duration
}

// Scope holds the settings that are common to all exchanges of one call. Its times are those of Config.Clock.
type Scope struct {
	SubmitTime          time.Duration
	Deadline            time.Duration
	MinTimestamp        uint64
	WasUnknown, Explain bool
}

// maxTraceparentBytes leaves capacity for later versions of the header, whose version 0 has 55 bytes.
const maxTraceparentBytes = 128

// NewScope returns the scope of a call that starts now.
func (r *Router) NewScope(options Options) Scope {
	now, timeout := r.config.Clock(), min(cmp.Or(options.Timeout, DefaultTimeout), wire.MaxTimeout)
	return Scope{
		SubmitTime: now - options.queueDelay, Deadline: now + timeout, MinTimestamp: options.MinTimestamp,
		WasUnknown: options.WasUnknown, Explain: options.Explain,
	}
}

// The following are functions, because the methods of Options would be part of the public SDK.

// DeductQueueDelay returns the options of a call that has waited for delay on its way to the session.
func DeductQueueDelay(options Options, delay time.Duration) Options {
	options.Timeout, options.queueDelay = cmp.Or(cmp.Or(options.Timeout, DefaultTimeout)-delay, -1), delay
	return options
}

// GetTraceparent returns the part of options.Traceparent that a request keeps.
func GetTraceparent(options *Options) string {
	return options.Traceparent[:min(len(options.Traceparent), maxTraceparentBytes)]
}

// AtSnapshot returns options with which Read, Scan and ScanShard use the snapshot with this timestamp.
func AtSnapshot(options Options, timestamp uint64) Options {
	options.snapshotTimestamp = timestamp
	return options
}

// GetSnapshotTimestamp returns the argument of AtSnapshot, or 0.
func GetSnapshotTimestamp(options Options) uint64 { return options.snapshotTimestamp }
