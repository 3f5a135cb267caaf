package checker

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// recentWriteCount is the number of preceding writes that a counterexample shows.
const recentWriteCount = 4

// keyReplay is the state of the replay of one key.
type keyReplay struct {
	key          string
	initial, row history.Row
	// initialAssets are those of initial.
	initialAssets history.Assets
	// hasLoadedVersion is true until a write replaces the version timestamp that the load gave the row.
	hasLoadedVersion bool
	// listingRows has the recorded row for each of check.listingRanks. Those before
	// nextListing have been compared.
	listingRows []history.Row
	nextListing int
	// recentWrites is a ring buffer of the last of writeCount writes.
	recentWrites [recentWriteCount]history.Position
	writeCount   int
	watchedRows  []watchedRow
	// changes is kept only if the history has scans, or the key has watchedRows.
	changes             []rowChange
	wideBounds          []wideBounds
	committedDirections directionSet
	// hasFailed ends the replay at the first violation, because later ones would follow from it.
	hasFailed bool
}

// replayKeys replays the steps of each key in serial order, and compares every observation of the key.
func (c *check) replayKeys() {
	for _, n := range c.nodes[c.firstBackupNode:] {
		c.listingRanks = append(c.listingRanks, n.rank)
	}
	if c.metadata.HasFinalState {
		c.listingRanks = append(c.listingRanks, finalRank)
	}
	c.groupEvents(grouping{kinds: keyKinds, emit: (*worker).emitRankedEvents, visit: (*worker).replayKey})
}

// keyKinds are the kinds of record that name a key.
const keyKinds = stepKinds | history.RowKinds | 1<<history.KindScan | 1<<history.KindWatchedRow

// emitRankedEvents gives rows and scans the sort key 0, and the items of a step their rank.
func (w *worker) emitRankedEvents(emit emitter) {
	if !stepKinds.Contains(w.record.Kind) {
		for item := range w.record.Entries {
			emit(w.record.Entries[item].Key, 0, item, directionNone)
		}
	} else if s, isStep := w.getStep(&w.record); isStep {
		itemRank := unranked
		s.visitItems(func(key string, _ uint64, item int) {
			if itemRank == unranked || s.Kind == history.KindBounds {
				itemRank = w.nodes[w.findNextNode(newLocation(s.Position, item))].rank
			}
			emit(key, uint64(itemRank), item, directionNone)
		})
	}
}

// visitKeyEvents decodes the events that have the key of the first, and returns the
// others. It visits a transaction once, and any other step once for each item.
func (w *worker) visitKeyEvents(events []event, begin func(key string), visitRow func(*history.Record), visitStep func(step, event)) (collisions []event) {
	var firstKey string
	previous := ^location(0)
	for index, e := range events {
		if index+prefetchCount < len(events) {
			w.history.Prefetch(events[index+prefetchCount].getPosition())
		}
		s := step{Record: &w.record}
		w.history.ReadRecord(e.getPosition(), s.Record)
		if e.sortKey > 0 {
			s, _ = w.getStep(s.Record)
		}
		key := s.getItemKey(e.getItem())
		if index == 0 {
			firstKey = w.copyGroupName(key)
			begin(firstKey)
		}
		switch {
		case key != firstKey:
			collisions = append(collisions, e)
			continue
		case e.sortKey == 0:
			visitRow(s.Record)
		case s.request == nil || e.getPosition() != previous.getPosition():
			visitStep(s, e)
		}
		previous = e.location
	}
	return collisions
}

func (w *worker) replayKey(events []event) (collisions []event) {
	collisions = w.visitKeyEvents(events, w.beginReplay, w.loadRow, func(s step, e event) {
		w.compareListings(rank(e.sortKey), events)
		w.replayStep(s, e.getItem())
	})
	w.compareAllListings(events)
	w.checkListedLoadVersions(w.replay.listingRows)
	w.checkScans()
	w.keepWideBounds()
	w.checkWatchedRows()
	return collisions
}

func (w *worker) beginReplay(key string) {
	r := &w.replay
	r.key, r.nextListing, r.writeCount, r.changes, r.hasFailed = key, 0, 0, r.changes[:0], false
	r.initial, r.initialAssets, r.watchedRows = history.Row{}, history.Assets{}, r.watchedRows[:0]
	r.wideBounds, r.committedDirections = r.wideBounds[:0], 0
	w.hasListKey = w.hasListKey || w.metadata.ListPrefix != "" && w.isListKey(key)
	if initial := w.findInitialRange(key); initial != nil {
		w.seenInitialCounts[initial.index]++
		r.initial, r.initialAssets = initial.row, initial.assets
	}
	r.row, r.hasLoadedVersion = r.initial, w.metadata.LoadTimestamp != 0
	r.listingRows = append(r.listingRows[:0], make([]history.Row, len(w.listingRanks))...)
}

func (w *worker) replayStep(s step, item int) {
	r := &w.replay
	if s.request == nil && item == 0 {
		w.operationCount++
	}
	w.countStep(s, item)
	if r.hasLoadedVersion {
		w.checkLoadVersion(s.getObservedTimestamp(r.key, item), s.Interval)
	}
	if r.hasFailed {
		if s.request != nil && s.Outcome.Status == kv.StatusCommitted && r.row.Kind == kv.RowCounter {
			w.countComparison(PropertyCounterBounds)
		}
		return
	}
	before := r.row
	if found := s.applyToKey(r.key, item, &r.row); found != nil {
		w.reportKey(found, s.Interval, func() []string {
			return slices.Concat([]string{"expected row: " + describeRow(before)}, describeKeyItems(s, r.key, item), []string{"contradicted by: " + describeCall(s.Record)})
		})
		return
	}
	if s.Kind == history.KindBounds {
		r.recordWideBounds(s, item)
	}
	if s.request == nil || s.Outcome.Status != kv.StatusCommitted {
		return
	}
	r.row.IsUnobserved = r.row.IsUnobserved && w.metadata.HasAcceptedLoss
	summary := summarizeOperations(s.request.Operations, r.key)
	if summary.isSkipped {
		w.checkedCounts[PropertySelections]++
	}
	if summary.isWrite {
		r.recentWrites[r.writeCount%recentWriteCount] = s.Position
		r.writeCount++
		r.recordDirection(&before, summary.hasOtherWrite)
		if summary.hasOtherWrite || before.Kind == kv.RowAbsent {
			w.checkListedLoadVersions(r.listingRows[:r.nextListing])
			r.hasLoadedVersion = false
		}
		if r.row.Kind == kv.RowCounter {
			w.checkedCounts[PropertyCounterBounds]++
		} else if r.row.Version.DeltaCount > 0 {
			w.checkedCounts[PropertySelections]++
		}
		if len(w.scanPages)+len(r.watchedRows) > 0 {
			r.changes = append(r.changes, newRowChange(s, &before, &r.row, !summary.hasOtherWrite))
		}
	}
}

// countComparison counts one on the current key, as skipped if its replay has ended.
func (w *worker) countComparison(property Property) {
	if w.replay.hasFailed {
		w.skippedCounts[property]++
	} else {
		w.checkedCounts[property]++
	}
}

func (w *worker) countStep(s step, item int) {
	w.countComparison(PropertySerializability)
	switch {
	case s.Kind == history.KindBounds && s.IsIdle:
		w.countComparison(PropertyLockRelease)
	case s.request != nil && s.findFailedOperation(s.getItemKey(item)) >= 0:
		w.countComparison(PropertyTrueRejections)
	}
}

// reportKey reports a violation on the current key. The evidence starts with its last writes.
func (w *worker) reportKey(found *discrepancy, interval history.Interval, getEvidence func() []string) {
	r := &w.replay
	r.hasFailed = true
	w.reportViolation(found.property, interval, fmt.Sprintf("key %q: %s", r.key, found.explanation), func() []string {
		lines := []string{"initial row: " + describeRow(r.initial)}
		first := max(r.writeCount-recentWriteCount, 0)
		if first > 0 {
			lines = append(lines, fmt.Sprintf("(%d earlier writes)", first))
		}
		for index := first; index < r.writeCount; index++ {
			lines = append(lines, describeCall(w.readStep(r.recentWrites[index%recentWriteCount]).Record))
		}
		return slices.Concat(lines, getEvidence())
	})
}
