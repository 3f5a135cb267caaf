package transact_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// budgetRowCount rows of kv.MaxValueBytes fill the budget for partial reads.
	budgetRowCount = 64 << 20 / kv.MaxValueBytes
	// counterShard responds with a counter. The other shards respond with a row of kv.MaxValueBytes.
	counterShard = 2
)

func TestSessionLimitsBytesOfPartialReads(t *testing.T) {
	for methodName, isRead := range map[string]bool{"Read": true, "Fetch": false} {
		for caseName, checkCase := range map[string]func(*partialReadHarness){
			"refetch":            (*partialReadHarness).checkExcessIsRefetched,
			"shard error":        (*partialReadHarness).checkShardErrorFailsCalls,
			"overloaded refetch": (*partialReadHarness).checkRefetchIsLimited,
		} {
			t.Run(methodName+"/"+caseName, func(t *testing.T) {
				h := &partialReadHarness{sessiontest.NewHarness(t, session.Config{}), isRead}
				checkCase(h)
				// This fails unless checkCase has released all its bytes.
				h.checkExcessIsRefetched()
			})
		}
	}
}

func (h *partialReadHarness) checkExcessIsRefetched() {
	const excessCount = 10
	calls := h.startPartialCalls(budgetRowCount+excessCount, 2)
	for index, call := range calls {
		h.sendRow(call.pendingRequest)
		sessiontest.RequireEqual(h.T, "completion without a refetch", call.callbackCount > 0, index < budgetRowCount)
	}
	for _, request := range h.TakeRequests(wire.MethodFetch, excessCount) {
		sessiontest.RequireEqual(h.T, "key of the refetch", request.GetFetch().Keys[0], calls[0].keys[0])
		h.sendRow(request)
	}
	h.requireAllRows(calls...)
}

func (h *partialReadHarness) checkShardErrorFailsCalls() {
	for index, call := range h.startPartialCalls(budgetRowCount+1, 2) {
		h.sendFetchResponse(call.pendingRequest, wire.Response{Code: wire.CodeInvalid})
		if call.callbackCount != 1 || call.err == nil || errors.Is(call.err, session.ErrOverloaded) {
			h.T.Fatalf("call %d: %d callbacks with error %v, expected 1 with the shard's error", index, call.callbackCount, call.err)
		}
	}
}

// Only a refetch from two shards has a partial result, so the calls read three shards.
func (h *partialReadHarness) checkRefetchIsLimited() {
	retainedCalls := h.startPartialCalls(budgetRowCount, 2)
	calls := h.startPartialCalls(2, 3)
	acceptedCall, refusedCall := calls[0], calls[1]
	h.sendRow(acceptedCall.pendingRequest)
	acceptedRefetches := h.TakeRequests(wire.MethodFetch, 2)
	h.sendRow(refusedCall.pendingRequest)
	refusedRefetches := h.TakeRequests(wire.MethodFetch, 2)

	// This releases the bytes of one row, and the first refetched row of acceptedCall fills the budget again.
	h.sendRow(retainedCalls[0].pendingRequest)
	for index := range 2 {
		h.sendRow(acceptedRefetches[index])
		h.sendRow(refusedRefetches[index])
	}
	if refusedCall.callbackCount != 1 || !errors.Is(refusedCall.err, session.ErrOverloaded) || len(refusedCall.rows) > 0 {
		h.T.Fatalf("%d callbacks with %d rows and error %v, expected 1 with no rows and ErrOverloaded", refusedCall.callbackCount, len(refusedCall.rows), refusedCall.err)
	}
	for _, call := range retainedCalls[1:] {
		h.sendRow(call.pendingRequest)
	}
	h.requireAllRows(acceptedCall)
	h.requireAllRows(retainedCalls...)
}

// partialReadHarness calls Read if isRead is set, and otherwise Fetch.
type partialReadHarness struct {
	*sessiontest.Harness
	isRead bool
}

type partialCall struct {
	keys []string
	// pendingRequest is the fetch of the counter.
	pendingRequest sessiontest.SentRequest
	rows           []kv.Row
	err            error
	callbackCount  int
}

func (c *partialCall) setResult(rows []kv.Row, err error) {
	c.rows, c.err = rows, err
	c.callbackCount++
}

// startPartialCalls starts callCount calls that read the last shardCount shards, and sends them only the large rows.
func (h *partialReadHarness) startPartialCalls(callCount, shardCount int) (calls []*partialCall) {
	keys := []string{sessiontest.GetKey(0, "key"), sessiontest.GetKey(1, "key"), sessiontest.GetKey(counterShard, "key")}
	for range callCount {
		call := &partialCall{keys: keys[len(keys)-shardCount:]}
		if h.isRead {
			h.Read(session.Options{}, call.keys, func(result session.ReadResult, err error) { call.setResult(result.Rows, err) })
		} else {
			h.Fetch(session.Options{}, &session.ReadSet{}, call.keys, call.setResult)
		}
		for _, request := range h.TakeRequests(wire.MethodFetch, shardCount) {
			if request.To.GetShard() == counterShard {
				call.pendingRequest = request
			} else {
				h.sendRow(request)
			}
		}
		calls = append(calls, call)
	}
	return calls
}

func (h *partialReadHarness) sendRow(request sessiontest.SentRequest) {
	response := sessiontest.NewFetchResponse(7, 1, 0)
	if request.To.GetShard() != counterShard {
		response.Fetched[0].Row = kv.Row{Kind: kv.RowBytes, Value: make([]byte, kv.MaxValueBytes)}
	}
	h.sendFetchResponse(request, response)
}

// sendFetchResponse also confirms the validations and drops the lock releases that response causes.
func (h *partialReadHarness) sendFetchResponse(request sessiontest.SentRequest, response wire.Response) {
	h.SendResponse(request, response)
	h.RespondToProbes()
	sentRequests := h.Requests
	h.Requests = nil
	for _, sent := range sentRequests {
		if sent.GetMethod() == wire.MethodValidate {
			h.SendResponse(sent, wire.Response{})
		} else if sent.GetMethod() != wire.MethodRelease {
			h.Requests = append(h.Requests, sent)
		}
	}
}

func (h *partialReadHarness) requireAllRows(calls ...*partialCall) {
	h.T.Helper()
	for _, call := range calls {
		if call.callbackCount != 1 || call.err != nil || len(call.rows) != len(call.keys) {
			h.T.Fatalf("%d callbacks with %d rows and error %v, expected 1 with %d rows", call.callbackCount, len(call.rows), call.err, len(call.keys))
		}
		counterIndex := len(call.rows) - 1
		for _, row := range call.rows[:counterIndex] {
			sessiontest.RequireEqual(h.T, "size of the large value", len(row.Value), kv.MaxValueBytes)
		}
		sessiontest.RequireEqual(h.T, "counter", call.rows[counterIndex].Counter, 7)
	}
}
