package txn

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

var cutOwner = lock.Owner{Priority: 1}

// callCut sends a method of the cut protocol to shard 1, as a reader that asks for the longest deferral.
func (h *harness) callCut(method wire.Method, timestamp uint64) wire.Response {
	h.t.Helper()
	request := wire.Request{Owner: cutOwner, Body: newCutBody(method, timestamp, time.Hour)}
	if method == wire.MethodBarrierAdvance {
		request.MinTimestamp = timestamp
	}
	return h.waitForResponse(h.sendRequest(1, request))
}

func (h *harness) expectCutCodes(timestamp uint64, expected wire.Code, methods ...wire.Method) {
	h.t.Helper()
	for _, method := range methods {
		if response := h.callCut(method, timestamp); response.Code != expected {
			h.t.Fatalf("method %d of cut %d: response %+v, expected code %d", method, timestamp, response, expected)
		}
	}
}

func getReaderTimestamp(index int) uint64 { return uint64(index+1)<<24 | wire.ReaderCutFlag }

func (h *harness) openReaderCut(index int) (timestamp uint64) {
	h.t.Helper()
	h.expectCutCodes(getReaderTimestamp(index), wire.CodeOK, wire.MethodCutArm, wire.MethodBarrierAdvance, wire.MethodBarrierRelease, wire.MethodCutCapture)
	return getReaderTimestamp(index)
}

// skipTime is runFor for an idle cluster, whose engines advance once a second.
func (h *harness) skipTime(duration time.Duration) {
	end := h.now + duration
	for h.now+time.Second < end {
		h.now += time.Second - time.Millisecond
		h.runFor(time.Millisecond)
	}
	h.now = end
	h.runFor(2 * batchlog.LazyFlushDelay)
}

func TestReaderCutExpiresWhenIdleOrOld(t *testing.T) {
	h := newStockedHarness(t, 5)
	forgotten, renewed, startTime := h.openReaderCut(0), h.openReaderCut(1), h.now
	for h.now+kv.SnapshotIdleTimeout+time.Second < startTime+kv.MaxSnapshotAge {
		h.skipTime(kv.SnapshotIdleTimeout)
		h.expectCutCodes(renewed, wire.CodeOK, wire.MethodCutRead, wire.MethodCutRenew)
	}
	h.expectCutCodes(forgotten, wire.CodeCutClosed, wire.MethodCutRead, wire.MethodCutScan)
	h.skipTime(startTime + kv.MaxSnapshotAge - h.now)
	h.expectCutCodes(renewed, wire.CodeCutClosed, wire.MethodCutRead)
	h.expectIdle()
}

func TestReaderCutsLeaveCapacityForBackupsAndHideOutcomes(t *testing.T) {
	h := newStockedHarness(t, 5)
	h.expectStatus(h.sendCommit(getKey("id", 1), kv.Add(stockKey, -1)), kv.StatusCommitted)
	for index := range cut.MaxCutCount {
		h.openReaderCut(index)
	}
	h.expectCutCodes(getReaderTimestamp(cut.MaxCutCount), wire.CodeRefused, wire.MethodCutArm)
	h.expectCutCodes(testCutTimestamp, wire.CodeOK, wire.MethodCutArm)
	if page := h.callCut(wire.MethodCutScan, getReaderTimestamp(0)); len(page.StoredRows) != 1 || page.StoredRows[0].Key != stockKey {
		t.Errorf("page is %+v, expected only the entry of %q", page, stockKey)
	}
}

func TestReaderCannotDeferDecisionsForLong(t *testing.T) {
	const testDuration = 60 * time.Second
	h := newStockedHarness(t, 5)
	var deferredTime time.Duration
	for index, endTime := 0, h.now+testDuration; h.now < endTime; index++ {
		if response := h.callCut(wire.MethodCutArm, getReaderTimestamp(index)); response.Code != wire.CodeOK {
			h.skipTime(response.Outcome.RetryAfter)
			continue
		}
		h.expectCutCodes(getReaderTimestamp(index), wire.CodeOK, wire.MethodBarrierAdvance)
		startTime := h.now
		h.expectStatus(h.sendCommit(getKey(h.now.String(), 1), kv.Add(stockKey, 0)), kv.StatusCommitted)
		if deferredTime += h.now - startTime; h.now-startTime > cut.ReaderDeferralTimeout+tickInterval {
			t.Fatalf("a commit took %v, expected at most %v", h.now-startTime, cut.ReaderDeferralTimeout+tickInterval)
		}
	}
	if limit := (testDuration+cut.ReaderBudgetBurst)/cut.ReaderDeferralCostRatio + cut.ReaderDeferralTimeout; deferredTime == 0 || deferredTime > limit {
		t.Errorf("decisions were deferred for %v of %v, expected at most %v", deferredTime, testDuration, limit)
	}
}

func TestPauseOfTheLeaderDoesNotSpendTheReaderBudget(t *testing.T) {
	h := newStockedHarness(t, 5)
	h.expectCutCodes(getReaderTimestamp(0), wire.CodeOK, wire.MethodCutArm, wire.MethodBarrierAdvance)
	deferred := h.sendCommit(getKey("id", 1), kv.Add(stockKey, 0))
	h.runFor(cut.ReaderDeferralTimeout / 2)
	h.skipTime(3 * time.Second)
	h.expectStatus(deferred, kv.StatusCommitted)
	h.openReaderCut(1)
}

func TestReaderCannotExhaustTheClock(t *testing.T) {
	const timestamp = 1<<62 | wire.ReaderCutFlag
	h := newStockedHarness(t, 5)
	h.expectCutCodes(timestamp, wire.CodeOK, wire.MethodCutArm)
	h.expectCutCodes(timestamp, wire.CodeRefused, wire.MethodBarrierAdvance)
	h.waitForResponse(h.sendRequest(1, wire.Request{Body: &wire.BarrierAdvanceRequest{Timestamp: timestamp}}))
	if clock := h.engines[1].leader.log.GetClock(); clock > maxHintBudget {
		t.Errorf("clock is %d, expected at most %d", clock, uint64(maxHintBudget))
	}
}

func TestReaderCutOpensAlthoughTheClockBudgetIsSpent(t *testing.T) {
	const timestamp = maxHintBudget + wire.MaxReaderCutDistance/2 | wire.ReaderCutFlag
	h := newStockedHarness(t, 5)
	h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: maxHintBudget, Body: &wire.ProbeRequest{}}))
	if response := h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: timestamp, Body: &wire.ProbeRequest{}})); response.Code != wire.CodeRefused {
		t.Fatalf("min_timestamp %d without an armed cut: response %+v, expected a refusal", timestamp, response)
	}
	h.expectCutCodes(timestamp, wire.CodeOK, wire.MethodCutArm, wire.MethodBarrierAdvance, wire.MethodBarrierRelease, wire.MethodCutCapture, wire.MethodCutRead)
}

func TestReaderThatChoosesTheSameTimestampClosesNothing(t *testing.T) {
	h, timestamp := newStockedHarness(t, 5), getReaderTimestamp(0)
	callAsOther := func(method wire.Method) wire.Code {
		return h.waitForResponse(h.sendRequest(1, wire.Request{Owner: lock.Owner{Priority: 2}, Body: newCutBody(method, timestamp, 0)})).Code
	}
	h.expectCutCodes(timestamp, wire.CodeOK, wire.MethodCutArm)
	if code := callAsOther(wire.MethodCutArm); code != wire.CodeRefused {
		t.Errorf("the second arm request has code %d, expected a refusal", code)
	}
	for _, method := range []wire.Method{wire.MethodBarrierAdvance, wire.MethodBarrierRelease, wire.MethodCutCapture, wire.MethodCutRead} {
		callAsOther(wire.MethodCutClose)
		h.expectCutCodes(timestamp, wire.CodeOK, method)
	}
}

type damagedReplica struct{ readyReplica }

func (damagedReplica) MayServeRows() bool { return false }

func TestDamagedReplicaRefusesTheReadsOfACut(t *testing.T) {
	h := newStockedHarness(t, 5)
	timestamp := h.openReaderCut(0)
	h.engines[1].SetReplica(damagedReplica{})
	for _, method := range []wire.Method{wire.MethodCutRead, wire.MethodCutScan} {
		if response := h.callCut(method, timestamp); response.Outcome.Refusal != kv.RefusalUnavailable {
			t.Errorf("method %d: response %+v, expected a refusal as unavailable", method, response)
		}
	}
	h.engines[1].SetReplica(readyReplica{})
	h.expectCutCodes(timestamp, wire.CodeOK, wire.MethodCutRead, wire.MethodCutScan)
}
