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
	// minHistoryClockAdvance, 17 minutes, separates a history from its log if the wall clock is behind.
	minHistoryClockAdvance = 1 << 40
	// historyClockStep, 66 s, then separates consecutive histories that continue the same log.
	historyClockStep = 1 << 36
	// deltaCountShift turns a history into the lowest delta count that it gives to a counter of an earlier one.
	deltaCountShift = 32
)

// continueHistory prepares a leader whose applied log ends in the history that start describes. If the term belongs to a later
// one, other shards and clients may know timestamps, versions and feed positions that this log lacks. The first batch then
// moves the clock above them and expires all feeds.
func (l *leader) continueHistory(start protocol.HistoryStart) {
	if history := format.GetHistory(l.Term); history > start.History {
		l.log.AdvanceClock(computeFirstTimestamp(l.log.GetClock(), l.GetUnixMilliseconds(), start.History, history))
		start = protocol.HistoryStart{History: history, Timestamp: l.log.GetClock()}
		l.log.AddStateRecord(start.AppendRecord(nil))
		l.feeds.ExpireAllFeeds()
	}
	l.locks.SetDeltaCountGap(lock.DeltaCountGap{EndTimestamp: start.Timestamp, EndCount: uint64(start.History) << deltaCountShift})
}

// computeFirstTimestamp returns the first timestamp of history, whose log ends at clock in logHistory. That is the wall clock,
// because the next history may continue the same log, and must get above this one. If clock or history shows that
// the wall clock is behind, the result rises with history instead, whose number is recorded outside the log.
func computeFirstTimestamp(clock, unixMilliseconds uint64, logHistory, history format.History) uint64 {
	historyTimestamp := history.GetEndMilliseconds() << historyClockShift
	if timestamp := min(unixMilliseconds, maxHistoryMilliseconds) << historyClockShift; timestamp > clock && timestamp+minHistoryClockAdvance > historyTimestamp {
		return timestamp
	}
	return max(historyTimestamp, clock+minHistoryClockAdvance+min(uint64(history-logHistory)*historyClockStep, minHistoryClockAdvance))
}
