package txn

import (
	"maps"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	testCutTimestamp    = 1 << 32
	testDeferralTimeout = 100 * time.Millisecond
)

// newCutBody returns a body for any method of the cut protocol, which includes those of its barrier.
func newCutBody(method wire.Method, timestamp uint64, deferralTimeout time.Duration) wire.Body {
	return wiretest.NewBody(method, wiretest.Fields{
		"CutTimestamp": timestamp, "Timestamp": timestamp, "DeferralTimeout": deferralTimeout, "Keys": []string{stockKey}, "Limit": 100,
	})
}

// sendCutStep sends a method of the cut protocol to shard 1.
func (h *harness) sendCutStep(method wire.Method) uint64 {
	return h.sendRequest(1, wire.Request{Owner: cutOwner, Body: newCutBody(method, testCutTimestamp, testDeferralTimeout)})
}

func (h *harness) expectCutStep(method wire.Method, expected wire.Code) {
	h.t.Helper()
	if response := h.waitForResponse(h.sendCutStep(method)); response.Code != expected {
		h.t.Fatalf("method %d: response %+v, expected code %d", method, response, expected)
	}
}

// readCutRows returns the row of each client key of shard 1 in the cut.
func (h *harness) readCutRows() map[string]kv.Row {
	rows := map[string]kv.Row{}
	for page := (wire.Response{NextKey: "\x00"}); page.NextKey != ""; {
		page = h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.CutScanRequest{CutTimestamp: testCutTimestamp, Page: wire.ScanRequest{Limit: 1, StartKey: page.NextKey}}}))
		for _, stored := range page.StoredRows {
			if keyspace.GetKeyClass(stored.Key) != keyspace.OutcomeKey {
				rows[stored.Key] = protocol.MustDecodeStoredValue(stored.Key, stored.Value)
			}
		}
	}
	return rows
}

func TestCutHasExactlyTheCommitsUpToItsTimestamp(t *testing.T) {
	h := newStockedHarness(t, 5)
	deletedKey := getKey("deleted", 1)
	h.expectStatus(h.sendCommit(getKey("put", 0), kv.Put(deletedKey, nil)), kv.StatusCommitted)
	h.stores[1].Put(keyspace.SystemPrefix+"state", []byte{1})
	h.expectCutStep(wire.MethodCutArm, wire.CodeOK)

	// The decision of an included delta arrives after a later delta has committed.
	deliverDecisions := h.dropDecisions()
	h.expectStatus(h.sendPurchase("before"), kv.StatusCommitted)
	h.expectCutStep(wire.MethodBarrierAdvance, wire.CodeOK)
	h.expectCutStep(wire.MethodBarrierRelease, wire.CodeOK)
	captureID := h.sendCutStep(wire.MethodCutCapture)
	h.expectStatus(h.sendCommit(getKey("after", 1), kv.Add(stockKey, -2), kv.Delete(deletedKey), kv.Put(getKey("new", 1), nil)), kv.StatusCommitted)
	deliverDecisions()
	h.waitForResponse(captureID)

	// Neither later writes nor a new term affect an open cut.
	h.engines[1].SetLeader(h.now, 2, 1, true)
	h.expectStatus(h.sendCommit(getKey("last", 1), kv.Delete(stockKey)), kv.StatusCommitted)
	hasCounter := func(row kv.Row, counter int64) bool { return row.Counter == counter }
	if actual, expected := h.readCutRows(), (map[string]int64{deletedKey: 0, stockKey: 4}); !maps.EqualFunc(actual, expected, hasCounter) {
		t.Errorf("cut has %v, expected %v", actual, expected)
	}
	h.runFor(cut.OpenCutTimeout)
	h.expectIdle()
	if count := h.engines[1].views.CountViews(); count != 0 {
		t.Errorf("%d views after the cut's timeout, expected 0", count)
	}
}

// Without the gap, the cut would repeat a version that the abandoned recovery epoch may have given to another value.
func TestLateAdditionToACutSkipsTheDeltaCountGap(t *testing.T) {
	const firstCount = 1 << 32
	h := newStockedHarness(t, 5)
	leader := h.engines[1].leader
	leader.locks.SetDeltaCountGap(lock.DeltaCountGap{EndTimestamp: leader.log.TakeTimestamp(), EndCount: firstCount})
	h.expectCutStep(wire.MethodCutArm, wire.CodeOK)
	deliverDecisions := h.dropDecisions()
	h.expectStatus(h.sendPurchase("before"), kv.StatusCommitted)
	h.expectCutStep(wire.MethodBarrierAdvance, wire.CodeOK)
	h.expectCutStep(wire.MethodBarrierRelease, wire.CodeOK)
	captureID := h.sendCutStep(wire.MethodCutCapture)
	h.expectStatus(h.sendCommit(getKey("after", 1), kv.Add(stockKey, -2)), kv.StatusCommitted)
	deliverDecisions()
	h.waitForResponse(captureID)
	if row := h.readCutRows()[stockKey]; row.Counter != 4 || row.Version.DeltaCount != firstCount+1 {
		t.Errorf("the cut has %+v, expected the counter 4 with delta count %d", row, firstCount+1)
	}
}

func TestDecisionsAfterACutAreDeferredUntilItsBarrierEnds(t *testing.T) {
	for name, test := range map[string]struct {
		endBarrier                        func(*harness)
		expectedCode, expectedCaptureCode wire.Code
	}{
		"release":   {func(h *harness) { h.sendCutStep(wire.MethodBarrierRelease) }, wire.CodeOK, wire.CodeOK},
		"close":     {func(h *harness) { h.sendCutStep(wire.MethodCutClose) }, wire.CodeOK, wire.CodeRefused},
		"timeout":   {func(h *harness) { h.runFor(testDeferralTimeout) }, wire.CodeOK, wire.CodeRefused},
		"step-down": {func(h *harness) { h.engines[1].SetLeader(h.now, 2, 1, true) }, wire.CodeNotLeader, wire.CodeRefused},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStockedHarness(t, 5)
			h.expectCutStep(wire.MethodCutArm, wire.CodeOK)
			h.expectCutStep(wire.MethodBarrierAdvance, wire.CodeOK)
			ids := []uint64{
				h.sendCommit(getKey("a", 1), kv.Add(stockKey, -1)),
				h.sendCommit(getKey("rejected", 1), kv.Add(stockKey, -9)),
				h.sendRequest(1, wire.Request{Body: &wire.ResolveRequest{TransactionID: getKey("aborted", 1)}}),
				h.sendRequest(1, wire.Request{Body: &wire.FetchRequest{Keys: []string{stockKey}, IsConfirmed: true}}),
			}
			expectAnswers := func(isExpected bool) {
				for index, id := range ids {
					if response, found := h.responses[id]; found != isExpected || found && response.Code != test.expectedCode {
						t.Errorf("request %d: answered is %t with code %d, expected %t with code %d", index, found, response.Code, isExpected, test.expectedCode)
					}
				}
			}
			h.runFor(testDeferralTimeout / 2)
			expectAnswers(false)
			test.endBarrier(h)
			h.runFor(2 * time.Millisecond)
			expectAnswers(true)
			h.expectCutStep(wire.MethodCutCapture, test.expectedCaptureCode)
		})
	}
}
