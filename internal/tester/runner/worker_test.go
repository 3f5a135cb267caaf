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
type committerFunc func(options client.CallOptions, done func(kv.Outcome, error))

func (f committerFunc) CommitAsync(options client.CallOptions, _ string, _ []kv.Operation, done func(kv.Outcome, error)) {
	f(options, done)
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
	w := newTestWorker(t, requestCount, func(_ client.CallOptions, done func(kv.Outcome, error)) {
		if callbacks = append(callbacks, done); len(callbacks) == requestCount {
			for _, done := range callbacks {
				done(kv.Outcome{Status: kv.StatusCommitted}, nil)
			}
		}
	})
	if err := w.runLoop(t.Context()); err != nil || w.statistics.commitCount != requestCount {
		t.Errorf("%d commits, expected %d, error %v", w.statistics.commitCount, requestCount, err)
	}
}

func TestRequestsSetOnlyTheTimeout(t *testing.T) {
	var answerCount uint64
	w := newTestWorker(t, 100, func(options client.CallOptions, done func(kv.Outcome, error)) {
		if options != (client.CallOptions{Timeout: options.Timeout}) {
			t.Errorf("options are %+v, expected only a timeout", options)
		}
		answerCount++
		done(kv.Outcome{Status: kv.StatusCommitted, Timestamp: answerCount}, nil)
	})
	if err := w.runLoop(t.Context()); err != nil || answerCount != 100 {
		t.Errorf("%d answers, expected 100, error %v", answerCount, err)
	}
}

// BenchmarkWorker measures everything that the generator does for a purchase outside the SDK.
func BenchmarkWorker(b *testing.B) {
	w := newTestWorker(b, b.N, func(_ client.CallOptions, done func(kv.Outcome, error)) {
		done(kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1}, nil)
	})
	b.ReportAllocs()
	b.ResetTimer()
	if err := w.runLoop(b.Context()); err != nil {
		b.Fatal(err)
	}
}
