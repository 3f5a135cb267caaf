package txn

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// storeCoaches writes rowCount rows of kv.MaxBitRowBytes with one tag to the store of shard 1. Each byte is 1.
func (h *harness) storeCoaches(rowCount int) []string {
	keys := listKeys(1, rowCount, 4)
	for _, key := range keys {
		row := kv.Row{Kind: kv.RowBytes, Value: bytes.Repeat([]byte{1}, kv.MaxBitRowBytes), Version: kv.Version{Timestamp: 1}}
		h.stores[1].Put(key, format.AppendRow(nil, &row))
	}
	return keys
}

func (h *harness) sendPinnedCommit(coordinator keyspace.ShardID, name string, operations ...kv.Operation) uint64 {
	body := &wire.CommitRequest{TransactionID: getKey(name+"-", coordinator), Operations: operations, IsPinned: true}
	return h.sendRequest(coordinator, wire.Request{Body: body})
}

func (h *harness) countResponses(requestIDs []uint64) (responseCount int) {
	for _, id := range requestIDs {
		if _, found := h.responses[id]; found {
			responseCount++
		}
	}
	return responseCount
}

func buildReleases(keys []string, unit int) (operations []kv.Operation) {
	for _, key := range keys {
		operations = append(operations, kv.ReleaseBits(key, 8, 1, []int{unit}))
	}
	return operations
}

func TestBitOperationsLogABoundedSizeInEachIteration(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		h := newHarness(t)
		keys := h.storeCoaches(kv.MaxBitReleaseCount)
		var requestIDs []uint64
		for unit := range 12 {
			requestIDs = append(requestIDs, h.sendPinnedCommit(coordinator, fmt.Sprint("refund", unit), buildReleases(keys, unit)...))
		}
		for h.countResponses(requestIDs) < len(requestIDs) && h.now < 10*time.Second {
			initialCount := h.engines[1].env.Counters.Batches
			if h.runFor(time.Millisecond); h.engines[1].env.Counters.Batches-initialCount > 2 {
				t.Fatalf("coordinator %d: one iteration logged %d batches, expected at most 2", coordinator, h.engines[1].env.Counters.Batches-initialCount)
			}
		}
		if commitCount := h.countCommits(requestIDs); commitCount != len(requestIDs) {
			t.Errorf("coordinator %d: %d of %d transactions committed", coordinator, commitCount, len(requestIDs))
		}
	}
}

func TestPreparedBitOperationsCountTheirRows(t *testing.T) {
	// A prepare with four rows can become a member.
	for _, rowCount := range []int{4, kv.MaxBitReleaseCount} {
		h := newHarness(t)
		h.engines[0].env.Options.CommitRounds = 2
		keys, rowBytes := h.storeCoaches(rowCount), rowCount*kv.MaxBitRowBytes
		// No decision arrives, so every prepare that is granted stays.
		h.isDropped = func(message envelope) bool {
			kind := wire.Kind(message.payload[0])
			return kind == protocol.KindDecision || kind == protocol.KindGroupCommits
		}
		preparedBytes, unit := 0, 0
		// The leader of the second term restores the charges.
		for term := range uint64(2) {
			h.engines[1].SetLeader(h.now, 1+term, h.engines[1].env.Self.GetReplica(), true)
			h.runFor(100 * time.Millisecond)
			var requestIDs []uint64
			for ; len(requestIDs) < flow.MaxHoldBytes*3/2/rowBytes; unit++ {
				requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("refund", unit), buildReleases(keys, unit)...))
			}
			if preparedBytes += h.countCommits(requestIDs) * rowBytes; preparedBytes < flow.MaxHoldBytes || preparedBytes > flow.MaxHoldBytes+kv.MaxBitReleaseCount*kv.MaxBitRowBytes {
				t.Errorf("%d rows: the prepared transactions would log %d bytes, expected about %d", rowCount, preparedBytes, flow.MaxHoldBytes)
			}
			h.expectStatus(h.sendPinnedCommit(0, fmt.Sprint("purchase", term), kv.Put(getKey(fmt.Sprint("order", term), 1), nil)), kv.StatusCommitted)
		}
		h.isDropped = func(envelope) bool { return false }
		h.runFor(time.Second)
		h.expectStatus(h.sendPinnedCommit(0, "later", buildReleases(keys, kv.MaxBitRowBytes-1)...), kv.StatusCommitted)
	}
}

func TestPreparedRowsInDoubtLeaveTheBudgetToOtherCoordinators(t *testing.T) {
	for _, rowCount := range []int{4, kv.MaxBitReleaseCount} {
		h := newHarness(t)
		h.engines[0].env.Options.CommitRounds = 2
		keys := h.storeCoaches(2 * rowCount)
		// The second partition shows that the first has returned its exemption.
		for round := range 2 {
			h.runFor(time.Second)
			h.isDropped = func(message envelope) bool {
				kind := wire.Kind(message.payload[0])
				return kind == protocol.KindDecision || kind == protocol.KindGroupCommits
			}
			var requestIDs []uint64
			for index := range flow.MaxHoldBytes * 3 / 2 / (rowCount * kv.MaxBitRowBytes) {
				requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("refund", round, "-", index), buildReleases(keys[:rowCount], round*kv.MaxBitRowBytes/2+index)...))
			}
			if commitCount := h.countCommits(requestIDs); commitCount == len(requestIDs) {
				t.Fatalf("%d rows: all %d transactions committed, expected a full budget", rowCount, commitCount)
			}
			h.isDropped = func(message envelope) bool { return message.from.GetShard() == 0 }
			h.runFor(time.Second)
			h.expectStatus(h.sendPinnedCommit(2, fmt.Sprint("other", round), buildReleases(keys[rowCount:], round)...), kv.StatusCommitted)
			h.isDropped = func(envelope) bool { return false }
			h.waitUntil("the decisions", func() bool { return h.engines[1].GetStatus(h.now).PreparedCount == 0 })
		}
	}
}

func TestCommitsOfOneBatchLogTheirLargeRowsOnce(t *testing.T) {
	h := newHarness(t)
	h.engines[0].env.Options.CommitRounds = 2
	keys := h.storeCoaches(kv.MaxBitReleaseCount)
	h.isDropped = func(message envelope) bool { return message.to.GetShard() == 0 }
	var requestIDs []uint64
	for unit := range 4 {
		requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("refund", unit), buildReleases(keys, unit)...))
	}
	h.runFor(40 * time.Millisecond)
	initialCount := h.engines[1].env.Counters.Batches
	h.isDropped = func(envelope) bool { return false }
	if commitCount := h.countCommits(requestIDs); commitCount != len(requestIDs) {
		t.Fatalf("%d of %d transactions committed", commitCount, len(requestIDs))
	}
	if h.runFor(10 * time.Millisecond); h.engines[1].env.Counters.Batches-initialCount >= uint64(len(requestIDs)) {
		t.Errorf("%d decisions took %d batches, expected that they share one", len(requestIDs), h.engines[1].env.Counters.Batches-initialCount)
	}
}

func TestWideSearchesAreSpreadOverIterations(t *testing.T) {
	for _, c := range []struct {
		coordinator keyspace.ShardID
		rowCount    int
		isCold      bool
	}{{1, 16, false}, {0, 16, false}, {1, kv.MaxCandidateCount, false}, {0, kv.MaxCandidateCount, false}, {1, 16, true}} {
		h := newHarness(t)
		claim := kv.ClaimBits(h.storeCoaches(c.rowCount), 8, 1, 2, 0)
		if c.isCold {
			h.evictRows()
		}
		var requestIDs []uint64
		for index := range 80 {
			requestIDs = append(requestIDs, h.sendPinnedCommit(c.coordinator, fmt.Sprint("claim", index), claim))
		}
		purchaseID := h.sendPinnedCommit(c.coordinator, "purchase", kv.Put(getKey("order", 1), nil))
		for responseCount := 0; responseCount < len(requestIDs) && h.now < 10*time.Second; responseCount = h.countResponses(requestIDs) {
			h.runFor(time.Millisecond)
			if searchedBytes := (h.countResponses(requestIDs) - responseCount) * c.rowCount * kv.MaxBitRowBytes; searchedBytes > 8<<20 {
				t.Fatalf("%+v: one iteration searched %d bytes, expected at most 8 MiB", c, searchedBytes)
			}
		}
		if _, isAnswered := h.responses[purchaseID]; !isAnswered {
			t.Errorf("%+v: the purchase has waited for all claims", c)
		}
		for _, id := range requestIDs {
			h.expectStatus(id, kv.StatusRejected)
		}
	}
}

func TestSkippedKeysCountInTheBranchBudget(t *testing.T) {
	h := newHarness(t)
	h.engines[0].env.Options.CommitRounds = 2
	keys := listKeys(1, kv.MaxCandidateCount, 1000)
	puts := []kv.Operation{kv.PutCounter(keys[len(keys)-1], 1000, 0, 1000)}
	for _, key := range keys[:len(keys)-1] {
		puts = append(puts, kv.PutCounter(key, 0, 0, 0))
	}
	h.expectStatus(h.sendPinnedCommit(1, "fares", puts...), kv.StatusCommitted)
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindDecision }
	var requestIDs []uint64
	for index := range 100 {
		requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("fare", index), kv.AddFirst(keys, -1)))
	}
	commitCount := h.countCommits(requestIDs)
	if recordBytes := len(h.engines[1].EncodeMetadata()); commitCount == 0 || recordBytes > commit.MaxBranchBytes {
		t.Errorf("the records of %d prepared transactions have %d bytes, expected at most %d", commitCount, recordBytes, commit.MaxBranchBytes)
	}
}

func TestWaitersOfALaterCandidateLeaveAdmissionOpen(t *testing.T) {
	h := newHarness(t)
	keys := listKeys(1, 2, 1)
	h.expectStatus(h.sendPinnedCommit(1, "fares", kv.PutCounter(keys[0], 0, 0, 0), kv.PutCounter(keys[1], 1e6, 0, 1e6)), kv.StatusCommitted)
	h.engines[1].env.Options.Concurrency = ConcurrencyLocking
	h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: keys[1:], Lock: wire.LockExclusive, AbortCount: 5}}))
	for index := range 3000 {
		h.sendPinnedCommit(1, fmt.Sprint("fare", index), kv.AddFirst(keys, -1))
	}
	h.runFor(5 * time.Millisecond)
	if status := h.engines[1].GetStatus(h.now); status.WaiterCount == 0 || status.WaiterCount > 1024 {
		t.Errorf("%d transactions wait for the lock, expected 1 to 1024", status.WaiterCount)
	}
}

func TestReadsOfManyKeysAreSpreadOverIterations(t *testing.T) {
	for _, isCold := range []bool{false, true} {
		h := newHarness(t)
		keys, disk := h.storeRows("row", kv.MaxOperationCount, 1), &coldDisk{}
		if isCold {
			disk = h.evictRows()
			disk.isPaused = true
		}
		var requestIDs []uint64
		for index := range 40 {
			offset := index * 100
			requestIDs = append(requestIDs, h.sendRequest(1, wire.Request{Body: &wire.BoundsRequest{Keys: slices.Concat(keys[offset:], keys[:offset])}}))
		}
		h.runFor(3 * time.Millisecond)
		if responseCount := h.countResponses(requestIDs); responseCount > 8 {
			t.Errorf("isCold %t: %d reads of %d keys were answered in 3 ms, expected at most 8", isCold, responseCount, len(keys))
		}
		if h.runFor(100 * time.Millisecond); len(disk.pausedReads) > 1000 {
			t.Errorf("%d rows are being loaded, expected at most 1000", len(disk.pausedReads))
		}
		disk.resumeReads()
		for _, id := range requestIDs {
			if response := h.waitForResponse(id); len(response.Bounds) != len(keys) {
				t.Fatalf("isCold %t: code %d with %d bounds, expected %d", isCold, response.Code, len(response.Bounds), len(keys))
			}
		}
	}
}

func TestHugeBatchIsSealedProposedAndFollowedInSeparateIterations(t *testing.T) {
	h := newHarness(t)
	var extensions []kv.Operation
	for _, holdID := range h.createWideHolds(300) {
		extensions = append(extensions, kv.ExtendHold(holdID, 2*time.Hour))
	}
	h.runFor(10 * time.Millisecond)
	engine := h.engines[0]
	requestIDs := []uint64{h.sendPinnedCommit(0, "first", extensions...), h.sendPinnedCommit(0, "second", extensions...)}
	nextTime := engine.Advance(h.now)
	if engine.HasBatch() || engine.leader.log.CountQueuedBatches() != 1 {
		t.Fatalf("HasBatch is %t with %d sealed batches, expected one that a later iteration proposes", engine.HasBatch(), engine.leader.log.CountQueuedBatches())
	}
	if h.now = nextTime; engine.Advance(h.now) <= h.now || !engine.HasBatch() {
		t.Fatal("the batch is not due at the deadline that Advance has returned")
	}
	h.now += time.Second
	engine.Apply(h.now, bytes.Clone(engine.TakeBatch()))
	if engine.Advance(h.now); engine.leader.log.CountQueuedBatches() != 0 {
		t.Error("the iteration that applied the batch has sealed the next one")
	}
	for _, id := range requestIDs {
		h.expectStatus(id, kv.StatusCommitted)
	}
}

func TestReadsOfOneClientFitInItsTransportBuffer(t *testing.T) {
	h := newHarness(t)
	keys := h.storeRows("row", 15, kv.MaxValueBytes)
	disk := h.evictRows()
	h.stalledClient = h.client
	for range 10 {
		h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: keys}})
	}
	// The disk is slower than the pace of the reads.
	for range 10 {
		disk.isPaused = true
		h.runFor(20 * time.Millisecond)
		disk.resumeReads()
	}
	if unsentBytes := (harnessSender{harness: h}).GetUnsentBytes(h.client); unsentBytes/(len(keys)*kv.MaxValueBytes) != 1 {
		t.Errorf("%d bytes are unsent, expected one response", unsentBytes)
	}
}

func TestRowsFromTheDiskWaitForTheBudgetInBoundedMemory(t *testing.T) {
	const rowCount, transactionCount = 64, 72
	const budgetCount = flow.MaxHoldBytes / (rowCount * kv.MaxBitRowBytes)
	h := newHarness(t)
	h.engines[0].env.Options.CommitRounds = 2
	keys, smallKey := h.storeCoaches(rowCount), getKey("small", 1)
	h.expectStatus(h.sendPinnedCommit(1, "small", kv.Put(smallKey, []byte{1})), kv.StatusCommitted)
	disk := h.evictRows()
	// After a small row, the leader does not expect large ones.
	h.expectStatus(h.sendPinnedCommit(1, "release", buildReleases([]string{smallKey}, 0)...), kv.StatusCommitted)
	disk.isPaused = true
	var requestIDs []uint64
	for unit := range transactionCount {
		requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("refund", unit), buildReleases(keys, unit)...))
	}
	h.runFor(10 * time.Millisecond)
	disk.resumeReads()
	if commitCount := h.countCommits(requestIDs); commitCount <= budgetCount || commitCount > 2*budgetCount {
		t.Errorf("%d transactions committed, expected the first ones and the %d that may wait with their rows", commitCount, budgetCount)
	}
}

func TestRequestsWaitForTheBudgetBeforeTheyLoadLargeRows(t *testing.T) {
	const rowCount, transactionCount = 16, 3 * flow.MaxHoldBytes / (16 * kv.MaxBitRowBytes)
	h := newHarness(t)
	h.engines[0].env.Options.CommitRounds = 2
	keys, disk := h.storeCoaches(rowCount*transactionCount), h.evictRows()
	// The second burst follows the sizes that the leader has seen in the first.
	for burst := range 2 {
		disk.isPaused = true
		var requestIDs []uint64
		for index := range transactionCount {
			requestIDs = append(requestIDs, h.sendPinnedCommit(0, fmt.Sprint("refund", burst, "-", index), buildReleases(keys[index*rowCount:][:rowCount], burst)...))
		}
		if h.runFor(100 * time.Millisecond); len(disk.pausedReads)*kv.MaxBitRowBytes > flow.MaxHoldBytes*11/10 {
			t.Errorf("burst %d: %d rows are being loaded, expected about %d bytes of them", burst, len(disk.pausedReads), flow.MaxHoldBytes)
		}
		disk.resumeReads()
		if commitCount := h.countCommits(requestIDs); commitCount != transactionCount {
			t.Errorf("burst %d: %d transactions committed, expected %d", burst, commitCount, transactionCount)
		}
	}
}

func TestLargeRecordedOutcomesAreSpreadOverIterations(t *testing.T) {
	transactionID, increment := getKey("order-", 1), []kv.Operation{kv.AddOrCreate(getKey("counter", 0), 1, 0, 1)}
	for name, c := range map[string]struct {
		shard keyspace.ShardID
		body  wire.Body
	}{
		"lookup":      {1, &wire.GetOutcomeRequest{TransactionID: transactionID}},
		"resolution":  {1, &wire.ResolveRequest{TransactionID: transactionID}},
		"participant": {0, &wire.CommitRequest{TransactionID: transactionID, Operations: increment, IsPinned: true}},
	} {
		h := newHarness(t)
		h.engines[0].env.Options.CommitRounds = 2
		claims := slices.Repeat([]kv.Operation{kv.ClaimBits(h.storeCoaches(1), 8, 2, kv.MaxUnitCount, 0)}, kv.MaxSelectionCount)
		h.expectStatus(h.sendPinnedCommit(1, "order", claims...), kv.StatusCommitted)
		h.expectStatus(h.sendPinnedCommit(0, "counter", kv.PutCounter(increment[0].Key, 0, 0, 1000)), kv.StatusCommitted)
		var requestIDs []uint64
		for range 200 {
			requestIDs = append(requestIDs, h.sendRequest(c.shard, wire.Request{Body: c.body}))
		}
		for responseCount := 0; responseCount < len(requestIDs) && h.now < 10*time.Second; responseCount = h.countResponses(requestIDs) {
			if h.runFor(time.Millisecond); h.countResponses(requestIDs)-responseCount > 50 {
				t.Fatalf("%s: one iteration returned %d outcomes, expected at most 50", name, h.countResponses(requestIDs)-responseCount)
			}
		}
		for _, id := range requestIDs {
			if outcome := h.waitForResponse(id).Outcome; len(outcome.Selections) != len(claims) {
				t.Fatalf("%s: status %v with %d selections, expected %d", name, outcome.Status, len(outcome.Selections), len(claims))
			}
		}
	}
}
