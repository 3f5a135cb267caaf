package bounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestBoundsFollowKeyOrder(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	keys := []string{sessiontest.GetKey(1, "a"), sessiontest.GetKey(0, "bb"), sessiontest.GetKey(1, "cccc")}
	for range 2 {
		var actual []kv.Bounds
		h.GetBounds(session.Options{}, keys, func(bounds []kv.Bounds, _ error) { actual = slices.Clone(bounds) })
		for _, request := range h.TakeRequests(wire.MethodBounds, 2) {
			var response wire.Response
			for _, key := range request.Body.(*wire.BoundsRequest).Keys {
				response.Bounds = append(response.Bounds, kv.Bounds{Lowest: int64(key[0])})
			}
			h.SendResponse(request, response)
		}
		for index, key := range keys {
			sessiontest.RequireEqual(t, "lowest of "+key, actual[index].Lowest, int64(key[0]))
		}
	}
}

// boundsResult receives the result of GetBounds for one key.
type boundsResult struct {
	highest   int64
	refusal   kv.RefusalReason
	callCount int
}

func startBounds(h *sessiontest.Harness, options session.Options) *boundsResult {
	result := &boundsResult{}
	h.GetBounds(options, []string{"stock"}, func(bounds []kv.Bounds, err error) {
		if result.callCount, result.refusal = result.callCount+1, exchange.GetRefusal(err); err == nil {
			result.highest = bounds[0].Highest
		}
	})
	return result
}

func TestBoundsCallsShareOnlyAnUnsentRequest(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	first, second := startBounds(h, session.Options{}), startBounds(h, session.Options{})
	sharedRequest := h.TakeRequest(wire.MethodBounds)
	third := startBounds(h, session.Options{})
	h.SendResponse(sharedRequest, wire.Response{Bounds: []kv.Bounds{{Highest: 5}}})
	h.SendResponse(h.TakeRequest(wire.MethodBounds), wire.Response{Bounds: []kv.Bounds{{Highest: 4}}})
	sessiontest.RequireEqual(t, "first result", *first, boundsResult{highest: 5, callCount: 1})
	sessiontest.RequireEqual(t, "second result", *second, boundsResult{highest: 5, callCount: 1})
	sessiontest.RequireEqual(t, "third result", *third, boundsResult{highest: 4, callCount: 1})
	sessiontest.RequireEqual(t, "queuedBytes", h.Router.GetQueuedBytes(), 0)
}

func TestSharedBoundsRequestKeepsTheOptionsOfEachCall(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	short, long := startBounds(h, session.Options{Timeout: 50 * time.Millisecond}), startBounds(h, session.Options{})
	startBounds(h, session.Options{MinTimestamp: 9})
	var minTimestampSum uint64
	for _, request := range h.TakeRequests(wire.MethodBounds, 3) {
		minTimestampSum += request.MinTimestamp
	}
	sessiontest.RequireEqual(t, "sum of MinTimestamp", minTimestampSum, 9)
	h.AdvanceTime(60 * time.Millisecond)
	sessiontest.RequireEqual(t, "result with the short timeout", *short, boundsResult{refusal: kv.RefusalTimeout, callCount: 1})
	sessiontest.RequireEqual(t, "result with the long timeout", *long, boundsResult{})
}

func TestCloseRefusesUnsentBoundsCalls(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	expected, earlier := boundsResult{refusal: kv.RefusalUnavailable, callCount: 1}, startBounds(h, session.Options{})
	h.Close()
	sessiontest.RequireEqual(t, "result of the earlier call", *earlier, expected)
	sessiontest.RequireEqual(t, "result of a later call", *startBounds(h, session.Options{}), expected)
}
