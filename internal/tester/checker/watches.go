package checker

import (
	"github.com/puckett-rail/puckett/internal/tester/history"
)

var impossibleWatch = &discrepancy{PropertyWatches, "a watch shows a state that the commits invoked until then cannot have produced"}

// watchedRow is one delivery of the current key.
type watchedRow struct {
	receipt callTime
	row     history.Row
}

// checkWatchedRows checks each as a scan that began before the run, because a watch may be stale.
func (w *worker) checkWatchedRows() {
	r := &w.replay
	for _, watched := range r.watchedRows {
		w.countComparison(PropertyWatches)
		interval := history.Interval{Invoked: startOfTime, Completed: watched.receipt.time}
		if !r.hasFailed && !canObserve(interval, watched.receipt.generator, watched.row, r.initial, r.changes) {
			interval.Invoked = interval.Completed
			w.reportKey(impossibleWatch, interval, func() []string { return []string{"watched row: " + describeRow(watched.row)} })
		}
	}
}

func (w *worker) reportWatchViolations() {
	for _, violation := range w.metadata.WatchViolations {
		w.reportViolation(PropertyWatches, history.Interval{Invoked: violation.Time, Completed: violation.Time}, violation.Summary, nil)
	}
}
