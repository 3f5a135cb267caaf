package txn

import (
	"bytes"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/kv"
)

// coldDisk is the disk of shard 1. No client row is cached, and a blocking lookup fails the test.
type coldDisk struct {
	// isPaused keeps the reads in pausedReads.
	isPaused    bool
	pausedReads []func()
}

func (h *harness) evictRows() *coldDisk {
	disk := &coldDisk{}
	h.stores[1].Disk = storage.MemoryDisk{
		IsCached:      func(key string) bool { return kv.ValidateKey(key) != nil },
		OnBlockingGet: func(key string) { h.t.Errorf("the event loop waited for the disk to read %q", key) },
		ScheduleRead: func(complete func()) {
			if disk.pausedReads = append(disk.pausedReads, complete); !disk.isPaused {
				disk.resumeReads()
			}
		},
	}
	return disk
}

func (d *coldDisk) resumeReads() {
	for _, complete := range d.pausedReads {
		complete()
	}
	*d = coldDisk{}
}

// storeRows writes rowCount rows to the store of shard 1. Every byte of a value is its index.
func (h *harness) storeRows(prefix string, rowCount, valueBytes int) (keys []string) {
	for index := range rowCount {
		keys = append(keys, getKey(prefix+strconv.Itoa(index)+"-", 1))
		row := kv.Row{Kind: kv.RowBytes, Value: bytes.Repeat([]byte{byte(index)}, valueBytes), Version: kv.Version{Timestamp: 1}}
		h.stores[1].Put(keys[index], format.AppendRow(nil, &row))
	}
	return keys
}

func (h *harness) sendRead(keys ...string) uint64 {
	return h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: keys, IsConfirmed: true}})
}

func (h *harness) expectValues(id uint64, rowCount, valueBytes int) {
	h.t.Helper()
	response := h.waitForResponse(id)
	if len(response.Fetched) != rowCount {
		h.t.Fatalf("code %d with %d rows, expected %d", response.Code, len(response.Fetched), rowCount)
	}
	for index, fetched := range response.Fetched {
		if !bytes.Equal(fetched.Row.Value, bytes.Repeat([]byte{byte(index)}, valueBytes)) {
			h.t.Fatalf("row %d has %d bytes, expected %d times its index", index, len(fetched.Row.Value), valueBytes)
		}
	}
}

func countAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestRequestsThatReturnNoValueCopyNoLargeValue(t *testing.T) {
	const rowCount, valueBytes = 512, 64 << 10
	for _, isCached := range []bool{false, true} {
		h := newHarness(t)
		keys := h.storeRows("row", rowCount, valueBytes)
		var reads []lock.ReadStamp
		var checks []kv.Operation
		for _, key := range keys {
			reads, checks = append(reads, lock.ReadStamp{Key: key, Token: lock.ReadSetToken{Term: 1, Timestamp: 1}}), append(checks, kv.CheckExists(key))
		}
		if !isCached {
			h.evictRows()
		}
		for name, request := range map[string]wire.Request{
			"bounds":      {Body: &wire.BoundsRequest{Keys: keys}},
			"validation":  {Body: &wire.ValidateRequest{Reads: reads}},
			"guards":      {Body: &wire.CommitRequest{TransactionID: getKey("guards", 1), Operations: checks}},
			"read set":    {Body: &wire.CommitRequest{TransactionID: getKey("reads", 1), Reads: reads, Operations: checks[:1]}},
			"participant": {Body: &wire.CommitRequest{TransactionID: getKey("participant", 1), Operations: checks}},
		} {
			coordinator := testShards.GetShard(keys[0])
			if name == "participant" {
				coordinator = 0
			}
			var response wire.Response
			allocatedBytes := countAllocatedBytes(func() { response = h.waitForResponse(h.sendRequest(coordinator, request)) })
			if response.Code != wire.CodeOK || allocatedBytes > rowCount*valueBytes/8 {
				t.Errorf("%s with isCached %t: code %d after allocating %d bytes, expected 0 and at most %d", name, isCached, response.Code, allocatedBytes, rowCount*valueBytes/8)
			}
		}
		h.expectIdle()
	}
}

func TestLargeReadsThatWaitForTheDiskCopyFewValues(t *testing.T) {
	const readCount, rowCount, valueBytes = 16, read.LoadStepKeyCount + 1, 32 << 10
	h := newHarness(t)
	disk := h.evictRows()
	disk.isPaused = true
	var ids []uint64
	for index := range readCount {
		ids = append(ids, h.sendRead(h.storeRows("read"+strconv.Itoa(index)+"-", rowCount, valueBytes)...))
	}
	disk.resumeReads()
	disk.isPaused = true
	if allocatedBytes := countAllocatedBytes(func() { h.runFor(time.Millisecond) }); allocatedBytes > 2*readCount*read.LargeReadBytes {
		t.Errorf("the first steps of %d reads allocated %d bytes, expected at most %d", readCount, allocatedBytes, 2*readCount*read.LargeReadBytes)
	}
	disk.resumeReads()
	for _, id := range ids {
		h.expectValues(id, rowCount, valueBytes)
	}
	h.expectIdle()
}

// dropDecisions keeps the transactions of other coordinators prepared until the result is called.
func (h *harness) dropDecisions() (deliverDecisions func()) {
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindDecision }
	return func() { h.isDropped = func(envelope) bool { return false } }
}

func TestReadOfARowThatAGuardHoldsReturnsItsValue(t *testing.T) {
	const rowCount, valueBytes = 3, 8 << 10
	h := newHarness(t)
	keys := h.storeRows("row", rowCount, valueBytes)
	h.evictRows()
	deliverDecisions := h.dropDecisions()
	h.expectStatus(h.sendCommit(getKey("guards", 0), kv.CheckExists(keys[1]), kv.CheckExists(keys[2]), kv.Put(keys[2], bytes.Repeat([]byte{2}, valueBytes))), kv.StatusCommitted)
	h.expectValues(h.sendRead(keys[:2]...), 2, valueBytes)
	waitingID := h.sendRead(keys...)
	deliverDecisions()
	h.expectValues(waitingID, rowCount, valueBytes)
	h.expectIdle()
}

// The engine reuses one env.Request, so the admission of a refused read must not pass to later ones.
func TestReadsArePacedAfterARefusedLoadOfAValue(t *testing.T) {
	const readCount, valueBytes = 40, kv.MaxValueBytes
	h := newHarness(t)
	heldKey, cachedKey := h.storeRows("held", 1, 8<<10)[0], h.storeRows("cached", 1, valueBytes)[0]
	disk := h.evictRows()
	h.stores[1].Disk.IsCached = func(key string) bool { return key == cachedKey || kv.ValidateKey(key) != nil }
	h.dropDecisions()
	h.expectStatus(h.sendCommit(getKey("guard", 0), kv.CheckExists(heldKey)), kv.StatusCommitted)
	disk.isPaused = true
	for _, key := range h.storeRows("queued", batchlog.MaxLoadCount, 1) {
		h.sendRead(key)
	}
	if response := h.waitForResponse(h.sendRead(heldKey)); response.Code != wire.CodeRefused {
		t.Fatalf("code %d while the disk is overloaded, expected a refusal", response.Code)
	}
	readsBefore := h.engines[1].env.Counters.Reads
	for range readCount {
		h.sendRead(cachedKey)
	}
	if startedCount := h.engines[1].env.Counters.Reads - readsBefore; startedCount > readCount/2 {
		t.Errorf("%d of %d large reads started at once, expected at most half", startedCount, readCount)
	}
}

// New requests keep the backlog at its limit, so a resolution that competed with them could be refused at every retry.
func TestResolutionWaitsForAnOverloadedDisk(t *testing.T) {
	h := newHarness(t)
	disk := h.evictRows()
	h.stores[1].Disk.IsCached, disk.isPaused = func(string) bool { return false }, true
	for _, key := range h.storeRows("queued", batchlog.MaxLoadCount, 1) {
		h.sendRead(key)
	}
	if response := h.waitForResponse(h.sendCommit(getKey("new", 1), kv.Delete(getKey("row", 1)))); response.Outcome.Refusal != kv.RefusalOverloaded {
		t.Fatalf("outcome %+v of a commit, expected a refusal as overloaded", response.Outcome)
	}
	id := h.sendRequest(1, wire.Request{Body: &wire.ResolveRequest{TransactionID: getKey("unknown", 1)}})
	h.runFor(5 * time.Millisecond)
	disk.resumeReads()
	h.expectStatus(id, kv.StatusAborted)
}

func TestRowsOfAWaitingReadMayLeaveTheCache(t *testing.T) {
	h := newHarness(t)
	keys := h.storeRows("row", 2, 1)
	deliverDecisions := h.dropDecisions()
	h.expectStatus(h.sendCommit(getKey("writer", 0), kv.Put(keys[1], []byte{1})), kv.StatusCommitted)
	id := h.sendRead(keys...)
	h.evictRows()
	deliverDecisions()
	h.expectValues(id, 2, 1)
}

func TestClientLearnsThatItsCommitWaitsForTheDisk(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		h := newHarness(t)
		disk := h.evictRows()
		disk.isPaused = true
		h.sendRead(h.storeRows("queued", batchlog.LongLoadCount, 1)...)
		id := h.sendCommit(getKey("cold", coordinator), kv.CheckExists(h.storeRows("row", 1, 1)[0]))
		if h.runFor(5 * time.Millisecond); !slices.Equal(h.loadingIDs, []uint64{id}) {
			t.Errorf("coordinator %d: notices for the requests %v, expected one for %d", coordinator, h.loadingIDs, id)
		}
		disk.resumeReads()
		h.expectStatus(id, kv.StatusCommitted)
	}
}

func TestCutPreservesUncachedRowsWithoutBlocking(t *testing.T) {
	const valueBytes = 8 << 10
	h := newHarness(t)
	keys := h.storeRows("row", 4, valueBytes)
	disk := h.evictRows()
	// These writes hold their locks before the cut is armed, and the second round commits them after it.
	h.engines[0].env.Options.CommitRounds = 2
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindVote }
	earlyID := h.sendCommit(getKey("early", 0), kv.Delete(keys[0]), kv.CheckExists(keys[1]), kv.Delete(keys[1]))
	h.runFor(5 * time.Millisecond)
	disk.isPaused = true
	armID := h.sendCutStep(wire.MethodCutArm)
	if h.runFor(5 * time.Millisecond); len(h.responses) > 0 {
		t.Fatalf("responses %+v before the rows were loaded, expected none", h.responses)
	}
	disk.resumeReads()
	h.waitForResponse(armID)
	h.expectCutStep(wire.MethodBarrierAdvance, wire.CodeOK)
	h.expectCutStep(wire.MethodBarrierRelease, wire.CodeOK)
	h.engines[0].leader.log.AdvanceClock(testCutTimestamp)
	h.sendCommit(getKey("late", 1), kv.Delete(keys[2]), kv.CheckExists(keys[3]), kv.Delete(keys[3]))
	h.runFor(5 * time.Millisecond)
	captureID := h.sendCutStep(wire.MethodCutCapture)
	h.isDropped = func(envelope) bool { return false }
	h.expectStatus(earlyID, kv.StatusCommitted)
	h.waitForResponse(captureID)
	expected := map[string]int{keys[0]: valueBytes, keys[1]: valueBytes, keys[2]: valueBytes, keys[3]: valueBytes}
	actual := map[string]int{}
	for key, row := range h.readCutRows() {
		actual[key] = len(row.Value)
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the cut has values of sizes %v, expected %v", actual, expected)
	}
}

func TestCutIsAbandonedIfAnOverwrittenValueIsNotInMemory(t *testing.T) {
	h := newHarness(t)
	var deletions []kv.Operation
	for _, key := range h.storeRows("row", 2*kv.MaxReadBytes/kv.MaxValueBytes, kv.MaxValueBytes) {
		deletions = append(deletions, kv.Delete(key))
	}
	h.evictRows()
	h.expectCutStep(wire.MethodCutArm, wire.CodeOK)
	h.expectCutStep(wire.MethodBarrierAdvance, wire.CodeOK)
	h.expectCutStep(wire.MethodBarrierRelease, wire.CodeOK)
	id := h.sendCommit(getKey("delete", 1), deletions...)
	h.runFor(5 * time.Millisecond)
	h.expectCutStep(wire.MethodCutCapture, wire.CodeRefused)
	h.expectStatus(id, kv.StatusCommitted)
	h.expectIdle()
}
