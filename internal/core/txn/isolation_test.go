package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// newLockingHarness has a leader of shard 1 whose clients have held the lock of stockKey for holdTime each.
func newLockingHarness(t *testing.T, holdTime time.Duration) *harness {
	t.Helper()
	h := newStockedHarness(t, 5)
	h.engines[1].env.Options.Concurrency = env.ConcurrencyLocking
	for range 20 {
		owner := lock.Owner{Priority: int64(h.lastID + 1)}
		h.waitForResponse(h.sendLockingFetch(0))
		h.runFor(holdTime)
		h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.ValidateRequest{}})
	}
	return h
}

func (h *harness) sendLockingFetch(abortCount int) uint64 {
	return h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{stockKey}, Lock: wire.LockExclusive, AbortCount: abortCount}})
}

func TestAbandonedLockDelaysWaitersByTheTypicalHoldTime(t *testing.T) {
	for name, c := range map[string]struct {
		holdTime         time.Duration
		abortCount       int
		minWait, maxWait time.Duration
	}{
		"fast clients":    {time.Millisecond, 0, 2 * time.Millisecond, 10 * time.Millisecond},
		"distant clients": {40 * time.Millisecond, 0, 50 * time.Millisecond, 100 * time.Millisecond},
		"rerun":           {time.Millisecond, 1, read.BaseLease, 2 * read.BaseLease},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLockingHarness(t, c.holdTime)
			h.waitForResponse(h.sendLockingFetch(0))
			h.runFor(2 * read.BaseLease) // This expiry begins a strict period.
			for range 10 {
				startTime := h.now
				h.waitForResponse(h.sendLockingFetch(c.abortCount))
				waiter := lock.Owner{Priority: int64(h.lastID + 1)}
				if h.waitForResponse(h.sendLockingFetch(0)); h.now-startTime < c.minWait || h.now-startTime > c.maxWait {
					t.Fatalf("the next fetch waited %v, expected %v to %v", h.now-startTime, c.minWait, c.maxWait)
				}
				h.sendRequest(1, wire.Request{Owner: waiter, Body: &wire.ReleaseRequest{}})
			}
			h.expectIdle()
		})
	}
}

func TestSlowAttemptKeepsItsLockWhileNoneIsAbandoned(t *testing.T) {
	h := newLockingHarness(t, time.Millisecond)
	h.waitForResponse(h.sendLockingFetch(0))
	startTime := h.now
	if h.waitForResponse(h.sendLockingFetch(0)); h.now-startTime < 15*time.Millisecond || h.now-startTime > read.BaseLease/2 {
		t.Errorf("the next fetch waited %v, expected 15 ms to %v", h.now-startTime, read.BaseLease/2)
	}
}

func TestLockWithoutWaitersKeepsItsFullLease(t *testing.T) {
	h := newLockingHarness(t, time.Millisecond)
	h.waitForResponse(h.sendLockingFetch(0))
	if h.runFor(read.BaseLease / 2); h.engines[1].GetStatus(h.now).LockCount != 1 {
		t.Errorf("status %+v, expected one lock", h.engines[1].GetStatus(h.now))
	}
}

func TestQueuedFetchesOfAFrozenClientAreCanceled(t *testing.T) {
	h := newLockingHarness(t, time.Millisecond)
	var lastID uint64
	for range 1000 {
		lastID = h.sendLockingFetch(0)
	}
	if h.runFor(2 * read.BaseLease); h.responses[lastID].Outcome.Refusal != kv.RefusalUnavailable {
		t.Errorf("last response %+v, expected a refusal that the session retries", h.responses[lastID])
	}
	h.expectIdle()
}

// The leases of a live client expire too, while its transactions wait in the lock queues of other shards.
func TestQueuedFetchesOfAClientThatProbesAreKept(t *testing.T) {
	const probeInterval = 100 * time.Millisecond
	h := newLockingHarness(t, time.Millisecond)
	var lastID uint64
	for range 1000 {
		lastID = h.sendLockingFetch(0)
	}
	for range 4 * read.BaseLease / probeInterval {
		h.sendRequest(1, wire.Request{Body: &wire.ProbeRequest{}})
		h.runFor(probeInterval)
	}
	if response, isAnswered := h.responses[lastID]; isAnswered {
		t.Errorf("last response %+v, expected that the fetch still waits", response)
	}
	h.runFor(2 * read.BaseLease)
	h.expectIdle()
}

func TestLargeReadsArePacedBehindPurchases(t *testing.T) {
	const readCount, rowCount = 100, 8
	h := newStockedHarness(t, 1000)
	var keys []string
	for index := range rowCount {
		keys = append(keys, getKey(fmt.Sprint("large", index, "-"), 1))
		h.expectStatus(h.sendCommit(keys[index], kv.Put(keys[index], make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
	}
	h.expectStatus(h.sendPurchase("first"), kv.StatusCommitted)
	var readIDs []uint64
	for range readCount {
		readIDs = append(readIDs, h.sendRequest(1, wire.Request{Timeout: 2 * time.Second, Body: &wire.FetchRequest{Keys: keys, IsConfirmed: true}}))
	}
	h.expectStatus(h.sendCommit(getKey("second", 1), kv.Add(stockKey, -1)), kv.StatusCommitted)
	if _, isAnswered := h.responses[readIDs[1]]; isAnswered {
		t.Error("the second large read was answered before the later purchase")
	}
	answeredCount := 0
	for _, id := range readIDs {
		if response := h.waitForResponse(id); len(response.Fetched) == rowCount {
			answeredCount++
		} else if response.Outcome.Refusal != kv.RefusalOverloaded || response.Outcome.RetryAfter <= 0 {
			t.Fatalf("response %+v, expected rows or overloaded with a retry delay", response.Outcome)
		}
	}
	if answeredCount < 10 || answeredCount == readCount {
		t.Errorf("%d of %d reads were answered, expected those that fit in half of their timeout", answeredCount, readCount)
	}
	h.expectIdle()
}

func TestBurstOfMediumReadsIsSpreadOverIterations(t *testing.T) {
	const readCount, rowCount = 50, kv.MaxReadBytes / kv.MaxValueBytes
	h := newStockedHarness(t, 1)
	keys := h.storeRows("row", rowCount, kv.MaxValueBytes)
	h.expectStatus(h.sendPurchase("first"), kv.StatusCommitted)
	for range 10 {
		h.sendRead(keys...)
	}
	h.runFor(2 * time.Millisecond)
	startTime, lastID := h.now, uint64(0)
	for range readCount {
		lastID = h.sendRead(keys[0])
	}
	if waitingBytes := h.engines[1].leader.log.CountBacklogBytes(wire.FirstClientAddress + 100); waitingBytes > 1<<20 {
		t.Errorf("one iteration copied %d bytes of answers, expected at most 1 MiB", waitingBytes)
	}
	if h.expectValues(lastID, 1, kv.MaxValueBytes); h.now-startTime > 150*time.Millisecond {
		t.Errorf("the last read took %v, expected at most 150ms, without a wait behind the large reads", h.now-startTime)
	}
}

func TestAnswersFollowTheRateAtWhichTheirClientReads(t *testing.T) {
	const readCount, rowCount = 200, kv.MaxReadBytes / kv.MaxValueBytes
	// The transport disconnects a client with this much unsent output.
	const overflowBytes = 32 << 20
	for _, name := range []string{"large reads", "single rows", "scans"} {
		h := newHarness(t)
		keys := h.storeRows("row", rowCount, kv.MaxValueBytes)
		request := map[string]wire.Request{
			"large reads": {Body: &wire.FetchRequest{Keys: keys, IsConfirmed: true}},
			"single rows": {Body: &wire.FetchRequest{Keys: keys[:1]}},
			"scans":       {Body: &wire.ScanRequest{Limit: rowCount}},
		}[name]
		h.stalledClient = h.client
		var lastID uint64
		for range readCount {
			lastID = h.sendRequest(1, request)
		}
		h.runFor(time.Second)
		if unsentBytes := (harnessSender{harness: h}).GetUnsentBytes(h.client); unsentBytes >= overflowBytes {
			t.Errorf("%s: %d bytes are unsent, expected fewer than %d", name, unsentBytes, overflowBytes)
		}
		h.client++
		h.expectValues(h.sendRead(keys...), rowCount, kv.MaxValueBytes)
		h.stalledClient = 0
		if response := h.waitForResponse(lastID); response.Code != wire.CodeOK && response.Outcome.Refusal != kv.RefusalUnavailable {
			t.Errorf("%s: the last request has code %d and refusal %v, expected rows or a refusal that the session retries", name, response.Code, response.Outcome.Refusal)
		}
	}
}

func TestBulkTransactionWithReadsWaitsBehindPurchases(t *testing.T) {
	h := newStockedHarness(t, 1000)
	key := getKey("large", 1)
	fetched := h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{key}, Lock: wire.LockExclusive}})).Fetched[0]
	h.expectStatus(h.sendPurchase("first"), kv.StatusCommitted)
	var ids []uint64
	for index := range 3 {
		ids = append(ids, h.sendRequest(1, wire.Request{Body: &wire.CommitRequest{
			TransactionID: getKey(fmt.Sprint("id", index, "-"), 1), IsInteractive: true, Reads: []lock.ReadStamp{{Key: key, Token: fetched.Token}}, Operations: []kv.Operation{kv.Put(getKey(fmt.Sprint("row", index, "-"), 1), make([]byte, kv.MaxValueBytes))},
		}}))
	}
	if queuedCount := h.engines[1].GetStatus(h.now).QueuedCount; queuedCount != 2 {
		t.Errorf("%d transactions are queued, expected all but the first", queuedCount)
	}
	for _, id := range ids {
		h.expectStatus(id, kv.StatusCommitted)
	}
	h.expectIdle()
}

func TestCommitIsAcceptedWhileReadsFillTheBatch(t *testing.T) {
	h := newStockedHarness(t, 1)
	key := getKey("large", 1)
	h.expectStatus(h.sendCommit(key, kv.Put(key, make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
	for range 2 * batchlog.MaxWaitingMessageBytes / kv.MaxValueBytes {
		h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{key}, IsConfirmed: true}})
	}
	h.expectStatus(h.sendCommit(getKey("purchase", 1), kv.Add(stockKey, -1)), kv.StatusCommitted)
}
