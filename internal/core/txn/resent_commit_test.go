package txn

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// startBlockedCommit sends a commit that locks the key it has read, and then waits for a vote until h.isDropped is replaced.
// It returns the request's ID, and a function that sends another copy.
func startBlockedCommit(t *testing.T, timeout time.Duration) (h *harness, firstID uint64, sendCopy func() uint64) {
	t.Helper()
	h = newStockedHarness(t, 5)
	fetched := h.waitForResponse(h.sendLockingFetch(0)).Fetched[0]
	h.isDropped = func(message envelope) bool { return message.to.GetShard() == 0 }
	sendCopy = func() uint64 {
		id := h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: 1}, Timeout: timeout, Body: &wire.CommitRequest{
			TransactionID: getKey("transaction", 0), IsInteractive: true, IsPinned: true,
			Reads: []lock.ReadStamp{{Key: stockKey, Token: fetched.Token}}, Operations: []kv.Operation{kv.Add(stockKey, -1)},
		}})
		h.runFor(5 * time.Millisecond)
		if response, isAnswered := h.responses[id]; isAnswered {
			t.Fatalf("response %+v, expected that request %d waits", response, id)
		}
		return id
	}
	return h, sendCopy(), sendCopy
}

func (h *harness) expectRefusalReason(id uint64, expected kv.RefusalReason) {
	h.t.Helper()
	if response := h.waitForResponse(id); response.Code != wire.CodeRefused || response.Outcome.Refusal != expected {
		h.t.Fatalf("response %+v, expected refusal %v", response, expected)
	}
}

func TestResentCommitIsReturnedAfterTheFirstCopyCommits(t *testing.T) {
	h, firstID, sendCopy := startBlockedCommit(t, time.Minute)
	secondID, thirdID := sendCopy(), sendCopy()
	h.expectRefusalReason(secondID, kv.RefusalTimeout)
	h.isDropped = func(envelope) bool { return false }
	h.expectStatus(firstID, kv.StatusCommitted)
	h.expectRefusalReason(thirdID, kv.RefusalUnavailable)
	h.expectCounter(stockKey, 4)
	h.expectIdle()
}

func TestResentCommitSharesTheRefusalOfTheFirstCopy(t *testing.T) {
	h, firstID, sendCopy := startBlockedCommit(t, 50*time.Millisecond)
	h.expectRefusalReason(sendCopy(), kv.RefusalTimeout)
	if _, isAnswered := h.responses[firstID]; !isAnswered {
		t.Fatal("the resent copy was refused before the first")
	}
	h.isDropped = func(envelope) bool { return false }
	h.expectCounter(stockKey, 5)
	h.expectIdle()
}

func TestStepDownAnswersAResentCommit(t *testing.T) {
	h, _, sendCopy := startBlockedCommit(t, time.Minute)
	secondID := sendCopy()
	h.engines[1].SetLeader(h.now, 2, wire.NoLeader, false)
	if response := h.waitForResponse(secondID); response.Code != wire.CodeNotLeader {
		t.Fatalf("response %+v, expected code %d", response, wire.CodeNotLeader)
	}
}
