package format

import "time"

// RecoveryEpoch numbers what the manual and the cluster file call the histories of a shard. It is 0 until the shard continues without replicas
// that may have had committed entries, which abandons those entries. See journal/accepted-loss.md.
//
// The recovery epoch is the high part of a Raft term, so every term of a later recovery epoch is above all of an earlier one.
type RecoveryEpoch uint32

const (
	// electionCountBits is the width of the part of a term that counts the elections of one recovery epoch.
	electionCountBits = 26
	// MaxRecoveryEpoch keeps a term within the 52 bits that an attempt ID has for it.
	MaxRecoveryEpoch RecoveryEpoch = 1<<26 - 1
	// maxClockRecoveryEpoch, in the year 2095, leaves numbers for the recovery epochs after one from a wrong wall clock.
	maxClockRecoveryEpoch = MaxRecoveryEpoch - 1<<20
)

// GetRecoveryEpoch returns the recovery epoch that term belongs to.
func GetRecoveryEpoch(term uint64) RecoveryEpoch { return RecoveryEpoch(term >> electionCountBits) }

// GetFirstTerm returns the lowest term of the recovery epoch.
func (h RecoveryEpoch) GetFirstTerm() uint64 { return uint64(h) << electionCountBits }

// GetFirstDeltaCount returns the lowest delta count that the recovery epoch gives to a counter of an earlier one.
func (h RecoveryEpoch) GetFirstDeltaCount() uint64 {
	const deltaCountShift = 32
	return uint64(h) << deltaCountShift
}

// GetTime returns the start of the minute that h stands for in GetNext, or the zero time for 0.
func (h RecoveryEpoch) GetTime() time.Time {
	if h == 0 {
		return time.Time{}
	}
	return time.Unix(int64(h)*60, 0).UTC()
}

// GetEndMilliseconds returns the end of the minute that h stands for in GetNext, as a Unix time.
func (h RecoveryEpoch) GetEndMilliseconds() uint64 {
	return (uint64(h) + 1) * uint64(time.Minute.Milliseconds())
}

// GetNext returns the number of a recovery epoch that begins at wallClock. It is at least the Unix time in
// minutes, so that it also exceeds those that only absent replicas know.
func (h RecoveryEpoch) GetNext(wallClock time.Time) RecoveryEpoch {
	return min(max(h+1, RecoveryEpoch(min(max(wallClock.Unix()/60, 0), int64(maxClockRecoveryEpoch)))), MaxRecoveryEpoch)
}
