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
	// snapshotRows has the recorded row for each of check.snapshotTimestamps. Those before
	// nextSnapshot have been compared.
	snapshotRows []history.Row
	nextSnapshot int
	// recentWrites is a ring buffer of the last of writeCount writes.
	recentWrites [recentWriteCount]history.Position
	writeCount   int
	// changes is kept only if the history has scans.
	changes []rowChange
	// hasFailed ends the replay at the first violation, because later ones would follow from it.
	hasFailed bool
}

// replayKeys replays the steps of each key in serial order, and compares every observation of the key.
func (c *check) replayKeys() {
	c.groupEvents(grouping{
		kinds: stepKinds | history.RowKinds | 1<<history.KindScan,
		emit:  (*worker).emitKeyEvents,
		visit: (*worker).replayKey,
	})
}

// emitKeyEvents gives steps their timestamp plus one, so that rows and scans, which have 0, sort first.
func (w *worker) emitKeyEvents(emit emitter) {
	if !stepKinds.Contains(w.record.Kind) {
		for item := range w.record.Entries {
			emit(w.record.Entries[item].Key, 0, item)
		}
	} else if s, isStep := w.getStep(&w.record); isStep {
		s.visitItems(func(key string, timestamp uint64, item int) { emit(key, max(timestamp+1, timestamp), item) })
	}
}

func (w *worker) replayKey(events []event) (collisions []event) {
	previous := event{location: ^uint64(0)}
	for index, e := range events {
		if index > 0 && index%prefetchCount == 0 {
			w.prefetchRecords(events[index:])
		}
		s := step{Record: &w.record}
		w.history.ReadRecord(e.getPosition(), s.Record)
		if e.timestamp > 0 {
			s, _ = w.getStep(s.Record)
		}
		key := s.getItemKey(e.getItem())
		if index == 0 {
			w.beginReplay(key)
		}
		switch {
		case key != w.replay.key:
			collisions = append(collisions, e)
			continue
		case e.timestamp == 0:
			w.loadRow(s.Record)
		case s.request == nil || e.getPosition() != previous.getPosition():
			w.compareSnapshots(e.timestamp-1, events)
			w.replayStep(s, e.getItem())
		}
		previous = e
	}
	w.compareAllSnapshots(events)
	w.checkScans()
	return collisions
}

func (w *worker) beginReplay(key string) {
	r := &w.replay
	r.key, r.nextSnapshot, r.writeCount, r.changes, r.hasFailed = key, 0, 0, r.changes[:0], false
	r.initial, r.initialAssets = history.Row{}, history.Assets{}
	if initial, index := w.findInitialRange(key); initial != nil {
		initial.markSeen(index)
		r.initial, r.initialAssets = initial.row, initial.assets
	}
	r.row = r.initial
	r.snapshotRows = append(r.snapshotRows[:0], make([]history.Row, len(w.snapshotTimestamps))...)
}

func (w *worker) replayStep(s step, item int) {
	r := &w.replay
	if s.request == nil && item == 0 {
		w.operationCount++
	}
	if r.hasFailed {
		return
	}
	w.countStep(s, item)
	before := r.row
	if found := s.apply(r.key, item, &r.row); found != nil {
		w.reportKey(found, s.Interval, func() []string {
			return []string{"expected row: " + describeRow(before), "contradicted by: " + describeCall(s.Record)}
		})
		return
	}
	if s.request == nil || s.Outcome.Status != kv.StatusCommitted {
		return
	}
	if isWrite, isAddition := classifyWrites(s.request, r.key); isWrite {
		r.recentWrites[r.writeCount%recentWriteCount] = s.Position
		r.writeCount++
		if r.row.Kind == kv.RowCounter {
			w.checkedCounts[PropertyCounterBounds]++
		}
		if len(w.scanPages) > 0 {
			r.changes = append(r.changes, rowChange{
				Interval: s.Interval, generator: s.Generator, before: before, after: r.row,
				isAddition: isAddition && before.Kind == kv.RowCounter,
			})
		}
	}
}

func (w *worker) countStep(s step, item int) {
	w.checkedCounts[PropertySerializability]++
	switch {
	case s.Kind == history.KindBounds && s.IsIdle:
		w.checkedCounts[PropertyLockRelease]++
	case s.request != nil && s.Outcome.Status == kv.StatusRejected && s.Outcome.Failure.Key == s.getItemKey(item):
		w.checkedCounts[PropertyTrueRejections]++
	}
}

// classifyWrites reports whether request writes key, and whether all those writes are additions.
func classifyWrites(request *history.Request, key string) (isWrite, isAddition bool) {
	isAddition = true
	for index := range request.Operations {
		if operation := &request.Operations[index]; operation.Kind.IsWrite() && operation.Key == key {
			isWrite, isAddition = true, isAddition && operation.Kind == kv.OperationAdd
		}
	}
	return isWrite, isAddition
}

// reportKey reports a violation on the current key. The evidence starts with its last writes.
func (w *worker) reportKey(found *discrepancy, interval history.Interval, getEvidence func() []string) {
	r := &w.replay
	r.hasFailed = true
	w.report(found.property, interval, fmt.Sprintf("key %q: %s", r.key, found.explanation), func() []string {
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
