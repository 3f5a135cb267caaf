package txn

import (
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/kv"
)

func TestReadsGrantedTogetherRespectTheWaitingResponseLimit(t *testing.T) {
	const readCount = 2 * batchlog.MaxWaitingMessageBytes / kv.MaxValueBytes
	h := newHarness(t)
	key := getKey("large", 1)
	commitID := h.sendCommit(getKey("put", 1), kv.Put(key, make([]byte, kv.MaxValueBytes)), kv.Put(walletKey, nil))
	var readIDs []uint64
	for range readCount {
		readIDs = append(readIDs, h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{key}, IsConfirmed: true}}))
	}
	h.expectStatus(commitID, kv.StatusCommitted)
	answeredBytes := 0
	for _, id := range readIDs {
		if response := h.waitForResponse(id); response.Code == wire.CodeOK {
			answeredBytes += len(response.Fetched[0].Row.Value)
		} else if response.Outcome.Refusal != kv.RefusalUnavailable {
			t.Fatalf("response %+v, expected a row or a refusal that the session retries", response)
		}
	}
	if answeredBytes < batchlog.MaxWaitingMessageBytes/2 || answeredBytes > batchlog.MaxWaitingMessageBytes+kv.MaxValueBytes {
		t.Errorf("one batch had %d bytes of values, expected about %d", answeredBytes, batchlog.MaxWaitingMessageBytes)
	}
	h.expectIdle()
}

func TestOversizedStoredRowIsInvalid(t *testing.T) {
	largeRow := kv.Row{Kind: kv.RowBytes, Value: make([]byte, kv.MaxValueBytes+1), Version: kv.Version{Timestamp: 1}}
	longID := getKey(strings.Repeat("x", kv.MaxTransactionIDBytes), 1)
	for name, stored := range map[string]wire.StoredRow{
		"value":          {Key: stockKey, Value: format.AppendRow(nil, &largeRow)},
		"transaction ID": {Key: keyspace.OutcomePrefix + longID, Value: format.AppendOutcome(nil, &kv.Outcome{Status: kv.StatusCommitted})},
	} {
		if _, err := ValidateStoredRow(stored.Key, stored.Value); err == nil || !strings.Contains(err.Error(), "the limit is") {
			t.Errorf("oversized %s: error %v, expected one that names the limit", name, err)
		}
	}
}

func TestClientCannotPinTheClock(t *testing.T) {
	h := newStockedHarness(t, 1)
	for _, method := range []wire.Method{wire.MethodBounds, wire.MethodValidate, wire.MethodFetch} {
		for _, timestamp := range []uint64{math.MaxUint64, 1 << 62, maxHintBudget * 2} {
			request := newValidRequest(method)
			request.MinTimestamp = timestamp
			response := h.waitForResponse(h.sendRequest(1, request))
			if response.Outcome.Refusal != kv.RefusalUnavailable {
				t.Errorf("method %d with min_timestamp %d: response %+v, expected a refusal", method, timestamp, response)
			}
		}
	}
	for range 100 {
		h.sendRequest(1, wire.Request{MinTimestamp: h.engines[1].leader.log.GetClock() + maxHintBudget/2, Body: &wire.ProbeRequest{}})
	}
	if timestamp := h.expectStatus(h.sendPurchase("a"), kv.StatusCommitted).Timestamp; timestamp < maxHintBudget || timestamp > maxHintBudget+freeHintAdvance {
		t.Errorf("timestamp is %d after repeated hints, expected just above the budget of %d", timestamp, maxHintBudget)
	}
}

func TestTimestampOfAnotherShardIsAcceptedAfterAPing(t *testing.T) {
	const timestamp = 1 << 62
	h := newStockedHarness(t, 1)
	h.engines[2].leader.log.AdvanceClock(timestamp)
	request := wire.Request{MinTimestamp: timestamp + 1, Body: &wire.ValidateRequest{}}
	first := h.waitForResponse(h.sendRequest(1, request))
	h.runFor(5 * time.Millisecond)
	if second := h.waitForResponse(h.sendRequest(1, request)); first.Outcome.Refusal != kv.RefusalUnavailable || second.Timestamp != timestamp+1 {
		t.Errorf("responses %+v and %+v, expected a refusal that the session retries and then the timestamp", first, second)
	}
}

func TestOversizedReadStopsLoadingRows(t *testing.T) {
	const rowCount, rowBytes = 1024, 64 << 10
	h := newHarness(t)
	value := format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes, Value: make([]byte, rowBytes), Version: kv.Version{Timestamp: 1}})
	keys := make([]string, rowCount)
	for index := range keys {
		keys[index] = getKey(strconv.Itoa(index)+"-", 1)
		h.stores[1].Put(keys[index], value)
	}
	// A new leader first samples its followers' clocks, and then scans its active holds.
	h.runFor(3 * time.Millisecond)
	loadCount := 0
	h.stores[1].Disk = storage.MemoryDisk{
		IsCached:     func(string) bool { return false },
		ScheduleRead: func(complete func()) { loadCount++; complete() },
	}
	const validCount = kv.MaxReadBytes / rowBytes
	response := h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: keys, IsConfirmed: true}}))
	if response.Code != wire.CodeInvalid || loadCount > 2*validCount {
		t.Errorf("code %d after %d loads, expected an invalid request after at most %d", response.Code, loadCount, 2*validCount)
	}
	// A bounds request returns no values, so it needs all rows.
	loadCount = 0
	response = h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.BoundsRequest{Keys: keys}}))
	if len(response.Bounds) != rowCount || loadCount != rowCount {
		t.Errorf("%d bounds after %d loads, expected %d of each", len(response.Bounds), loadCount, rowCount)
	}
	h.expectIdle()
}

func TestColdTransactionsDoNotStarveCachedOnes(t *testing.T) {
	h := newStockedHarness(t, 1)
	h.stores[1].Disk = storage.MemoryDisk{
		IsCached:     func(key string) bool { return !strings.HasPrefix(key, "cold") },
		ScheduleRead: func(func()) {},
	}
	for index := range 2 * admission.MaxDiskWaitCount {
		h.sendCommit(getKey("id"+strconv.Itoa(index)+"-", 1), kv.Add(getKey("cold"+strconv.Itoa(index)+"-", 1), 1))
	}
	h.runFor(5 * time.Millisecond)
	h.expectStatus(h.sendCommit(getKey("cached", 1), kv.Add(stockKey, -1)), kv.StatusCommitted)
}
