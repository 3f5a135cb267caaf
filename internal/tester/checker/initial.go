package checker

import (
	"fmt"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// initialRange is a parsed history.InitialRange.
type initialRange struct {
	pattern *history.KeyPattern
	row     history.Row
	assets  history.Assets
	// index is that in check.initialRanges.
	index int
}

func newInitialRanges(descriptions []history.InitialRange) []*initialRange {
	var ranges []*initialRange
	for _, description := range descriptions {
		pattern, err := history.ParseKeyPattern(description.KeyFormat, description.Counts)
		if err != nil {
			panic(fmt.Sprintf("history has an initial range that was not validated: %v", err))
		}
		ranges = append(ranges, &initialRange{
			pattern: pattern, row: description.Row, assets: description.Assets, index: len(ranges),
		})
	}
	return ranges
}

func (c *check) findInitialRange(key string) *initialRange {
	for _, candidate := range c.initialRanges {
		if _, found := candidate.pattern.FindIndex(key); found {
			return candidate
		}
	}
	return nil
}

// checkUnseenInitialRows reports the rows of initial ranges that no record mentions. The final
// state lacks them, although nothing deleted them.
func (w *worker) checkUnseenInitialRows() {
	for _, initial := range w.initialRanges {
		missingCount := initial.pattern.KeyCount
		for _, other := range w.workers {
			missingCount -= other.seenInitialCounts[initial.index]
		}
		if missingCount > 0 {
			w.reportFinal(PropertyAtomicity, "the final state lacks %d initial rows that nothing wrote, starting with %q", missingCount, w.findUnseenKey(initial.pattern))
		}
	}
}

// findUnseenKey returns the first key of pattern that was not replayed. There must be one.
func (c *check) findUnseenKey(pattern *history.KeyPattern) string {
	isSeen := make([]atomic.Bool, pattern.KeyCount)
	c.runTasks(c.history.GetChunkCount(), func(w *worker, chunkIndex int) {
		c.history.VisitChunk(chunkIndex, keyKinds, &w.record, func() {
			w.emitRankedEvents(func(key string, _ uint64, _ int, _ direction) {
				if index, found := pattern.FindIndex(key); found {
					isSeen[index].Store(true)
				}
			})
		})
	})
	index := 0
	for isSeen[index].Load() {
		index++
	}
	return pattern.FormatKey(index)
}

// checkLoadVersion reports an observed version timestamp of an initial row that the load cannot have written.
func (w *worker) checkLoadVersion(timestamp uint64, interval history.Interval) {
	r, loadTimestamp := &w.replay, w.metadata.LoadTimestamp
	if r.hasLoadedVersion && !r.hasFailed && r.initial.Kind != kv.RowAbsent && timestamp > loadTimestamp {
		w.reportKey(rewrittenRow, interval, func() []string {
			return []string{fmt.Sprintf("observed version timestamp %d, expected at most %d", timestamp, loadTimestamp)}
		})
	}
}

func (w *worker) checkListedLoadVersions(rows []history.Row) {
	for index := range rows {
		w.checkLoadVersion(rows[index].Version.Timestamp, history.Interval{Invoked: endOfTime, Completed: endOfTime})
	}
}

// getObservedTimestamp returns the highest version timestamp of key that the step proves, or 0.
func (s step) getObservedTimestamp(key string, item int) (timestamp uint64) {
	if s.Kind == history.KindRead {
		return s.Entries[item].Row.Version.Timestamp
	}
	if s.request == nil {
		return 0
	}
	for index := range s.request.Reads {
		if read := &s.request.Reads[index]; read.Key == key {
			timestamp = max(timestamp, read.Row.Version.Timestamp)
		}
	}
	for index := range s.request.Operations {
		operation := &s.request.Operations[index]
		if operation.Key == key && operation.Kind == kv.OperationCheckVersion && s.Outcome.Status == kv.StatusCommitted {
			timestamp = max(timestamp, operation.Version.Timestamp)
		}
	}
	return timestamp
}

// listedRows are the initial or the final rows that have their own record.
type listedRows map[string]history.Row

// loadListedRows returns the rows of kind for which isSelected is true.
func (c *check) loadListedRows(kind history.Kind, isSelected func(key string) bool) listedRows {
	rows := make(listedRows)
	for _, entry := range collectRecords(c, 1<<kind, func(w *worker, entries []history.Entry) []history.Entry {
		if isSelected(w.record.Entries[0].Key) {
			return append(entries, w.record.Entries[0])
		}
		return entries
	}) {
		rows[entry.Key] = entry.Row
	}
	return rows
}

// getInitialRow returns the row at key before the run, given the listed initial rows.
func (c *check) getInitialRow(listed listedRows, key string) history.Row {
	row, isListed := listed[key]
	if initial := c.findInitialRange(key); initial != nil && !isListed {
		return initial.row
	}
	return row
}
