package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// blockVotes makes shard 1 prepare its branches without a decision.
func (h *harness) blockVotes() {
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindVote }
}

func TestParticipantLimitsPreparedBytes(t *testing.T) {
	const maxPreparedCount = 12 << 20 / kv.MaxValueBytes
	h := newHarness(t)
	h.runFor(10 * time.Millisecond)
	h.blockVotes()
	keys := listKeys(1, 2*maxPreparedCount, 1)
	for index, key := range keys {
		shard := keyspace.ShardID(index % 2 * 2)
		h.sendCommit(getKey(fmt.Sprint("id", index, "-"), shard), kv.Put(key, make([]byte, kv.MaxValueBytes)), kv.Put(getKey(fmt.Sprint("own", index, "-"), shard), nil))
	}
	h.runFor(40 * time.Millisecond)
	if actual := h.engines[1].GetStatus(h.now).LockCount; actual > maxPreparedCount || actual < maxPreparedCount-1 {
		t.Errorf("%d prepared branches, expected about %d", actual, maxPreparedCount)
	}
	h.isDropped = func(envelope) bool { return false }
	h.expectIdle()
	h.expectStatus(h.sendCommit(getKey("last", 0), kv.Put(keys[0], make([]byte, kv.MaxValueBytes)), kv.Put(getKey("own", 0), nil)), kv.StatusCommitted)
}

func TestLeaderLimitsBytesOfWaitingFetches(t *testing.T) {
	const maxWaitingCount = 32 << 20 / kv.MaxValueBytes
	h := newHarness(t)
	keys := listKeys(1, 2, 1)
	h.expectStatus(h.sendCommit(getKey("put", 1), kv.Put(keys[0], make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
	// The second round fails if the first has not released its bytes.
	for round := range 2 {
		h.blockVotes()
		h.sendCommit(getKey(fmt.Sprint("writer", round, "-"), 0), kv.Put(keys[1], nil), kv.Put(getKey("own", 0), nil))
		h.runFor(10 * time.Millisecond)
		// The writer keeps its lock, because neither an abort nor a decision arrives.
		h.isDropped = func(message envelope) bool {
			kind := wire.Kind(message.payload[0])
			return kind == protocol.KindVote || kind == protocol.KindAbort || kind == protocol.KindQuery || kind == protocol.KindWound
		}
		for range 2 * maxWaitingCount {
			h.sendRequest(1, wire.Request{Method: wire.MethodFetch, Keys: keys, IsConfirmed: true})
		}
		h.runFor(400 * time.Millisecond)
		if actual := h.engines[1].GetStatus(h.now).WaiterCount; actual > maxWaitingCount || actual < maxWaitingCount-1 {
			t.Errorf("round %d: %d waiting fetches, expected about %d", round, actual, maxWaitingCount)
		}
		h.isDropped = func(envelope) bool { return false }
		h.expectIdle()
	}
}

func TestWaitersOfOneRowLeaveBranchBytesForOtherRows(t *testing.T) {
	const valueBytes, waiterCount = 15_000, 500
	h := newHarness(t)
	h.runFor(10 * time.Millisecond)
	keys := listKeys(1, 2, 1)
	sendPut := func(name string, shard keyspace.ShardID, key string) uint64 {
		return h.sendCommit(getKey(name, shard), kv.Put(key, make([]byte, valueBytes)))
	}
	// The second round fails if the first has not released its bytes.
	for round := range 2 {
		h.waitForResponse(h.sendRerunFetch(5, keys[0]))
		for index := range 2 * waiterCount {
			sendPut(fmt.Sprint("waiter", round, "-", index, "-"), keyspace.ShardID(index%2*2), keys[0])
		}
		h.runFor(400 * time.Millisecond)
		if actual, expected := h.engines[1].GetStatus(h.now).WaiterCount, 6<<20/valueBytes; actual > expected || actual < expected-5 {
			t.Errorf("round %d: %d waiters, expected about %d", round, actual, expected)
		}
		h.expectStatus(sendPut(fmt.Sprint("other", round, "-"), 0, keys[1]), kv.StatusCommitted)
		h.runFor(10 * time.Second)
		h.expectIdle()
	}
}
