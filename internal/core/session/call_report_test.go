package session

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// requireReportedCall expects one report, to recipient, of the calls in expected and one with latency.
func (h *harness) requireReportedCall(recipient wire.Address, expected wire.ShardCalls, latency time.Duration) {
	h.t.Helper()
	h.SendCallReport()
	reports := h.reports[recipient]
	if len(h.reports) != 1 || len(reports) != 1 || len(reports[0].Shards) != 1 {
		h.t.Fatalf("reports are %+v, expected one to node %v about one shard", h.reports, recipient)
	}
	expected.Latency.RecordDuration(latency)
	requireEqual(h.t, "reported calls", reports[0].Shards[0], expected)
	requireEqual(h.t, "HasCallReport", h.HasCallReport(), false)
	clear(h.reports)
}

func getLeaderAddress(shard keyspace.ShardID) wire.Address {
	return wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
}

func TestReportCountsARetriedCommitOnceFromItsSubmission(t *testing.T) {
	h := newHarness(t, Config{})
	h.startCommit(1, DeductQueueDelay(Options{}, 40*time.Millisecond))
	for range 3 {
		h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalUnavailable))
		h.advanceTime(100 * time.Millisecond)
	}
	h.sendResponse(h.takeRequest(wire.MethodCommit), newOutcomeResponse(kv.StatusCommitted))
	h.requireReportedCall(wire.GetNodeAddress(1, 0), wire.ShardCalls{Shard: 1}, 340*time.Millisecond)
}

func TestReportCountsAFailedCommitAsItsTimeout(t *testing.T) {
	h, options := newHarness(t, Config{}), Options{Timeout: 2 * time.Second}
	h.startCommit(0, options)
	h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalOverloaded))
	refused := wire.ShardCalls{CallStatistics: wire.CallStatistics{RefusedCount: 1}}
	h.requireReportedCall(0, refused, options.Timeout)

	result := h.startCommit(0, options)
	h.advanceTime(options.Timeout)
	result.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	h.requireReportedCall(0, wire.ShardCalls{CallStatistics: wire.CallStatistics{UnknownCount: 1}}, options.Timeout)
}

func TestReportReachesAnotherShardDuringAnOutage(t *testing.T) {
	h := newHarness(t, Config{})
	h.setShardUnresponsive(0, true)
	h.setShardUnresponsive(1, true)
	h.startCommit(0, Options{Timeout: time.Second})
	h.advanceTime(time.Second)
	h.SendCallReport()
	h.respondToProbes()
	requireEqual(t, "HasCallReport without a responder or a new call", h.HasCallReport(), false)

	h.RecordRefusals(0, 1, time.Second)
	h.SendCallReport()
	h.respondToProbes()
	expected := wire.ShardCalls{CallStatistics: wire.CallStatistics{RefusedCount: 2}}
	expected.Latency.RecordDuration(time.Second)
	h.requireReportedCall(wire.GetNodeAddress(2, 0), expected, time.Second)
}

// runContendedAttempt answers the fetch of a hot key after 30 ms, and the commit with response.
func (h *harness) runContendedAttempt(response wire.Response) {
	fetch := h.takeRequest(wire.MethodFetch)
	h.advanceTime(30 * time.Millisecond)
	h.sendResponse(fetch, newFetchResponse(1, 1, 5))
	h.sendResponse(h.takeRequest(wire.MethodCommit), response)
}

func TestReportCountsAllAttemptsOfATransactionAtItsHotShard(t *testing.T) {
	key, transactionID := getKey(2, "hot"), getKey(0, "id")
	ignoreOutcome := func(kv.Outcome, error) {}
	h := newHarness(t, Config{})
	h.Transact(Options{}, transactionID, TransactCall{Done: ignoreOutcome, Run: func(attempt *Attempt) {
		attempt.Fetch([]string{key}, func(_ []kv.Row, err error) {
			attempt.Write(kv.Delete(key))
			attempt.Finish(err)
		})
	}})
	h.runContendedAttempt(newRefusalResponse(kv.RefusalConflict))
	h.runContendedAttempt(newOutcomeResponse(kv.StatusCommitted))
	h.requireReportedCall(getLeaderAddress(2), wire.ShardCalls{Shard: 2}, 60*time.Millisecond)

	// The API runs each step as a call of its own.
	var reads ReadSet
	for _, response := range []wire.Response{newRefusalResponse(kv.RefusalConflict), newOutcomeResponse(kv.StatusCommitted)} {
		h.Fetch(Options{}, &reads, []string{key}, func([]kv.Row, error) {
			h.CommitReadSet(Options{}, &reads, transactionID, []kv.Operation{kv.Delete(key)}, ignoreOutcome)
		})
		h.runContendedAttempt(response)
	}
	h.requireReportedCall(getLeaderAddress(2), wire.ShardCalls{Shard: 2}, 60*time.Millisecond)

	h.Fetch(Options{Timeout: time.Second}, &ReadSet{}, []string{key}, func([]kv.Row, error) {})
	h.sendResponse(h.takeRequest(wire.MethodFetch), newRefusalResponse(kv.RefusalOverloaded))
	h.requireReportedCall(getLeaderAddress(2), wire.ShardCalls{Shard: 2, CallStatistics: wire.CallStatistics{RefusedCount: 1}}, time.Second)
}
