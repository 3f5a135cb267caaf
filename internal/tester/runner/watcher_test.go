package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

const watchedKey = "c/{1}/0/0"

// newWatchers returns two watchers of one train, in a run that began a minute ago.
func newWatchers() (first, second *watcher) {
	r, train := &run{history: history.New(history.Config{}), clock: clock{origin: time.Now().Add(-time.Minute)}}, &watchedTrain{}
	group := &watchGroup{run: r, trains: map[string]*watchedTrain{"c/{1}/": train}, recorder: r.history.NewRecorder(), lagStatistics: make([]streamStatistics, 1)}
	group.isRecordedKey = func(string) bool { return true }
	train.watchers = []*watcher{{watchGroup: group, train: train}, {watchGroup: group, train: train}}
	return train.watchers[0], train.watchers[1]
}

func newUpdate(isReset bool, position string, deltaCount uint64, value ...byte) *client.WatchUpdate {
	row := kv.Row{Kind: kv.RowBytes, Value: value, Version: kv.Version{Timestamp: 1, DeltaCount: deltaCount}}
	return &client.WatchUpdate{IsReset: isReset, Position: position, Entries: []kv.Entry{{Key: watchedKey, Row: row}}}
}

func TestWatchersReportContradictions(t *testing.T) {
	for expected, update := range map[string]*client.WatchUpdate{
		"":                       newUpdate(true, "3", 2, 3),
		"has position 1 after 2": newUpdate(false, "1", 1, 1),
		"has version":            newUpdate(true, "4", 0, 0),
		"other rows at position": newUpdate(false, "3", 2, 5),
	} {
		first, second := newWatchers()
		first.applyUpdate(newUpdate(true, "2", 1, 1))
		first.applyUpdate(newUpdate(false, "3", 2, 3))
		second.applyUpdate(newUpdate(true, "2", 1, 1))
		second.applyUpdate(update)
		violations := first.history.Metadata.WatchViolations
		if (len(violations) == 0) != (expected == "") || len(violations) > 0 && !strings.Contains(violations[0].Summary, expected) {
			t.Errorf("violations are %v, expected %q", violations, expected)
		}
		if isLagging := first.train.findLaggingWatcher(first.digest) == second; isLagging != (expected != "") {
			t.Errorf("%q: the second watcher is lagging: %t", expected, isLagging)
		}
	}
}

func TestLagRunsFromTheAnswerUntilTheBitsAreVisible(t *testing.T) {
	w, _ := newWatchers()
	offerClaim := func(seat int, answerTime time.Duration) {
		w.offerSample([]kv.Operation{kv.ClaimUnits(watchedKey, 8, 1, []int{seat})}, &kv.Outcome{Selections: []kv.Selection{{Key: watchedKey, Units: []int{seat}}}}, answerTime)
	}
	w.applyUpdate(newUpdate(true, "1", 1, 1, 0, 0))
	offerClaim(0, time.Second)
	offerClaim(1, 30*time.Second)
	offerClaim(2, 40*time.Second)
	lags := &w.lagStatistics[0]
	if w.applyUpdate(&client.WatchUpdate{Position: "1"}); lags.Latencies.getCount() != 1 || lags.MaxLatency != 0 {
		t.Errorf("%d lags up to %v, expected one of 0s for the claim that was visible before its answer", lags.Latencies.getCount(), lags.MaxLatency)
	}
	if w.applyUpdate(newUpdate(false, "2", 2, 1, 1, 0)); lags.Latencies.getCount() != 2 || lags.MaxLatency < 30*time.Second {
		t.Errorf("%d lags up to %v, expected a second one of at least 30s", lags.Latencies.getCount(), lags.MaxLatency)
	}
}
