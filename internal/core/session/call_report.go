package session

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// noResponder is above the address of every node.
const noResponder = wire.FirstClientAddress

// callReporter collects what the callers of transactions saw. No node can measure that: a call also
// waits and is refused inside its client, and can send many requests. See journal/buyer-latency.md.
type callReporter struct {
	// shards has the calls that have not been reported.
	shards []wire.CallStatistics
	// hasCalls is true unless shards is empty, and hasNewCalls if it has changed since SendCallReport.
	hasCalls, hasNewCalls bool
	// responder is the lowest node that has sent a message since SendCallReport. It receives the report,
	// so in a busy cluster few nodes keep statistics for every shard.
	responder wire.Address
	// probedShard is the last one that was probed for lack of a responder.
	probedShard keyspace.ShardID
	report      wire.CallReport
}

// DeductQueueDelay returns the options of a call that has waited for delay on its way to the session.
func DeductQueueDelay(options Options, delay time.Duration) Options {
	options.Timeout, options.queueDelay = cmp.Or(cmp.Or(options.Timeout, DefaultTimeout)-delay, -1), delay
	return options
}

func (r *callReporter) getShardStatistics(shard keyspace.ShardID) *wire.CallStatistics {
	r.hasCalls, r.hasNewCalls = true, true
	return &r.shards[shard]
}

// recordCall counts a transaction that ends now. An invalid or denied one has no status, and is ignored.
func (s *Session) recordCall(shard keyspace.ShardID, scope *callScope, status kv.Status) {
	if status == 0 {
		return
	}
	statistics, endTime := s.reporter.getShardStatistics(shard), s.config.Clock()
	switch status {
	case kv.StatusRefused:
		statistics.RefusedCount++
		endTime = max(endTime, scope.deadline)
	case kv.StatusUnknown:
		statistics.UnknownCount++
		endTime = max(endTime, scope.deadline)
	default:
	}
	statistics.Latency.RecordDuration(endTime - scope.submitTime)
}

// recordStep is recordCall for a step that has ended the transaction of reads, unless another attempt
// follows. The earlier steps may have run in other sessions, so the start is the transaction's priority.
func (s *Session) recordStep(scope callScope, reads *ReadSet, result attemptResult) {
	if result.isConflict {
		return
	}
	if ageMicros := s.getWallClock() - reads.owner.Priority; ageMicros > 0 && ageMicros < wire.MaxTimeout.Microseconds() {
		scope.submitTime = min(scope.submitTime, s.config.Clock()-time.Duration(ageMicros)*time.Microsecond)
	}
	s.recordCall(reads.lastShard, &scope, result.outcome.Status)
}

// RecordRefusals counts commits with the given timeout that were refused before they reached the session.
func (s *Session) RecordRefusals(shard keyspace.ShardID, count uint64, timeout time.Duration) {
	statistics := s.reporter.getShardStatistics(shard)
	statistics.RefusedCount += count
	statistics.Latency.RecordDurations(max(cmp.Or(timeout, DefaultTimeout), 0), count)
}

// HasCallReport reports whether SendCallReport has something to send.
func (s *Session) HasCallReport() bool {
	return s.reporter.hasNewCalls || s.reporter.hasCalls && s.reporter.responder != noResponder
}

// SendCallReport sends the unreported calls to a node that has responded since the previous call, so
// call it at regular intervals. Without such a node it keeps them, and probes the next shard.
func (s *Session) SendCallReport() {
	r := &s.reporter
	switch {
	case !s.HasCallReport():
	case r.responder == noResponder:
		r.probedShard = (r.probedShard + 1) % keyspace.ShardID(len(r.shards))
		for replica := range keyspace.ReplicaCount {
			// Routes ignore the response to a probe without an ID.
			s.sendRequest(wire.GetNodeAddress(r.probedShard, replica), &wire.Request{Method: wire.MethodProbe, Timeout: time.Second})
		}
	default:
		r.report.Shards = r.report.Shards[:0]
		for index := range r.shards {
			if statistics := &r.shards[index]; statistics.Latency.GetCount() > 0 {
				r.report.Shards = append(r.report.Shards, wire.ShardCalls{Shard: keyspace.ShardID(index), CallStatistics: *statistics})
				*statistics = wire.CallStatistics{}
			}
		}
		s.buffer, r.hasCalls = r.report.Append(s.buffer[:0]), false
		s.config.Sender.Send(r.responder, s.buffer)
	}
	r.hasNewCalls, r.responder = false, noResponder
}
