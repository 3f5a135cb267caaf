package runner

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// recordPurchases returns the sorted records and the statistics of a run in simulated time.
func recordPurchases(t *testing.T, mayDeferAnswers bool) (records []string, measured string) {
	const requestCount = 10_000
	outcomes := []kv.Outcome{
		{Status: kv.StatusCommitted, AttemptCount: 2},
		{Status: kv.StatusCommitted, IsDuplicate: true},
		{Status: kv.StatusRejected, Failure: kv.Failure{Reason: kv.FailureBelowMinimum, Key: "a", OperationIndex: 1}},
		{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout},
		{Status: kv.StatusCommitted},
	}
	var answerCount uint64
	recorded := history.New(history.Config{})
	template := newStreamWorker(t, fmt.Sprint("duration: 2s, count: ", requestCount), func(_ client.CallOptions, done func(kv.Outcome, error)) {
		answerCount++
		outcome := outcomes[answerCount%uint64(len(outcomes))]
		outcome.Timestamp, outcome.RequestHash = answerCount, answerCount<<40
		time.AfterFunc(time.Duration(answerCount%7)*time.Millisecond+time.Microsecond, func() { done(outcome, nil) })
	})
	w := newWorker(template.load, workload.Partition{Count: 1}, recorded.NewRecorder())
	w.mayDeferAnswers = mayDeferAnswers
	if err := w.runLoop(t.Context()); err != nil || len(w.deferredChunks) > 0 != mayDeferAnswers {
		t.Fatalf("%d deferred chunks with mayDeferAnswers %t, error %v", len(w.deferredChunks), mayDeferAnswers, err)
	}
	recorders, err := recordDeferredAnswers([]*worker{w}, recorded)
	for _, recorder := range recorders {
		w.statistics.mergeStatistics(recorder.statistics)
	}
	var record history.Record
	for chunkIndex := range recorded.GetChunkCount() {
		recorded.VisitChunk(chunkIndex, history.AllKinds, &record, func() {
			records = append(records, fmt.Sprint(record.TransactionID, record.Interval, record.Outcome, record.Requests))
		})
	}
	encoded, encodingErr := json.Marshal(w.statistics.streams)
	if err != nil || encodingErr != nil || len(records) < requestCount {
		t.Fatalf("%d records with the errors %v and %v, expected at least %d", len(records), err, encodingErr, requestCount)
	}
	slices.Sort(records)
	return records, fmt.Sprint(string(encoded), w.statistics.shards)
}

func TestDeferredAnswersGiveTheSameHistoryAndStatistics(t *testing.T) {
	var records [2][]string
	var measured [2]string
	for index := range records {
		synctest.Test(t, func(t *testing.T) { records[index], measured[index] = recordPurchases(t, index == 1) })
	}
	if !slices.Equal(records[0], records[1]) || measured[0] != measured[1] {
		t.Errorf("the deferred run has %d records and the statistics %s, expected those of the other: %d and %s", len(records[1]), measured[1], len(records[0]), measured[0])
	}
}
