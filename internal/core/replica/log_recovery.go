package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// checkpointRelation says how the store's checkpoint relates to a recovered log.
type checkpointRelation uint8

const (
	// checkpointInLog is an entry of the log, or the position that the log follows.
	checkpointInLog checkpointRelation = iota
	// checkpointAfterLog supersedes the log, as after a crash between a state transfer and the log's next write.
	checkpointAfterLog
	// checkpointOutdated is from an older store, or one whose commits an accepted loss has abandoned.
	checkpointOutdated
	// checkpointUnproven may be either the log's base or abandoned. It is handled as outdated, but is no evidence against the log.
	checkpointUnproven
)

func getLastRecoveredPosition(recovered *Recovered, state *durableState) position {
	count := len(recovered.Entries)
	if count == 0 {
		return state.logBase
	}
	return position{term: recovered.Entries[count-1].Term, index: recovered.FirstIndex + uint64(count) - 1}
}

// compareWithUnknownBase judges a checkpoint directly before a log of formats 1 to 4, which does not record its base. Terms never
// decrease, and each begins with Raft's empty entry, so an entry with data has the term of its predecessor.
func compareWithUnknownBase(checkpoint position, recovered *Recovered, state *durableState) checkpointRelation {
	checkpointEpoch := format.GetRecoveryEpoch(checkpoint.term)
	switch {
	case mutation.IsActive("earlier-format-trusts-any-store"):
		return checkpointInLog
	case len(recovered.Entries) == 0:
		if checkpoint.index > 0 && checkpointEpoch < format.GetRecoveryEpoch(state.term) {
			return checkpointOutdated
		}
		return checkpointInLog
	}
	switch first := recovered.Entries[0]; {
	case checkpointEpoch == format.GetRecoveryEpoch(first.Term), checkpoint.index == 0:
		return checkpointInLog
	case checkpointEpoch < format.GetRecoveryEpoch(first.Term) && first.Size == 0:
		return checkpointUnproven
	}
	return checkpointOutdated
}

// compareCheckpoint relies on two rules of the writer. A truncation keeps an entry at or before the checkpoint, so a log that
// begins directly after one was reset there. And every position of a reset is in a state record before the entry that follows it.
func compareCheckpoint(checkpoint position, recovered *Recovered, state *durableState) checkpointRelation {
	last, isEmpty := getLastRecoveredPosition(recovered, state), len(recovered.Entries) == 0
	isInstalled := checkpoint == state.nextLogBase && !mutation.IsActive("installed-checkpoint-is-not-recognized")
	isBase := checkpoint == state.logBase || isInstalled
	checkpointEpoch, lastEpoch := format.GetRecoveryEpoch(checkpoint.term), format.GetRecoveryEpoch(last.term)
	switch {
	case !state.hasLogBase && (isEmpty || checkpoint.index+1 == recovered.FirstIndex):
		return compareWithUnknownBase(checkpoint, recovered, state)
	case isEmpty && (isBase || mutation.IsActive("trust-any-store-beside-empty-log")):
		return checkpointInLog
	case isEmpty:
		if checkpoint.index < last.index {
			return checkpointOutdated
		}
	case checkpoint.index+1 == recovered.FirstIndex:
		if isBase || mutation.IsActive("trust-log-after-abandoned-store") && checkpointEpoch < lastEpoch ||
			mutation.IsActive("trust-earlier-history-after-abandoned-store") && checkpointEpoch > format.GetRecoveryEpoch(recovered.Entries[0].Term) {
			return checkpointInLog
		}
		return checkpointOutdated
	case checkpoint.index < recovered.FirstIndex:
		return checkpointOutdated
	case checkpoint.index <= last.index && recovered.Entries[checkpoint.index-recovered.FirstIndex].Term == checkpoint.term:
		return checkpointInLog
	}
	// An abandoned checkpoint is older than the log, even if its index is higher.
	if checkpointEpoch < lastEpoch && !isInstalled && !mutation.IsActive("trust-abandoned-store") {
		return checkpointOutdated
	}
	return checkpointAfterLog
}

// recoverEntryLog returns the recovered entries if relation is checkpointInLog, and otherwise an empty log after checkpoint.
// It does not change file.
func recoverEntryLog(now time.Duration, file Log, recovered *Recovered, checkpoint position, relation checkpointRelation) entryLog {
	log := entryLog{
		file: file, baseIndex: checkpoint.index, evictedIndex: checkpoint.index, slots: []entrySlot{{term: checkpoint.term}},
		hasGap: relation == checkpointOutdated || relation == checkpointUnproven,
	}
	if log.hasGap && mutation.IsActive("discard-log-before-handshake") {
		file.Reset()
	} else if log.hasGap && len(recovered.Entries) > 0 {
		log.afterGap = new(recoverEntryLog(now, file, recovered, position{term: recovered.Entries[0].Term, index: recovered.FirstIndex}, checkpointInLog))
	}
	if relation != checkpointInLog || len(recovered.Entries) == 0 {
		return log
	}
	if recovered.FirstIndex <= checkpoint.index {
		log.baseIndex, log.slots = recovered.FirstIndex, nil
	}
	offset := 0
	for _, header := range recovered.Entries {
		offset += header.Size + entryOverheadBytes
		log.slots = append(log.slots, entrySlot{term: header.Term, endOffset: offset, appendTime: now})
	}
	log.evictedIndex = log.getLastIndex()
	return log
}

// completeRecovery makes the file and the state record agree with the result of recoverEntryLog. An outdated
// checkpoint changes neither, so that a start with the current store recovers the entries.
func (w *logWriter) completeRecovery(checkpoint position, relation checkpointRelation) {
	switch relation {
	case checkpointAfterLog:
		w.resetLog(checkpoint)
	case checkpointInLog:
		base := w.log.getPosition(w.log.baseIndex)
		w.state.logBase, w.state.nextLogBase, w.state.hasLogBase = base, base, true
	}
}
