package txn

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// wideHoldBytes is the size of the keys of a hold of createWideHolds.
	wideHoldBytes = 60_000
	// maxWideHoldBytes is four times the requests that a coordinator admits.
	maxWideHoldBytes = 32 << 20
)

// createWideHolds commits holds on shard 0, which add to the same counters of that shard.
func (h *harness) createWideHolds(holdCount int) (holdIDs []string) {
	// A new leader refuses holds until it has sampled the clocks of its followers.
	h.runFor(time.Second)
	operations := []kv.Operation{kv.Hold(time.Hour)}
	for _, key := range listKeys(0, wideHoldBytes/1000, 1000) {
		operations = append(operations, kv.AddOrCreate(key, 1, 0, math.MaxInt64))
	}
	for index := range holdCount {
		holdIDs = append(holdIDs, getKey(fmt.Sprint("hold", index, "-"), 0))
		h.expectStatus(h.sendCommit(holdIDs[index], operations...), kv.StatusCommitted)
	}
	return holdIDs
}

// countCommits requires that the other requests are refused as overloaded.
func (h *harness) countCommits(requestIDs []uint64) (commitCount int) {
	for _, id := range requestIDs {
		if outcome := h.waitForResponse(id).Outcome; outcome.Status == kv.StatusCommitted {
			commitCount++
		} else if outcome.Refusal != kv.RefusalOverloaded {
			h.t.Fatalf("outcome %+v, expected a commit or overloaded", outcome)
		}
	}
	return commitCount
}

func TestConcurrentExtensionsRespectTheAdmissionLimit(t *testing.T) {
	const holdCount, transactionCount = 16, 160
	for coordinator := range keyspace.ShardID(2) {
		h := newHarness(t)
		var extensions []kv.Operation
		for _, holdID := range h.createWideHolds(holdCount) {
			extensions = append(extensions, kv.ExtendHold(holdID, 2*time.Hour))
		}
		smallHoldID := getKey("small", 0)
		h.expectStatus(h.sendCommit(smallHoldID, kv.Hold(time.Hour), kv.AddOrCreate(getKey("seats", 0), 1, 0, 1)), kv.StatusCommitted)
		// The transactions are admitted while an undecided one has the lock of the first hold.
		h.isDropped = func(message envelope) bool { return message.from.GetShard() == 2 }
		h.sendCommit(getKey("blocker", 0), extensions[0], kv.Put(getKey("row", 2), nil))
		var requestIDs []uint64
		for index := range transactionCount {
			request := wire.Request{Body: &wire.CommitRequest{TransactionID: getKey(fmt.Sprint("extend", index, "-"), coordinator), Operations: extensions, IsPinned: true}}
			requestIDs = append(requestIDs, h.sendRequest(coordinator, request))
			h.runFor(time.Millisecond)
		}
		if waitingBytes := h.engines[0].GetStatus(h.now).WaiterCount * holdCount * wideHoldBytes; waitingBytes > maxWideHoldBytes || waitingBytes < maxWideHoldBytes/2 {
			t.Errorf("coordinator %d: the waiters would log %d bytes, expected %d to %d", coordinator, waitingBytes, maxWideHoldBytes/2, maxWideHoldBytes)
		}
		h.expectStatus(h.sendCommit(getKey("extend-small", coordinator), kv.ExtendHold(smallHoldID, time.Hour)), kv.StatusCommitted)
		h.isDropped = func(envelope) bool { return false }
		initialBytes := h.loggedBytes
		if commitCount := h.countCommits(requestIDs); commitCount == 0 || h.loggedBytes-initialBytes > maxWideHoldBytes {
			t.Errorf("coordinator %d: %d commits logged %d bytes, expected at most %d", coordinator, commitCount, h.loggedBytes-initialBytes, maxWideHoldBytes)
		}
		h.expectStatus(h.sendCommit(getKey("later", 0), extensions...), kv.StatusCommitted)
	}
}

func TestUnappliedExtensionsCountInTheLimit(t *testing.T) {
	h := newHarness(t)
	var extensions []kv.Operation
	for _, holdID := range h.createWideHolds(220) {
		extensions = append(extensions, kv.ExtendHold(holdID, 2*time.Hour))
	}
	initialBytes := h.loggedBytes
	for index := range 12 {
		h.sendCommit(getKey(fmt.Sprint("extend", index, "-"), 0), extensions...)
	}
	if h.runFor(time.Millisecond); (h.loggedBytes-initialBytes)/(len(extensions)*wideHoldBytes) != 1 {
		t.Errorf("one step logged %d bytes, expected the %d of one transaction", h.loggedBytes-initialBytes, len(extensions)*wideHoldBytes)
	}
}

func TestConfirmationKeepsNoReversalInMemory(t *testing.T) {
	const holdCount = 300
	h := newHarness(t)
	holdIDs := h.createWideHolds(holdCount)
	lookUpHold := func() *kv.HoldStatus {
		return h.waitForResponse(h.sendRequest(0, wire.Request{Timeout: 20 * time.Millisecond, Body: &wire.GetOutcomeRequest{TransactionID: holdIDs[0]}})).Outcome.Hold
	}
	measureHeapBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	operations := []kv.Operation{kv.CheckExists(getKey("absent", 1))}
	for _, holdID := range holdIDs {
		operations = append(operations, kv.ConfirmHold(holdID))
	}
	initialBytes := measureHeapBytes()
	h.blockVotes()
	confirmation := h.sendCommit(getKey("confirm", 0), operations...)
	h.runFor(20 * time.Millisecond)
	if addedBytes := measureHeapBytes() - initialBytes; addedBytes > holdCount*wideHoldBytes/4 {
		t.Errorf("the heap grew by %d bytes, expected at most a quarter of the holds' %d", addedBytes, holdCount*wideHoldBytes)
	}
	if status := lookUpHold(); status.State != kv.HoldEnding || status.Deadline.Sub(time.Unix(0, 0)).Truncate(time.Minute) != time.Hour {
		t.Errorf("hold status %+v, expected ending with a deadline after one hour", status)
	}
	// These need the values that the confirmation has omitted from the entries.
	extension := h.sendCommit(getKey("extend", 0), kv.ExtendHold(holdIDs[0], time.Hour))
	release := h.sendCommit(getKey("release", 0), kv.ReleaseHold(holdIDs[1]))
	h.isDropped = func(envelope) bool { return false }
	h.expectStatus(confirmation, kv.StatusRejected)
	h.expectStatus(extension, kv.StatusCommitted)
	h.expectStatus(release, kv.StatusCommitted)
	h.expectStatus(h.sendCommit(getKey("release-extended", 0), kv.ReleaseHold(holdIDs[0])), kv.StatusCommitted)
	h.expectCounter(listKeys(0, 1, 1000)[0], holdCount-2)
}

func TestReversalsOfWideHoldsAreLimited(t *testing.T) {
	const holdCount = 700
	for _, isExpiry := range []bool{false, true} {
		h := newHarness(t)
		holdIDs, counterKey := h.createWideHolds(holdCount), listKeys(0, 1, 1000)[0]
		if isExpiry {
			// All holds become due at once.
			h.now += 2 * time.Hour
		}
		h.sendRequest(0, wire.Request{Owner: lock.Owner{Priority: -1}, Body: &wire.FetchRequest{Keys: []string{counterKey}, Lock: wire.LockExclusive, AbortCount: 5}})
		var requestIDs []uint64
		for index := 0; index < holdCount && !isExpiry; index++ {
			requestIDs = append(requestIDs, h.sendCommit(getKey(fmt.Sprint("release", index, "-"), 0), kv.ReleaseHold(holdIDs[index])))
		}
		h.runFor(time.Second)
		if waitingBytes := h.engines[0].GetStatus(h.now).WaiterCount * wideHoldBytes; waitingBytes > maxWideHoldBytes || waitingBytes < maxWideHoldBytes/4 {
			t.Errorf("isExpiry %v: the waiters have %d bytes of keys, expected %d to %d", isExpiry, waitingBytes, maxWideHoldBytes/4, maxWideHoldBytes)
		}
		h.countCommits(requestIDs)
		h.runFor(5 * time.Second)
		h.now += 2 * time.Hour
		h.runFor(5 * time.Second)
		h.expectCounter(counterKey, 0)
	}
}
