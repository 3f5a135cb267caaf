package runner

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// statistics are the measurements of one worker, or of several after merge.
type statistics struct {
	timeout time.Duration
	// streams has the statistics of each stream, and then those of each stream's confirmations and releases.
	streams                []streamStatistics
	holds                  report.Holds
	shards                 []shardActivity
	maxLag, lastAnswerTime time.Duration
	// commitCount counts committed transactions, without reads.
	commitCount int64
}

type streamStatistics struct {
	statusCounts                  [kv.StatusPending + 1]int64
	refusalCounts                 [kv.RefusalInDoubt + 1]int64
	skippedCount, unbuiltCount    int64
	reachableCommitCount          int64
	attemptSum, shardSum          int64
	maxAttempts                   int
	lastCommitTime, maxLatency    time.Duration
	latencies, reachableLatencies latencyHistogram
	seconds                       []secondStatistics
}

// secondStatistics has the latencies of the requests that arrived in one second, and the commits
// that were answered in it.
type secondStatistics struct {
	latencies   latencyHistogram
	commitCount int64
	// unbuiltCount requests were refused before they were built, and are not in latencies yet.
	unbuiltCount int64
}

func newStatistics(plan *workload.Plan) *statistics {
	s := &statistics{
		timeout: plan.Clients.Timeout,
		streams: make([]streamStatistics, 2*len(plan.Streams)),
		shards:  make([]shardActivity, plan.Keyspace.ShardCount),
	}
	return s
}

// addAnswer counts the answer to a scheduled request that involves shards.
func (s *statistics) addAnswer(c *call, shards []keyspace.ShardID, isReachable bool) {
	stream, status := &s.streams[c.request.Number.GetStreamIndex()], c.outcome.Status
	if c.request.IsHoldEnd() {
		stream = &s.streams[len(s.streams)/2+c.request.Number.GetStreamIndex()]
	}
	// Latency counts from the scheduled arrival, so a generator that falls behind hides no delay.
	latency := stream.addOutcome(c.dueTime, c.interval.Completed, &c.outcome, s.timeout, isReachable)
	s.lastAnswerTime = max(s.lastAnswerTime, c.interval.Completed)
	stream.shardSum += int64(len(shards))
	if c.request.Stream.Kind.IsRead() {
		return
	}
	if status == kv.StatusCommitted {
		s.commitCount++
	}
	for _, shard := range shards {
		if isReachable {
			s.shards[shard].waiting.addRange(c.dueTime, c.dueTime+latency)
		}
		if isAnswered(status) {
			s.shards[shard].progress.addRange(c.interval.Completed, c.interval.Completed)
		}
	}
}

func isAnswered(status kv.Status) bool {
	return status == kv.StatusCommitted || status == kv.StatusRejected
}

// addOutcome returns the latency that it counts, which is at least timeout for a request without an answer.
func (s *streamStatistics) addOutcome(arrival, completed time.Duration, outcome *kv.Outcome, timeout time.Duration, isReachable bool) time.Duration {
	latency := completed - arrival
	if !isAnswered(outcome.Status) {
		latency = max(latency, timeout)
	}
	s.statusCounts[outcome.Status]++
	s.attemptSum += int64(max(outcome.AttemptCount, 1))
	s.maxAttempts = max(s.maxAttempts, outcome.AttemptCount, 1)
	s.addLatencies(arrival, latency, 1, isReachable)
	switch outcome.Status {
	case kv.StatusCommitted:
		s.addCommit(completed, isReachable)
	case kv.StatusRefused:
		s.refusalCounts[outcome.Refusal]++
	}
	return latency
}

// addUnbuiltRefusal counts a request that the SDK refused by its ID alone.
func (s *statistics) addUnbuiltRefusal(streamIndex int, arrival time.Duration, reason kv.RefusalReason) {
	s.streams[streamIndex].refusalCounts[reason]++
	s.streams[streamIndex].getSecond(int(arrival/time.Second)).unbuiltCount++
}

// flushUnbuiltRefusals adds those requests to the other figures, as reachable ones.
func (s *statistics) flushUnbuiltRefusals() {
	for streamIndex := range s.streams {
		stream := &s.streams[streamIndex]
		for index, second := range stream.seconds {
			if count := second.unbuiltCount; count > 0 {
				stream.seconds[index].unbuiltCount, stream.unbuiltCount = 0, stream.unbuiltCount+count
				stream.statusCounts[kv.StatusRefused] += count
				stream.attemptSum += count
				stream.addLatencies(time.Duration(index)*time.Second, s.timeout, count, true)
			}
		}
	}
}

func (s *streamStatistics) addLatencies(arrival, latency time.Duration, count int64, isReachable bool) {
	s.maxLatency = max(s.maxLatency, latency)
	s.latencies.addLatencies(latency, count, totalDigitCount)
	s.getSecond(int(arrival/time.Second)).latencies.addLatencies(latency, count, secondDigitCount)
	if isReachable {
		s.reachableLatencies.addLatencies(latency, count, totalDigitCount)
	}
}

func (s *streamStatistics) addCommit(completed time.Duration, isReachable bool) {
	s.getSecond(int(completed/time.Second)).commitCount++
	s.lastCommitTime = max(s.lastCommitTime, completed)
	if isReachable {
		s.reachableCommitCount++
	}
}

func (s *streamStatistics) getSecond(second int) *secondStatistics {
	for len(s.seconds) <= second {
		s.seconds = append(s.seconds, secondStatistics{})
	}
	return &s.seconds[second]
}

func (s *statistics) mergeStatistics(other *statistics) {
	s.maxLag, s.lastAnswerTime = max(s.maxLag, other.maxLag), max(s.lastAnswerTime, other.lastAnswerTime)
	s.holds.Add(other.holds)
	for index := range s.streams {
		s.streams[index].mergeStatistics(&other.streams[index])
	}
	for index := range s.shards {
		s.shards[index].waiting.mergeSet(other.shards[index].waiting)
		s.shards[index].progress.mergeSet(other.shards[index].progress)
	}
}

func (s *streamStatistics) mergeStatistics(other *streamStatistics) {
	for status, count := range other.statusCounts {
		s.statusCounts[status] += count
	}
	for reason, count := range other.refusalCounts {
		s.refusalCounts[reason] += count
	}
	s.skippedCount += other.skippedCount
	s.unbuiltCount += other.unbuiltCount
	s.reachableCommitCount += other.reachableCommitCount
	s.attemptSum += other.attemptSum
	s.shardSum += other.shardSum
	s.maxAttempts = max(s.maxAttempts, other.maxAttempts)
	s.lastCommitTime, s.maxLatency = max(s.lastCommitTime, other.lastCommitTime), max(s.maxLatency, other.maxLatency)
	s.latencies.mergeHistogram(other.latencies)
	s.reachableLatencies.mergeHistogram(other.reachableLatencies)
	for index, second := range other.seconds {
		s.getSecond(index).latencies.mergeHistogram(second.latencies)
		s.getSecond(index).commitCount += second.commitCount
	}
}

// summarize returns the report of a stream. Its commit rate is over the stream's duration, or up to
// its last commit if that is later.
func (s *streamStatistics) buildStreamReport(stream *workload.Stream) *report.Stream {
	offered, committed := s.latencies.getCount(), s.statusCounts[kv.StatusCommitted]
	maxMS := report.ToMilliseconds(s.maxLatency)
	// A histogram rounds up, which must not take a percentile above the exact maximum.
	getPercentile := func(histogram latencyHistogram, percentile float64) float64 {
		return min(maxMS, report.ToMilliseconds(histogram.getPercentile(percentile)))
	}
	summary := &report.Stream{
		Offered: offered, Committed: committed, Rejected: s.statusCounts[kv.StatusRejected], Unknown: s.statusCounts[kv.StatusUnknown],
		// An ID is aborted if the resolution of its duplicate overtook it. That request had no effect.
		Refused:            s.statusCounts[kv.StatusRefused] + s.statusCounts[kv.StatusAborted],
		Skipped:            s.skippedCount,
		CommittedPerSecond: computeRatio(float64(committed), max(stream.Duration, s.lastCommitTime-stream.Start).Seconds()),
		P50MS:              getPercentile(s.latencies, 50), P99MS: getPercentile(s.latencies, 99), P999MS: getPercentile(s.latencies, 99.9), MaxMS: maxMS,
		MeanAttempts: computeRatio(float64(s.attemptSum), float64(offered)), MaxAttempts: s.maxAttempts,
		MeanShards:       computeRatio(float64(s.shardSum), float64(offered-s.unbuiltCount)),
		ReachableOffered: s.reachableLatencies.getCount(), ReachableCommitted: s.reachableCommitCount,
		ReachableP99MS: getPercentile(s.reachableLatencies, 99),
		Refusals:       map[string]int64{},
		Timeline:       []report.Second{},
	}
	for reason, count := range s.refusalCounts {
		if count > 0 {
			summary.Refusals[kv.RefusalReason(reason).String()] = count
		}
	}
	for index, second := range s.seconds {
		summary.Timeline = append(summary.Timeline, report.Second{
			Second: index, Offered: second.latencies.getCount(), Committed: second.commitCount, P99MS: getPercentile(second.latencies, 99),
		})
	}
	return summary
}

// computeRatio returns 0 for a divisor of 0, because JSON has no NaN.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func (r *run) reportStatistics(workers []*worker) {
	total := newStatistics(r.plan)
	for _, current := range workers {
		current.statistics.flushUnbuiltRefusals()
		total.mergeStatistics(current.statistics)
	}
	r.report.Streams = map[string]*report.Stream{}
	for index := range r.plan.Streams {
		stream := &r.plan.Streams[index]
		r.report.Streams[stream.Name] = total.streams[index].buildStreamReport(stream)
		if stream.Kind == workload.KindCheckout {
			r.report.Streams[stream.Name+holdEndSuffix] = total.streams[len(r.plan.Streams)+index].buildStreamReport(stream)
			r.report.Holds = &total.holds
		}
	}
	r.report.MaxGeneratorLagMS = report.ToMilliseconds(total.maxLag)
	longest := findLongestStall(total.shards, total.lastAnswerTime, r.nemesis.Timeline.IsReachable)
	r.report.MaxShardStallMS = report.ToMilliseconds(longest.duration)
	r.report.StalledShard, r.report.StallStartSeconds = int(longest.shard), longest.start.Seconds()
}
