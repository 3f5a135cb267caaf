package txn

import (
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// A history starts at the Unix time in milliseconds, shifted by historyClockShift. That rises more than 60 times
	// as fast as clients can advance a clock, so it is above every timestamp of the abandoned history.
	historyClockShift = 20
	// maxHistoryMilliseconds, in the year 2109, keeps that timestamp below barrier.MaxTimestamp.
	maxHistoryMilliseconds = 1 << 42
	// minHistoryClockAdvance separates two histories if the wall clock is behind.
	minHistoryClockAdvance = 1 << 40
	// deltaCountShift turns a history into the lowest delta count that it gives to a counter of an earlier one.
	deltaCountShift = 32
)

// continueHistory prepares a leader whose applied log ends in the history that start describes. If the term belongs to a later
// one, other shards and clients may know timestamps, versions and feed positions that this log lacks. The first batch then
// moves the clock above them and expires all feeds.
func (l *leader) continueHistory(start protocol.HistoryStart) {
	if history := format.GetHistory(l.Term); history > start.History {
		l.log.AdvanceClock(computeFirstTimestamp(l.log.GetClock(), l.GetUnixMilliseconds()))
		start = protocol.HistoryStart{History: history, Timestamp: l.log.GetClock()}
		l.log.AddStateRecord(start.AppendRecord(nil))
		l.feeds.ExpireAllFeeds()
	}
	l.locks.SetDeltaCountGap(lock.DeltaCountGap{EndTimestamp: start.Timestamp, EndCount: uint64(start.History) << deltaCountShift})
}

// computeFirstTimestamp returns the first timestamp of a history whose log ends at clock. It exceeds the wall clock only if clock
// does, because the next history may continue the same log, and then has only the wall clock to get above this one.
func computeFirstTimestamp(clock, unixMilliseconds uint64) uint64 {
	if timestamp := min(unixMilliseconds, maxHistoryMilliseconds) << historyClockShift; timestamp > clock {
		return timestamp
	}
	return clock + minHistoryClockAdvance
}
