package exchange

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

func (reporter *callReporter) getShardStatistics(shard keyspace.ShardID) *wire.CallStatistics {
	reporter.hasCalls, reporter.hasNewCalls = true, true
	return &reporter.shards[shard]
}

// RecordCall counts a transaction that ends now. An invalid or denied one has no status, and is ignored.
func (r *Router) RecordCall(shard keyspace.ShardID, scope *Scope, status kv.Status) {
	if status == 0 {
		return
	}
	statistics, endTime := r.reporter.getShardStatistics(shard), r.config.Clock()
	switch status {
	case kv.StatusRefused:
		statistics.RefusedCount++
		endTime = max(endTime, scope.Deadline)
	case kv.StatusUnknown:
		statistics.UnknownCount++
		endTime = max(endTime, scope.Deadline)
	default:
	}
	statistics.Latency.RecordDuration(endTime - scope.SubmitTime)
}

// RecordRefusals counts commits with the given timeout that were refused before they reached the session.
func (r *Router) RecordRefusals(shard keyspace.ShardID, count uint64, timeout time.Duration) {
	statistics := r.reporter.getShardStatistics(shard)
	statistics.RefusedCount += count
	statistics.Latency.RecordDurations(max(cmp.Or(timeout, DefaultTimeout), 0), count)
}

// HasCallReport reports whether SendCallReport has something to send.
func (r *Router) HasCallReport() bool {
	return r.reporter.hasNewCalls || r.reporter.hasCalls && r.reporter.responder != noResponder
}

// SendCallReport sends the unreported calls to a node that has responded since the previous call, so
// call it at regular intervals. Without such a node it keeps them, and probes the next shard.
func (r *Router) SendCallReport() {
	reporter := &r.reporter
	switch {
	case !r.HasCallReport():
	case reporter.responder == noResponder:
		reporter.probedShard = (reporter.probedShard + 1) % keyspace.ShardID(r.GetShardCount())
		for replica := range keyspace.ReplicaCount {
			// Routes ignore the response to a probe without an ID.
			r.sendRequest(wire.GetNodeAddress(reporter.probedShard, replica), &wire.Request{Timeout: time.Second, Body: &wire.ProbeRequest{}})
		}
	default:
		reporter.report.Shards = reporter.report.Shards[:0]
		for index := range reporter.shards {
			if statistics := &reporter.shards[index]; statistics.Latency.GetCount() > 0 {
				reporter.report.Shards = append(reporter.report.Shards, wire.ShardCalls{Shard: keyspace.ShardID(index), CallStatistics: *statistics})
				*statistics = wire.CallStatistics{}
			}
		}
		r.buffer, reporter.hasCalls = reporter.report.Append(r.buffer[:0]), false
		r.config.Sender.Send(reporter.responder, r.buffer)
	}
	reporter.hasNewCalls, reporter.responder = false, noResponder
}
