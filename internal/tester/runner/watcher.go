package runner

import (
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// watcher follows the coaches of one train. It checks each update against its earlier ones and against the other
// watchers. The checker compares a sample of the rows with the commits.
type watcher struct {
	*watchGroup
	streamIndex int
	prefix      string
	train       *watchedTrain
	// rows point into the updates, which are immutable. It is nil before the first.
	rows     map[string]*kv.Row
	position string
	// digest is the XOR of hashRow over rows. sharedDigest is a copy under the mutex of train.
	digest, sharedDigest uint64
	// nextSample is the index of the first sample of train that the watcher has not seen.
	nextSample int
}

var rowSeed = maphash.MakeSeed()

// hashRow returns 0 for an absent row.
func hashRow(key string, row *kv.Row) uint64 {
	if row == nil || !row.Exists() {
		return 0
	}
	return maphash.Comparable(rowSeed, [...]uint64{maphash.String(rowSeed, key), maphash.Bytes(rowSeed, row.Value), row.Version.Timestamp, row.Version.DeltaCount})
}

func (w *watcher) reportViolation(format string, arguments ...any) {
	w.history.AddWatchViolation(history.WatchViolation{Time: w.clock.getElapsed(), Summary: fmt.Sprintf("a watch of %q %s", w.prefix, fmt.Sprintf(format, arguments...))})
}

func (w *watcher) applyUpdate(update *client.WatchUpdate) {
	now, isFirst := w.clock.getElapsed(), w.rows == nil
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
	if w.train.digests == nil {
		w.train.digests = map[string]uint64{}
	}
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
		w.recorder.RecordWatchedRows(now, update.Entries)
	}
}

func (w *watcher) applyRows(update *client.WatchUpdate) {
	previousRows := w.rows
	switch {
	case update.Position < w.position:
		w.reportViolation("has position %s after %s", update.Position, w.position)
	case previousRows == nil && !update.IsReset:
		w.reportViolation("began without a reset")
	}
	if w.position = update.Position; update.IsReset || previousRows == nil {
		w.rows, w.digest = make(map[string]*kv.Row, len(update.Entries)), 0
	}
	for index := range update.Entries {
		key, row := update.Entries[index].Key, &update.Entries[index].Row
		// No stream puts or deletes a coach.
		if previous := previousRows[key]; previous != nil && row.Version.DeltaCount < previous.Version.DeltaCount {
			w.reportViolation("has version %+v of key %q after %+v", row.Version, key, previous.Version)
		}
		w.digest ^= hashRow(key, w.rows[key]) ^ hashRow(key, row)
		w.rows[key] = row
	}
}

// measureLags counts the samples up to the last visible one as seen at seenTime. A release may have hidden an earlier one.
func (w *watcher) measureLags(samples []lagSample, seenTime time.Duration) {
	for index, sample := range slices.Backward(samples[w.nextSample:]) {
		if !sample.isVisible(w.rows) {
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
