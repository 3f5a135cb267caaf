package runner

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// newTestStatistics returns statistics for one stream of 2 s on one shard, with a timeout of 5 s.
func newTestStatistics(t *testing.T) (*statistics, *workload.Stream) {
	t.Helper()
	plan, err := workload.NewPlan(parseWorkload(t, "streams: [{name: a, kind: top_up, duration: 2s, rate: 1}]"), 1)
	if err != nil {
		t.Fatal(err)
	}
	return newStatistics(plan, plan.Keyspace.GetShardCount()), &plan.Streams[0]
}

func toDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// addTestAnswer adds a request that was submitted 1 ms before its answer.
func addTestAnswer(s *statistics, stream *workload.Stream, arrivalMS, completedMS int, status kv.Status, isReachable bool) {
	s.addAnswer(&call{
		request: workload.Request{Stream: stream}, dueTime: toDuration(arrivalMS), outcome: kv.Outcome{Status: status},
		interval: history.Interval{Invoked: toDuration(completedMS - 1), Completed: toDuration(completedMS)},
	}, []keyspace.ShardID{0}, isReachable)
}

func TestLatencyCountsFromScheduledArrival(t *testing.T) {
	first, stream := newTestStatistics(t)
	second, _ := newTestStatistics(t)
	addTestAnswer(first, stream, 900, 1100, kv.StatusCommitted, true)
	addTestAnswer(second, stream, 1000, 1002, kv.StatusRejected, true)
	addTestAnswer(second, stream, 1500, 1502, kv.StatusRefused, false)
	first.mergeStatistics(second)
	actual := first.streams[0].buildStreamReport(stream.Start, stream.Duration)
	isNear := func(actual, expected float64) bool { return actual >= expected && actual <= 1.01*expected }
	if !isNear(actual.P50MS, 200) || !isNear(actual.ReachableP99MS, 200) || actual.MaxMS != 5000 {
		t.Errorf("latencies are %+v", actual)
	}
	if actual.Offered != 3 || actual.Rejected != 1 || actual.Refused != 1 || actual.ReachableOffered != 2 || actual.CommittedPerSecond != 0.5 {
		t.Errorf("counts are %+v", actual)
	}
	if expected := (report.Second{Second: 1, Offered: 2, Committed: 1, P99MS: 5000}); len(actual.Timeline) != 2 || actual.Timeline[1] != expected {
		t.Errorf("timeline is %+v, expected it to end with %+v", actual.Timeline, expected)
	}
}

func TestLongestStall(t *testing.T) {
	s, stream := newTestStatistics(t)
	addTestAnswer(s, stream, 0, 10, kv.StatusCommitted, true)
	// Nothing waits from 10 to 1000 ms, and an unreachable request does not count.
	addTestAnswer(s, stream, 20, 990, kv.StatusUnknown, false)
	// A prompt refusal starts a stall, which the next decision ends.
	addTestAnswer(s, stream, 1000, 1002, kv.StatusRefused, true)
	addTestAnswer(s, stream, 1290, 1300, kv.StatusRejected, true)
	for majorityLossMS, expected := range map[int]time.Duration{2000: 300 * time.Millisecond, 1100: 100 * time.Millisecond} {
		hasMajority := func(_ []keyspace.ShardID, _, end time.Duration) bool { return end < toDuration(majorityLossMS) }
		if actual := findLongestStall(s.shards, s.lastAnswerTime, hasMajority); actual != (stall{start: time.Second, duration: expected}) {
			t.Errorf("majority lost at %d ms: stall is %+v, expected %v from 1s", majorityLossMS, actual, expected)
		}
	}
}

func TestSumHighestCounts(t *testing.T) {
	counts := make([]atomic.Uint32, 6)
	for index, count := range []uint32{3, 5000, 0, 7, 2000, 7} {
		counts[index].Store(count)
	}
	for keyCount, expected := range map[int]int64{1: 5000, 2: 7000, 3: 7007, 6: 7017} {
		if actual := sumHighestCounts(counts, keyCount); actual != expected {
			t.Errorf("sum of the %d highest counts is %d, expected %d", keyCount, actual, expected)
		}
	}
}
