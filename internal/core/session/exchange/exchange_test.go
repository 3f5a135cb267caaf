package exchange_test

import (
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestHealthyShardNeedsOneProbeAndThenIsIdle(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.ConnectShard(1)
	h.AdvanceTime(exchange.DefaultResendDelay + time.Second)
	sessiontest.RequireEqual(t, "probe count", h.ProbeCount, 1)
	sessiontest.RequireEqual(t, "next wake-up", h.Advance(), session.Never)
	sessiontest.RequireEqual(t, "queued bytes", h.Router.GetQueuedBytes(), 0)
}

func TestCommitFollowsLeaderChangeAndCanStillBeRefused(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	result := h.StartCommit(0, session.Options{})
	first := h.TakeRequest(wire.MethodCommit)
	h.Leaders[0], h.Terms[0] = 2, 2
	h.SendResponse(first, wire.Response{Code: wire.CodeNotLeader, Leader: 2, Term: 2})
	second := h.TakeRequest(wire.MethodCommit)
	sessiontest.RequireEqual(t, "receiver", second.To, wire.GetNodeAddress(0, 2))
	sessiontest.RequireEqual(t, "owner", second.Owner, first.Owner)
	h.SendResponse(second, sessiontest.NewRefusalResponse(kv.RefusalOverloaded))
	result.RequireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
}

func TestUnknownCommitIsNeverRefused(t *testing.T) {
	causes := map[string]func(*sessiontest.Harness, sessiontest.SentRequest){
		"disconnect": func(h *sessiontest.Harness, request sessiontest.SentRequest) { h.HandleDisconnect(request.To) },
		"step-down": func(h *sessiontest.Harness, request sessiontest.SentRequest) {
			h.SendResponse(request, wire.Response{Code: wire.CodeUnknown})
		},
		"timeout": func(h *sessiontest.Harness, _ sessiontest.SentRequest) { h.AdvanceTime(exchange.DefaultResendDelay) },
		"new term": func(h *sessiontest.Harness, _ sessiontest.SentRequest) {
			h.Terms[0]++
			h.AdvanceTime(exchange.ResponseTimeout)
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			h := sessiontest.NewHarness(t, session.Config{})
			result := h.StartCommit(0, session.Options{Timeout: 5 * time.Second})
			cause(h, h.TakeRequest(wire.MethodCommit))
			h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalInDoubt))
			for result.CallCount == 0 {
				h.AdvanceTime(time.Second / 2)
				for _, request := range h.TakeRequests(wire.MethodCommit, len(h.Requests)) {
					h.SendResponse(request, sessiontest.NewRefusalResponse(kv.RefusalUnreachable))
				}
			}
			result.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
		})
	}
}

func TestLateResponseToEarlierCopy(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	committed, refused := h.StartCommit(0, session.Options{}), h.StartCommit(0, session.Options{})
	first := h.TakeRequests(wire.MethodCommit, 2)
	h.AdvanceTime(exchange.DefaultResendDelay)
	second := h.TakeRequests(wire.MethodCommit, 2)

	h.SendResponse(first[0], sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	h.SendResponse(second[0], sessiontest.NewRefusalResponse(kv.RefusalTimeout))
	committed.RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)

	h.SendResponse(first[1], sessiontest.NewRefusalResponse(kv.RefusalTimeout))
	sessiontest.RequireEqual(t, "callbacks while a copy is unanswered", refused.CallCount, 0)
	h.SendResponse(second[1], sessiontest.NewRefusalResponse(kv.RefusalTimeout))
	refused.RequireStatus(t, kv.StatusRefused, kv.RefusalTimeout)
}

func TestResponseToFinishedCallDoesNotReachItsSuccessor(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	expired := h.StartCommit(0, session.Options{Timeout: time.Second})
	request := h.TakeRequest(wire.MethodCommit)
	if request.Timeout >= time.Second {
		t.Errorf("server timeout %v leaves no time for the response", request.Timeout)
	}
	h.AdvanceTime(time.Second)
	expired.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	successor := h.StartCommit(0, session.Options{})
	h.SendResponse(request, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	sessiontest.RequireEqual(t, "callbacks of the successor", successor.CallCount, 0)
}

func TestSlowLeaderGetsNoResendButLostProbeCausesOne(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.StartCommit(0, session.Options{})
	leader := h.TakeRequest(wire.MethodCommit).To
	h.AdvanceTime(2 * time.Second)
	h.TakeRequests(wire.MethodCommit, 0)
	h.IsUnresponsive[leader] = true
	h.AdvanceTime(2 * exchange.ResponseTimeout)
	h.IsUnresponsive[leader] = false
	h.AdvanceTime(exchange.ResponseTimeout)
	sessiontest.RequireEqual(t, "receiver", h.TakeRequest(wire.MethodCommit).To, leader)
}

func TestSlowRestorePointIsNotSentAgain(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.TakeRestorePoint(session.Options{Timeout: 3 * exchange.DefaultResendDelay}, 0, func(uint64) {}, func(uint64, error) {})
	h.AdvanceTime(2 * exchange.DefaultResendDelay)
	requests := slices.DeleteFunc(h.Requests, func(request sessiontest.SentRequest) bool { return request.GetMethod() != wire.MethodRestorePoint })
	sessiontest.RequireEqual(t, "request count", len(requests), 1)
}

func TestDeposedLeaderCannotReclaimRoute(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.Leaders[0], h.Terms[0] = 1, 5
	h.ConnectShard(0)
	probe := sessiontest.SentRequest{Request: wire.Request{ID: 100, Body: &wire.ProbeRequest{}}, To: wire.GetNodeAddress(0, 2)}
	h.SendResponse(probe, wire.Response{Leader: 2, Term: 4})
	h.StartCommit(0, session.Options{})
	sessiontest.RequireEqual(t, "receiver", h.TakeRequest(wire.MethodCommit).To, wire.GetNodeAddress(0, 1))
}

func TestUnreachableShardRefusesImmediatelyAndRecovers(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.ConnectShard(0)
	h.SetShardUnresponsive(0, true)
	sent := h.StartCommit(0, session.Options{Timeout: 5 * time.Second})
	h.AdvanceTime(time.Second)
	queued := h.StartCommit(0, session.Options{})
	h.AdvanceTime(2 * time.Second)
	queued.RequireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	h.StartCommit(0, session.Options{}).RequireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	retry := h.StartCommit(0, session.Options{WasUnknown: true, Timeout: time.Second})
	h.ConnectShard(1)
	h.AdvanceTime(2 * time.Second)
	sent.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	retry.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)

	h.SetShardUnresponsive(0, false)
	h.AdvanceTime(exchange.ResponseTimeout)
	h.ConnectShard(0)
}

func TestShardWithoutLeaderRefusesAfterAnElectionTimeAndStopsProbing(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.Leaders[0] = wire.NoLeader
	short, long := h.StartCommit(0, session.Options{Timeout: time.Second}), h.StartCommit(0, session.Options{})
	h.AdvanceTime(3 * time.Second)
	short.RequireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
	long.RequireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	late := h.StartCommit(0, session.Options{})
	h.AdvanceTime(250 * time.Millisecond) // The commit and the lookup of its ID each wait for their probe rounds.
	late.RequireStatus(t, kv.StatusRefused, kv.RefusalUnreachable)
	h.AdvanceTime(exchange.IdleTimeout)
	sessiontest.RequireEqual(t, "next wake-up", h.Advance(), session.Never)
}

func TestRedirectPinsCommitAndCountsAttempts(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	result := h.StartCommit(0, session.Options{MinTimestamp: 9})
	h.SendResponse(h.TakeRequest(wire.MethodCommit), wire.Response{Code: wire.CodeRedirect, Shard: 2})
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalUnavailable))
	h.AdvanceTime(exchange.MinBackoff + exchange.SweepInterval)
	request := h.TakeRequest(wire.MethodCommit)
	if request.To.GetShard() != 2 || !request.GetCommit().IsPinned || request.MinTimestamp != 9 {
		t.Fatalf("request %+v, expected a pinned one to shard 2 with MinTimestamp 9", request)
	}
	h.SendResponse(request, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	sessiontest.RequireEqual(t, "attempt count", result.AttemptCount, 2)
}

func TestRedirectOfAnAdditionAppliesToLaterCommitsWithinItsLimits(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	transactionID, key := sessiontest.GetKey(0, "id"), sessiontest.GetKey(2, "")
	startCommit := func(delta int64) sessiontest.SentRequest {
		h.Commit(session.Options{}, transactionID, []kv.Operation{kv.Add(key, delta)}, func(kv.Outcome, error) {})
		return h.TakeRequest(wire.MethodCommit)
	}
	requireCoordinator := func(request sessiontest.SentRequest, expected keyspace.ShardID) {
		t.Helper()
		if shard := request.To.GetShard(); shard != expected || request.GetCommit().IsPinned != (expected != 0) {
			t.Fatalf("request to shard %d has IsPinned %v, expected shard %d", shard, request.GetCommit().IsPinned, expected)
		}
		h.SendResponse(request, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	}
	redirectCommit := func() {
		h.SendResponse(startCommit(-1), wire.Response{Code: wire.CodeRedirect, Shard: 2, AdditionHash: wire.HashAddition(key, true)})
		requireCoordinator(h.TakeRequest(wire.MethodCommit), 2)
	}
	redirectCommit()
	requireCoordinator(startCommit(1), 0)
	for range exchange.MaxRedirectUseCount {
		requireCoordinator(startCommit(-3), 2)
	}
	requireCoordinator(startCommit(-1), 0)
	redirectCommit()
	h.AdvanceTime(exchange.RedirectLifetime)
	requireCoordinator(startCommit(-1), 0)
}

func TestErrorsAreTyped(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	getError := func(response wire.Response) error {
		result := h.StartCommit(0, session.Options{})
		h.SendResponse(h.TakeRequest(wire.MethodCommit), response)
		return result.Err
	}
	if err := getError(wire.Response{Code: wire.CodeInvalid}); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("error %v, expected ErrInvalid", err)
	}
	if err := getError(wire.Response{Code: wire.CodeDenied}); !errors.Is(err, session.ErrDenied) {
		t.Errorf("error %v, expected session.ErrDenied", err)
	}
	err := getError(wire.Response{Code: wire.CodeMismatch, Outcome: kv.Outcome{Status: kv.StatusCommitted}})
	if mismatch, found := errors.AsType[*session.MismatchError](err); !found || mismatch.Outcome.Status != kv.StatusCommitted {
		t.Errorf("error %v, expected a mismatch with the recorded outcome", err)
	}
}

func TestBurstIsQueuedAndServed(t *testing.T) {
	const callCount = 250_000
	h := sessiontest.NewHarness(t, session.Config{})
	committedCount, transactionID := 0, sessiontest.GetKey(0, "id")
	for range callCount {
		h.Commit(session.Options{}, transactionID, []kv.Operation{kv.Put("order", make([]byte, 180))}, func(outcome kv.Outcome, _ error) {
			if outcome.Status == kv.StatusCommitted {
				committedCount++
			}
		})
	}
	for h.RespondToProbes(); len(h.Requests) > 0; h.Requests = h.Requests[1:] {
		if h.Router.GetInFlightBytes(0) > exchange.MaxInFlightBytes+1024 {
			t.Fatalf("%d bytes in flight, the limit is %d", h.Router.GetInFlightBytes(0), exchange.MaxInFlightBytes)
		}
		h.SendResponse(h.Requests[0], sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	}
	sessiontest.RequireEqual(t, "committed count", committedCount, callCount)
	h.AdvanceTime(session.DefaultTimeout)
	sessiontest.RequireEqual(t, "slots retained", h.Router.GetSlotCount(), 0)
}

func TestCommitsThatWaitForTheDiskLeaveTheWindow(t *testing.T) {
	const callCount = 5000
	h := sessiontest.NewHarness(t, session.Config{})
	results := make([]sessiontest.OutcomeResult, callCount)
	for index := range results {
		h.Commit(session.Options{}, sessiontest.GetKey(0, "id"), []kv.Operation{kv.Delete("key")}, results[index].SetResult)
	}
	h.RespondToProbes()
	if len(h.Requests) >= callCount {
		t.Fatalf("%d commits were sent at once, expected a window below %d", len(h.Requests), callCount)
	}
	// Each notice frees a slot for another request.
	for index := range callCount {
		h.SendResponse(h.Requests[index], wire.Response{Code: wire.CodeLoading, Leader: wire.NoLeader})
	}
	requests := h.TakeRequests(wire.MethodCommit, callCount)
	h.SendResponse(requests[0], sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	results[0].RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)
	// The notice does not show that the commit had no effect.
	h.AdvanceTime(2 * session.DefaultTimeout)
	results[1].RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
}

func TestMemoryLimitIsolatesShardWithoutLeader(t *testing.T) {
	const limit = 64 << 10
	h := sessiontest.NewHarness(t, session.Config{MaxQueuedBytes: limit})
	h.Leaders[0] = wire.NoLeader
	var last *sessiontest.OutcomeResult
	for range 1000 {
		last = h.StartCommit(0, session.Options{})
	}
	last.RequireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
	h.ConnectShard(1)
	for range 1000 {
		last = h.StartCommit(1, session.Options{})
	}
	last.RequireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
	if h.Router.GetQueuedBytes() > limit+1024 {
		t.Errorf("%d bytes queued, the limit is %d", h.Router.GetQueuedBytes(), limit)
	}
}

func TestCloseEndsEveryCall(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.ConnectShard(0)
	sent, queued := h.StartCommit(0, session.Options{}), h.StartCommit(1, session.Options{})
	h.Close()
	sent.RequireStatus(t, kv.StatusUnknown, kv.RefusalNone)
	queued.RequireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
	h.StartCommit(0, session.Options{}).RequireStatus(t, kv.StatusRefused, kv.RefusalUnavailable)
}

func FuzzHandleMessage(f *testing.F) {
	for _, method := range []wire.Method{wire.MethodProbe, wire.MethodFetch, wire.MethodBounds, wire.MethodScan, wire.MethodCommit} {
		for slot := range uint64(4) {
			f.Add((&wire.Response{Method: method, ID: slot<<exchange.SendNumberBits | 1, NextKey: "k"}).Append(nil))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		h, callbackCount, keys := sessiontest.NewHarness(t, session.Config{}), 0, []string{sessiontest.GetKey(0, "key")}
		h.Commit(session.Options{}, keys[0], nil, func(kv.Outcome, error) { callbackCount++ })
		h.Read(session.Options{}, keys, func(session.ReadResult, error) { callbackCount++ })
		h.GetBounds(session.Options{}, keys, func([]kv.Bounds, error) { callbackCount++ })
		h.ScanShard(session.Options{}, 0, session.ScanRequest{}, func(session.ScanPage, error) { callbackCount++ })
		h.RespondToProbes()
		h.HandleMessage(0, payload)
		h.Close()
		sessiontest.RequireEqual(t, "callback count", callbackCount, 4)
	})
}

// A client whose token is revoked keeps probing, and every dial is refused.
func TestShardThatDeniesIsNotUnreachable(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.SetShardUnresponsive(0, true)
	for range 30 {
		result := h.StartCommit(0, session.Options{})
		h.AdvanceTime(200 * time.Millisecond)
		h.HandleDenial(0, "revoked")
		if !errors.Is(result.Err, session.ErrDenied) {
			t.Fatalf("the result is %+v, expected %v", result, session.ErrDenied)
		}
	}
}

// Each response is shorter than the previous one, so it does not overwrite that one's last row.
func TestSessionRetainsOnlyTheLastResponse(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var values []weak.Pointer[byte]
	var keys []string
	for index := range 20 {
		keys = append(keys, sessiontest.GetKey(0, fmt.Sprint("key", index, "-")))
	}
	for keyCount := len(keys); keyCount > 0; keyCount-- {
		h.Read(session.Options{}, keys[:keyCount], func(result session.ReadResult, _ error) {
			values = append(values, weak.Make(&result.Rows[0].Value[0]))
		})
		fetched := []lock.FetchedRow{{Row: kv.Row{Kind: kv.RowBytes, Value: make([]byte, 100)}}}
		h.SendResponse(h.TakeRequest(wire.MethodFetch), wire.Response{Timestamp: 1, Fetched: slices.Repeat(fetched, keyCount)})
	}
	runtime.GC()
	retained := slices.DeleteFunc(values, func(value weak.Pointer[byte]) bool { return value.Value() == nil })
	sessiontest.RequireEqual(t, "number of retained responses", len(retained), 1)
	runtime.KeepAlive(h)
}

func TestUnavailableShardErrorHasTheStateOfTheProbes(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.ConnectShard(1)
	leader := wire.GetNodeAddress(1, 1)
	h.IsUnresponsive[leader] = true
	h.HandleDisconnect(leader)
	var err error
	h.Router.ReadClocks(h.Router.NewScope(session.Options{Timeout: time.Second}), func(_ uint64, result error) { err = result })
	for _, request := range h.TakeRequests(wire.MethodValidate, 2) {
		h.SendResponse(request, wire.Response{})
	}
	h.AdvanceTime(time.Second + exchange.SweepInterval)
	sessiontest.RequireEqual(t, "the refusal", exchange.GetRefusal(err), kv.RefusalUnavailable)
	const expected = `^shard 1: .*last known leader 1 in term 1; unanswered probes by replica \[0 [1-9]\d 0\], disconnections \[0 1 0\]`
	if !regexp.MustCompile(expected).MatchString(err.Error()) {
		t.Errorf("error %q, expected a match of %q", err, expected)
	}
}

func TestRoleErrorIsFinalOnlyIfNoRequestMayHaveCommitted(t *testing.T) {
	for _, wasUnknown := range []bool{false, true} {
		h := sessiontest.NewHarness(t, session.Config{})
		result := h.StartCommit(0, session.Options{WasUnknown: wasUnknown})
		h.SendResponse(h.TakeRequest(wire.MethodCommit), wire.Response{Code: wire.CodeDenied})
		isUnknown := result.Status == kv.StatusUnknown
		if !errors.Is(result.Err, session.ErrDenied) || errors.Is(result.Err, session.ErrRoleTooLow) == wasUnknown || isUnknown != wasUnknown {
			t.Errorf("with WasUnknown %t the result is %+v, expected ErrDenied with either the status unknown or ErrRoleTooLow", wasUnknown, result)
		}
	}
}

// A release day's burst arrives before any answer, and each leg of a purchase lists all coaches and fares of its train.
func TestDefaultMemoryLimitHoldsABurstOfSeatPurchases(t *testing.T) {
	const burstCount = 250_000
	var operations []kv.Operation
	for train := range 2 {
		var coaches, fares []string
		for index := range 13 {
			coaches = append(coaches, fmt.Sprintf("c/{%d}/0/%d", 10_000+train, index))
		}
		for tier := range 3 {
			fares = append(fares, fmt.Sprintf("f/{%d}/0/%d", 10_000+train, tier))
		}
		operations = append(operations, kv.ClaimBits(coaches, 16, 1, 2, 0), kv.AddFirst(fares, -2))
	}
	operations = append(operations, kv.Add("w/1000000", -100), kv.Put("o/{order-1000000}", make([]byte, 200)))
	h := sessiontest.NewHarness(t, session.Config{})
	h.Commit(session.Options{}, sessiontest.GetKey(0, "id"), operations, new(sessiontest.OutcomeResult).SetResult)
	if byteCount := h.Router.GetQueuedBytes(); byteCount == 0 || burstCount*byteCount > session.DefaultMaxQueuedBytes {
		t.Errorf("a purchase takes %d bytes, expected 1 to %d", byteCount, session.DefaultMaxQueuedBytes/burstCount)
	}
}
