package checker

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A reader's snapshot is checked as a backup. It has no outcome rows, so it claims to have exactly the
// commits up to its timestamp, and its rows and its totals verify that claim.

// checkSnapshotMembership is checkBackupOutcomes for a snapshot.
func (t *transactionCalls) checkSnapshotMembership(b *backup) {
	if t.final == nil || t.final.Outcome.Status != kv.StatusCommitted {
		return
	}
	isIncluded := t.final.Outcome.Timestamp <= b.Timestamp
	t.narrowCuts(b.cuts, isIncluded)
	mayPrecedeOpening := func(call *history.Record) bool {
		return call.Generator != b.Generator || call.Invoked <= b.Snapshot.Opened
	}
	switch {
	case !isIncluded && t.final.Generator == b.Generator && t.final.Completed < b.Invoked:
		t.reportCalls(PropertyBackups, fmt.Sprintf("was final before the snapshot at timestamp %d began, but is missing from it", b.Timestamp))
	case isIncluded && !t.hasCall(mayPrecedeOpening):
		t.reportCalls(PropertyBackups, fmt.Sprintf("began after the snapshot at timestamp %d was opened, but is in it", b.Timestamp))
	}
}

// addSnapshotInflow adds the inflow of a commit at timestamp to the snapshots that have it.
func (w *worker) addSnapshotInflow(inflow history.Assets, timestamp uint64) {
	for index := range w.partialBackups {
		if b := &w.partialBackups[index]; timestamp <= b.Timestamp {
			b.inflow.Add(inflow, 1)
		}
	}
}

// checkSnapshotTotals is checkConservation for each snapshot.
func (w *worker) checkSnapshotTotals(initial history.Assets) {
	for index, b := range w.backups {
		if b.Snapshot == nil {
			continue
		}
		expected := initial
		for _, other := range w.workers {
			expected.Add(other.partialBackups[index].inflow, 1)
		}
		if w.checkedCounts[PropertyConservation]++; b.Snapshot.Assets != expected {
			summary := fmt.Sprintf("the snapshot at timestamp %d has the totals %+v, expected %+v", b.Timestamp, b.Snapshot.Assets, expected)
			w.reportViolation(PropertyConservation, history.Interval{Invoked: b.Invoked, Completed: b.Snapshot.Opened}, summary, func() []string { return nil })
		}
	}
}

// isOmittedHold reports whether a snapshot is right to lack the hold with key, because it lists only active ones.
func isOmittedHold(key string, expected, observed history.Row) bool {
	return history.IsHoldKey(key) && observed.Kind == kv.RowAbsent && expected.Value != history.GetHoldValue(kv.HoldActive)
}
