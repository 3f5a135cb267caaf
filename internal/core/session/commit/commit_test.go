package commit_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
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

func TestEncodedCommitSendsTheRequestOfCommitOrNothing(t *testing.T) {
	id, stock := sessiontest.GetKey(2, "id"), kv.Add(sessiontest.GetKey(1, "stock"), -1)
	for name, c := range map[string]struct {
		options           session.Options
		operation         kv.Operation
		isExpectedToStart bool
	}{
		"purchase":      {session.Options{Timeout: time.Second}, kv.Put("order", []byte("x")), true},
		"confirmation":  {session.Options{}, kv.ConfirmHold("hold"), true},
		"explained":     {session.Options{Explain: true}, stock, false},
		"traced":        {session.Options{Traceparent: "00-1"}, stock, false},
		"version check": {session.Options{}, kv.Operation{Kind: kv.OperationCheckVersion, Key: "a", Version: kv.Version{ClusterID: 7, Timestamp: 1}}, false},
		"bulk":          {session.Options{}, kv.Put("large", make([]byte, kv.MaxValueBytes)), false},
	} {
		body := wire.CommitRequest{TransactionID: id, Operations: []kv.Operation{stock, c.operation}}
		h, summary := sessiontest.NewHarness(t, session.Config{ClusterID: 7}), commit.SummarizeCommit(&c.options, id, body.Operations)
		if isStarted := h.CommitEncoded(c.options, summary, body.AppendRequest(nil), new(sessiontest.OutcomeResult).SetResult); isStarted != c.isExpectedToStart {
			t.Errorf("%s: isStarted is %t, expected %t", name, isStarted, c.isExpectedToStart)
		} else if isStarted {
			reference := sessiontest.NewHarness(t, session.Config{ClusterID: 7})
			reference.Commit(c.options, id, body.Operations, new(sessiontest.OutcomeResult).SetResult)
			actual, expected := h.TakeRequest(wire.MethodCommit), reference.TakeRequest(wire.MethodCommit)
			if actual.To != expected.To || !bytes.Equal(actual.Append(nil), expected.Append(nil)) {
				t.Errorf("%s: the request is %+v, expected %+v", name, actual, expected)
			}
		}
	}
}
