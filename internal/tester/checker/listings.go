package checker

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A listing has all rows at one rank: a backup, a snapshot or the final state.

// loadRow takes note of an initial, final, backup or watched row of the current key.
func (w *worker) loadRow(record *history.Record) {
	r, row := &w.replay, record.Entries[0].Row
	switch record.Kind {
	case history.KindInitialRow:
		w.initialAssets.Add(r.initialAssets, -1)
		w.initialAssets.Add(record.Assets, 1)
		r.initial, r.row, r.initialAssets = row, row, record.Assets
	case history.KindWatchedRow:
		r.watchedRows = append(r.watchedRows, watchedRow{getCompletion(record), row})
	case history.KindBackupRow:
		if index := slices.IndexFunc(w.backups, func(b backup) bool { return b.Timestamp == record.Timestamp }); index >= 0 {
			w.loadListingRow(index, row)
		}
	case history.KindFinalRow:
		if !w.metadata.HasFinalState || !w.loadListingRow(len(w.backups), row) || history.IsHoldKey(r.key) {
			return
		}
		w.finalRowCount++
		w.finalAssets.Add(record.Assets, 1)
		if row.Counter < row.Min || row.Counter > row.Max {
			w.reportFinal(PropertyCounterBounds, "key %q: the final row is %s", r.key, describeRow(row))
		}
	default:
	}
}

// loadListingRow reports whether row is the first of the current key in the listing at index.
func (w *worker) loadListingRow(index int, row history.Row) bool {
	previous := &w.replay.listingRows[index]
	if previous.Kind == kv.RowAbsent {
		*previous = row
		return true
	}
	if *previous != row {
		w.reportKey(ambiguousRecord, history.Interval{Invoked: endOfTime, Completed: endOfTime}, func() []string {
			return []string{describeRow(*previous), describeRow(row)}
		})
	}
	return false
}

// compareListings compares the current row with each remaining listing below stepRank.
func (w *worker) compareListings(stepRank rank, events []event) {
	for r := &w.replay; r.nextListing < len(r.listingRows) && w.listingRanks[r.nextListing] < stepRank; {
		w.compareNextListing(events)
	}
}

func (w *worker) compareAllListings(events []event) {
	for w.replay.nextListing < len(w.replay.listingRows) {
		w.compareNextListing(events)
	}
}

func (w *worker) compareNextListing(events []event) {
	r := &w.replay
	index, observed := r.nextListing, r.listingRows[r.nextListing]
	r.nextListing++
	if index == len(w.backups) && history.IsHoldKey(r.key) {
		w.checkHoldEnd(observed)
		return
	}
	found := wrongBackupRow
	if index == len(w.backups) {
		found = wrongFinalRow
	} else if snapshot := w.backups[index].Snapshot; snapshot != nil && (snapshot.OmitsRows || isOmittedHold(r.key, r.row, observed)) {
		return
	} else if isOmittedHold(r.key, r.row, observed) && w.backups[index].MayLackOutcome(keyspace.GetHoldID(r.key)) {
		return
	}
	w.countComparison(found.property)
	if r.hasFailed || matchRow(&r.row, observed) {
		return
	}
	// The fault that matters is one that overlaps the writes.
	interval := history.Interval{Invoked: endOfTime, Completed: endOfTime}
	if r.writeCount > 0 {
		interval.Invoked = w.readStep(r.recentWrites[max(r.writeCount-recentWriteCount, 0)%recentWriteCount]).Invoked
		interval.Completed = w.readStep(r.recentWrites[(r.writeCount-1)%recentWriteCount]).Completed
	}
	w.reportKey(found, interval, func() []string {
		actual := "final row: "
		if found == wrongBackupRow {
			actual = fmt.Sprintf("row in the backup at timestamp %d: ", w.backups[index].Timestamp)
		}
		return append([]string{"expected row: " + describeRow(r.row), actual + describeRow(observed)}, w.describeCandidateCommits(events, observed)...)
	})
}

// describeCandidateCommits lists the commits whose loss or repetition would explain the observed counter.
func (w *worker) describeCandidateCommits(events []event, observed history.Row) []string {
	expected := w.replay.row
	delta, label := observed.Counter-expected.Counter, "may have been applied twice: "
	switch {
	case observed.Kind != kv.RowCounter || observed.Version.Timestamp != expected.Version.Timestamp && expected.Version.Timestamp != 0:
		return nil
	case observed.Version.DeltaCount+1 == expected.Version.DeltaCount:
		delta, label = -delta, "may have been lost: "
	case observed.Version.DeltaCount != expected.Version.DeltaCount+1:
		return nil
	}
	var lines []string
	for _, e := range events {
		if e.sortKey == 0 {
			continue
		}
		s := w.readStep(e.getPosition())
		if s.request == nil || s.Outcome.Status != kv.StatusCommitted || e.getItem() < len(s.request.Reads) {
			continue
		}
		if operation := s.request.Operations[e.getItem()-len(s.request.Reads)]; operation.Kind == kv.OperationAdd && operation.Number == delta {
			if lines = append(lines, label+describeCall(s.Record)); len(lines) > recentWriteCount {
				return []string{fmt.Sprintf("%sone of more than %d additions of %+d", label, recentWriteCount, delta)}
			}
		}
	}
	return lines
}
