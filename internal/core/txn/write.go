package txn

import (
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// writeObserver is told of each change to a row before it happens.
type writeObserver interface {
	// observeWrite receives the zero write if the row is replaced outside a transaction's steps.
	observeWrite(entry *lock.Entry, write lock.Write, timestamp uint64)
}

// rowWriter is the only component that changes rows. Every change goes to the lock table and to the
// open batch in one step, so the table always has the rows as they will be once the log is applied.
type rowWriter struct {
	locks         *lock.Table
	log           *batchLog
	barrierReader *barrierReader
	expirer       *expirer
	// observer may be nil.
	observer writeObserver
}

// applyDecision applies a decision to the locks that an attempt holds on this shard, and releases them.
func (w *rowWriter) applyDecision(request *lock.Request, result *decisionResult, isOwnDecision bool) {
	w.log.advanceClock(result.timestamp)
	if request.OutcomeKey != "" {
		w.writeOutcome(request, result)
	}
	switch {
	case request.IsBlock:
		w.settleBlock(request, result)
	case result.isCommitted:
		w.commitSteps(request, result, isOwnDecision)
	default:
		w.locks.ReleaseRequest(request)
	}
}

func (w *rowWriter) commitSteps(request *lock.Request, result *decisionResult, isOwnDecision bool) {
	for index := range request.Steps {
		step := &request.Steps[index]
		if w.log.open.rowBytes += len(step.Value); step.Kind.IsHoldKind() {
			w.expirer.observeStep(step)
		}
	}
	w.locks.CommitWrites(request, result.timestamp, func(write lock.Write, timestamp uint64) {
		entry := write.GetEntry()
		w.recordWrite(entry, write, timestamp, result.hasCommitRecord && isValueStep(write.GetLastOperation()))
		// A commit in one round was durable before its record.
		if isOwnDecision && !result.hasCommitRecord {
			entry.DecisionBatch = w.log.open.sequence
		}
	})
}

// writeOutcome writes the outcome row that request holds.
func (w *rowWriter) writeOutcome(request *lock.Request, result *decisionResult) {
	entry := request.GetOutcomeEntry()
	w.recordWrite(entry, lock.Write{}, result.timestamp, result.hasCommitRecord)
	w.locks.SetRow(entry, kv.Row{Kind: kv.RowBytes, Value: result.outcome})
	w.log.open.rowBytes += len(result.outcome)
}

// recordWrite logs no row if isDerived, which says that a recordCommit has the write.
func (w *rowWriter) recordWrite(entry *lock.Entry, write lock.Write, timestamp uint64, isDerived bool) {
	if w.observer != nil {
		w.observer.observeWrite(entry, write, timestamp)
	}
	if entry.BarrierReadCount > 0 {
		w.barrierReader.observeWrite(entry, write, timestamp)
	}
	if isDerived {
		w.log.addDerivedRow(entry)
	} else {
		w.log.addRow(entry)
	}
}
