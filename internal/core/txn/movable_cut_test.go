package txn

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// armMovableCut returns the threshold of shard 1.
func (h *harness) armMovableCut(owner lock.Owner, timestamp uint64) (threshold uint64) {
	h.t.Helper()
	response := h.waitForResponse(h.sendRequest(1, wire.Request{Owner: owner, Body: &wire.CutArmRequest{CutTimestamp: timestamp, IsMovable: true}}))
	if response.Code != wire.CodeOK {
		h.t.Fatalf("arm cut %d: response %+v, expected CodeOK", timestamp, response)
	}
	return response.Threshold
}

func TestOnlyAMovableCutOpensAfterTheClockHasPassedIt(t *testing.T) {
	h, timestamp, clock := newStockedHarness(t, 5), getReaderTimestamp(0), getReaderTimestamp(9)
	h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: clock, Body: &wire.ProbeRequest{}}))
	h.expectCutCodes(timestamp, wire.CodeRefused, wire.MethodCutArm)
	threshold := h.armMovableCut(cutOwner, timestamp)
	if threshold <= clock || !wire.IsReaderCut(threshold) {
		t.Fatalf("threshold is %d, expected a reader's timestamp above %d", threshold, clock)
	}
	h.expectCutCodes(threshold, wire.CodeOK, wire.MethodBarrierAdvance, wire.MethodBarrierRelease, wire.MethodCutCapture, wire.MethodCutRead)
}

func TestMovableCutRefusesAnUnusableTimestamp(t *testing.T) {
	owner := lock.Owner{Priority: 2}
	for name, prepareTimestamp := range map[string]func(h *harness) uint64{
		"of a backup":          func(*harness) uint64 { return getReaderTimestamp(1) &^ wire.ReaderCutFlag },
		"not aligned":          func(*harness) uint64 { return getReaderTimestamp(0) + 1 },
		"below the threshold":  func(*harness) uint64 { return getReaderTimestamp(0) - wire.ReaderCutStep },
		"far above all clocks": func(*harness) uint64 { return getReaderTimestamp(100) },
		"of an armed cut": func(h *harness) uint64 {
			return h.armMovableCut(cutOwner, getReaderTimestamp(1))
		},
		"of a closed cut": func(h *harness) uint64 {
			h.expectCutCodes(h.openReaderCut(1), wire.CodeOK, wire.MethodCutClose)
			return getReaderTimestamp(1)
		},
	} {
		h := newStockedHarness(t, 5)
		h.armMovableCut(owner, getReaderTimestamp(0))
		h.waitForResponse(h.sendRequest(1, wire.Request{MinTimestamp: getReaderTimestamp(0), Body: &wire.ProbeRequest{}}))
		timestamp := prepareTimestamp(h)
		request := wire.Request{MinTimestamp: timestamp, Owner: owner, Timeout: 10 * tickInterval, Body: &wire.BarrierAdvanceRequest{Timestamp: timestamp}}
		if response := h.waitForResponse(h.sendRequest(1, request)); response.Code != wire.CodeRefused {
			t.Errorf("timestamp %s: response %+v, expected a refusal", name, response)
		}
		if clock := h.engines[1].leader.log.GetClock(); clock >= getReaderTimestamp(2) {
			t.Errorf("timestamp %s: clock is %d, expected less than %d", name, clock, getReaderTimestamp(2))
		}
	}
}
