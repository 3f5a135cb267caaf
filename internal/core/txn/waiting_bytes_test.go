package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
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
			h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: keys, IsConfirmed: true}})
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

// fillBranchBudget makes shard 0 leave 12 MiB of puts of valueBytes in doubt on shard 1. It returns another key of shard 1.
func (h *harness) fillBranchBudget(valueBytes int) (otherKey string) {
	h.runFor(10 * time.Millisecond)
	expectedCount := 12 << 20 / valueBytes
	keys := listKeys(1, expectedCount+10, 1)
	// Shard 0 sends only prepares, so shard 1 learns none of its decisions.
	h.isDropped = func(message envelope) bool {
		return message.from.GetShard() == 0 && wire.Kind(message.payload[0]) != protocol.KindPrepare
	}
	for index, key := range keys[1:] {
		h.sendCommit(getKey(fmt.Sprint("id", index, "-"), 0), kv.Put(key, make([]byte, valueBytes)))
	}
	h.runFor(400 * time.Millisecond)
	if actual := h.engines[1].GetStatus(h.now).PreparedCount; actual > expectedCount || actual < expectedCount-5 {
		h.t.Fatalf("%d prepared branches, expected about %d", actual, expectedCount)
	}
	return keys[0]
}

func TestInDoubtBranchesLeaveBranchBytesForOtherCoordinators(t *testing.T) {
	const valueBytes = 15_000
	h := newHarness(t)
	key := h.fillBranchBudget(valueBytes)
	h.expectStatus(h.sendCommit(getKey("other", 2), kv.Put(key, make([]byte, valueBytes))), kv.StatusCommitted)
	h.isDropped = func(envelope) bool { return false }
	h.runFor(10 * time.Second)
	h.expectIdle()
}

func TestInDoubtBranchesAdmitBranchesAboveTheReservedShare(t *testing.T) {
	const valueBytes = 100 << 10
	h := newHarness(t)
	h.fillBranchBudget(valueBytes)
	var requestIDs []uint64
	for index, key := range listKeys(1, 30, 20) {
		requestIDs = append(requestIDs, h.sendCommit(getKey(fmt.Sprint("other", index, "-"), 2), kv.Put(key, make([]byte, valueBytes))))
	}
	for _, id := range requestIDs {
		h.expectStatus(id, kv.StatusCommitted)
	}
}

func TestWaitingFetchLimitRefusesTheYoungestFetch(t *testing.T) {
	const fetchCount = 2 * read.MaxWaitingFetchBytes / kv.MaxValueBytes
	h := newHarness(t)
	keys := listKeys(1, 1, 1)
	h.expectStatus(h.sendCommit(getKey("put", 1), kv.Put(keys[0], make([]byte, kv.MaxValueBytes))), kv.StatusCommitted)
	h.waitForResponse(h.sendRerunFetch(5, keys...))
	// Each fetch is older than those before it.
	var requestIDs []uint64
	for index := range int64(fetchCount) {
		owner := lock.Owner{Priority: fetchCount - index}
		requestIDs = append(requestIDs, h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.FetchRequest{Keys: keys, Lock: wire.LockExclusive, AbortCount: 5}}))
		h.runFor(5 * time.Millisecond)
	}
	if response := h.waitForResponse(requestIDs[fetchCount-1]); response.Code != wire.CodeOK {
		t.Errorf("the oldest fetch has code %v, expected its rows", response.Code)
	}
	if response := h.waitForResponse(requestIDs[0]); response.Code == wire.CodeOK {
		t.Error("the youngest fetch has its rows, expected a refusal")
	}
}

func TestInDoubtBranchesDelayNoExpiry(t *testing.T) {
	h := newStockedHarness(t, 5)
	h.runFor(2 * time.Second)
	h.expectStatus(h.sendCommit(getKey("cart", 2), kv.Add(stockKey, -2), kv.Hold(time.Second)), kv.StatusCommitted)
	h.fillBranchBudget(15_000)
	h.expectCounter(stockKey, 3)
	h.runFor(time.Second)
	h.expectCounter(stockKey, 5)
}
