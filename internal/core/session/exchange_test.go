package session

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestHealthyShardNeedsOneProbeAndThenIsIdle(t *testing.T) {
	h := newHarness(t, Config{})
	h.connectShard(1)
	h.advanceTime(DefaultResendDelay + time.Second)
	requireEqual(t, "probe count", h.probeCount, 1)
	requireEqual(t, "next wake-up", h.Advance(), Never)
	requireEqual(t, "queued bytes", h.queuedBytes, 0)
}

func TestCommitFollowsLeaderChangeAndCanStillBeRefused(t *testing.T) {
	h := newHarness(t, Config{})
	result := h.startCommit(0, Options{})
	first := h.takeRequest(wire.MethodCommit)
	h.leaders[0], h.terms[0] = 2, 2
	h.sendResponse(first, wire.Response{Code: wire.CodeNotLeader, Leader: 2, Term: 2})
	second := h.takeRequest(wire.MethodCommit)
	requireEqual(t, "receiver", second.to, wire.GetNodeAddress(0, 2))
	requireEqual(t, "owner", second.Owner, first.Owner)
	h.sendResponse(second, newRefusalResponse(kv.RefusalOverloaded))
	result.requireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
}

func TestUnknownCommitIsNeverRefused(t *testing.T) {
	causes := map[string]func(*harness, sentRequest){
		"disconnect": func(h *harness, request sentRequest) { h.HandleDisconnect(request.to) },
		"step-down":  func(h *harness, request sentRequest) { h.sendResponse(request, wire.Response{Code: wire.CodeUnknown}) },
		"timeout":    func(h *harness, _ sentRequest) { h.advanceTime(DefaultResendDelay) },
		"new term":   func(h *harness, _ sentRequest) { h.terms[0]++; h.advanceTime(responseTimeout) },
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			result := h.startCommit(0, Options{Timeout: 5 * time.Second})
			cause(h, h.takeRequest(wire.MethodCommit))
			h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalInDoubt))
			for result.callCount == 0 {
				h.advanceTime(time.Second / 2)
				for _, request := range h.takeRequests(wire.MethodCommit, len(h.requests)) {
					h.sendResponse(request, newRefusalResponse(kv.RefusalUnreachable))
				}
			}
			result.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
		})
	}
}

func TestLateResponseToEarlierCopy(t *testing.T) {
	h := newHarness(t, Config{})
	committed, refused := h.startCommit(0, Options{}), h.startCommit(0, Options{})
	first := h.takeRequests(wire.MethodCommit, 2)
	h.advanceTime(DefaultResendDelay)
	second := h.takeRequests(wire.MethodCommit, 2)

	h.sendResponse(first[0], newOutcomeResponse(kv.StatusCommitted))
	h.sendResponse(second[0], newRefusalResponse(kv.RefusalTimeout))
	committed.requireStatus(t, kv.StatusCommitted, kv.RefusalNone)

	h.sendResponse(first[1], newRefusalResponse(kv.RefusalTimeout))
	requireEqual(t, "callbacks while a copy is unanswered", refused.callCount, 0)
	h.sendResponse(second[1], newRefusalResponse(kv.RefusalTimeout))
	refused.requireStatus(t, kv.StatusRefused, kv.RefusalTimeout)
}

func TestResponseToFinishedCallDoesNotReachItsSuccessor(t *testing.T) {
	h := newHarness(t, Config{})
	expired := h.startCommit(0, Options{Timeout: time.Second})
	request := h.takeRequest(wire.MethodCommit)
	if request.Timeout >= time.Second {
		t.Errorf("server timeout %v leaves no time for the response", request.Timeout)
	}
	h.advanceTime(time.Second)
	expired.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	successor := h.startCommit(0, Options{})
	h.sendResponse(request, newOutcomeResponse(kv.StatusCommitted))
	requireEqual(t, "callbacks of the successor", successor.callCount, 0)
}

func TestSlowLeaderGetsNoResendButLostProbeCausesOne(t *testing.T) {
	h := newHarness(t, Config{})
	h.startCommit(0, Options{})
	leader := h.takeRequest(wire.MethodCommit).to
	h.advanceTime(2 * time.Second)
	h.takeRequests(wire.MethodCommit, 0)
	h.isUnresponsive[leader] = true
	h.advanceTime(2 * responseTimeout)
	h.isUnresponsive[leader] = false
	h.advanceTime(responseTimeout)
	requireEqual(t, "receiver", h.takeRequest(wire.MethodCommit).to, leader)
}

func TestDeposedLeaderCannotReclaimRoute(t *testing.T) {
	h := newHarness(t, Config{})
	h.leaders[0], h.terms[0] = 1, 5
	h.connectShard(0)
	probe := sentRequest{Request: wire.Request{Method: wire.MethodProbe, ID: 100}, to: wire.GetNodeAddress(0, 2)}
	h.sendResponse(probe, wire.Response{Leader: 2, Term: 4})
	h.startCommit(0, Options{})
	requireEqual(t, "receiver", h.takeRequest(wire.MethodCommit).to, wire.GetNodeAddress(0, 1))
}

func TestUnreachableShardRefusesImmediatelyAndRecovers(t *testing.T) {
	h := newHarness(t, Config{})
	h.connectShard(0)
	h.setShardUnresponsive(0, true)
	sent := h.startCommit(0, Options{Timeout: 5 * time.Second})
	h.advanceTime(time.Second)
	parked := h.startCommit(0, Options{})
	h.advanceTime(2 * time.Second)
	parked.requireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	h.startCommit(0, Options{}).requireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	retry := h.startCommit(0, Options{WasUnknown: true, Timeout: time.Second})
	h.connectShard(1)
	h.advanceTime(2 * time.Second)
	sent.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	retry.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)

	h.setShardUnresponsive(0, false)
	h.advanceTime(responseTimeout)
	h.connectShard(0)
}

func TestShardWithoutLeaderRefusesAtDeadlineAndStopsProbing(t *testing.T) {
	h := newHarness(t, Config{})
	h.leaders[0] = wire.NoLeader
	result := h.startCommit(0, Options{Timeout: 4 * time.Second})
	h.advanceTime(4 * time.Second)
	result.requireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
	h.advanceTime(idleTimeout)
	requireEqual(t, "next wake-up", h.Advance(), Never)
}

func TestRedirectPinsCommitAndCountsAttempts(t *testing.T) {
	h := newHarness(t, Config{})
	result := h.startCommit(0, Options{MinTimestamp: 9})
	h.sendResponse(h.takeRequest(wire.MethodCommit), wire.Response{Code: wire.CodeRedirect, Shard: 2})
	h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalUnavailable))
	h.advanceTime(minBackoff + sweepInterval)
	request := h.takeRequest(wire.MethodCommit)
	if request.to.GetShard() != 2 || !request.IsPinned || request.MinTimestamp != 9 {
		t.Fatalf("request %+v, expected a pinned one to shard 2 with MinTimestamp 9", request)
	}
	h.sendResponse(request, newOutcomeResponse(kv.StatusCommitted))
	requireEqual(t, "attempt count", result.AttemptCount, 2)
}

func TestErrorsAreTyped(t *testing.T) {
	h := newHarness(t, Config{})
	getError := func(response wire.Response) error {
		result := h.startCommit(0, Options{})
		h.sendResponse(h.takeRequest(wire.MethodCommit), response)
		return result.err
	}
	if err := getError(wire.Response{Code: wire.CodeInvalid}); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("error %v, expected ErrInvalid", err)
	}
	if err := getError(wire.Response{Code: wire.CodeDenied}); !errors.Is(err, ErrDenied) {
		t.Errorf("error %v, expected ErrDenied", err)
	}
	err := getError(wire.Response{Code: wire.CodeMismatch, Outcome: kv.Outcome{Status: kv.StatusCommitted}})
	if mismatch, found := errors.AsType[*MismatchError](err); !found || mismatch.Outcome.Status != kv.StatusCommitted {
		t.Errorf("error %v, expected a mismatch with the recorded outcome", err)
	}
}

func TestBurstIsQueuedAndServed(t *testing.T) {
	const callCount = 250_000
	h := newHarness(t, Config{})
	committedCount, transactionID := 0, getKey(0, "id")
	for range callCount {
		h.Commit(Options{}, transactionID, []kv.Operation{kv.Put("order", make([]byte, 180))}, func(outcome kv.Outcome, _ error) {
			if outcome.Status == kv.StatusCommitted {
				committedCount++
			}
		})
	}
	for h.respondToProbes(); len(h.requests) > 0; h.requests = h.requests[1:] {
		if h.routes[0].inFlight.byteCount > maxInFlightBytes+1024 {
			t.Fatalf("%d bytes in flight, the limit is %d", h.routes[0].inFlight.byteCount, maxInFlightBytes)
		}
		h.sendResponse(h.requests[0], newOutcomeResponse(kv.StatusCommitted))
	}
	requireEqual(t, "committed count", committedCount, callCount)
	h.advanceTime(DefaultTimeout)
	requireEqual(t, "slots retained", len(h.exchanges.slots), 0)
}

func TestCommitsThatWaitForTheDiskLeaveTheWindow(t *testing.T) {
	const callCount = 5000
	h := newHarness(t, Config{})
	results := make([]outcomeResult, callCount)
	for index := range results {
		h.Commit(Options{}, getKey(0, "id"), []kv.Operation{kv.Delete("key")}, results[index].setResult)
	}
	h.respondToProbes()
	if len(h.requests) >= callCount {
		t.Fatalf("%d commits were sent at once, expected a window below %d", len(h.requests), callCount)
	}
	// Each notice makes room for another request.
	for index := range callCount {
		h.sendResponse(h.requests[index], wire.Response{Code: wire.CodeLoading, Leader: wire.NoLeader})
	}
	requests := h.takeRequests(wire.MethodCommit, callCount)
	h.sendResponse(requests[0], newOutcomeResponse(kv.StatusCommitted))
	results[0].requireStatus(t, kv.StatusCommitted, kv.RefusalNone)
	// The notice does not show that the commit had no effect.
	h.advanceTime(2 * DefaultTimeout)
	results[1].requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
}

func TestMemoryLimitIsolatesShardWithoutLeader(t *testing.T) {
	const limit = 64 << 10
	h := newHarness(t, Config{MaxQueuedBytes: limit})
	h.leaders[0] = wire.NoLeader
	var last *outcomeResult
	for range 1000 {
		last = h.startCommit(0, Options{})
	}
	last.requireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
	h.connectShard(1)
	for range 1000 {
		last = h.startCommit(1, Options{})
	}
	last.requireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
	if h.queuedBytes > limit+1024 {
		t.Errorf("%d bytes queued, the limit is %d", h.queuedBytes, limit)
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	h := newHarness(t, Config{})
	h.connectShard(0)
	sent, parked := h.startCommit(0, Options{}), h.startCommit(1, Options{})
	h.Close()
	sent.requireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	parked.requireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
	h.startCommit(0, Options{}).requireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
}

func FuzzHandleMessage(f *testing.F) {
	for _, method := range []wire.Method{wire.MethodProbe, wire.MethodFetch, wire.MethodBounds, wire.MethodScan, wire.MethodCommit} {
		for slot := range uint64(4) {
			f.Add((&wire.Response{Method: method, ID: slot<<sendNumberBits | 1, NextKey: "k"}).Append(nil))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		h, callbackCount, keys := newHarness(t, Config{}), 0, []string{getKey(0, "key")}
		h.Commit(Options{}, keys[0], nil, func(kv.Outcome, error) { callbackCount++ })
		h.Read(Options{}, keys, func(ReadResult, error) { callbackCount++ })
		h.GetBounds(Options{}, keys, func([]kv.Bounds, error) { callbackCount++ })
		h.ScanShard(Options{}, 0, ScanRequest{}, func(ScanPage, error) { callbackCount++ })
		h.respondToProbes()
		h.HandleMessage(0, payload)
		h.Close()
		requireEqual(t, "callback count", callbackCount, 4)
	})
}
