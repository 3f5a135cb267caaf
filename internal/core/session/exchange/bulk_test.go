package exchange_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSmallCommitsDoNotWaitBehindBulkCommits(t *testing.T) {
	const bulkCount, limit = 200, 32 << 20
	h := sessiontest.NewHarness(t, session.Config{MaxQueuedBytes: limit})
	h.ConnectShard(0)
	statusCounts := map[kv.Status]int{}
	for range bulkCount {
		put := kv.Put(sessiontest.GetKey(0, "large"), make([]byte, kv.MaxValueBytes))
		h.Commit(session.Options{}, sessiontest.GetKey(0, "id"), []kv.Operation{put}, func(outcome kv.Outcome, _ error) { statusCounts[outcome.Status]++ })
	}
	bulkRequests := h.TakeRequests(wire.MethodCommit, exchange.MaxInFlightBytes/kv.MaxValueBytes)
	small := h.StartCommit(0, session.Options{})
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	small.RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)

	h.HandleDisconnect(bulkRequests[0].To)
	for h.RespondToProbes(); len(h.Requests) > 0; h.Requests = h.Requests[1:] {
		h.SendResponse(h.Requests[0], sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	}
	sessiontest.RequireEqual(t, "committed count", statusCounts[kv.StatusCommitted], limit/2/kv.MaxValueBytes)
	sessiontest.RequireEqual(t, "refused count", statusCounts[kv.StatusRefused], bulkCount-limit/2/kv.MaxValueBytes)
}
