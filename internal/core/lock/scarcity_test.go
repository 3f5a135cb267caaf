package lock

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

func (f *fixture) prepareBeforeVotes(priority, delta int64) *testRequest {
	r := newTestRequest(priority, kv.Add("a", delta))
	r.Policy.Deferral = DeferScarceUnits
	return f.submitRequest(r)
}

// newScarceFixture has no request, and a counter with 10 scarce units in the direction of sign.
func newScarceFixture(t *testing.T, sign int64) *fixture {
	t.Helper()
	f := newFixture(10, 20)
	holder, waiter := f.prepareBeforeVotes(1, 10*sign), f.prepareBeforeVotes(2, sign)
	expectVerdict(t, Granted, holder)
	f.abortRequest(waiter)
	f.abortRequest(holder)
	return f
}

func TestDeferredRequestDelaysNoDelta(t *testing.T) {
	for _, sign := range []int64{-1, 1} {
		f := newScarceFixture(t, sign)
		small, large := f.prepareBeforeVotes(1, sign), f.prepareBeforeVotes(2, 10*sign)
		first := f.prepareRequest(3, kv.Add("a", sign))
		f.abortRequest(f.prepareRequest(4, kv.Add("a", sign)))
		second, opposite := f.prepareRequest(5, kv.Add("a", sign)), f.prepareBeforeVotes(6, -sign)
		expectVerdict(t, Waiting, small, large)
		expectVerdict(t, Granted, first, second, opposite)

		f.abortRequest(opposite)
		f.commitRequest(first)
		expectVerdict(t, Failed, large)
		small.verdict = f.ResumeRequest(&small.Request, false, 0)
		expectVerdict(t, Granted, small)
	}
}

func TestScarcityLastsWhileRequestsExceedTheUnits(t *testing.T) {
	f := newScarceFixture(t, -1)
	for index, requestCount := range []int{11, 11, 11, 10} {
		f.DecayContention(time.Duration(index+1) * DecayInterval)
		for range requestCount {
			r := f.prepareBeforeVotes(1, -1)
			expectVerdict(t, Waiting, r)
			f.abortRequest(r)
		}
	}
	f.DecayContention(5 * DecayInterval)
	expectVerdict(t, Granted, f.prepareBeforeVotes(1, -1))
}

func TestDeferredLockOnContendedKeyDelaysNoDelta(t *testing.T) {
	for isRejected, expected := range map[bool]Verdict{false: Waiting, true: Granted} {
		f := newFixture(10, 20)
		f.prepareRequest(1, kv.Add("a", -1))
		f.abortRequest(f.prepareRequest(2, kv.CheckExists("a")))
		deferred := newTestRequest(2, kv.CheckExists("a"))
		deferred.Policy.Deferral = DeferContendedLocks
		expectVerdict(t, Waiting, f.submitRequest(deferred))
		expectVerdict(t, Granted, f.prepareRequest(3, kv.Add("a", -1)))
		deferred.verdict = f.ResumeRequest(&deferred.Request, isRejected, 0)
		expectVerdict(t, expected, deferred, f.prepareRequest(4, kv.Add("a", -1)))
	}
}

func TestCheckThatNoDeltaCanSatisfyFailsAtOnce(t *testing.T) {
	f := newFixture(10, 20)
	f.commitRequest(f.prepareRequest(1, kv.Add("a", -1)))
	f.prepareRequest(2, kv.Add("a", -1))
	checkVersion := func(timestamp, deltaCount uint64) *testRequest {
		return f.prepareRequest(3, kv.CheckVersion("a", kv.Version{Timestamp: timestamp, DeltaCount: deltaCount}))
	}
	expectVerdict(t, Failed, checkVersion(1, 0), checkVersion(2, 1), f.prepareRequest(3, kv.CheckAbsent("a")))
	expectVerdict(t, Waiting, checkVersion(1, 1), checkVersion(1, 2))
}
