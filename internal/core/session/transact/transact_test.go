package transact_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

var errSoldOut = errors.New("sold out")

// startPurchase reads a stock row on shard 1 and takes a seat, under an ID of shard 0.
func startPurchase(h *sessiontest.Harness, observe func(*session.AttemptRecord)) *sessiontest.OutcomeResult {
	result, key := &sessiontest.OutcomeResult{}, sessiontest.GetKey(1, "stock")
	h.Transact(session.Options{Timeout: 5 * time.Second}, sessiontest.GetKey(0, "id"), session.TransactCall{Observe: observe, Done: result.SetResult, Run: func(a *session.Attempt) {
		a.Fetch([]string{key}, func(rows []kv.Row, err error) {
			if err == nil && rows[0].Counter == 0 {
				err = errSoldOut
			}
			a.Write(kv.Add(key, -1))
			a.Finish(err)
		})
	}})
	return result
}

func TestTransactRerunsWithPriorityAndPinsHotShard(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var records []*session.AttemptRecord
	result := startPurchase(h, func(record *session.AttemptRecord) { records = append(records, record) })
	first := h.TakeRequest(wire.MethodFetch)
	h.SendResponse(first, sessiontest.NewFetchResponse(5, 1, 0))
	commit := h.TakeRequest(wire.MethodCommit)
	sessiontest.RequireEqual(t, "coordinator without contention", commit.To.GetShard(), 0)
	h.AdvanceTime(time.Millisecond)
	h.SendResponse(commit, sessiontest.NewRefusalResponse(kv.RefusalConflict))

	second := h.TakeRequest(wire.MethodFetch)
	sessiontest.RequireEqual(t, "owner", second.Owner, first.Owner)
	sessiontest.RequireEqual(t, "abort count", second.GetFetch().AbortCount, 1)
	h.SendResponse(second, sessiontest.NewFetchResponse(4, 2, 9))
	commit = h.TakeRequest(wire.MethodCommit)
	if commit.To.GetShard() != 1 || !commit.GetCommit().IsPinned || !commit.GetCommit().IsInteractive || len(commit.GetCommit().Reads) != 1 || len(commit.GetCommit().Operations) != 1 {
		t.Fatalf("commit %+v, expected one read and one operation pinned to shard 1", commit)
	}
	h.SendResponse(commit, sessiontest.NewOutcomeResponse(kv.StatusCommitted))
	result.RequireStatus(t, kv.StatusCommitted, kv.RefusalNone)
	sessiontest.RequireEqual(t, "attempt count", result.AttemptCount, 2)
	hash, _ := format.HashRequest(nil, commit.GetCommit().Operations, commit.GetCommit().Reads)
	sessiontest.RequireEqual(t, "observed hash", records[1].RequestHash, hash)
	sessiontest.RequireEqual(t, "first observed read", records[0].Reads[0].Row.Counter, 5)
}

func TestTransactErrorNeedsValidReadsAndNoOutcome(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	result := startPurchase(h, nil)
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(0, 10, 0))
	h.SendResponse(h.TakeRequest(wire.MethodValidate), sessiontest.NewRefusalResponse(kv.RefusalConflict))
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(0, 20, 0))
	h.SendResponse(h.TakeRequest(wire.MethodValidate), wire.Response{})
	h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), sessiontest.NewOutcomeResponse(kv.StatusPending))
	h.AdvanceTime(20 * time.Millisecond) // The first backoff of the lookup.
	h.SendResponse(h.TakeRequest(wire.MethodGetOutcome), sessiontest.NewOutcomeResponse(kv.StatusNotFound))
	if !errors.Is(result.Err, errSoldOut) || result.Status != kv.StatusNotFound || result.Timestamp != 21 {
		t.Fatalf("result %+v, expected errSoldOut at timestamp 21", result)
	}
}

// The first attempt takes the last seat, but its answer is lost. The rerun must not report "sold out".
func TestTransactErrorAfterUnknownCommit(t *testing.T) {
	for _, c := range []struct {
		lookup, resolution, expected kv.Status
		expectedErr                  error
	}{
		{lookup: kv.StatusCommitted, expected: kv.StatusCommitted},
		{lookup: kv.StatusNotFound, resolution: kv.StatusCommitted, expected: kv.StatusCommitted},
		{lookup: kv.StatusNotFound, resolution: kv.StatusAborted, expected: kv.StatusAborted, expectedErr: errSoldOut},
		{lookup: kv.StatusNotFound, expected: kv.StatusUnknown},
	} {
		h := sessiontest.NewHarness(t, session.Config{})
		var requestHash uint64
		result := startPurchase(h, func(record *session.AttemptRecord) { requestHash = record.RequestHash })
		sendStatus := func(request sessiontest.SentRequest, status kv.Status) {
			h.SendResponse(request, wire.Response{Outcome: kv.Outcome{Status: status, RequestHash: requestHash}})
		}
		h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(1, 1, 0))
		h.HandleDisconnect(h.TakeRequest(wire.MethodCommit).To)
		h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalConflict))
		h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(0, 2, 0))
		h.SendResponse(h.TakeRequest(wire.MethodValidate), wire.Response{})
		sendStatus(h.TakeRequest(wire.MethodGetOutcome), c.lookup)
		if c.resolution != 0 {
			sendStatus(h.TakeRequest(wire.MethodResolve), c.resolution)
		}
		h.AdvanceTime(5 * time.Second)
		if result.CallCount != 1 || result.Status != c.expected || !errors.Is(result.Err, c.expectedErr) {
			t.Errorf("the result is %+v, expected %+v", result, c)
		}
	}
}

func TestRefusedTransactReleasesLocks(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	result := startPurchase(h, nil)
	fetch := h.TakeRequest(wire.MethodFetch)
	h.SendResponse(fetch, sessiontest.NewFetchResponse(5, 1, 1))
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalOverloaded))
	sessiontest.RequireEqual(t, "released owner", h.TakeRequest(wire.MethodRelease).Owner, fetch.Owner)
	result.RequireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
}

func TestAbandonedAttemptReleasesLockThatIsGrantedLater(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.Transact(session.Options{}, "id", session.TransactCall{Run: func(a *session.Attempt) {
		a.Fetch([]string{"key"}, func([]kv.Row, error) {})
		a.Abandon()
	}})
	fetch := h.TakeRequest(wire.MethodFetch)
	h.SendResponse(fetch, sessiontest.NewFetchResponse(5, 1, 1))
	sessiontest.RequireEqual(t, "released owner", h.TakeRequest(wire.MethodRelease).Owner, fetch.Owner)
}

func TestAttemptReadsItsWritesWithoutFetchingAgain(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var attempt *session.Attempt
	h.Transact(session.Options{}, "id", session.TransactCall{Run: func(a *session.Attempt) { attempt = a }})
	var rows []kv.Row
	setRows := func(fetched []kv.Row, _ error) { rows = fetched }
	attempt.Write(kv.Add("key", -1))
	attempt.Fetch([]string{"key", "key"}, setRows)
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(5, 1, 0))
	sessiontest.RequireEqual(t, "counter", rows[1].Counter, 4)
	sessiontest.RequireEqual(t, "version", rows[1].Version, kv.Version{})
	attempt.Write(kv.Add("key", -2))
	attempt.Fetch([]string{"key"}, setRows)
	h.TakeRequests(wire.MethodFetch, 0)
	sessiontest.RequireEqual(t, "counter", rows[0].Counter, 2)
}

func TestReadSetContinuesInAnotherSession(t *testing.T) {
	h, key, reads := sessiontest.NewHarness(t, session.Config{}), sessiontest.GetKey(2, "key"), &session.ReadSet{}
	h.Fetch(session.Options{}, reads, []string{key}, func([]kv.Row, error) {})
	fetch := h.TakeRequest(wire.MethodFetch)
	h.SendResponse(fetch, sessiontest.NewFetchResponse(5, 3, 8))
	decoded, err := session.DecodeReadSet(reads.Encode(sessiontest.ClusterID), sessiontest.ClusterID, sessiontest.ShardCount)
	if err != nil || !reflect.DeepEqual(decoded, reads) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, reads)
	}

	other := sessiontest.NewHarness(t, session.Config{Seed: 1})
	other.Fetch(session.Options{}, decoded, []string{key}, func(_ []kv.Row, fetchErr error) { err = fetchErr })
	other.SendResponse(other.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(4, 4, 8))
	sessiontest.RequireEqual(t, "refusal for a changed key", exchange.GetRefusal(err), kv.RefusalConflict)
	if owner, abortCount := decoded.GetAttempt(); owner != fetch.Owner || abortCount != 1 || decoded.HasReads() {
		t.Fatalf("read set %+v, expected a second attempt of owner %v", decoded, fetch.Owner)
	}
}

func FuzzDecodeReadSet(f *testing.F) {
	f.Add(transact.NewContendedReadSet(2, "key").Encode(sessiontest.ClusterID))
	f.Fuzz(func(t *testing.T, token []byte) {
		reads, err := session.DecodeReadSet(token, sessiontest.ClusterID, sessiontest.ShardCount)
		if err != nil {
			return
		}
		h, result := sessiontest.NewHarness(t, session.Config{}), &sessiontest.OutcomeResult{}
		h.CommitReadSet(session.Options{}, reads, "id", nil, result.SetResult)
		h.Close()
		sessiontest.RequireEqual(t, "callback count", result.CallCount, 1)
	})
}

func TestSessionIsInLockQueueOnlyAfterAHandoff(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	response := sessiontest.NewFetchResponse(5, 1, 9)
	response.Fetched[0].Token = lock.ReadSetToken{Timestamp: 7, Count: 1}
	startPurchase(h, nil)
	h.SendResponse(h.TakeRequest(wire.MethodFetch), response)
	h.TakeRequest(wire.MethodCommit)
	sessiontest.RequireEqual(t, "IsInLockQueue after a decided row", h.IsInLockQueue(), false)

	response.Fetched[0].Token.Timestamp = 0
	startPurchase(h, nil)
	h.SendResponse(h.TakeRequest(wire.MethodFetch), response)
	sessiontest.RequireEqual(t, "IsInLockQueue after a hand-off", h.IsInLockQueue(), true)
	h.AdvanceTime(transact.LockQueuePeriod)
	sessiontest.RequireEqual(t, "IsInLockQueue after lockQueuePeriod", h.IsInLockQueue(), false)
}

// A token has no checksum, so the clock in it is a caller's input, like a MinTimestamp.
func TestTokenWithClockAboveAllShardsIsInvalidAndAdvancesNone(t *testing.T) {
	key, reads := sessiontest.GetKey(2, "key"), &session.ReadSet{}
	source := sessiontest.NewHarness(t, session.Config{})
	source.Fetch(session.Options{}, reads, []string{key}, func([]kv.Row, error) {})
	source.SendResponse(source.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(5, 1<<40, 0))

	h, result := sessiontest.NewHarness(t, session.Config{}), &sessiontest.OutcomeResult{}
	h.ValidateReadSet(session.Options{}, reads, "id", result.SetResult)
	for _, request := range h.TakeRequests(wire.MethodValidate, sessiontest.ShardCount) {
		sessiontest.RequireEqual(t, "MinTimestamp", request.MinTimestamp, 0)
		h.SendResponse(request, wire.Response{Timestamp: 9})
	}
	if !errors.Is(result.Err, kv.ErrInvalid) {
		t.Errorf("the result is %+v, expected kv.ErrInvalid", result)
	}
}
