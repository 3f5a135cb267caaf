package exchange_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// requireReportedCall expects one report, to recipient, of the calls in expected and one with latency.
func requireReportedCall(h *sessiontest.Harness, recipient wire.Address, expected wire.ShardCalls, latency time.Duration) {
	h.T.Helper()
	h.SendCallReport()
	reports := h.Reports[recipient]
	if len(h.Reports) != 1 || len(reports) != 1 || len(reports[0].Shards) != 1 {
		h.T.Fatalf("reports are %+v, expected one to node %v about one shard", h.Reports, recipient)
	}
	expected.Latency.RecordDuration(latency)
	sessiontest.RequireEqual(h.T, "reported calls", reports[0].Shards[0], expected)
	sessiontest.RequireEqual(h.T, "HasCallReport", h.HasCallReport(), false)
	clear(h.Reports)
}

func getLeaderAddress(shard keyspace.ShardID) wire.Address {
	return wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
}

func TestReportCountsARetriedCommitOnceFromItsSubmission(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.StartCommit(1, session.DeductQueueDelay(session.Options{}, 40*time.Millisecond))
	for range 3 {
		h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalUnavailable))
		h.AdvanceTime(100 * time.Millisecond)
	}
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	requireReportedCall(h, wire.GetNodeAddress(1, 0), wire.ShardCalls{Shard: 1}, 340*time.Millisecond)
}

func TestReportCountsAFailedCommitAsItsTimeout(t *testing.T) {
	h, options := sessiontest.NewHarness(t, session.Config{}), session.Options{Timeout: 2 * time.Second}
	h.StartCommit(0, options)
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalOverloaded))
	refused := wire.ShardCalls{CallStatistics: wire.CallStatistics{RefusedCount: 1}}
	requireReportedCall(h, 0, refused, options.Timeout)

	result := h.StartCommit(0, options)
	h.AdvanceTime(options.Timeout)
	result.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	requireReportedCall(h, 0, wire.ShardCalls{CallStatistics: wire.CallStatistics{UnknownCount: 1}}, options.Timeout)
}

func TestReportReachesAnotherShardDuringAnOutage(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.SetShardUnresponsive(0, true)
	h.SetShardUnresponsive(1, true)
	h.StartCommit(0, session.Options{Timeout: time.Second})
	h.AdvanceTime(time.Second)
	h.SendCallReport()
	h.RespondToProbes()
	sessiontest.RequireEqual(t, "HasCallReport without a responder or a new call", h.HasCallReport(), false)

	h.RecordRefusals(0, 1, time.Second)
	h.SendCallReport()
	h.RespondToProbes()
	expected := wire.ShardCalls{CallStatistics: wire.CallStatistics{RefusedCount: 2}}
	expected.Latency.RecordDuration(time.Second)
	requireReportedCall(h, wire.GetNodeAddress(2, 0), expected, time.Second)
}

// runContendedAttempt answers the fetch of a hot key after 30 ms, and the commit with response.
func runContendedAttempt(h *sessiontest.Harness, response wire.Response) {
	fetch := h.TakeRequest(wire.MethodFetch)
	h.AdvanceTime(30 * time.Millisecond)
	h.SendResponse(fetch, sessiontest.NewFetchResponse(1, 1, 5))
	h.SendResponse(h.TakeRequest(wire.MethodCommit), response)
}

func TestReportCountsAllAttemptsOfATransactionAtItsHotShard(t *testing.T) {
	key, transactionID := sessiontest.GetKey(2, "hot"), sessiontest.GetKey(0, "id")
	ignoreOutcome := func(kv.Outcome, error) {}
	h := sessiontest.NewHarness(t, session.Config{})
	h.Transact(session.Options{}, transactionID, session.TransactCall{Done: ignoreOutcome, Run: func(attempt *session.Attempt) {
		attempt.Fetch([]string{key}, func(_ []kv.Row, err error) {
			attempt.Write(kv.Delete(key))
			attempt.Finish(err)
		})
	}})
	runContendedAttempt(h, sessiontest.NewRefusalResponse(kv.RefusalConflict))
	runContendedAttempt(h, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	requireReportedCall(h, getLeaderAddress(2), wire.ShardCalls{Shard: 2}, 60*time.Millisecond)

	// The API runs each step as a call of its own.
	var reads session.ReadSet
	for _, response := range []wire.Response{sessiontest.NewRefusalResponse(kv.RefusalConflict), sessiontest.NewOutcomeResponse(kv.StatusCommitted)} {
		h.Fetch(session.Options{}, &reads, []string{key}, func([]kv.Row, error) {
			h.CommitReadSet(session.Options{}, &reads, transactionID, []kv.Operation{kv.Delete(key)}, ignoreOutcome)
		})
		if runContendedAttempt(h, response); response.Code == wire.CodeRefused {
			h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), sessiontest.NewOutcomeResponse(kv.StatusNotFound))
		}
	}
	requireReportedCall(h, getLeaderAddress(0), wire.ShardCalls{Shard: 2}, 60*time.Millisecond)

	h.Fetch(session.Options{Timeout: time.Second}, &session.ReadSet{}, []string{key}, func([]kv.Row, error) {})
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewRefusalResponse(kv.RefusalOverloaded))
	requireReportedCall(h, getLeaderAddress(2), wire.ShardCalls{Shard: 2, CallStatistics: wire.CallStatistics{RefusedCount: 1}}, time.Second)
}
