package checker

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var heldTransfer = append([]kv.Operation{kv.Hold(50 * time.Millisecond)}, transfer...)

// addHold is addTransfer as a hold, whose timeout ends at 60 ms.
func (b *builder) addHold() {
	b.recorder.GetHoldOperations = func(string) []kv.Operation { return heldTransfer }
	b.addCommit(10, 20, "t", newCommitted(10), heldTransfer...)
	b.setFinalRows(afterDebit, afterCredit)
}

// addExpiry records that a lookup found the hold expired at timestamp 20.
func (b *builder) addExpiry(failedReversals ...kv.FailedReversal) {
	outcome := kv.Outcome{Hold: &kv.HoldStatus{State: kv.HoldExpired, EndTimestamp: 20, FailedReversals: failedReversals}}
	b.recorder.RecordHoldEnd(&history.OutcomeQuery{Interval: newInterval(90, 100), TransactionID: "t", Outcome: outcome}, 60*time.Millisecond, history.Assets{})
}

var reversedWallets = []kv.Entry{{Key: "wallet/0", Row: newCounter(100, 0, 2)}, {Key: "wallet/1", Row: newCounter(100, 0, 2)}}

var holdAnomalies = []anomaly{
	{"hold never ends", []Property{PropertyHolds}, "never confirmed", (*builder).addHold},
	{"confirmation after the expiry", []Property{PropertyHolds, PropertyCrossCheck}, "not active", func(b *builder) {
		b.addHold()
		b.addExpiry()
		b.addCommit(70, 80, "c", newCommitted(30), kv.ConfirmHold("t"))
		b.setFinalRows(reversedWallets...)
	}},
	{"release without its reversal", []Property{PropertyAtomicity, PropertyCrossCheck}, "expected row: 100 (version 0+2)", func(b *builder) {
		b.addHold()
		b.addCommit(30, 40, "r", newCommitted(20), kv.ReleaseHold("t"))
	}},
	{"release is rejected on its second reversal", []Property{PropertyTrueRejections, PropertyCrossCheck}, "reversal of a hold that is not active", func(b *builder) {
		b.addHold()
		b.addCommit(30, 40, "c", newCommitted(20), kv.ConfirmHold("t"), kv.Add("wallet/1", -130), kv.Add("wallet/0", 130))
		b.addCommit(45, 50, "r", newRejected(30, kv.FailureBelowMinimum, 0, "wallet/1"), kv.ReleaseHold("t"))
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(200, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(0, 0, 2)})
	}},
	{"reversal credits a replaced counter", []Property{PropertyHolds, PropertyCrossCheck}, "replaced after the hold", func(b *builder) {
		b.addHold()
		b.addCommit(30, 40, "p", newCommitted(15), kv.SetCounter("wallet/0", 70))
		b.addExpiry()
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(100, 15, 1)}, reversedWallets[1])
	}},
	{"extension after the expiry", []Property{PropertyHolds, PropertyCrossCheck}, "not active", func(b *builder) {
		b.addHold()
		b.addExpiry()
		b.addCommit(110, 120, "e", newCommitted(30), kv.ExtendHold("t", time.Second))
		b.setFinalRows(reversedWallets...)
	}},
	{"early expiry", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "hold_expired", func(b *builder) {
		b.addHold()
		b.addExpiry()
		b.addCommit(30, 40, "c", newRejected(30, kv.FailureHoldExpired, 0, "t"), kv.ConfirmHold("t"))
		b.setFinalRows(reversedWallets...)
	}},
	{"reversal fails without a cause", []Property{PropertyConservation, PropertyTrueRejections, PropertyCrossCheck}, "guard holds", func(b *builder) {
		b.addHold()
		b.addExpiry(kv.FailedReversal{Key: "wallet/0", Delta: 30, Reason: kv.FailureAboveMaximum, Timestamp: 15})
		b.setFinalRows(reversedWallets[1])
	}},
}

func TestMissingExpiryIsNoViolationWithoutAFinalState(t *testing.T) {
	evidenceOfExpiry := map[string]func(*builder){
		"rejected confirmation": func(b *builder) {
			b.addCommit(70, 80, "c", newRejected(30, kv.FailureHoldExpired, 0, "t"), kv.ConfirmHold("t"))
		},
		"purchase with the returned units": func(b *builder) {
			b.addCommit(70, 80, "p", newCommitted(30), kv.Add("wallet/0", -100), kv.Add("wallet/1", 100))
		},
	}
	for name, addEvidence := range evidenceOfExpiry {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			b.addHold()
			addEvidence(b)
			if result := Check(b.History, Options{CrossCheck: true}); result.Verdict != VerdictInconclusive {
				t.Errorf("result without a final state is %v, expected inconclusive", result.Err())
			}
			if result := Check(b.finishHistory(), Options{CrossCheck: true}); result.Verdict != VerdictFail {
				t.Errorf("result with a final state is %v, expected a violation", result.Err())
			}
		})
	}
}

func TestHistoryWithAllHoldLookupsIsReplayedWithoutAFinalState(t *testing.T) {
	b := newBuilder()
	b.addHold()
	b.addExpiry()
	b.addCommit(110, 120, "p", newCommitted(30), kv.Add("seat", -2))
	b.Metadata.HasHoldLookups = true
	if result := Check(history.Merge(b.History), Options{}); result.Properties[PropertyCounterBounds].Verdict != VerdictFail {
		t.Errorf("result is %v, expected a violation of the counter's bounds", result.Err())
	}
}

func TestHistoryWithoutHoldsIsReplayedWithoutAFinalState(t *testing.T) {
	b := newBuilder()
	b.addCommit(10, 20, "t", newCommitted(10), kv.Add("seat", -2))
	if result := Check(b.History, Options{}); result.Verdict != VerdictFail {
		t.Errorf("result is %v, expected a violation of the counter's bounds", result.Err())
	}
}
