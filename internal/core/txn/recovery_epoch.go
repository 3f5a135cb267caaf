package txn

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// A recovery epoch starts at the Unix time in milliseconds, shifted by recoveryEpochClockShift. That rises more than 60 times
	// as fast as clients can advance a clock, so it is above every timestamp of the abandoned recovery epoch.
	recoveryEpochClockShift = 20
	// maxRecoveryEpochMilliseconds, in the year 2109, keeps that timestamp below barrier.MaxTimestamp.
	maxRecoveryEpochMilliseconds = 1 << 42
	// minRecoveryEpochClockAdvance, 17 minutes, separates a recovery epoch from its log if the wall clock is behind.
	minRecoveryEpochClockAdvance = 1 << 40
	// recoveryEpochClockStep, 66 s, then separates consecutive recovery epochs that continue the same log.
	recoveryEpochClockStep = 1 << 36
	// inheritedEpochTimestamp is the start of a recovery epoch that an added shard has only because its terms exceed those of a removed one.
	inheritedEpochTimestamp = 0
)

// IsRecoveryEpochInherited reports whether the shard was created with recoveryEpoch, which then stands for no loss of its own.
func (e *Engine) IsRecoveryEpochInherited(recoveryEpoch format.RecoveryEpoch) bool {
	return e.state.log.GetRecoveryEpochStart() == protocol.RecoveryEpochStart{RecoveryEpoch: recoveryEpoch, Timestamp: inheritedEpochTimestamp}
}

// continueRecoveryEpoch prepares a leader whose applied log ends in the recovery epoch that start describes. If the term belongs to a later
// one, other shards and clients may know timestamps, versions and feed positions that this log lacks. The first batch then
// moves the clock above them and expires all feeds.
func (l *leader) continueRecoveryEpoch(start protocol.RecoveryEpochStart) {
	if recoveryEpoch := format.GetRecoveryEpoch(l.Term); recoveryEpoch > start.RecoveryEpoch {
		if !mutation.IsActive("history-keeps-clock") {
			l.log.AdvanceClock(computeFirstTimestamp(l.log.GetClock(), l.GetUnixMilliseconds(), start.RecoveryEpoch, recoveryEpoch))
		}
		start = protocol.RecoveryEpochStart{RecoveryEpoch: recoveryEpoch, Timestamp: l.log.GetClock()}
		l.log.AddStateRecord(start.AppendRecord(nil))
		if !mutation.IsActive("history-keeps-feeds") {
			l.feeds.ExpireAllFeeds()
		}
	}
	gap := lock.DeltaCountGap{EndTimestamp: start.Timestamp, EndCount: start.RecoveryEpoch.GetFirstDeltaCount()}
	l.locks.SetDeltaCountGap(gap.MergeWith(l.migrator.Applied.Ownership.Gap))
}

// computeFirstTimestamp returns the first timestamp of recovery epoch, whose log ends at clock in logRecoveryEpoch. That is the wall clock,
// because the next recovery epoch may continue the same log, and must get above this one. If clock or recovery epoch shows that
// the wall clock is behind, the result rises with recovery epoch instead, whose number is recorded outside the log.
func computeFirstTimestamp(clock, unixMilliseconds uint64, logRecoveryEpoch, recoveryEpoch format.RecoveryEpoch) uint64 {
	recoveryEpochTimestamp := recoveryEpoch.GetEndMilliseconds() << recoveryEpochClockShift
	if mutation.IsActive("history-trusts-wall-clock") {
		recoveryEpochTimestamp = 0
	}
	if timestamp := min(unixMilliseconds, maxRecoveryEpochMilliseconds) << recoveryEpochClockShift; timestamp > clock && timestamp+minRecoveryEpochClockAdvance > recoveryEpochTimestamp {
		return timestamp
	}
	return max(recoveryEpochTimestamp, clock+minRecoveryEpochClockAdvance+min(uint64(recoveryEpoch-logRecoveryEpoch)*recoveryEpochClockStep, minRecoveryEpochClockAdvance))
}
