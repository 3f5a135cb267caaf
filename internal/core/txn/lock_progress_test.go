package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// sendRerunFetch locks keys on shard 1 for an owner that is older than all other requests.
func (h *harness) sendRerunFetch(abortCount int, keys ...string) uint64 {
	return h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: -1}, Body: &wire.FetchRequest{Keys: keys, Lock: wire.LockExclusive, AbortCount: abortCount}})
}

func TestRepeatedFetchDelaysAWriterByOneLease(t *testing.T) {
	const lease = read.BaseLease << (read.LockAllAbortCount - 1)
	for name, c := range map[string]struct {
		keys         []string
		pollInterval time.Duration
	}{
		"one key":          {[]string{stockKey}, 20 * time.Millisecond},
		"alternating keys": {[]string{stockKey, getKey("other", 1)}, lease / 3},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStockedHarness(t, 5)
			h.waitForResponse(h.sendRerunFetch(read.LockAllAbortCount, stockKey))
			var operations []kv.Operation
			for _, key := range c.keys {
				operations = append(operations, kv.PutCounter(key, 9, 0, 9))
			}
			startTime, commitID := h.now, h.sendCommit(getKey("restock", 1), operations...)
			for index := 1; h.responses[commitID].Outcome.Status != kv.StatusCommitted; index++ {
				if h.now-startTime > lease+2*c.pollInterval {
					t.Fatalf("the writer has no commit after %v, expected one after the lease of %v", h.now-startTime, lease)
				}
				h.sendRerunFetch(read.LockAllAbortCount, c.keys[index%len(c.keys)])
				h.runFor(c.pollInterval)
			}
			h.expectIdle()
		})
	}
}

func TestRerunOfAnOverdueAttemptHasAFullLease(t *testing.T) {
	h := newStockedHarness(t, 5)
	h.waitForResponse(h.sendRerunFetch(read.LockAllAbortCount, stockKey))
	h.expectStatus(h.sendPurchase("first"), kv.StatusCommitted)
	h.waitForResponse(h.sendRerunFetch(read.LockAllAbortCount+1, stockKey))
	startTime := h.now
	if h.expectStatus(h.sendPurchase("second"), kv.StatusCommitted); h.now-startTime < 3*read.BaseLease {
		t.Errorf("the purchase waited %v, expected the rerun's lease of %v", h.now-startTime, 4*read.BaseLease)
	}
}

func TestWaitersOfOneRowDoNotDelayOtherRows(t *testing.T) {
	for name, c := range map[string]struct{ waiterCount, valueCount, valueBytes int }{
		"many small waiters": {3000, 0, 0},
		"medium waiters":     {1000, 1, 12 << 10},
		"large waiters":      {6, 7, kv.MaxValueBytes},
	} {
		t.Run(name, func(t *testing.T) {
			h, routeKey := newStockedHarness(t, 10_000), getKey("route", 1)
			h.expectStatus(h.sendCommit(getKey("setup", 1), kv.PutCounter(routeKey, 0, 0, 10_000)), kv.StatusCommitted)
			h.waitForResponse(h.sendRerunFetch(5, stockKey))
			h.runFor(200 * time.Millisecond)
			var waiterIDs []uint64
			for index := range c.waiterCount {
				operations := []kv.Operation{kv.Add(routeKey, 1), kv.Add(stockKey, -1)}
				for valueIndex := range c.valueCount {
					operations = append(operations, kv.Put(getKey(fmt.Sprint("value", index, "-", valueIndex, "-"), 0), make([]byte, c.valueBytes)))
				}
				waiterIDs = append(waiterIDs, h.sendCommit(getKey(fmt.Sprint("order", index, "-"), 0), operations...))
			}
			h.runFor(200 * time.Millisecond)
			startTime := h.now
			h.expectStatus(h.sendCommit(getKey("unrelated", 0), kv.Put(getKey("wallet", 0), nil), kv.Add(routeKey, 1)), kv.StatusCommitted)
			if h.now-startTime > 20*time.Millisecond {
				t.Errorf("the unrelated commit took %v, expected at most 20 ms", h.now-startTime)
			}
			h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: -1}, Body: &wire.ReleaseRequest{}})
			for _, id := range waiterIDs {
				h.expectStatus(id, kv.StatusCommitted)
			}
			h.expectIdle()
		})
	}
}

func TestLargeWaitersDoNotDelayOtherLargeTransactions(t *testing.T) {
	h := newStockedHarness(t, 100)
	sendLargeCommit := func(name string, operations ...kv.Operation) uint64 {
		for index := range 7 {
			operations = append(operations, kv.Put(getKey(fmt.Sprint(name, "-", index, "-"), 0), make([]byte, kv.MaxValueBytes)))
		}
		return h.sendCommit(getKey(name, 0), operations...)
	}
	// In the second round, small transactions make the leader pace the large ones.
	for round := range 2 {
		h.waitForResponse(h.sendRerunFetch(5+round, stockKey))
		h.runFor(200 * time.Millisecond)
		var waiterIDs []uint64
		for index := range 6 {
			waiterIDs = append(waiterIDs, sendLargeCommit(fmt.Sprint("waiter", round, "-", index, "-"), kv.Add(stockKey, -1)))
		}
		if h.runFor(200 * time.Millisecond); round == 1 {
			h.expectStatus(h.sendCommit(getKey("small", 0), kv.Put(getKey("row", 0), nil)), kv.StatusCommitted)
		}
		startTime := h.now
		if h.expectStatus(sendLargeCommit(fmt.Sprint("unrelated", round, "-")), kv.StatusCommitted); h.now-startTime > time.Second {
			t.Errorf("round %d: the unrelated commit took %v, expected at most 1 s", round, h.now-startTime)
		}
		if actual := h.engines[1].GetStatus(h.now).WaiterCount; actual != 5 {
			t.Errorf("round %d: %d transactions wait for the lock, expected the 5 that fill 8 MiB", round, actual)
		}
		h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: -1}, Body: &wire.ReleaseRequest{}})
		for _, id := range waiterIDs {
			h.expectStatus(id, kv.StatusCommitted)
		}
		h.expectIdle()
	}
}

func TestLargeWritersOfAnUnblockedKeyPassThoseOfABlockedKey(t *testing.T) {
	h, otherKey := newStockedHarness(t, 100), getKey("seat-map", 0)
	h.waitForResponse(h.sendRerunFetch(5, stockKey))
	runWithSmallCommits := func(duration time.Duration) {
		for endTime := h.now + duration; h.now < endTime; h.runFor(10 * time.Millisecond) {
			h.sendCommit(getKey(fmt.Sprint("small", h.lastID, "-"), 0), kv.Put(getKey("row", 0), nil))
		}
	}
	// The first waits for the lock, and the second for admission.
	var waiterIDs, writerIDs []uint64
	for index := range 2 {
		name := getKey(fmt.Sprint("waiter", index, "-"), 0)
		waiterIDs = append(waiterIDs, h.sendCommit(name, kv.Add(stockKey, -1), kv.Put(name, make([]byte, 200_000))))
		runWithSmallCommits(100 * time.Millisecond)
	}
	for index := range 12 {
		name := fmt.Sprint("writer", index, "-")
		writerIDs = append(writerIDs, h.sendCommit(getKey(name, 0), kv.Put(otherKey, make([]byte, 20_000)), kv.Put(getKey(name, 1), nil)))
	}
	runWithSmallCommits(500 * time.Millisecond)
	if actual := h.engines[0].leader.admission.GetQueuedCount(); actual != 1 {
		t.Errorf("%d transactions are queued, expected only the second writer of the locked key", actual)
	}
	h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: -1}, Body: &wire.ReleaseRequest{}})
	for _, id := range append(writerIDs, waiterIDs...) {
		h.expectStatus(id, kv.StatusCommitted)
	}
	h.expectIdle()
}
