package checker

import (
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// keyDoubt says what transactions in doubt can hold of one key. A history does not name coordinators, so each
// transaction that an outage affects counts. That also covers commit_rounds=1.
type keyDoubt struct {
	// lockPeriods and unitsPeriods are those in which such a transaction can have a lock, or units.
	lockPeriods, unitsPeriods periodSet
	// decrease and increase sum all additions that any call requested.
	decrease, increase float64
	// isReplaced is true if any call has another operation on the key.
	isReplaced bool
	initialRow history.Row
}

// periodSet is a union of periods.
type periodSet []history.Interval

// findOverlap returns an element that overlaps period, or nil.
func (s *periodSet) findOverlap(period history.Interval) *history.Interval {
	for index, element := range *s {
		if element.Invoked <= period.Completed && period.Invoked <= element.Completed {
			return &(*s)[index]
		}
	}
	return nil
}

// addPeriod ignores the zero period.
func (s *periodSet) addPeriod(period history.Interval) {
	if period == (history.Interval{}) {
		return
	}
	if element := s.findOverlap(period); element != nil {
		element.Invoked, element.Completed = min(element.Invoked, period.Invoked), max(element.Completed, period.Completed)
	} else {
		*s = append(*s, period)
	}
}

// keyDoubts has the keys of the calls that were refused as in doubt.
type keyDoubts map[string]*keyDoubt

// collectDoubts takes the result of listExcuses.
func (w *worker) collectDoubts(excuses []history.Outage) keyDoubts {
	doubts := keyDoubts{}
	w.visitTransactionCalls(func(call *history.Record) {
		visitKeys(call, func(key string, _ *history.Operation) {
			if call.Outcome.Refusal == kv.RefusalInDoubt && doubts[key] == nil {
				doubts[key] = &keyDoubt{}
				if initial := w.findInitialRange(key); initial != nil {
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
				doubt.addAccess(operation, w.findDoubtPeriod(call, excuses))
			}
		})
	})
	return doubts
}

// findDoubtPeriod returns the period in which an outage can have left call in doubt, or the zero period. Every participant
// has the decision once the call has completed and its shards have then had none of excuses for MaxResolveAfterHeal.
func (w *worker) findDoubtPeriod(call *history.Record, excuses []history.Outage) history.Interval {
	shards, end := w.collectShards(*call), min(call.Completed, endOfTime)+MaxResolveAfterHeal
	for index := range excuses {
		if excuse := &excuses[index]; excuse.Start < end && end-MaxResolveAfterHeal < excuse.End && excuse.AffectsShards(shards) {
			end = min(excuse.End, endOfTime) + MaxResolveAfterHeal
		}
	}
	index := slices.IndexFunc(w.metadata.Outages, func(outage history.Outage) bool {
		return call.Invoked < outage.End && outage.Start < end && outage.AffectsShards(shards)
	})
	if index < 0 {
		return history.Interval{}
	}
	return history.Interval{Invoked: max(call.Invoked, w.metadata.Outages[index].Start), Completed: end}
}

// addAccess counts an operation, or a read if that is nil, which can be in doubt during period.
func (d *keyDoubt) addAccess(operation *history.Operation, period history.Interval) {
	if needsLock(operation) {
		d.lockPeriods.addPeriod(period)
		d.isReplaced = d.isReplaced || operation != nil
		return
	}
	d.unitsPeriods.addPeriod(period)
	d.decrease += math.Min(float64(operation.Number), 0)
	d.increase += math.Max(float64(operation.Number), 0)
}

// mayLackUnits is false if the counter stays within its bounds whichever additions commit.
func (d *keyDoubt) mayLackUnits() bool {
	row := &d.initialRow
	return d.isReplaced || row.Kind != kv.RowCounter ||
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
		isExplained = isExplained || doubt.lockPeriods.findOverlap(call.Interval) != nil || needsUnits && doubt.unitsPeriods.findOverlap(call.Interval) != nil
	})
	return isExplained
}

// needsLock is false for an operation that needs only units of an existing counter. operation is nil for a read.
func needsLock(operation *history.Operation) bool {
	return operation == nil || operation.Kind != kv.OperationAdd || operation.Create || operation.HasResultBounds
}
