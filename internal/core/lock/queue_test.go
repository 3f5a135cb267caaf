package lock

import (
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// A release costs a pass over the first waiters only, and DispatchLongQueues reaches the others.
func TestLongQueueIsEvaluatedOncePerBatch(t *testing.T) {
	f := newFixture(3, math.MaxInt64)
	first := f.prepareRequest(1, kv.Add("a", -1))
	f.prepareRequest(2, kv.Add("a", -2))
	var blocked []*testRequest
	for index := range int64(maxSkippedWaiterCount) {
		blocked = append(blocked, f.prepareRequest(10+index, kv.Add("a", -1)))
	}
	last := f.prepareRequest(100, kv.Add("a", -3))
	f.commitRequest(first)
	expectVerdict(t, Waiting, last)
	f.DispatchLongQueues()
	expectVerdict(t, Failed, last)
	expectVerdict(t, Waiting, blocked...)
}

func TestRemovedWaiterCausesAPassOnlyIfUnitsAreFree(t *testing.T) {
	for reservedCount, expectsPass := range map[int64]bool{2: true, 3: false} {
		f := newFixture(3, math.MaxInt64)
		f.prepareRequest(1, kv.Add("a", -reservedCount))
		first, second := f.prepareRequest(2, kv.Add("a", -2)), f.prepareRequest(3, kv.Add("a", -1))
		expectVerdict(t, Waiting, first, second)
		f.ReleaseRequest(&first.Request)
		if hasPass := len(f.changedQueues) > 0; hasPass != expectsPass {
			t.Fatalf("with %d of 3 units reserved, a pass is scheduled: %t, expected %t", reservedCount, hasPass, expectsPass)
		}
	}
}

// A wound aborts a holder that has a predecessor, and with it the rest of the chain.
func TestOlderWaiterWoundsOnlyTheHeadOfAChain(t *testing.T) {
	f := newFixture(10, math.MaxInt64)
	head := f.decrementCounter(f.fetchRow(2, ScopeAll))
	follower := f.decrementCounter(f.fetchRow(3, ScopeAll))
	expectVerdict(t, Waiting, f.fetchRow(1, ScopeAll))
	f.WoundHolders(WoundGrace)
	if head.woundCount != 1 || follower.woundCount != 0 {
		t.Fatalf("the head has %d wounds and its follower %d, expected 1 and 0", head.woundCount, follower.woundCount)
	}
	f.commitRequest(head)
	f.WoundHolders(2 * WoundGrace)
	if follower.woundCount != 1 {
		t.Fatalf("the new head has %d wounds, expected 1", follower.woundCount)
	}
}

func TestDrainStopsDeltasOfAnyCoordinator(t *testing.T) {
	const commitTime = 100 * time.Millisecond
	f := newFixture(1, math.MaxInt64)
	f.SetCommitTime(commitTime)
	f.prepareRequest(1, kv.Add("a", -1))
	f.prepareRequest(2, kv.Add("a", -1))
	tryRefund := func(now time.Duration, expected Verdict) {
		t.Helper()
		f.WoundHolders(now)
		refund := newTestRequest(3, kv.Add("a", 1))
		expectVerdict(t, expected, f.submitRequest(refund))
		f.abortRequest(refund)
	}
	tryRefund(commitTime/drainDelayDivisor-1, Granted)
	tryRefund(commitTime, Waiting)
}

// Two refunds that are older than all buyers can each hold the row whose drain stops the other.
func TestStrictDrainWoundsAnOlderRefund(t *testing.T) {
	const commitTime = 100 * time.Millisecond
	f := newFixture(1, math.MaxInt64)
	f.SetCommitTime(commitTime)
	refund, buyer := f.prepareRequest(1, kv.Add("a", 1)), f.prepareRequest(2, kv.Add("a", -1))
	expectVerdict(t, Waiting, f.prepareRequest(3, kv.Add("a", -1)))
	f.WoundHolders(commitTime)
	if f.WoundHolders(lenientCommitCount * commitTime); refund.woundCount != 0 {
		t.Fatalf("the refund has %d wounds before the drain is strict, expected 0", refund.woundCount)
	}
	if f.WoundHolders((1 + lenientCommitCount) * commitTime); refund.woundCount != 1 || buyer.woundCount != 0 {
		t.Errorf("the refund has %d wounds and the older buyer %d, expected 1 and 0", refund.woundCount, buyer.woundCount)
	}
}
