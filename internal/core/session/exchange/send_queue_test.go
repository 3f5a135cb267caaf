package exchange_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// completeSlowCommits answers commits at shard 0 after latency, until the session's average is close to that.
func completeSlowCommits(h *sessiontest.Harness, latency time.Duration, isCongested bool) {
	response := sessiontest.NewOutcomeResponse(kv.StatusCommitted)
	response.IsCongested = isCongested
	for range 100 {
		h.StartCommit(0, session.Options{})
		request := h.TakeRequest(wire.MethodCommit)
		h.AdvanceTime(latency)
		h.SendResponse(request, response)
	}
}

func TestOnlyCongestionExtendsTheResponseMargin(t *testing.T) {
	const timeout, latency = 2 * time.Second, 800 * time.Millisecond
	for isCongested, expectedMargin := range map[bool]time.Duration{false: exchange.MaxResponseMargin, true: latency / 2} {
		h := sessiontest.NewHarness(t, session.Config{})
		completeSlowCommits(h, latency, isCongested)
		h.StartCommit(0, session.Options{Timeout: timeout})
		if margin := timeout - h.TakeRequest(wire.MethodCommit).Timeout; (margin - expectedMargin).Abs() > 5*time.Millisecond {
			t.Errorf("margin is %v with IsCongested %t, expected %v", margin, isCongested, expectedMargin)
		}
	}
}

func TestOverloadRefusesShortTimeoutsOnlyWhileTheWindowIsBusy(t *testing.T) {
	const latency = 400 * time.Millisecond
	h := sessiontest.NewHarness(t, session.Config{})
	completeSlowCommits(h, latency, true)
	for !h.Router.GetWindow(0).IsBusy() {
		h.StartCommit(0, session.Options{})
	}
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout < latency*3/2 {
		t.Errorf("minTimeout is %v at a latency of %v, expected at least %v", minTimeout, latency, latency*3/2)
	}
	for _, request := range h.Requests[1:] {
		h.SendResponse(request, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	}
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout != 0 {
		t.Errorf("minTimeout is %v with one commit in flight, expected 0", minTimeout)
	}
}

// A commit that expires frees its position at once, so those with very short timeouts never make the window busy.
func TestOverloadRefusesTimeoutsBelowTheLastLatency(t *testing.T) {
	const latency = 40 * time.Millisecond
	h := sessiontest.NewHarness(t, session.Config{})
	completeSlowCommits(h, latency, false)
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout < latency*3/2 {
		t.Errorf("minTimeout is %v after a response that took %v, expected at least %v", minTimeout, latency, latency*3/2)
	}
	h.AdvanceTime(2 * latency)
	if minTimeout := h.GetOverload(0, true).MinTimeout; minTimeout != 0 {
		t.Errorf("minTimeout is %v after %v without a response, expected 0", minTimeout, 2*latency)
	}
}

func TestOldQueuedCommitIsSentInABurstAndRefusedUnderOverload(t *testing.T) {
	const timeout = 2 * time.Second
	for _, isRefusing := range []bool{false, true} {
		h := sessiontest.NewHarness(t, session.Config{})
		h.ConnectShard(0)
		for h.Router.GetWindow(0).HasCapacity() {
			h.StartCommit(0, session.Options{})
		}
		first, queued := h.Requests[0], h.StartCommit(0, session.Options{Timeout: timeout})
		h.AdvanceTime(timeout / 2)
		h.Requests = nil
		h.GetOverload(0, isRefusing)
		h.SendResponse(first, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
		if isRefusing {
			queued.RequireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
		} else {
			h.TakeRequest(wire.MethodCommit)
		}
	}
}

func TestEndOfHoldPassesAFullWindow(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	completeSlowCommits(h, 400*time.Millisecond, true)
	for !h.Router.HasQueuedCommits(0) {
		h.StartCommit(0, session.Options{})
	}
	sentCount := len(h.Requests)
	h.Commit(session.Options{}, h.Requests[0].GetCommit().TransactionID, []kv.Operation{kv.ConfirmHold("hold")}, func(kv.Outcome, error) {})
	if len(h.Requests) != sentCount+1 {
		t.Errorf("%d requests were sent for a confirmation, expected 1", len(h.Requests)-sentCount)
	}
}

func TestWindowRecoversWhileResponsesFollowTheResend(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	window := h.Router.GetWindow(0)
	initialSize := window.GetFreeCount()
	if completeSlowCommits(h, 400*time.Millisecond, true); window.GetFreeCount() > initialSize/2 {
		t.Fatalf("the window is %d after congestion, expected at most %d", window.GetFreeCount(), initialSize/2)
	}
	for range 30 {
		for h.Requests = nil; window.HasCapacity(); {
			h.StartCommit(0, session.Options{})
		}
		firstCopies := h.Requests
		h.AdvanceTime(exchange.DefaultResendDelay)
		for _, request := range firstCopies {
			h.SendResponse(request, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
		}
	}
	if size := window.GetFreeCount(); size != initialSize {
		t.Errorf("the window is %d, expected %d", size, initialSize)
	}
}
