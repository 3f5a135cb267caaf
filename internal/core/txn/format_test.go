package txn

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// startWithFormat1 gives shard a leader that logs only the records of format.Version1.
func (h *harness) startWithFormat1(shard keyspace.ShardID) {
	h.engines[shard].SetSupportedFormat(format.Version1)
	h.engines[shard].SetLeader(h.now, 2, keyspace.GetPreferredLeader(shard), true)
}

func TestBoundsOperationsArePreparedOnlyInFormat2(t *testing.T) {
	h, key := newHarness(t), getKey("stock", 1)
	h.startWithFormat1(1)
	h.expectStatus(h.sendCommit(getKey("load", 0), kv.PutCounter(key, 5, 0, 9)), kv.StatusCommitted)
	operations := map[string]kv.Operation{getKey("bounds", 0): kv.SetMax(key, 8), getKey("value", 0): kv.SetCounter(key, 6)}
	for transactionID, operation := range operations {
		h.expectStatus(h.sendCommit(transactionID, operation), kv.StatusRefused)
	}
	h.engines[1].SetSupportedFormat(format.Version2)
	for transactionID, operation := range operations {
		h.expectStatus(h.sendCommit(transactionID, operation), kv.StatusCommitted)
	}
	h.expectCounter(key, 6)
}

func TestFormat1OutcomeMatchesEveryFingerprint(t *testing.T) {
	h := newHarness(t)
	h.startWithFormat1(1)
	sendInteractive := func(transactionID, key string, fingerprint uint64) uint64 {
		operations := []kv.Operation{kv.Delete(key)}
		return h.sendRequest(1, wire.Request{Method: wire.MethodCommit, TransactionID: transactionID, Operations: operations, IsInteractive: true, Fingerprint: fingerprint})
	}
	oldID, newID := getKey("old", 1), getKey("new", 1)
	h.expectStatus(sendInteractive(oldID, "a", 1), kv.StatusCommitted)
	h.engines[1].SetSupportedFormat(format.Version2)
	h.expectStatus(sendInteractive(newID, "a", 1), kv.StatusCommitted)
	if response := h.waitForResponse(sendInteractive(oldID, "b", 2)); response.Code != wire.CodeOK || !response.Outcome.IsRerun {
		t.Errorf("response %+v, expected a rerun", response)
	}
	if response := h.waitForResponse(sendInteractive(newID, "b", 2)); response.Code != wire.CodeMismatch {
		t.Errorf("response %+v, expected a mismatch", response)
	}
}

func TestFormat1OutcomeOfIDWithWhitespaceIsReturned(t *testing.T) {
	const transactionID = "order-1 "
	h, shard, operation := newHarness(t), testShards.GetTransactionShard(transactionID), kv.Delete("a")
	recorded := kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1}
	recorded.RequestHash, _ = format.HashRequest(nil, []kv.Operation{operation}, nil)
	h.stores[shard].Put(keyspace.OutcomePrefix+transactionID, format.AppendOutcome(nil, &recorded))
	for _, method := range []wire.Method{wire.MethodGetOutcome, wire.MethodResolve} {
		h.expectStatus(h.sendRequest(shard, wire.Request{Method: method, TransactionID: transactionID}), kv.StatusCommitted)
	}
	h.expectStatus(h.sendCommit(transactionID, operation), kv.StatusCommitted)
	if response := h.waitForResponse(h.sendCommit(" "+transactionID, operation)); response.Code != wire.CodeInvalid {
		t.Errorf("response %+v for an unused ID, expected CodeInvalid", response)
	}
	h.expectIdle()
}

func TestBlocksAreGrantedOnlyInFormat2(t *testing.T) {
	h, key := newHarness(t), getKey("stock", 1)
	h.engines[1].options.BlockHolderCount = 1
	h.startWithFormat1(1)
	h.expectStatus(h.sendCommit(getKey("load", 0), kv.PutCounter(key, 1<<30, 0, 1<<30)), kv.StatusCommitted)
	for _, version := range []format.Version{format.Version1, format.Version2} {
		h.engines[1].SetSupportedFormat(version)
		h.sendCommit(getKey(fmt.Sprint("purchase", version), 0), kv.Add(key, -1))
		h.expectIdle()
		if grantCount := h.engines[1].counters.BlockGrants; (grantCount > 0) != (version == format.Version2) {
			t.Errorf("%d grants in format version %d", grantCount, version)
		}
	}
}
