package session

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// boundsResult receives the result of GetBounds for one key.
type boundsResult struct {
	highest   int64
	refusal   kv.RefusalReason
	callCount int
}

func (h *harness) startBounds(options Options) *boundsResult {
	result := &boundsResult{}
	h.GetBounds(options, []string{"stock"}, func(bounds []kv.Bounds, err error) {
		if result.callCount, result.refusal = result.callCount+1, getRefusal(err); err == nil {
			result.highest = bounds[0].Highest
		}
	})
	return result
}

func TestBoundsCallsShareOnlyAnUnsentRequest(t *testing.T) {
	h := newHarness(t, Config{})
	first, second := h.startBounds(Options{}), h.startBounds(Options{})
	sharedRequest := h.takeRequest(wire.MethodBounds)
	third := h.startBounds(Options{})
	h.sendResponse(sharedRequest, wire.Response{Bounds: []kv.Bounds{{Highest: 5}}})
	h.sendResponse(h.takeRequest(wire.MethodBounds), wire.Response{Bounds: []kv.Bounds{{Highest: 4}}})
	requireEqual(t, "first result", *first, boundsResult{highest: 5, callCount: 1})
	requireEqual(t, "second result", *second, boundsResult{highest: 5, callCount: 1})
	requireEqual(t, "third result", *third, boundsResult{highest: 4, callCount: 1})
	requireEqual(t, "queuedBytes", h.queuedBytes, 0)
}

func TestSharedBoundsRequestKeepsTheOptionsOfEachCall(t *testing.T) {
	h := newHarness(t, Config{})
	short, long := h.startBounds(Options{Timeout: 50 * time.Millisecond}), h.startBounds(Options{})
	h.startBounds(Options{MinTimestamp: 9})
	var minTimestampSum uint64
	for _, request := range h.takeRequests(wire.MethodBounds, 3) {
		minTimestampSum += request.MinTimestamp
	}
	requireEqual(t, "sum of MinTimestamp", minTimestampSum, 9)
	h.advanceTime(60 * time.Millisecond)
	requireEqual(t, "result with the short timeout", *short, boundsResult{refusal: kv.RefusalTimeout, callCount: 1})
	requireEqual(t, "result with the long timeout", *long, boundsResult{})
}

func TestCloseRefusesUnsentBoundsCalls(t *testing.T) {
	h := newHarness(t, Config{})
	expected, earlier := boundsResult{refusal: kv.RefusalUnavailable, callCount: 1}, h.startBounds(Options{})
	h.Close()
	requireEqual(t, "result of the earlier call", *earlier, expected)
	requireEqual(t, "result of a later call", *h.startBounds(Options{}), expected)
}
