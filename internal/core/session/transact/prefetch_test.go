package transact_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// startRerun starts a transaction that reads a plan on shard 0, reads the seats on shard 1 unless the plan is 0, and puts the
// seats. Its first attempt reads both and has a conflict. startRerun returns the rerun's fetches of the plan and the seats.
func startRerun(h *sessiontest.Harness) (planFetch, seatFetch sessiontest.SentRequest) {
	planKey, seatKey := sessiontest.GetKey(0, "plan"), sessiontest.GetKey(1, "seats")
	h.Transact(session.Options{}, sessiontest.GetKey(0, "id"), session.TransactCall{Done: new(sessiontest.OutcomeResult).SetResult, Run: func(a *session.Attempt) {
		putSeats := func(_ []kv.Row, err error) {
			a.Write(kv.SetCounter(seatKey, 10))
			a.Finish(err)
		}
		a.Fetch([]string{planKey}, func(rows []kv.Row, err error) {
			if err != nil || rows[0].Counter == 0 {
				putSeats(nil, err)
			} else {
				a.Fetch([]string{seatKey}, putSeats)
			}
		})
	}})
	for range 2 {
		h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(1, 1, 0))
	}
	h.SendResponse(h.TakeRequest(wire.MethodCommit), sessiontest.NewRefusalResponse(kv.RefusalConflict))
	fetches := h.TakeRequests(wire.MethodFetch, 2)
	return fetches[0], fetches[1]
}

// requireSeatRelease removes the oldest request, which must release the locks on shard 1.
func requireSeatRelease(h *sessiontest.Harness) {
	h.T.Helper()
	if len(h.Requests) == 0 || h.Requests[0].GetMethod() != wire.MethodRelease || h.Requests[0].To.GetShard() != 1 {
		h.T.Fatalf("requests are %+v, expected a release to shard 1 first", h.Requests)
	}
	h.Requests = h.Requests[1:]
}

func TestRerunOmitsUnrequestedKeysFromReadSet(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	planFetch, seatFetch := startRerun(h)
	h.SendResponse(planFetch, sessiontest.NewFetchResponse(0, 2, 0))
	h.SendResponse(seatFetch, sessiontest.NewFetchResponse(6, 2, 9))
	requireSeatRelease(h)
	commit := h.TakeRequest(wire.MethodCommit)
	if len(commit.GetCommit().Reads) != 1 || commit.GetCommit().Reads[0].Key != planFetch.GetFetch().Keys[0] || commit.GetCommit().IsPinned {
		t.Fatalf("commit is %+v, expected IsPinned false and only the read of %q", commit, planFetch.GetFetch().Keys[0])
	}
}

func TestRerunAddsPrefetchedKeyToReadSetOnRequest(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	planFetch, seatFetch := startRerun(h)
	h.SendResponse(planFetch, sessiontest.NewFetchResponse(1, 2, 0))
	seatResponse := sessiontest.NewFetchResponse(6, 3, 9)
	h.SendResponse(seatFetch, seatResponse)
	commit := h.TakeRequest(wire.MethodCommit)
	if len(commit.GetCommit().Reads) != 2 || commit.GetCommit().Reads[1].Token != seatResponse.Fetched[0].Token || !commit.GetCommit().IsPinned {
		t.Fatalf("commit is %+v, expected IsPinned true and both reads", commit)
	}
}

func TestRerunRepeatsFailedFetchWithoutPrefetchedKeys(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	planFetch, seatFetch := startRerun(h)
	h.SendResponse(planFetch, sessiontest.NewFetchResponse(0, 2, 0))
	h.SendResponse(seatFetch, sessiontest.NewRefusalResponse(kv.RefusalUnreachable))
	requireSeatRelease(h)
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(0, 3, 0))
	sessiontest.RequireEqual(t, "read count", len(h.TakeRequest(wire.MethodCommit).GetCommit().Reads), 1)
}
