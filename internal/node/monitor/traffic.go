package monitor

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// Traffic describes finished transactions. Coordinators count the committed and rejected ones. The other
// figures come from the clients' reports; see wire.CallStatistics.
type Traffic struct {
	CommittedPerSecond float64 `json:"committed_per_second"`
	RejectedPerSecond  float64 `json:"rejected_per_second"`
	RefusedPerSecond   float64 `json:"refused_per_second"`
	UnknownPerSecond   float64 `json:"unknown_per_second"`
	// P50Millis and P99Millis are 0 if no transaction has ended.
	P50Millis float64 `json:"p50_ms"`
	P99Millis float64 `json:"p99_ms"`

	calls wire.CallStatistics
}

// addTraffic adds the rates of one node, unless a sample is missing or its counters were reset.
func (o *Overview) addTraffic(node wire.Address, previous, current *admin.Status) {
	seconds := (current.Process.Uptime - previous.Process.Uptime).Seconds()
	isSameProcess := current.Process.PID == previous.Process.PID && seconds > 0
	hasReopenedFiles := current.Process.Corruptions != previous.Process.Corruptions || current.Loop.Iterations < previous.Loop.Iterations
	// A node whose event loop is blocked reports no counters.
	if !isSameProcess || hasReopenedFiles || !previous.HasOpenedFiles || !current.HasOpenedFiles {
		return
	}
	for _, traffic := range []*Traffic{&o.Traffic, &o.Shards[node.GetShard()].Traffic} {
		traffic.addDecisions(&previous.Txn.Counters, &current.Txn.Counters, seconds)
	}
	previousCalls := map[keyspace.ShardID]wire.CallStatistics{}
	for _, calls := range previous.Calls {
		previousCalls[calls.Shard] = calls.CallStatistics
	}
	for _, calls := range current.Calls {
		// The cluster file lacks a shard that has been removed, and may lack one that has been added.
		if o.Traffic.addCalls(new(previousCalls[calls.Shard]), &calls.CallStatistics, seconds); int(calls.Shard) < len(o.Shards) {
			o.Shards[calls.Shard].Traffic.addCalls(new(previousCalls[calls.Shard]), &calls.CallStatistics, seconds)
		}
	}
}

func (t *Traffic) addDecisions(previous, current *txn.Counters, seconds float64) {
	t.CommittedPerSecond += float64(current.Committed-previous.Committed) / seconds
	t.RejectedPerSecond += float64(current.Rejected-previous.Rejected) / seconds
}

func (t *Traffic) addCalls(previous, current *wire.CallStatistics, seconds float64) {
	t.RefusedPerSecond += float64(current.RefusedCount-previous.RefusedCount) / seconds
	t.UnknownPerSecond += float64(current.UnknownCount-previous.UnknownCount) / seconds
	t.calls.AddIncrease(previous, current)
}

func (t *Traffic) computeQuantiles() {
	t.P50Millis = float64(t.calls.Latency.GetQuantile(0.5)) / float64(time.Millisecond)
	t.P99Millis = float64(t.calls.Latency.GetQuantile(0.99)) / float64(time.Millisecond)
}

// getFailedPercent returns the share of the transactions that were refused or ended unknown.
func (t *Traffic) getFailedPercent() float64 {
	return 100 * float64(t.calls.RefusedCount+t.calls.UnknownCount) / float64(max(t.calls.Latency.GetCount(), 1))
}
