package runner

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// answerHoldLookup passes an answer to the lookup of a hold that arrived at 1 s with a timeout of 10 s. The nodes' wall clocks may differ.
func answerHoldLookup(t *testing.T, hasOutcomeRetention bool, outcome kv.Outcome, lookupErr error) (*worker, *history.History) {
	t.Helper()
	plan, err := workload.NewPlan(parseWorkload(t, "streams: [{name: carts, kind: checkout, duration: 2s, count: 1, hold_timeout: 10s}]"), 1)
	if err != nil {
		t.Fatal(err)
	}
	recorded := history.New(history.Config{})
	shared := &load{plan: plan, clock: &clock{origin: time.Now()}, timeline: nemesis.NewTimeline(1), hasOutcomeRetention: hasOutcomeRetention}
	w := newWorker(shared, workload.Partition{Count: 1}, recorded.NewRecorder())
	w.unendedHolds.PushBack(unendedHold{arrival: time.Second})
	if err := w.submitHoldLookups(0); err != nil {
		t.Fatal(err)
	}
	lookup, _ := w.delayedCalls.DeleteMin()
	lookup.call.outcome, lookup.call.err, lookup.call.interval = outcome, lookupErr, history.Interval{Invoked: time.Minute, Completed: time.Minute}
	w.processHoldLookup(lookup.call)
	return w, recorded
}

func TestExpiryMustFollowTheTimeoutWithoutExactClocks(t *testing.T) {
	_, recorded := answerHoldLookup(t, false, kv.Outcome{Status: kv.StatusCommitted, Hold: &kv.HoldStatus{State: kv.HoldExpired, EndTimestamp: 2}}, nil)
	var expiry history.Record
	var earliestExpiry time.Duration
	recorded.VisitChunk(0, history.TransactionKinds, &expiry, func() { earliestExpiry = expiry.Invoked })
	if expected := 10_940 * time.Millisecond; earliestExpiry != expected {
		t.Errorf("the expiry is permitted from %v, expected %v", earliestExpiry, expected)
	}
}

func TestOnlyOutcomeRetentionExcusesAnExpiredHoldLookup(t *testing.T) {
	for _, hasOutcomeRetention := range []bool{false, true} {
		w, recorded := answerHoldLookup(t, hasOutcomeRetention, kv.Outcome{Status: kv.StatusUnknown}, client.ErrIDExpired)
		if isExcused := recorded.Metadata.HasExpiredHoldLookup; isExcused != hasOutcomeRetention || (w.lookupCount == 0) != hasOutcomeRetention {
			t.Errorf("hasOutcomeRetention %t: HasExpiredHoldLookup is %t, and %d lookups remain", hasOutcomeRetention, isExcused, w.lookupCount)
		}
	}
}
