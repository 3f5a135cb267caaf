package commit

import "github.com/puckett-rail/puckett/internal/core/lock"

// The reads of an interactive call leave advisory locks, which keep its turn on a shard until its commit has prepared locks
// there. A retry or a redirect leaves them to the next attempt. This file has the rule for their release, on every shard.

// lockEvent is what has happened to the prepared locks of an attempt with reads on one shard.
type lockEvent uint8

const (
	// locksGranted says that the attempt has them.
	locksGranted lockEvent = iota
	// locksReleased says that the call's last attempt had them, and has ended.
	locksReleased
	// locksDenied says that the call ends without having had them.
	locksDenied
)

// endsAdvisoryLocks is true for exactly one event of a call. The prepared locks of a lookup do not replace the advisory
// ones, because the attempt that follows it needs those.
func (event lockEvent) endsAdvisoryLocks(purpose lock.Purpose) bool {
	if purpose == lock.PurposeLookup {
		return event != locksGranted
	}
	return event != locksReleased
}

// updateAdvisoryLocks is the only function that releases advisory locks for the commit protocol.
func (s *services) updateAdvisoryLocks(owner lock.Owner, purpose lock.Purpose, event lockEvent) {
	if event.endsAdvisoryLocks(purpose) {
		s.features.AdvisoryLocks.ReleaseAdvisoryLocks(owner)
	}
}
