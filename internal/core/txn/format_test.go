package txn

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

func TestFormat1OutcomeMatchesNoFingerprint(t *testing.T) {
	h := newHarness(t)
	sendInteractive := func(transactionID, key string, fingerprint uint64) uint64 {
		operations := []kv.Operation{kv.Delete(key)}
		return h.sendRequest(1, wire.Request{Body: &wire.CommitRequest{TransactionID: transactionID, Operations: operations, IsInteractive: true, Fingerprint: fingerprint}})
	}
	oldID, newID := getKey("old", 1), getKey("new", 1)
	recorded := kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1, IsInteractive: true}
	h.stores[1].Put(keyspace.OutcomePrefix+oldID, format.AppendOutcome(nil, &recorded))
	h.expectStatus(sendInteractive(newID, "a", 1), kv.StatusCommitted)
	if response := h.waitForResponse(sendInteractive(oldID, "b", 2)); response.Code != wire.CodeMismatch || response.Outcome.Status != kv.StatusCommitted {
		t.Errorf("response %+v, expected a mismatch with the recorded outcome", response)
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
		h.expectStatus(h.sendRequest(shard, wire.Request{Body: wiretest.NewBody(method, wiretest.Fields{"TransactionID": transactionID})}), kv.StatusCommitted)
	}
	h.expectStatus(h.sendCommit(transactionID, operation), kv.StatusCommitted)
	if response := h.waitForResponse(h.sendCommit(" "+transactionID, operation)); response.Code != wire.CodeInvalid {
		t.Errorf("response %+v for an unused ID, expected CodeInvalid", response)
	}
	h.expectIdle()
}

func TestLeaderRaisesTheFormatVersionBeforeItServes(t *testing.T) {
	h := newHarness(t)
	engine := h.engines[1]
	h.expectStatus(h.sendCommit("load", kv.Put(stockKey, nil)), kv.StatusCommitted)
	if err := engine.Restore(engine.EncodeMetadata()); err != nil || engine.GetFormatVersion() != format.MinPeerVersion {
		t.Errorf("restored format version is %d with error %v, expected %d", engine.GetFormatVersion(), err, format.MinPeerVersion)
	}
	err := engine.Restore(protocol.AppendFormatRecord(protocol.AppendBatchHeader(nil, 0, 0, 0), format.CurrentVersion+1))
	if err == nil || !strings.Contains(err.Error(), "this build supports") {
		t.Errorf("error for a later format version is %v, expected one that names both versions", err)
	}
}
