package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// committerFunc is a committer that ignores the content of its requests.
type committerFunc func(minTimestamp uint64, done func(kv.Outcome, error))

func (f committerFunc) CommitAsync(options client.CallOptions, _ string, _ []kv.Operation, done func(kv.Outcome, error)) {
	f(options.MinTimestamp, done)
}

// newTestWorker returns a worker that sends requestCount purchases of the full dataset at once.
func newTestWorker(tb testing.TB, requestCount int, commit committerFunc) *worker {
	tb.Helper()
	parsed, err := workload.Parse(fmt.Appendf(nil, "name: test\nstreams: [{name: a, kind: purchase, count: %d, hot_fraction: 0.9}]", requestCount))
	if err != nil {
		tb.Fatal(err)
	}
	plan, err := workload.NewPlan(parsed, 48)
	if err != nil {
		tb.Fatal(err)
	}
	shared := &load{plan: plan, committer: commit, clock: &clock{origin: time.Now()}, timeline: nemesis.NewTimeline(48)}
	shared.answered.Add(1)
	return newWorker(shared, workload.Partition{Count: 1}, history.New(history.Config{}).NewRecorder())
}

func TestWorkerDoesNotWaitForAnswers(t *testing.T) {
	const requestCount = 2000
	var callbacks []func(kv.Outcome, error)
	w := newTestWorker(t, requestCount, func(_ uint64, done func(kv.Outcome, error)) {
		if callbacks = append(callbacks, done); len(callbacks) == requestCount {
			for _, done := range callbacks {
				done(kv.Outcome{Status: kv.StatusCommitted}, nil)
			}
		}
	})
	if err := w.run(t.Context()); err != nil || w.statistics.commitCount != requestCount {
		t.Errorf("%d commits, expected %d, error %v", w.statistics.commitCount, requestCount, err)
	}
}

func TestRequestCarriesHighestReceivedTimestamp(t *testing.T) {
	var highest uint64
	var answerCount uint64
	w := newTestWorker(t, 100, func(minTimestamp uint64, done func(kv.Outcome, error)) {
		if minTimestamp != highest {
			t.Errorf("min_timestamp is %d, expected %d", minTimestamp, highest)
		}
		answerCount++
		timestamp := answerCount * 37 % 101
		highest = max(highest, timestamp)
		done(kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp}, nil)
	})
	if err := w.run(t.Context()); err != nil || answerCount != 100 {
		t.Errorf("%d answers, expected 100, error %v", answerCount, err)
	}
}

// BenchmarkWorker measures everything that the generator does for a purchase outside the SDK.
func BenchmarkWorker(b *testing.B) {
	w := newTestWorker(b, b.N, func(minTimestamp uint64, done func(kv.Outcome, error)) {
		done(kv.Outcome{Status: kv.StatusCommitted, Timestamp: minTimestamp + 1}, nil)
	})
	b.ReportAllocs()
	b.ResetTimer()
	if err := w.run(b.Context()); err != nil {
		b.Fatal(err)
	}
}
