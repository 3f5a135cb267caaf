package format

import "time"

// History numbers the histories of a shard's log. It is 0 until the shard continues without replicas
// that may have had committed entries, which abandons those entries. See journal/accepted-loss.md.
//
// The history is the high part of a Raft term, so every term of a later history is above all of an earlier one.
type History uint32

const (
	// electionCountBits is the width of the part of a term that counts the elections of one history.
	electionCountBits = 26
	// MaxHistory keeps a term within the 52 bits that an attempt ID has for it.
	MaxHistory History = 1<<26 - 1
	// maxClockHistory, in the year 2095, leaves numbers for the histories after one from a wrong wall clock.
	maxClockHistory = MaxHistory - 1<<20
)

// GetHistory returns the history that term belongs to.
func GetHistory(term uint64) History { return History(term >> electionCountBits) }

// GetFirstTerm returns the lowest term of the history.
func (h History) GetFirstTerm() uint64 { return uint64(h) << electionCountBits }

// GetEndMilliseconds returns the end of the minute that h stands for in GetNext, as a Unix time.
func (h History) GetEndMilliseconds() uint64 {
	return (uint64(h) + 1) * uint64(time.Minute.Milliseconds())
}

// GetNext returns the number of a history that begins at wallClock. It is at least the Unix time in
// minutes, so that it also exceeds those that only absent replicas know.
func (h History) GetNext(wallClock time.Time) History {
	return min(max(h+1, History(min(max(wallClock.Unix()/60, 0), int64(maxClockHistory)))), MaxHistory)
}
