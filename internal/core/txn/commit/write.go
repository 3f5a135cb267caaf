package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// rowWriter is the only component that changes rows. Every change goes to the lock table and to the
// open batch in one step, so the table always has the rows as they will be once the log is applied.
type rowWriter struct {
	locks    *lock.Table
	log      *batchlog.Log
	features *Features
	// observer may be nil.
	observer writeObserver
	// resolvedValue is the memory of the last put with selections.
	resolvedValue []byte
	// bitRowBytes sums the bit rows that the current commit has added to the open batch.
	bitRowBytes int
}

// applyDecision applies a decision to the locks that an attempt holds on this shard, and releases them.
func (w *rowWriter) applyDecision(request *lock.Request, result *protocol.DecisionResult, isOwnDecision bool) {
	w.log.AdvanceClock(result.Timestamp)
	if request.OutcomeKey != "" && (result.IsCommitted || !mutation.IsActive("record-only-commits")) {
		w.writeOutcome(request, result)
	}
	switch {
	case request.Purpose == lock.PurposeBlock:
		w.settleBlock(request, result)
	case result.IsCommitted:
		w.commitSteps(request, result, isOwnDecision)
	default:
		w.locks.ReleaseRejected(request)
	}
}

func (w *rowWriter) commitSteps(request *lock.Request, result *protocol.DecisionResult, isOwnDecision bool) {
	if mutation.IsActive("late-decision-restarts-timeout") {
		result.MinAge = 0
	}
	if mutation.IsActive("participant-keeps-prepared-deadline") && !isOwnDecision {
		result.TimeoutStart = 0
	}
	for index := range request.Steps {
		step := &request.Steps[index]
		if step.StoresSelections && !mutation.IsActive("put-omits-selections") {
			w.resolvedValue = format.ResolvePut(w.resolvedValue[:0], &step.Operation, result.Outcome)
		}
		if w.log.AddPendingBytes(len(step.Value)); step.Kind.IsHoldKind() {
			w.features.Holds.CommitStep(step, *result)
		}
	}
	w.bitRowBytes = 0
	w.locks.CommitWrites(request, result.Timestamp, func(write lock.Write, timestamp uint64) {
		entry := write.GetEntry()
		if write.GetLastOperation().Kind == kv.OperationExtendHold {
			// The step has only the new deadline, but the batch gets the whole row.
			w.log.AddPendingBytes(len(w.locks.GetRow(entry).Value))
		}
		// A replica would derive a put without the creation timestamp of its row.
		isValueStep := protocol.IsValueStep(write.GetLastOperation()) && (!write.ContinuesBitRow() || mutation.IsActive("derived-row-loses-its-creation"))
		isDerived := result.HasCommitRecord && (isValueStep || mutation.IsActive("commit-record-replaces-every-row"))
		w.recordWrite(entry, write, timestamp, isDerived)
		// A commit in one round was durable before its record.
		if isOwnDecision && !result.HasCommitRecord {
			entry.DecisionBatch = w.log.GetOpenSequence()
		}
	})
	w.log.ShareRows(w.bitRowBytes)
}

// writeOutcome writes the outcome row that request holds.
func (w *rowWriter) writeOutcome(request *lock.Request, result *protocol.DecisionResult) {
	entry := request.GetOutcomeEntry()
	w.recordWrite(entry, lock.Write{}, result.Timestamp, result.HasCommitRecord)
	w.locks.SetRow(entry, kv.Row{Kind: kv.RowBytes, Value: result.Outcome})
	w.log.AddPendingBytes(len(result.Outcome))
}

// recordWrite logs no row if isDerived, which says that a protocol.RecordCommit has the write.
func (w *rowWriter) recordWrite(entry *lock.Entry, write lock.Write, timestamp uint64, isDerived bool) {
	if w.observer != nil {
		w.observer.ObserveWrite(entry, write, timestamp)
	}
	if entry.BarrierReadCount > 0 {
		w.features.BarrierReads.ObserveWrite(entry, write, timestamp)
	}
	if isDerived {
		w.log.AddDerivedRow(entry)
		return
	}
	if entry.WriteBatch != w.log.GetOpenSequence() {
		// A bit operation has only its units, but the batch gets the whole row.
		w.log.AddPendingBytes(entry.CountBitRowBytes())
		w.bitRowBytes += entry.CountBitRowBytes()
	}
	w.log.AddRow(entry)
}

// settleBlock applies the usages that result has in place of an outcome.
func (w *rowWriter) settleBlock(block *lock.Request, result *protocol.DecisionResult) {
	usages := protocol.MustDecodeBlockUsages(result.Outcome)
	w.locks.CommitBlock(block, usages, func(write lock.Write, timestamp uint64) { w.recordWrite(write.GetEntry(), write, timestamp, false) })
}
