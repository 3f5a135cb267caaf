package checker

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// keyDoubt says what transactions in doubt can hold of one key. A history does not name coordinators, so each
// transaction that an outage affects counts. That also covers commit_rounds=1.
type keyDoubt struct {
	// lockTime and unitsTime are the earliest times at which such a transaction can have a lock, or units.
	lockTime, unitsTime time.Duration
	// decrease and increase sum all additions that any call requested.
	decrease, increase float64
	// isReplaced is true if any call has another operation on the key.
	isReplaced bool
	initialRow history.Row
	// hasBlocks is true if escrow blocks can hold any number of its units.
	hasBlocks bool
}

// keyDoubts has the keys of the calls that were refused as in doubt.
type keyDoubts map[string]*keyDoubt

func (w *worker) collectDoubts() keyDoubts {
	doubts := keyDoubts{}
	w.visitTransactionCalls(func(call *history.Record) {
		visitKeys(call, func(key string, _ *history.Operation) {
			if call.Outcome.Refusal == kv.RefusalInDoubt && doubts[key] == nil {
				doubts[key] = &keyDoubt{lockTime: endOfTime, unitsTime: endOfTime, hasBlocks: w.metadata.AllowsEscrowBlocks}
				if initial, _ := w.findInitialRange(key); initial != nil {
					doubts[key].initialRow = initial.row
				}
			}
		})
	})
	for chunkIndex := range w.history.GetChunkCount() {
		w.history.VisitChunk(chunkIndex, 1<<history.KindInitialRow, &w.record, func() {
			if doubt := doubts[w.record.Entries[0].Key]; doubt != nil {
				doubt.initialRow = w.record.Entries[0].Row
			}
		})
	}
	w.visitTransactionCalls(func(call *history.Record) {
		visitKeys(call, func(key string, operation *history.Operation) {
			if doubt := doubts[key]; doubt != nil {
				doubt.addAccess(operation, w.findDoubtTime(call))
			}
		})
	})
	return doubts
}

// findDoubtTime returns the earliest time at which an outage can have left call in doubt, or endOfTime.
func (w *worker) findDoubtTime(call *history.Record) time.Duration {
	shards := w.collectShards(*call)
	for index := range w.metadata.Outages {
		if outage := &w.metadata.Outages[index]; call.Invoked < outage.End && outage.AffectsShards(shards) {
			return max(call.Invoked, outage.Start)
		}
	}
	return endOfTime
}

// addAccess counts an operation, or a read if that is nil, which can be in doubt from doubtTime.
func (d *keyDoubt) addAccess(operation *history.Operation, doubtTime time.Duration) {
	if needsLock(operation) {
		d.lockTime, d.isReplaced = min(d.lockTime, doubtTime), d.isReplaced || operation != nil
		return
	}
	d.unitsTime = min(d.unitsTime, doubtTime)
	d.decrease += math.Min(float64(operation.Number), 0)
	d.increase += math.Max(float64(operation.Number), 0)
}

// mayLackUnits is false if the counter stays within its bounds whichever additions commit.
func (d *keyDoubt) mayLackUnits() bool {
	row := &d.initialRow
	return d.hasBlocks || d.isReplaced || row.Kind != kv.RowCounter ||
		float64(row.Counter)+d.decrease < float64(row.Min) || float64(row.Counter)+d.increase > float64(row.Max)
}

// explainsRefusal reports whether call was refused as in doubt, and can have needed a lock or units that were.
func (doubts keyDoubts) explainsRefusal(call *history.Record) (isExplained bool) {
	if call.Outcome.Refusal != kv.RefusalInDoubt {
		return false
	}
	visitKeys(call, func(key string, operation *history.Operation) {
		doubt := doubts[key]
		needsUnits := needsLock(operation) || doubt.mayLackUnits()
		isExplained = isExplained || doubt.lockTime <= call.Completed || needsUnits && doubt.unitsTime <= call.Completed
	})
	return isExplained
}

// needsLock is false for an operation that needs only units of an existing counter. operation is nil for a read.
func needsLock(operation *history.Operation) bool {
	return operation == nil || operation.Kind != kv.OperationAdd || operation.Create
}
