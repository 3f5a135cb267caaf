package txn

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const stagedRowCount, stagedValueBytes = 30, 64 << 10

// sendBulkCommit puts the rows that expectValues expects on shard 1, just after a purchase there.
func (h *harness) sendBulkCommit(transactionID string, extraOperations ...kv.Operation) (id uint64, keys []string) {
	h.expectStatus(h.sendPurchase("before "+transactionID), kv.StatusCommitted)
	var operations []kv.Operation
	for index := range stagedRowCount {
		keys = append(keys, getKey("bulk"+strconv.Itoa(index)+"-", 1))
		operations = append(operations, kv.Put(keys[index], bytes.Repeat([]byte{byte(index)}, stagedValueBytes)))
	}
	return h.sendCommit(transactionID, append(operations, extraOperations...)...), keys
}

func TestBulkTransactionBesidePurchasesIsLoggedInSmallEntries(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		h := newStockedHarness(t, 1000)
		startTime := h.now
		id, keys := h.sendBulkCommit(getKey("bulk", coordinator))
		h.expectStatus(id, kv.StatusCommitted)
		if duration := h.now - startTime; duration > 100*time.Millisecond {
			t.Errorf("coordinator %d: the commit took %v, expected at most 100ms", coordinator, duration)
		}
		h.expectIdle()
		if h.expectValues(h.sendRead(keys...), stagedRowCount, stagedValueBytes); h.largestBatchBytes > 3*stagedValueBytes {
			t.Errorf("coordinator %d: a log entry has %d bytes, expected at most %d", coordinator, h.largestBatchBytes, 3*stagedValueBytes)
		}
	}
}

func TestStagedValuesOfARejectedOrOverwrittenPutAreNotWritten(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		h := newStockedHarness(t, 1000)
		id, keys := h.sendBulkCommit(getKey("rejected", coordinator), kv.CheckAbsent(stockKey))
		h.expectStatus(id, kv.StatusRejected)
		if fetched := h.waitForResponse(h.sendRead(keys[0])).Fetched[0]; fetched.Row.Exists() {
			t.Errorf("coordinator %d: a rejected put wrote %d bytes", coordinator, len(fetched.Row.Value))
		}
		id, _ = h.sendBulkCommit(getKey("overwritten", coordinator), kv.Put(keys[0], []byte{0}))
		h.expectStatus(id, kv.StatusCommitted)
		h.expectIdle()
		h.expectValues(h.sendRead(keys[0]), 1, 1)
	}
}

// TestStagedValuesSurviveANewTermAtEveryStep restores shard 1 from its checkpoint metadata, too.
func TestStagedValuesSurviveANewTermAtEveryStep(t *testing.T) {
	for coordinator := range keyspace.ShardID(2) {
		for delay := time.Duration(0); delay < 60*time.Millisecond; delay += time.Millisecond {
			h := newStockedHarness(t, 1000)
			id, keys := h.sendBulkCommit(getKey("bulk", coordinator))
			h.runFor(delay)
			engine := h.engines[1]
			if err := engine.Restore(engine.EncodeMetadata()); err != nil {
				t.Fatal(err)
			}
			engine.SetLeader(h.now, 2, 1, true)
			response := h.waitForResponse(id)
			if h.expectIdle(); response.Outcome.Status == kv.StatusCommitted {
				h.expectValues(h.sendRead(keys...), stagedRowCount, stagedValueBytes)
			} else if response.Code != wire.CodeNotLeader || h.waitForResponse(h.sendRead(keys[0])).Fetched[0].Row.Exists() {
				t.Errorf("coordinator %d, new term after %v: code %d, expected a commit, or code %d and no row", coordinator, delay, response.Code, wire.CodeNotLeader)
			}
		}
	}
}
