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

func (h *harness) requestBarrier(key string) uint64 {
	return h.sendRequest(wire.BarrierShard, wire.Request{Body: &wire.BarrierRequest{KeyHashes: []uint64{wire.HashKey(key)}}})
}

// runBarrier arms keys on shard 1, and runs a barrier. It returns the request that reads them.
func (h *harness) runBarrier(keys ...string) wire.Request {
	owner := lock.Owner{Priority: int64(h.lastID + 1)}
	h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReadArmRequest{Keys: keys}})
	return wire.Request{Owner: owner, Body: &wire.BarrierReadRequest{Timestamp: h.waitForResponse(h.requestBarrier(keys[0])).Timestamp}}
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
	client, stalledClient := h.client, h.client+1
	h.stalledClient = stalledClient
	for index := range 100 {
		owner := lock.Owner{Priority: int64(index + 1)}
		h.client = stalledClient
		h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReadArmRequest{Keys: keys}})
		h.client = client
		timestamp := h.waitForResponse(h.requestBarrier(keys[0])).Timestamp
		h.client = stalledClient
		h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.BarrierReadRequest{Timestamp: timestamp}})
	}
	if byteCount := (harnessSender{harness: h}).GetUnsentBytes(h.client); byteCount < batchlog.MaxBacklogBytes || byteCount > batchlog.MaxBacklogBytes+barrier.MaxBarrierReadBytes {
		t.Errorf("the client has %d unsent bytes, expected %d and at most one more answer", byteCount, batchlog.MaxBacklogBytes)
	}
}

// A coordinator forgets a commit once the participant's next leader has it, and then tells a deposed leader to abort.
func TestBarrierReadAfterAnAbortWaitsForAConfirmation(t *testing.T) {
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

// A client with the read role requests barriers without pause, finishes no read, and advances the clock past their thresholds.
func TestBarrierRequestsDeferACommitForAtMostOneBarrier(t *testing.T) {
	// A barrier takes six message delays of 1 ms, and its timeout is 20 ms.
	const commitCount, maxLatency = 50, 8 * time.Millisecond
	h := newStockedHarness(t, 5)
	for index := range commitCount {
		startTime, commitID := h.now, h.sendCommit(getKey(fmt.Sprint("addition/", index, "/"), 1), kv.Add(stockKey, 0))
		for ; h.responses[commitID].Outcome.Status != kv.StatusCommitted; h.runFor(time.Millisecond) {
			if h.now-startTime > maxLatency {
				t.Fatalf("commit %d has no answer after %v", index, maxLatency)
			}
			h.sendRequest(1, wire.Request{Body: &wire.BarrierReadArmRequest{Keys: []string{stockKey}}})
			h.requestBarrier(stockKey)
			h.sendRequest(1, wire.Request{MinTimestamp: h.engines[1].GetStatus(h.now).Clock + wire.BarrierAlignment, Body: &wire.ProbeRequest{}})
		}
	}
	if deferralCount := h.engines[1].env.Counters.DeferredDecisions; deferralCount == 0 {
		t.Error("no decision was deferred")
	}
	h.expectIdle()
}

func TestBarrierRequestsBeyondTheQueueAreRefused(t *testing.T) {
	const acceptedCount = 16
	h, hashes := newHarness(t), make([]uint64, kv.MaxOperationCount)
	var ids []uint64
	for range acceptedCount + 1 {
		ids = append(ids, h.sendRequest(wire.BarrierShard, wire.Request{Body: &wire.BarrierRequest{KeyHashes: hashes}}))
	}
	ids = append(ids, h.sendRequest(wire.BarrierShard, wire.Request{Body: &wire.RestorePointRequest{}}))
	for index, id := range ids {
		if response := h.waitForResponse(id); response.Code == wire.CodeOK == (index == acceptedCount) {
			t.Errorf("request %d ended with %+v, expected a refusal of only request %d", index, response, acceptedCount)
		}
	}
	h.expectIdle()
}

func TestBarrierFailsUnlessAllRoundsHaveOneTermAndEpoch(t *testing.T) {
	grownShards, _ := testShards.WithShardCount(testShardCount + 1)
	// Each function runs at the reply of shard 1 with its name.
	for name, changeShard := range map[string]func(h *harness, reply *protocol.BarrierMessage){
		"barrier-release-response": func(_ *harness, reply *protocol.BarrierMessage) { reply.Term++ },
		"barrier-advance-response": func(h *harness, _ *protocol.BarrierMessage) { h.engines[1].MergeShardMap(grownShards) },
	} {
		h := newHarness(t)
		h.isDropped = func(message envelope) bool {
			if protocol.GetMessageName(message.payload) == name && message.from.GetShard() == 1 {
				reply, _ := protocol.DecodeBarrierMessage(message.payload)
				changeShard(h, &reply)
				h.engines[wire.BarrierShard].HandleMessage(h.now, message.from, reply.AppendTo(nil))
				return true
			}
			return false
		}
		if response := h.waitForResponse(h.requestBarrier(stockKey)); response.Outcome.Refusal != kv.RefusalConflict {
			t.Errorf("%s: the barrier ended with %+v, expected a conflict", name, response)
		}
	}
}
