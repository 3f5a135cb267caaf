package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// newHoldHarness returns a harness in which a hold of shard 0 has 4 of 10 seats, and a locking fetch of those seats by owner.
func newHoldHarness(t *testing.T, owner lock.Owner) (h *harness, holdID string, fetched lock.FetchedRow) {
	t.Helper()
	h, holdID = newStockedHarness(t, 10), getKey("cart", 0)
	h.expectStatus(h.sendCommit(holdID, kv.Add(stockKey, -4), kv.Hold(time.Hour)), kv.StatusCommitted)
	h.runFor(time.Second)
	fetch := wire.Request{Owner: owner, Body: &wire.FetchRequest{Keys: []string{stockKey}, Lock: wire.LockExclusive, AbortCount: read.LockAllAbortCount}}
	return h, holdID, h.waitForResponse(h.sendRequest(1, fetch)).Fetched[0]
}

func TestPutOfObservedCounterAfterItsReleaseIsInvalid(t *testing.T) {
	for _, hasRead := range []bool{true, false} {
		owner := lock.Owner{Priority: 1}
		h, holdID, fetched := newHoldHarness(t, owner)
		sendSale := func(operations ...kv.Operation) uint64 {
			body := &wire.CommitRequest{TransactionID: getKey("sale", 2), Operations: operations}
			request := wire.Request{Owner: owner, Body: body}
			if hasRead {
				body.Reads = []lock.ReadStamp{{Key: stockKey, Token: fetched.Token}}
			} else {
				body.Operations = append([]kv.Operation{kv.CheckVersion(stockKey, fetched.Row.Version)}, operations...)
			}
			return h.sendRequest(2, request)
		}
		put := kv.SetCounter(stockKey, fetched.Row.Counter-1)
		if response := h.waitForResponse(sendSale(kv.ReleaseHold(holdID), put)); response.Code != wire.CodeInvalid || !strings.Contains(response.Message, stockKey) {
			t.Fatalf("with hasRead %v the response is %+v, expected an error that names %q", hasRead, response, stockKey)
		}
		h.expectStatus(sendSale(put, kv.ReleaseHold(holdID)), kv.StatusCommitted)
		h.expectCounter(stockKey, 9)
	}
}

// A younger fetch waits for the advisory lock. If the hold lookup released that lock, the fetch would get it and delay the next attempt.
func TestProbeOfReleaseKeepsAdvisoryLocksUntilTheTransactionEnds(t *testing.T) {
	for _, coordinator := range []keyspace.ShardID{1, 2} {
		for expectedStatus, expectedSeats := range map[kv.Status]int64{kv.StatusCommitted: 9, kv.StatusRejected: 6} {
			owner := lock.Owner{Priority: 1}
			h, holdID, fetched := newHoldHarness(t, owner)
			if expectedStatus == kv.StatusRejected {
				holdID = "absent"
			}
			waiterID := h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{stockKey}, Lock: wire.LockExclusive, AbortCount: read.LockAllAbortCount}})
			h.expectStatus(h.sendRequest(coordinator, wire.Request{Owner: owner, Body: &wire.CommitRequest{
				TransactionID: getKey("swap", coordinator), IsPinned: true, Reads: []lock.ReadStamp{{Key: stockKey, Token: fetched.Token}}, Operations: []kv.Operation{kv.ReleaseHold(holdID), kv.Add(stockKey, -1)},
			}}), expectedStatus)
			seatCount, counters := h.waitForResponse(waiterID).Fetched[0].Row.Counter, &h.engines[1].env.Counters
			if seatCount != expectedSeats || counters.ExpiredLeases+counters.Revocations > 0 {
				t.Errorf("coordinator %d, status %v: the waiter read %d seats after %d expired leases and %d revocations, expected %d after none",
					coordinator, expectedStatus, seatCount, counters.ExpiredLeases, counters.Revocations, expectedSeats)
			}
		}
	}
}
