package history

import (
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// maxViolationCount limits the violations of each type that a history keeps.
const maxViolationCount = 100

// WatchViolation is a contradiction among the updates of watches. They are too many to record, so their readers compare them.
type WatchViolation struct {
	Time    time.Duration `json:"time_ns"`
	Summary string        `json:"summary"`
}

// AddWatchViolation records a violation, which makes the verdict fail.
func (h *History) AddWatchViolation(violation WatchViolation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.Metadata.WatchViolations) < maxViolationCount {
		h.Metadata.WatchViolations = append(h.Metadata.WatchViolations, violation)
	}
}

// RecordWatchedRows records rows that a watch delivered by receiptTime.
func (r *Recorder) RecordWatchedRows(receiptTime time.Duration, entries []kv.Entry) {
	for _, entry := range entries {
		r.storeRecord(r.history.appendEntry(r.beginCall(KindWatchedRow, Interval{Invoked: receiptTime, Completed: receiptTime}), entry.Key, &entry.Row))
	}
}
