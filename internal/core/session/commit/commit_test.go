package commit_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestUnknownTakesPrecedenceOverAnError(t *testing.T) {
	for _, code := range []wire.Code{wire.CodeInvalid, wire.CodeIDExpired, wire.CodeDenied} {
		h := sessiontest.NewHarness(t, session.Config{})
		result := h.StartCommit(0, session.Options{})
		h.SendResponse(h.TakeRequest(wire.MethodCommit), wire.Response{Code: wire.CodeUnknown, Leader: 1, Term: 2})
		h.SendResponse(h.TakeRequest(wire.MethodCommit), wire.Response{Code: code, Leader: wire.NoLeader})
		if result.Status != kv.StatusUnknown || errors.Is(result.Err, kv.ErrInvalid) || errors.Is(result.Err, session.ErrIDExpired) != (code == wire.CodeIDExpired) {
			t.Errorf("code %d: status %v with error %v, expected unknown and no kv.ErrInvalid", code, result.Status, result.Err)
		}
	}
}

func TestBulkCommitIsCoordinatedByTheShardOfItsRows(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	operations := []kv.Operation{kv.Add(sessiontest.GetKey(2, "stock"), 1), kv.Put(sessiontest.GetKey(1, "large"), make([]byte, kv.MaxValueBytes))}
	h.Commit(session.Options{}, sessiontest.GetKey(0, "id"), operations, new(sessiontest.OutcomeResult).SetResult)
	if request := h.TakeRequest(wire.MethodCommit); request.To.GetShard() != 1 || !request.GetCommit().IsPinned {
		t.Errorf("request to %v with IsPinned %t, expected a pinned request to shard 1", request.To, request.GetCommit().IsPinned)
	}
}
