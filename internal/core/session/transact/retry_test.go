package transact_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func newRecordedResponse(requestHash uint64, fingerprint string) wire.Response {
	return wire.Response{Outcome: kv.Outcome{Status: kv.StatusCommitted, IsInteractive: true, RequestHash: requestHash, Fingerprint: format.HashFingerprint(fingerprint)}}
}

// startReads starts a transaction that fetches one key after another, and then finishes without operations.
func startReads(h *sessiontest.Harness, keys ...string) *sessiontest.OutcomeResult {
	var fetchKeys func(a *session.Attempt, remainingKeys []string)
	fetchKeys = func(a *session.Attempt, remainingKeys []string) {
		a.Fetch(remainingKeys[:1], func(_ []kv.Row, err error) {
			if err != nil || len(remainingKeys) == 1 {
				a.Finish(err)
			} else {
				fetchKeys(a, remainingKeys[1:])
			}
		})
	}
	result := &sessiontest.OutcomeResult{}
	h.Transact(session.Options{}, "id", session.TransactCall{Done: result.SetResult, Run: func(a *session.Attempt) {
		a.SetFingerprint(keys[0])
		fetchKeys(a, keys)
	}})
	return result
}

// The client refuses the empty key, and the shard refuses the other as too large to read.
func TestInvalidFetchNeedsValidReadsAndNoOutcome(t *testing.T) {
	for _, secondKey := range []string{"", "large"} {
		for _, recorded := range []wire.Response{newRecordedResponse(1, "cart"), sessiontest.NewOutcomeResponse(kv.StatusNotFound)} {
			h := sessiontest.NewHarness(t, session.Config{})
			result := startReads(h, "cart", secondKey)
			for _, validation := range []wire.Response{sessiontest.NewRefusalResponse(kv.RefusalConflict), {}} {
				h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(0, 1, 0))
				if secondKey != "" {
					h.SendResponse(h.TakeRequest(wire.MethodFetch), wire.Response{Code: wire.CodeInvalid})
					h.Requests = slices.DeleteFunc(h.Requests, func(request sessiontest.SentRequest) bool { return request.GetMethod() == wire.MethodRelease })
				}
				request := h.TakeRequest(wire.MethodValidate)
				sessiontest.RequireEqual(t, "validated key", request.Body.(*wire.ValidateRequest).Reads[0].Key, "cart")
				h.SendResponse(request, validation)
			}
			h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), recorded)
			sessiontest.RequireEqual(t, "status", result.Status, recorded.Outcome.Status)
			sessiontest.RequireEqual(t, "is ErrInvalid", errors.Is(result.Err, kv.ErrInvalid), result.Status == kv.StatusNotFound)
		}
	}
}

func TestInvalidFirstFetchMatchesNoRecordedTransaction(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	result := startReads(h, "")
	h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), newRecordedResponse(1, "cart"))
	if _, isMismatch := errors.AsType[*exchange.MismatchError](result.Err); !isMismatch {
		t.Errorf("the result is %+v, expected a *MismatchError", result)
	}
}

// The first call has stored its own ID in the row from which the function takes the hold to release.
func TestRerunThatReleasesItsOwnHoldGetsTheRecordedOutcome(t *testing.T) {
	h, result := sessiontest.NewHarness(t, session.Config{}), &sessiontest.OutcomeResult{}
	h.Transact(session.Options{}, "id", session.TransactCall{Done: result.SetResult, Run: func(a *session.Attempt) {
		a.SetFingerprint("cart")
		a.Write(kv.ReleaseHold("id"))
		a.Finish(nil)
	}})
	h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), newRecordedResponse(1, "cart"))
	result.RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)
}

func TestRecordedOutcomeTakesPrecedenceOverConflict(t *testing.T) {
	key := sessiontest.GetKey(1, "stock")
	commitWithConflict := func(buildLookupResponse func(requestHash uint64) wire.Response) *sessiontest.OutcomeResult {
		h, reads, result := sessiontest.NewHarness(t, session.Config{}), &session.ReadSet{}, &sessiontest.OutcomeResult{}
		reads.SetFingerprint(key)
		h.Fetch(session.Options{}, reads, []string{key}, func([]kv.Row, error) {})
		h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(5, 1, 9))
		h.CommitReadSet(session.Options{}, reads, sessiontest.GetKey(0, "id"), []kv.Operation{kv.Add(key, -1)}, result.SetResult)
		commit := h.TakeRequest(wire.MethodCommit)
		requestHash, _ := format.HashRequest(nil, commit.GetCommit().Operations, commit.GetCommit().Reads)
		h.SendResponse(commit, sessiontest.NewRefusalResponse(kv.RefusalConflict))
		h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), buildLookupResponse(requestHash))
		return result
	}
	for hashOffset := range uint64(2) {
		result := commitWithConflict(func(requestHash uint64) wire.Response { return newRecordedResponse(requestHash+hashOffset, key) })
		result.RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)
		sessiontest.RequireEqual(t, "IsDuplicate", result.IsDuplicate, true)
		sessiontest.RequireEqual(t, "IsRerun", result.IsRerun, hashOffset > 0)
	}
	result := commitWithConflict(func(requestHash uint64) wire.Response { return newRecordedResponse(requestHash+1, "another key") })
	if _, isMismatch := errors.AsType[*exchange.MismatchError](result.Err); !isMismatch {
		t.Errorf("the result is %+v, expected a *MismatchError", result)
	}
	commitWithConflict(func(uint64) wire.Response { return sessiontest.NewOutcomeResponse(kv.StatusNotFound) }).RequireStatus(t, kv.StatusRefused, kv.RefusalConflict)
	for _, reason := range []kv.RefusalReason{kv.RefusalOverloaded, kv.RefusalTimeout} {
		commitWithConflict(func(uint64) wire.Response { return sessiontest.NewRefusalResponse(reason) }).RequireStatus(t, kv.StatusRefused, reason)
	}
	if result = commitWithConflict(func(uint64) wire.Response { return wire.Response{Code: wire.CodeIDExpired} }); !errors.Is(result.Err, exchange.ErrIDExpired) {
		t.Errorf("the result is %+v, expected ErrIDExpired", result)
	}
}
