package txn

import (
	"bytes"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

var stockKey, walletKey = getKey("stock", 1), getKey("wallet", 2)

func newStockedHarness(t *testing.T, seatCount int64) *harness {
	t.Helper()
	h := newHarness(t)
	h.expectStatus(h.sendCommit("load", kv.PutCounter(stockKey, seatCount, 0, math.MaxInt64),
		kv.PutCounter(walletKey, 1000, 0, math.MaxInt64)), kv.StatusCommitted)
	h.runFor(time.Second)
	return h
}

func (h *harness) sendPurchase(name string) uint64 {
	return h.sendCommit(getKey(name, 0), kv.Add(walletKey, -10), kv.Add(stockKey, -1))
}

func TestRepeatedIDReturnsTheRecordedOutcome(t *testing.T) {
	h := newStockedHarness(t, 1)
	firstID, copyID := h.sendPurchase("a"), h.sendPurchase("a")
	first, repeated := h.expectStatus(firstID, kv.StatusCommitted), h.expectStatus(copyID, kv.StatusCommitted)
	if first.IsDuplicate || !repeated.IsDuplicate || first.Timestamp != repeated.Timestamp {
		t.Errorf("outcomes %+v and %+v, expected the second to repeat the first", first, repeated)
	}
	if response := h.waitForResponse(h.sendCommit(getKey("a", 0), kv.Delete(stockKey))); response.Code != wire.CodeMismatch {
		t.Errorf("response %+v to other operations, expected a mismatch", response)
	}
	expected := kv.Failure{Reason: kv.FailureBelowMinimum, OperationIndex: 1, Key: stockKey}
	if rejection := h.expectStatus(h.sendPurchase("b"), kv.StatusRejected); rejection.Failure != expected {
		t.Errorf("failure %+v, expected %+v", rejection.Failure, expected)
	}
	h.expectCounter(walletKey, 990)
	h.expectIdle()
}

func TestDeadlockIsBrokenByAWound(t *testing.T) {
	h := newStockedHarness(t, 1)
	puts := []kv.Operation{kv.PutCounter(stockKey, 1, 0, 9), kv.PutCounter(walletKey, 1, 0, 9)}
	olderID, youngerID := h.sendCommit(getKey("a", 1), puts...), h.sendCommit(getKey("b", 2), puts...)
	older, younger := h.expectStatus(olderID, kv.StatusCommitted), h.expectStatus(youngerID, kv.StatusCommitted)
	if older.AttemptCount != 1 || younger.AttemptCount != 2 {
		t.Errorf("attempt counts %d and %d, expected 1 and 2", older.AttemptCount, younger.AttemptCount)
	}
	h.expectIdle()
}

func TestEveryLostMessageKindIsRecovered(t *testing.T) {
	for _, kind := range []wire.Kind{protocol.KindPrepare, protocol.KindVote, protocol.KindDecision, protocol.KindAcknowledge} {
		h := newStockedHarness(t, 5)
		end := h.now + 50*time.Millisecond
		h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == kind && h.now < end }
		h.expectStatus(h.sendPurchase("a"), kv.StatusCommitted)
		h.expectCounter(stockKey, 4)
		h.expectIdle()
	}
}

func TestSilentShardIsRefusedAndThenUsedAgain(t *testing.T) {
	h := newStockedHarness(t, 5)
	h.isDropped = func(message envelope) bool { return message.to.GetShard() == 2 }
	for _, expected := range []kv.RefusalReason{kv.RefusalUnavailable, kv.RefusalUnreachable} {
		if outcome := h.expectStatus(h.sendPurchase("a"), kv.StatusRefused); outcome.Refusal != expected {
			t.Errorf("refusal %v, expected %v", outcome.Refusal, expected)
		}
		h.runFor(peer.UnreachableSilence)
	}
	h.isDropped = func(envelope) bool { return false }
	h.runFor(time.Second)
	h.expectStatus(h.sendPurchase("a"), kv.StatusCommitted)
	h.expectCounter(stockKey, 4)
	h.expectIdle()
}

func TestBurstIsQueuedAndExpiredRequestsAreRefused(t *testing.T) {
	const burstCount = 1024
	h := newStockedHarness(t, 4*burstCount)
	var ids []uint64
	for index := range 3 * burstCount {
		ids = append(ids, h.sendCommit(getKey(strconv.Itoa(index)+"-", 0), kv.Add(stockKey, -1)))
	}
	expiredID := h.sendRequest(0, wire.Request{Timeout: time.Millisecond, Body: &wire.CommitRequest{
		TransactionID: getKey("late", 0), Operations: []kv.Operation{kv.Add(stockKey, -1)},
	}})
	// Every transaction needs the shard of stockKey, whose limit is below the leader's.
	peerLimit := flow.NewPeerLimit()
	status := h.engines[0].GetStatus(h.now)
	if status.ActiveCount != peerLimit.GetLimit() || status.ActiveCount > status.AdmissionLimit || status.AdmissionLimit >= burstCount {
		t.Errorf("%d active transactions with a limit of %d, expected %d and a limit from that to below %d", status.ActiveCount, status.AdmissionLimit, peerLimit.GetLimit(), burstCount)
	}
	if expected := len(ids) + 1 - status.ActiveCount; status.QueuedCount != expected {
		t.Errorf("%d queued transactions, expected %d", status.QueuedCount, expected)
	}
	for _, id := range ids {
		h.expectStatus(id, kv.StatusCommitted)
	}
	h.expectStatus(expiredID, kv.StatusRefused)
	h.expectCounter(stockKey, burstCount)
	h.expectIdle()
}

func TestLeaseOfASilentClientExpires(t *testing.T) {
	h := newStockedHarness(t, 5)
	fetch := wire.Request{Body: &wire.FetchRequest{Keys: []string{stockKey}, Lock: wire.LockExclusive, AbortCount: read.LockAllAbortCount}}
	if response := h.waitForResponse(h.sendRequest(1, fetch)); !response.Fetched[0].IsLocked {
		t.Fatalf("response %+v, expected an advisory lock", response)
	}
	h.expectStatus(h.sendPurchase("a"), kv.StatusCommitted)
	if count := h.engines[1].GetStatus(h.now).Counters.ExpiredLeases; count != 1 {
		t.Errorf("%d expired leases, expected 1", count)
	}
	h.expectIdle()
}

func TestKeyOfAnotherShardIsAnsweredWithTheMap(t *testing.T) {
	h := newHarness(t)
	response := h.waitForResponse(h.sendRequest(0, wire.Request{Body: &wire.BoundsRequest{Keys: []string{stockKey}}}))
	if response.Code != wire.CodeWrongShard || !bytes.Equal(response.ShardMap, testShards.AppendTo(nil)) {
		t.Errorf("response %+v, expected CodeWrongShard with the map", response)
	}
}

// newValidRequest returns a request of method that passes the validation of shard 1.
func newValidRequest(method wire.Method) wire.Request {
	operations := []kv.Operation{kv.Add(stockKey, -1), kv.AddOrCreate("k", 1, 0, 1), kv.Put(walletKey, nil), kv.CheckVersion(walletKey, kv.Version{})}
	return wire.Request{Timeout: time.Second, Body: wiretest.NewBody(method, wiretest.Fields{
		"TransactionID": getKey("id", 1), "Operations": operations, "Keys": []string{stockKey}, "Limit": 2,
		"Reads": []lock.ReadStamp{{Key: stockKey}}, "CutTimestamp": 1 << 20, "Name": "f", "Prefix": "{" + stockKey + "}",
	})}
}

func TestLeaderAnswersEveryMethod(t *testing.T) {
	for _, method := range wire.ListMethods() {
		h := newStockedHarness(t, 1)
		if id := h.sendRequest(1, newValidRequest(method)); !method.GetDescriptor().HasNoResponse {
			if response := h.waitForResponse(id); response.Method != method || response.Code == wire.CodeInvalid {
				t.Errorf("%v: response %+v, expected an answer to a valid request", method, response)
			}
		}
	}
}

func TestUnknownMethodIsAnsweredAsInvalid(t *testing.T) {
	const method, requestID = 0x7f, 100
	h := newHarness(t)
	h.engines[1].HandleMessage(h.now, h.client, []byte{byte(wire.KindRequest), method, requestID, 0, 0})
	if response := h.waitForResponse(requestID); response.Method != method || response.Code != wire.CodeInvalid {
		t.Errorf("response %+v, expected CodeInvalid for method %d", response, method)
	}
}

// FuzzClientRequest verifies that no request can crash a leader or leave a lock behind.
func FuzzClientRequest(f *testing.F) {
	for _, method := range wire.ListMethods() {
		request := newValidRequest(method)
		f.Add(request.Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		h := newStockedHarness(t, 1)
		h.sendPurchase("a")
		for range 2 {
			h.runFor(time.Millisecond)
			h.engines[1].HandleMessage(h.now, wire.FirstClientAddress, payload)
		}
		h.now += time.Millisecond
		h.runFor(time.Second)
		h.now += wire.MaxTimeout
		h.expectIdle()
	})
}

// FuzzRestoreMetadata verifies that metadata either fails to decode or survives a round trip.
func FuzzRestoreMetadata(f *testing.F) {
	f.Add(protocol.AppendRecord(protocol.AppendRecord(protocol.AppendBatchHeader(nil, 0, 0, 7), protocol.RecordPrepare, 0, []byte("p")), protocol.RecordDecision, 1, nil))
	f.Fuzz(func(t *testing.T, metadata []byte) {
		first, err := decodeShardState(metadata, format.CurrentVersion)
		if err != nil {
			return
		}
		if second, err := decodeShardState(first.encodeMetadata(), format.CurrentVersion); err != nil || string(second.encodeMetadata()) != string(first.encodeMetadata()) {
			t.Errorf("state %+v became %+v with error %v", first, second, err)
		}
	})
}

func TestPrepareOfAnotherShardsKeyTakesNoLock(t *testing.T) {
	h := newStockedHarness(t, 1)
	// The coordinator sends the wallet's key to shard 1, which does not own it.
	hint, err := testShards.WithMigration(1, keyspace.NewSlotSet(keyspace.GetSlot(walletKey)), 1)
	if err != nil {
		t.Fatal(err)
	}
	h.engines[0].MergeShardMap(hint)
	prepareCount := h.engines[1].GetStatus(h.now).Counters.Prepares
	response := h.waitForResponse(h.sendCommit(getKey("a", 0), kv.Put(walletKey, nil)))
	if status := h.engines[1].GetStatus(h.now); response.Code != wire.CodeWrongShard || status.LockCount != 0 || status.Counters.Prepares != prepareCount {
		t.Errorf("response %+v and status %+v, expected CodeWrongShard and no lock", response, status)
	}
}

func TestScanOmitsSystemKeys(t *testing.T) {
	h := newStockedHarness(t, 1)
	h.engines[1].rows.Put(keyspace.SystemPrefix+"state", []byte{0xff})
	response := h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.ScanRequest{Limit: 10}}))
	if len(response.StoredRows) != 1 || response.StoredRows[0].Key != stockKey {
		t.Errorf("entries %+v, expected only %q", response.StoredRows, stockKey)
	}
}
