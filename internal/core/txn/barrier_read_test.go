package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// putLargeRows writes three rows of kv.MaxValueBytes to shard 1, and returns their keys.
func (h *harness) putLargeRows() (keys []string) {
	for index := range 3 {
		keys = append(keys, getKey(fmt.Sprint("large/", index, "/"), 1))
		h.expectStatus(h.sendCommit(getKey(fmt.Sprint("put/", h.lastID, "/"), 1), kv.Put(keys[index], make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
	}
	return keys
}

// runBarrier arms, advances and releases a barrier on keys on shard 1. It returns the request that reads them.
func (h *harness) runBarrier(keys ...string) wire.Request {
	owner := lock.Owner{Priority: int64(h.lastID + 1)}
	h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReadArmRequest{Keys: keys}})
	timestamp := (h.engines[1].GetStatus(h.now).Clock + 2*barrier.ReadBarrierDistance) &^ (wire.BarrierAlignment - 1)
	h.sendRequest(1, wire.Request{Owner: owner, MinTimestamp: timestamp, Body: &wire.BarrierAdvanceRequest{Timestamp: timestamp}})
	h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReleaseRequest{}})
	h.runFor(time.Millisecond)
	return wire.Request{Owner: owner, Body: &wire.BarrierReadRequest{}}
}

func TestBarrierReadsShareOneMemoryBudget(t *testing.T) {
	const readCount = 100
	h := newStockedHarness(t, 5)
	keys := h.putLargeRows()
	for name, addLargeReads := range map[string]func() []wire.Request{
		"rows": func() (reads []wire.Request) {
			for range readCount {
				reads = append(reads, h.runBarrier(keys...))
			}
			return reads
		},
		"undo records": func() (reads []wire.Request) {
			key := getKey(fmt.Sprint("growing/", h.lastID, "/"), 1)
			for range readCount {
				reads = append(reads, h.runBarrier(key))
			}
			for index := range 4 {
				h.expectStatus(h.sendCommit(getKey(fmt.Sprint(key, index), 1), kv.Put(key, make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
			}
			return reads
		},
	} {
		earlierRead, largeReads, laterRead := h.runBarrier(stockKey), addLargeReads(), h.runBarrier(stockKey)
		answeredCount := 0
		for _, read := range largeReads {
			if h.waitForResponse(h.sendRequest(1, read)).Code == wire.CodeOK {
				answeredCount++
			}
		}
		if expected := (16 << 20) / (3 * kv.MaxValueBytes); answeredCount != expected {
			t.Errorf("%s: %d of %d reads of 768 KiB were kept, expected %d", name, answeredCount, readCount, expected)
		}
		for _, read := range []wire.Request{earlierRead, laterRead} {
			if response := h.waitForResponse(h.sendRequest(1, read)); len(response.Fetched) != 1 || response.Fetched[0].Row.Counter != 5 {
				t.Errorf("%s: a read of one counter returned %+v, expected the value 5", name, response)
			}
		}
		h.expectIdle()
	}
}

func TestBarrierReadRowsAreNotSentToStalledClient(t *testing.T) {
	h := newHarness(t)
	keys := h.putLargeRows()
	h.stalledClient = h.client
	for range 100 {
		h.sendRequest(1, h.runBarrier(keys...))
	}
	if byteCount := (harnessSender{harness: h}).GetUnsentBytes(h.client); byteCount < batchlog.MaxBacklogBytes || byteCount > batchlog.MaxBacklogBytes+barrier.MaxBarrierReadBytes {
		t.Errorf("the client has %d unsent bytes, expected %d and at most one more answer", byteCount, batchlog.MaxBacklogBytes)
	}
}

// A coordinator forgets a commit once the participant's next leader has it, and then tells a deposed leader to abort.
func TestBarrierReadAfterAnAbortWaitsForABatch(t *testing.T) {
	h := newStockedHarness(t, 5)
	var prepare envelope
	h.isDropped = func(message envelope) bool {
		if wire.Kind(message.payload[0]) == protocol.KindPrepare && message.to.GetShard() == 1 {
			prepare = message
		}
		return wire.Kind(message.payload[0]) == protocol.KindDecision
	}
	h.expectStatus(h.sendPurchase("committed"), kv.StatusCommitted)
	readID, engine := h.sendRequest(1, h.runBarrier(stockKey)), h.engines[1]
	h.runFor(2 * time.Millisecond)
	r := codec.NewReader(prepare.payload[1:])
	engine.HandleMessage(h.now, prepare.from, protocol.ReadAttemptID(&r).AppendTo([]byte{byte(protocol.KindAbort)}))
	engine.Advance(h.now)
	engine.SetLeader(h.now, 2, 2, false)
	if response := h.waitForResponse(readID); response.Code != wire.CodeNotLeader {
		t.Errorf("the deposed leader answered with code %d and the rows %+v, expected code %d", response.Code, response.Fetched, wire.CodeNotLeader)
	}
}

func TestOverlappingUnreleasedBarrierReadsDeferACommitOnce(t *testing.T) {
	const deferralTimeout, armInterval = 20 * time.Millisecond, time.Millisecond
	h := newStockedHarness(t, 5)
	armAndPassBarrier := func() {
		response := h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.BarrierReadArmRequest{KeyHashes: []uint64{wire.HashKey(stockKey)}}}))
		h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: response.Threshold, Body: &wire.ProbeRequest{}}))
	}
	armAndPassBarrier()
	counters := &h.engines[1].env.Counters
	committedCount, startTime := counters.Committed, h.now
	h.sendCommit(getKey("addition", 1), kv.Add(stockKey, 1))
	for h.now <= startTime+deferralTimeout+tickInterval {
		armAndPassBarrier()
		h.runFor(armInterval)
	}
	if counters.DeferredDecisions == 0 || counters.Committed != committedCount+1 {
		t.Errorf("%d deferrals and %d commits after %v, expected one deferred commit", counters.DeferredDecisions, counters.Committed-committedCount, h.now-startTime)
	}
}

func TestKnownIssueUnreleasedBarrierReadsDeferEveryCommit(t *testing.T) {
	const commitCount = 200
	h := newStockedHarness(t, 5)
	for index := range commitCount {
		owner := lock.Owner{Priority: int64(index + 1)}
		armResponse := h.waitForResponse(h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReadArmRequest{KeyHashes: []uint64{wire.HashKey(stockKey)}}}))
		h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: armResponse.Threshold, Body: &wire.ProbeRequest{}}))
		h.expectStatus(h.sendCommit(getKey(fmt.Sprint("addition/", index, "/"), 1), kv.Add(stockKey, 0)), kv.StatusCommitted)
	}
	var violation error
	if h.engines[1].env.Counters.DeferredDecisions >= commitCount {
		violation = fmt.Errorf("all %d commits were deferred by barriers that were never released", commitCount)
	}
	knownbug.ExpectFailure(t, "A read token can delay every write of a key", violation)
}
