package session

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestSmallCommitsDoNotWaitBehindBulkCommits(t *testing.T) {
	const bulkCount, limit = 200, 32 << 20
	h := newHarness(t, Config{MaxQueuedBytes: limit})
	h.connectShard(0)
	statusCounts := map[kv.Status]int{}
	for range bulkCount {
		put := kv.Put(getKey(0, "large"), make([]byte, kv.MaxValueBytes))
		h.Commit(Options{}, getKey(0, "id"), []kv.Operation{put}, func(outcome kv.Outcome, _ error) { statusCounts[outcome.Status]++ })
	}
	bulkRequests := h.takeRequests(wire.MethodCommit, maxInFlightBytes/kv.MaxValueBytes)
	small := h.startCommit(0, Options{})
	h.sendResponse(h.takeRequest(wire.MethodCommit), newOutcomeResponse(kv.StatusCommitted))
	small.requireStatus(t, kv.StatusCommitted, kv.RefusalNone)

	h.HandleDisconnect(bulkRequests[0].to)
	for h.respondToProbes(); len(h.requests) > 0; h.requests = h.requests[1:] {
		h.sendResponse(h.requests[0], newOutcomeResponse(kv.StatusCommitted))
	}
	requireEqual(t, "committed count", statusCounts[kv.StatusCommitted], limit/2/kv.MaxValueBytes)
	requireEqual(t, "refused count", statusCounts[kv.StatusRefused], bulkCount-limit/2/kv.MaxValueBytes)
}

func TestBulkCommitIsCoordinatedByTheShardOfItsRows(t *testing.T) {
	h := newHarness(t, Config{})
	operations := []kv.Operation{kv.Add(getKey(2, "stock"), 1), kv.Put(getKey(1, "large"), make([]byte, kv.MaxValueBytes))}
	h.Commit(Options{}, getKey(0, "id"), operations, new(outcomeResult).setResult)
	if request := h.takeRequest(wire.MethodCommit); request.to.GetShard() != 1 || !request.IsPinned {
		t.Errorf("request to %v with IsPinned %t, expected a pinned request to shard 1", request.to, request.IsPinned)
	}
}
