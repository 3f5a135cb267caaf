package lock

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/kv"
)

// prepareClaims submits claimCount claims of one seat, with ascending priorities from firstPriority.
func (f *fixture) prepareClaims(firstPriority int64, claimCount int) (requests []*testRequest) {
	for index := range claimCount {
		requests = append(requests, f.prepareTrainRequest(firstPriority+int64(index), claimSeats(1)))
	}
	return requests
}

func TestLongQueueOfClaimsIsParkedAndAnsweredInBoundedBatches(t *testing.T) {
	const batchCount = 4
	f, _ := newTrainFixture(1)
	holder := f.prepareTrainRequest(0, claimSeats(1), claimSeats(1))
	waiters := f.prepareClaims(1, maxQueuedChoiceCount+batchCount*maxUnparkedCount)
	for _, queue := range f.queues {
		if queue.waiterCount != maxQueuedChoiceCount || f.GetWaiterCount() != len(waiters) {
			t.Fatalf("%d of %d waiters are in the queue of %s, expected %d of %d", queue.waiterCount, f.GetWaiterCount(), queue.entry.Key, maxQueuedChoiceCount, len(waiters))
		}
	}
	f.commitRequest(holder)
	for batch := 1; batch <= batchCount; batch++ {
		f.DispatchLongQueues()
		answeredCount := batch * maxUnparkedCount
		expectVerdict(t, Failed, waiters[:answeredCount]...)
		expectVerdict(t, Waiting, waiters[answeredCount+maxQueuedChoiceCount:]...)
	}
	f.DispatchLongQueues()
	expectVerdict(t, Failed, waiters...)
}

func TestParkedClaimsGetFreedSeatsInTheOrderOfAge(t *testing.T) {
	f, _ := newTrainFixture(2)
	holder := f.prepareTrainRequest(0, claimSeats(2), claimSeats(2))
	queued, youngest := f.prepareClaims(1, maxQueuedChoiceCount), f.prepareClaims(30, 1)
	canceled, parked := f.prepareClaims(10, 1), f.prepareClaims(20, 4-maxQueuedChoiceCount)
	f.abortRequest(canceled[0])
	f.abortRequest(holder)
	f.DispatchLongQueues()
	expectVerdict(t, Granted, append(queued, parked...)...)
	expectVerdict(t, Waiting, youngest...)
}

// The queued claims are younger than the holder, so only the oldest claim can end a deadlock with it.
func TestOldestClaimIsNotParkedAndWoundsTheHolder(t *testing.T) {
	f, _ := newTrainFixture(1)
	holder := f.prepareTrainRequest(2, claimSeats(1), claimSeats(1))
	f.prepareClaims(3, 2*maxQueuedChoiceCount)
	f.prepareClaims(1, 1)
	if f.WoundHolders(WoundGrace); holder.woundCount != 1 {
		t.Fatalf("the holder has %d wounds, expected 1", holder.woundCount)
	}
}

func TestParkedClaimIsAWaiterOfItsOutcomeRow(t *testing.T) {
	const outcomeKey = "outcome"
	f, _ := newTrainFixture(1)
	f.prepareTrainRequest(0, claimSeats(1), claimSeats(1))
	f.prepareClaims(1, maxQueuedChoiceCount)
	r := newTestRequest(10, claimSeats(1))
	r.OutcomeKey = outcomeKey
	f.PinKey(outcomeKey)
	if f.submitRequest(r); r.state != stateParked || !f.HasWaiter(outcomeKey) {
		t.Fatalf("state is %d and HasWaiter %t, expected a parked waiter", r.state, f.HasWaiter(outcomeKey))
	}
	if f.abortRequest(r); f.HasWaiter(outcomeKey) {
		t.Fatal("HasWaiter is true after the release of the request")
	}
}

// A deferred request is in no queue, so no entry counts the bits that become free meanwhile.
func TestResumedClaimSearchesAgainAfterAWaitForItsOutcomeRow(t *testing.T) {
	const outcomeKey = "outcome"
	f, _ := newTrainFixture(1)
	f.commitRequest(f.prepareTrainRequest(1, claimSeats(1)))
	f.PinKey(outcomeKey)
	claim, otherCopy := newTestRequest(2, claimSeats(1)), newTestRequest(3)
	claim.OutcomeKey, otherCopy.OutcomeKey, claim.Policy.Deferral = outcomeKey, outcomeKey, DeferAllLocks
	f.BuildClaims(&claim.Request)
	f.LoadCachedRows(&claim.Request)
	claim.verdict = f.AcquireLocks(&claim.Request, 0)
	expectVerdict(t, Waiting, claim)

	// One seat is free at every instant.
	f.commitRequest(f.prepareTrainRequest(4, kv.ReleaseBits(coachKeys[0], 8, 1, []int{0})))
	f.commitRequest(f.prepareTrainRequest(5, kv.ClaimUnits(coachKeys[1], 8, 1, []int{0})))
	expectVerdict(t, Granted, f.submitRequest(otherCopy))
	claim.verdict = f.ResumeRequest(&claim.Request, false, 0)
	expectVerdict(t, Waiting, claim)
	if f.abortRequest(otherCopy); claim.HasFailed() {
		t.Fatalf("the claim has the failure %+v, expected none", claim.Failure)
	}
	expectSelection(t, claim, coachKeys[0], 0)
}

func TestReturnedFareGoesToARequestThatDecidesAtOnce(t *testing.T) {
	f, _ := newTrainFixture(1)
	holder, branch := f.prepareTrainRequest(1, kv.Add(fareKeys[0], -2)), f.prepareTrainRequest(2, kv.AddFirst(fareKeys, -2))
	deciding := newTestRequest(3, kv.AddFirst(fareKeys, -2))
	deciding.Policy.DecidesAtOnce = true
	expectVerdict(t, Waiting, branch, f.submitRequest(deciding))
	f.abortRequest(holder)
	expectSelectedKey(t, deciding, fareKeys[0])
	f.commitRequest(deciding)
	expectSelectedKey(t, branch, fareKeys[1])
}

func expectSelectedKey(t *testing.T, r *testRequest, key string) {
	t.Helper()
	if expectVerdict(t, Granted, r); listWrites(r)[0].Key != key {
		t.Fatalf("request of priority %d has selected %s, expected %s", r.Owner.Priority, listWrites(r)[0].Key, key)
	}
}

func (f *fixture) hasGroupedReturn(operation kv.Operation) bool {
	r := newTestRequest(1, operation)
	f.BuildClaims(&r.Request)
	defer f.abortRequest(r)
	return r.HasGroupedReturn()
}

func TestLongQueueGroupsTheReturnsOfAllItsCandidatesForALimitedTime(t *testing.T) {
	f, _ := newTrainFixture(1)
	release, refund := kv.ReleaseBits(coachKeys[1], 8, 1, []int{0}), kv.Add(fareKeys[2], 1)
	f.prepareTrainRequest(0, claimSeats(1), claimSeats(1))
	for priority := range int64(defaultGroupingWaiterCount) {
		if f.hasGroupedReturn(release) {
			t.Fatalf("%d waiters group the returns, expected at least %d", priority, defaultGroupingWaiterCount)
		}
		f.prepareTrainRequest(1+priority, claimSeats(1), kv.AddFirst(fareKeys, -1))
	}
	if !f.hasGroupedReturn(release) || !f.hasGroupedReturn(refund) || f.hasGroupedReturn(kv.Add(fareKeys[2], -1)) || f.hasGroupedReturn(claimSeats(1)) {
		t.Fatal("expected HasGroupedReturn for exactly the release and the refund")
	}
	if _, isReserved := f.ReserveAddition(refund.Key, refund.Number, 0); isReserved {
		t.Fatal("a grouped return has become a reservation")
	}
	for now := DecayInterval; now <= groupingReviewCount*DecayInterval; now += DecayInterval {
		f.DecayContention(now)
	}
	if f.hasGroupedReturn(release) {
		t.Fatalf("returns are grouped after %d reviews without a new waiter", groupingReviewCount)
	}
}

var groupPriority = flow.MinGroupInterval.Microseconds()

func TestReturnOfAGroupPassesOnlyALenientDrain(t *testing.T) {
	f, _ := newTrainFixture(1)
	f.SetGroupingWaiterCount(1)
	f.prepareTrainRequest(1, kv.Add(fareKeys[0], -2))
	f.prepareTrainRequest(2, kv.AddFirst(fareKeys, -1))
	f.WoundHolders(minCommitTime)
	expectVerdict(t, Waiting, f.prepareTrainRequest(groupPriority+1, kv.Add(fareKeys[0], 1)))
	expectVerdict(t, Granted, f.prepareTrainRequest(groupPriority, kv.Add(fareKeys[0], 1)))
	f.WoundHolders((1 + lenientCommitCount) * minCommitTime)
	expectVerdict(t, Waiting, f.prepareTrainRequest(2*groupPriority, kv.Add(fareKeys[0], 1)))
}

func TestOnlyARequestThatDecidesAtOnceSkipsAFareBeforeAnOlderReturnGroup(t *testing.T) {
	f, _ := newTrainFixture(1)
	f.SetGroupingWaiterCount(1)
	holder, skipping := f.prepareTrainRequest(1, kv.Add(fareKeys[0], -2)), f.prepareTrainRequest(2, kv.AddFirst(fareKeys, -1))
	f.commitRequest(holder)
	expectSelectedKey(t, skipping, fareKeys[1])
	refund, younger := f.prepareTrainRequest(groupPriority, kv.Add(fareKeys[0], 1)), f.prepareTrainRequest(groupPriority+1, kv.AddFirst(fareKeys, -1))
	expectVerdict(t, Waiting, refund, younger)
	deciding := newTestRequest(groupPriority+2, kv.AddFirst(fareKeys, -1))
	deciding.Policy.DecidesAtOnce = true
	expectSelectedKey(t, f.submitRequest(deciding), fareKeys[1])
	f.commitRequest(deciding)
	f.commitRequest(skipping)
	expectVerdict(t, Granted, refund)
	f.commitRequest(refund)
	expectSelectedKey(t, younger, fareKeys[0])
}
