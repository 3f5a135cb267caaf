package transact_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSessionLimitsBytesOfPartialReads(t *testing.T) {
	const acceptedCount, excessCount = 64 << 20 / kv.MaxValueBytes, 10
	h := sessiontest.NewHarness(t, session.Config{})
	keys := []string{sessiontest.GetKey(0, "key"), sessiontest.GetKey(2, "key")}
	largeResponse := sessiontest.NewFetchResponse(0, 1, 0)
	largeResponse.Fetched[0].Row = kv.Row{Kind: kv.RowBytes, Value: make([]byte, kv.MaxValueBytes)}
	// The second round fails if the first has not released its bytes.
	for range 2 {
		var waitingRequests []func()
		completeCount := 0
		for range acceptedCount + excessCount {
			h.Fetch(session.Options{}, &session.ReadSet{}, keys, func(rows []kv.Row, err error) {
				if err == nil && len(rows[0].Value) == kv.MaxValueBytes && rows[1].Counter == 7 {
					completeCount++
				}
			})
			requests := h.TakeRequests(wire.MethodFetch, 2)
			h.SendResponse(requests[0], largeResponse)
			waitingRequests = append(waitingRequests, func() { h.SendResponse(requests[1], sessiontest.NewFetchResponse(7, 1, 0)) })
		}
		for _, answerRequest := range waitingRequests {
			answerRequest()
		}
		sessiontest.RequireEqual(t, "fetches that kept their rows", completeCount, acceptedCount)
		for _, request := range h.TakeRequests(wire.MethodFetch, excessCount) {
			sessiontest.RequireEqual(t, "key of the repeated fetch", request.Keys[0], keys[0])
			h.SendResponse(request, largeResponse)
		}
		sessiontest.RequireEqual(t, "complete fetches", completeCount, acceptedCount+excessCount)
		h.Requests = nil
	}
}
