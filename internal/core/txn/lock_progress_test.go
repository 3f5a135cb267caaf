package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// sendRerunFetch locks keys on shard 1 for an owner that is older than all other requests.
func (h *harness) sendRerunFetch(abortCount int, keys ...string) uint64 {
	return h.sendRequest(1, wire.Request{Method: wire.MethodFetch, Keys: keys, Lock: wire.LockExclusive, AbortCount: abortCount, Owner: lock.Owner{Priority: -1}})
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
			h := newStockedHarness(t, 10_000)
			h.waitForResponse(h.sendRerunFetch(5, stockKey))
			h.runFor(200 * time.Millisecond)
			var waiterIDs []uint64
			for index := range c.waiterCount {
				operations := []kv.Operation{kv.Add(stockKey, -1)}
				for valueIndex := range c.valueCount {
					operations = append(operations, kv.Put(getKey(fmt.Sprint("value", index, "-", valueIndex, "-"), 0), make([]byte, c.valueBytes)))
				}
				waiterIDs = append(waiterIDs, h.sendCommit(getKey(fmt.Sprint("order", index, "-"), 0), operations...))
			}
			h.runFor(200 * time.Millisecond)
			startTime := h.now
			h.expectStatus(h.sendCommit(getKey("unrelated", 0), kv.Put(getKey("wallet", 0), nil)), kv.StatusCommitted)
			if h.now-startTime > 20*time.Millisecond {
				t.Errorf("the unrelated commit took %v, expected at most 20 ms", h.now-startTime)
			}
			h.sendRequest(1, wire.Request{Method: wire.MethodRelease, Owner: lock.Owner{Priority: -1}})
			for _, id := range waiterIDs {
				h.expectStatus(id, kv.StatusCommitted)
			}
			h.expectIdle()
		})
	}
}

func TestLargeWaitersDoNotDelayOtherLargeTransactions(t *testing.T) {
	h := newStockedHarness(t, 100)
	h.waitForResponse(h.sendRerunFetch(5, stockKey))
	h.runFor(200 * time.Millisecond)
	sendLargeCommit := func(name string, operations ...kv.Operation) uint64 {
		for index := range 7 {
			operations = append(operations, kv.Put(getKey(fmt.Sprint(name, "-", index, "-"), 0), make([]byte, kv.MaxValueBytes)))
		}
		return h.sendCommit(getKey(name, 0), operations...)
	}
	for index := range 6 {
		sendLargeCommit(fmt.Sprint("waiter", index, "-"), kv.Add(stockKey, -1))
	}
	h.runFor(200 * time.Millisecond)
	startTime := h.now
	h.expectStatus(sendLargeCommit("unrelated"), kv.StatusCommitted)
	var violation error
	if h.now-startTime > time.Second {
		violation = fmt.Errorf("the unrelated commit took %v, expected at most 1 s", h.now-startTime)
	}
	knownbug.ExpectFailure(t, "Large transactions that wait for a lock delay other large ones", violation)
}
