package session

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// completeSlowCommits answers commits at shard 0 after latency, until the session's average is close to that.
func (h *harness) completeSlowCommits(latency time.Duration, isCongested bool) {
	response := newOutcomeResponse(kv.StatusCommitted)
	response.IsCongested = isCongested
	for range 100 {
		h.startCommit(0, Options{})
		request := h.takeRequest(wire.MethodCommit)
		h.advanceTime(latency)
		h.sendResponse(request, response)
	}
}

func TestOnlyCongestionExtendsTheResponseMargin(t *testing.T) {
	const timeout, latency = 2 * time.Second, 800 * time.Millisecond
	for isCongested, expectedMargin := range map[bool]time.Duration{false: maxResponseMargin, true: latency / 2} {
		h := newHarness(t, Config{})
		h.completeSlowCommits(latency, isCongested)
		h.startCommit(0, Options{Timeout: timeout})
		if margin := timeout - h.takeRequest(wire.MethodCommit).Timeout; (margin - expectedMargin).Abs() > 5*time.Millisecond {
			t.Errorf("margin is %v with IsCongested %t, expected %v", margin, isCongested, expectedMargin)
		}
	}
}

func TestOverloadRefusesShortTimeoutsOnlyWhileTheWindowIsBusy(t *testing.T) {
	const latency = 400 * time.Millisecond
	h := newHarness(t, Config{})
	h.completeSlowCommits(latency, true)
	for !h.routes[0].window.IsBusy() {
		h.startCommit(0, Options{})
	}
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout < latency*3/2 {
		t.Errorf("minTimeout is %v at a latency of %v, expected at least %v", minTimeout, latency, latency*3/2)
	}
	for _, request := range h.requests[1:] {
		h.sendResponse(request, newOutcomeResponse(kv.StatusCommitted))
	}
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout != 0 {
		t.Errorf("minTimeout is %v with one commit in flight, expected 0", minTimeout)
	}
}

// A commit that expires frees its position at once, so those with very short timeouts never make the window busy.
func TestOverloadRefusesTimeoutsBelowTheLastLatency(t *testing.T) {
	const latency = 40 * time.Millisecond
	h := newHarness(t, Config{})
	h.completeSlowCommits(latency, false)
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout < latency*3/2 {
		t.Errorf("minTimeout is %v after a response that took %v, expected at least %v", minTimeout, latency, latency*3/2)
	}
	h.advanceTime(2 * latency)
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout != 0 {
		t.Errorf("minTimeout is %v after %v without a response, expected 0", minTimeout, 2*latency)
	}
}

func TestOldParkedCommitIsSentInABurstAndRefusedUnderOverload(t *testing.T) {
	const timeout = 2 * time.Second
	for _, isRefusing := range []bool{false, true} {
		h := newHarness(t, Config{})
		h.connectShard(0)
		for h.routes[0].window.HasRoom() {
			h.startCommit(0, Options{})
		}
		first, parked := h.requests[0], h.startCommit(0, Options{Timeout: timeout})
		h.advanceTime(timeout / 2)
		h.requests = nil
		h.GetOverload(0, isRefusing)
		h.sendResponse(first, newOutcomeResponse(kv.StatusCommitted))
		if isRefusing {
			parked.requireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
		} else {
			h.takeRequest(wire.MethodCommit)
		}
	}
}

func TestEndOfHoldPassesAFullWindow(t *testing.T) {
	h := newHarness(t, Config{})
	h.completeSlowCommits(400*time.Millisecond, true)
	for h.routes[0].commits.first == nil {
		h.startCommit(0, Options{})
	}
	sentCount := len(h.requests)
	h.Commit(Options{}, h.requests[0].TransactionID, []kv.Operation{kv.ConfirmHold("hold")}, func(kv.Outcome, error) {})
	if len(h.requests) != sentCount+1 {
		t.Errorf("%d requests were sent for a confirmation, expected 1", len(h.requests)-sentCount)
	}
}
