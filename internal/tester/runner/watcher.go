package runner

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// recentUpdateCount is the number of updates by which a claim may precede its buyer's answer. The lag of an earlier one ends with a later sample.
const recentUpdateCount = 4

// watcher follows the coaches of one train. It checks each update against its earlier ones and against the other
// watchers. The checker compares a sample of the rows with the commits.
type watcher struct {
	*watchGroup
	streamIndex int
	prefix      string
	train       *watchedTrain
	// rows is indexed by watchedTrain.rowIndexes. It has no pointers, or the collection of all watchers' rows would delay the buyers.
	rows []watchedRow
	// recentEntries are those of the last updates with any, newest first. The watchers of one client share them.
	recentEntries [recentUpdateCount][]kv.Entry
	hasUpdate     bool
	position      string
	// digest is the XOR of the hashes of rows. sharedDigest is a copy under the mutex of train.
	digest, sharedDigest uint64
	// nextSample is the index of the first sample of train that the watcher has not seen.
	nextSample int
}

// watchedRow is zero for an absent row.
type watchedRow struct{ hash, deltaCount uint64 }

var rowSeed = maphash.MakeSeed()

// hashRow returns 0 for an absent row.
func hashRow(key string, row *kv.Row) uint64 {
	if !row.Exists() {
		return 0
	}
	return maphash.Comparable(rowSeed, [...]uint64{maphash.String(rowSeed, key), maphash.Bytes(rowSeed, row.Value), row.Version.Timestamp, row.Version.DeltaCount})
}

func (w *watcher) reportViolation(format string, arguments ...any) {
	w.history.AddWatchViolation(history.WatchViolation{Time: w.clock.getElapsed(), Summary: fmt.Sprintf("a watch of %q %s", w.prefix, fmt.Sprintf(format, arguments...))})
}

func (w *watcher) applyUpdate(update *client.WatchUpdate) {
	now, isFirst := w.clock.getElapsed(), !w.hasUpdate
	w.train.mutex.Lock()
	samples := w.train.samples
	w.train.mutex.Unlock()
	if isFirst {
		w.nextSample = len(samples)
	}
	// A watcher can see a claim before its buyer is answered.
	w.measureLags(samples, 0)
	w.applyRows(update)
	w.measureLags(samples, now)

	w.train.mutex.Lock()
	expected, isKnown := w.train.digests[w.position]
	if w.sharedDigest = w.digest; !isKnown {
		w.train.digests[w.position] = w.digest
	}
	isRecorded := now >= w.train.nextRecordingTime && len(update.Entries) > 0
	if isRecorded {
		w.train.nextRecordingTime = now + recordingInterval
	}
	w.train.mutex.Unlock()
	if isKnown && expected != w.digest {
		w.reportViolation("has other rows at position %s than another one", w.position)
	}
	if isRecorded {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.recorder.RecordWatchedRows(now, slices.DeleteFunc(slices.Clone(update.Entries), func(entry kv.Entry) bool { return !w.isRecordedKey(entry.Key) }))
	}
}

func (w *watcher) applyRows(update *client.WatchUpdate) {
	previousRows, isFirst := w.rows, !w.hasUpdate
	switch {
	case update.Position < w.position:
		w.reportViolation("has position %s after %s", update.Position, w.position)
	case isFirst && !update.IsReset:
		w.reportViolation("began without a reset")
	}
	if len(update.Entries) > 0 {
		copy(w.recentEntries[1:], w.recentEntries[:])
		w.recentEntries[0] = update.Entries
	}
	if w.position, w.hasUpdate = update.Position, true; update.IsReset {
		w.rows, w.digest = make([]watchedRow, len(update.Entries)), 0
	}
	w.train.mutex.Lock()
	defer w.train.mutex.Unlock()
	if w.train.rowIndexes == nil {
		w.train.digests, w.train.rowIndexes = map[string]uint64{}, map[string]int{}
	}
	index := -1
	for position := range update.Entries {
		key, row := update.Entries[position].Key, &update.Entries[position].Row
		var previous watchedRow
		if index = w.train.getRowIndex(key, index+1); index < len(previousRows) {
			previous = previousRows[index]
		}
		// No stream puts or deletes a coach.
		if row.Version.DeltaCount < previous.deltaCount {
			w.reportViolation("has version %+v of key %q after the delta count %d", row.Version, key, previous.deltaCount)
		}
		w.rows = append(w.rows, make([]watchedRow, max(index+1-len(w.rows), 0))...)
		next := watchedRow{hashRow(key, row), row.Version.DeltaCount}
		w.digest, w.rows[index] = w.digest^w.rows[index].hash^next.hash, next
	}
}

// findValue returns nil for a row that is not in recentEntries.
func (w *watcher) findValue(key string) []byte {
	for _, entries := range w.recentEntries {
		if index := sort.Search(len(entries), func(index int) bool { return entries[index].Key >= key }); index < len(entries) && entries[index].Key == key {
			return entries[index].Row.Value
		}
	}
	return nil
}

// getRowIndex requires the mutex. Keys usually follow each other as in the first update, so it tries expectedIndex first.
func (t *watchedTrain) getRowIndex(key string, expectedIndex int) int {
	if expectedIndex < len(t.keys) && t.keys[expectedIndex] == key {
		return expectedIndex
	}
	index, found := t.rowIndexes[key]
	if !found {
		index = len(t.keys)
		t.rowIndexes[key], t.keys = index, append(t.keys, key)
	}
	return index
}

// measureLags counts the samples up to the last visible one as seen at seenTime. A release or the first update may have hidden an earlier one.
func (w *watcher) measureLags(samples []lagSample, seenTime time.Duration) {
	for index, sample := range slices.Backward(samples[w.nextSample:]) {
		if !sample.isVisible(w.findValue(sample.key)) {
			continue
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, seen := range samples[w.nextSample : w.nextSample+index+1] {
			w.lagStatistics[w.streamIndex].addOutcome(seen.answerTime, max(seenTime, seen.answerTime), &kv.Outcome{Status: kv.StatusCommitted}, 0, true)
		}
		w.nextSample += index + 1
		return
	}
}
