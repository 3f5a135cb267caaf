package runner

import (
	"fmt"
	"log"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
	"github.com/puckett-rail/puckett/internal/tester/report"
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
	return newStreamWorker(tb, fmt.Sprint("count: ", requestCount), commit)
}

// newStreamWorker is newTestWorker for a stream whose arrivals the YAML fields in schedule describe.
func newStreamWorker(tb testing.TB, schedule string, commit committerFunc) *worker {
	tb.Helper()
	parsed, err := workload.Parse(fmt.Appendf(nil, "name: test\nstreams: [{name: a, kind: purchase, %s, hot_fraction: 0.9}]", schedule))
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

// runToVerdict must excuse the lag that stalls of the process cause. Simulated time has no stalls.
func TestWorkerKeepsItsScheduleDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 3000
		start, submittedCount := time.Now(), 0
		w := newStreamWorker(t, fmt.Sprint("duration: 30s, count: ", requestCount), func(options client.CallOptions, done func(kv.Outcome, error)) {
			submittedCount++
			delay, outcome := time.Millisecond, kv.Outcome{Status: kv.StatusCommitted}
			if elapsed := time.Since(start); elapsed > 5*time.Second && elapsed < 20*time.Second {
				delay, outcome = options.Timeout, kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}
			}
			time.AfterFunc(delay, func() { done(outcome, nil) })
		})
		if err := w.runLoop(t.Context()); err != nil || submittedCount != requestCount || w.statistics.maxLag > tickInterval {
			t.Errorf("%d requests with a lag of %v and error %v, expected %d with at most %v", submittedCount, w.statistics.maxLag, err, requestCount, tickInterval)
		}
	})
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

// runLateWorker runs a worker that starts lag after the scheduled arrival of its requests. It returns
// the timeouts of those requests, and the time from that arrival to the end.
func runLateWorker(t *testing.T, lag time.Duration) (w *worker, timeouts []time.Duration, elapsed time.Duration) {
	t.Helper()
	w = newTestWorker(t, 10, func(options client.CallOptions, done func(kv.Outcome, error)) {
		timeouts = append(timeouts, options.Timeout)
		done(kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}, nil)
	})
	w.clock.origin = time.Now().Add(-lag)
	if err := w.runLoop(t.Context()); err != nil || len(timeouts) != 10 {
		t.Fatalf("%d requests, expected 10, error %v", len(timeouts), err)
	}
	return w, timeouts, w.clock.getElapsed()
}

func TestTimeoutRunsFromScheduledArrival(t *testing.T) {
	for _, lag := range []time.Duration{time.Second, time.Minute} {
		w, timeouts, elapsed := runLateWorker(t, lag)
		lowest, highest := w.plan.Clients.Timeout-elapsed, w.plan.Clients.Timeout-lag
		if slices.Min(timeouts) < lowest || slices.Max(timeouts) > highest {
			t.Errorf("timeouts after a lag of %v are %v, expected %v to %v", lag, timeouts, lowest, highest)
		}
		if actual := w.statistics.maxLag; actual < lag || actual > elapsed {
			t.Errorf("measured lag is %v, expected %v to %v", actual, lag, elapsed)
		}
	}
}

func TestGeneratorLagAboveHalfOfTheTimeoutIsInconclusive(t *testing.T) {
	const timeout = 20 * time.Minute
	for lag, expectedReasonCount := range map[time.Duration]int{timeout/2 - time.Minute: 0, timeout/2 + time.Millisecond: 1} {
		lateWorker, _, _ := runLateWorker(t, lag)
		plan := lateWorker.plan
		plan.Clients.Timeout = timeout
		r := &run{
			Options: Options{ClusterFile: "running", Generator: workload.Partition{Count: 1}}, plan: plan, logger: log.New(t.Output(), "", 0),
			report: &report.Report{}, history: history.New(history.Config{}), nemesis: &nemesis.Nemesis{Timeline: lateWorker.timeline},
		}
		// Only one of the two workers is late.
		r.reportStatistics([]*worker{lateWorker, newTestWorker(t, 1, nil)})
		r.checkHistory(nil)
		reasons := slices.DeleteFunc(r.report.InconclusiveReasons, func(reason string) bool { return !strings.Contains(reason, "behind its schedule") })
		if len(reasons) != expectedReasonCount {
			t.Errorf("a lag of %v makes the run inconclusive for the reasons %q, expected %d", lag, reasons, expectedReasonCount)
		}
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
