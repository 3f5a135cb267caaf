package flow

import (
	"math"
	"testing"
	"time"
)

// runRounds keeps limit full, on a server whose latency is baseLatency plus itemTime for each item.
func runRounds(limit *Limit, roundCount int, baseLatency, itemTime, target time.Duration) {
	for range roundCount {
		for limit.HasCapacity() {
			limit.BeginWork()
		}
		for latency := baseLatency + time.Duration(limit.GetCount())*itemTime; limit.GetCount() > 0; limit.EndWork() {
			limit.RecordLatency(latency, target)
		}
	}
}

func TestLimitFollowsTheCapacity(t *testing.T) {
	const target = 200 * time.Millisecond
	var limit Limit
	for _, c := range []struct {
		itemTime time.Duration
		expected int
	}{{250 * time.Microsecond, 800}, {2 * time.Millisecond, maxTargetFactor * 100}, {200 * time.Microsecond, 1000}} {
		runRounds(&limit, 20, 0, c.itemTime, target)
		if actual := limit.GetLimit(); actual < c.expected*9/10 || actual > c.expected*11/10 {
			t.Errorf("limit is %d at %v an item, expected about %d", actual, c.itemTime, c.expected)
		}
	}
}

func TestLimitOfAFastServerStaysNearTheEfficientCount(t *testing.T) {
	var limit Limit
	runRounds(&limit, 20, 0, 100*time.Microsecond, maxTarget)
	if actual := limit.GetLimit(); actual < efficientCount || actual > 3*efficientCount {
		t.Errorf("limit is %d on a server that finishes 5000 within the target, expected %d to %d", actual, efficientCount, 3*efficientCount)
	}
}

// The fixed cost of a round exceeds the target, as on a host with too few cores. Small batches would waste it.
func TestLimitKeepsLargeBatchesUnderAHighFixedCost(t *testing.T) {
	const target = 200 * time.Millisecond
	var limit Limit
	runRounds(&limit, 5, 0, 10*time.Microsecond, target)
	for range 40 {
		if runRounds(&limit, 1, 2*target, time.Millisecond, target); limit.GetLimit() < minLimit {
			t.Fatalf("limit is %d, expected at least %d", limit.GetLimit(), minLimit)
		}
	}
	if limit.GetLimit() < spareLimit {
		t.Errorf("limit is %d, expected at least %d", limit.GetLimit(), spareLimit)
	}
}

func TestLimitDoesNotTakeDistanceForLoad(t *testing.T) {
	var limit Limit
	runRounds(&limit, 40, time.Second, 100*time.Microsecond, 200*time.Millisecond)
	if limit.GetLimit() < 1000 {
		t.Errorf("limit is %d on an idle server that is 1 s away, expected at least 1000", limit.GetLimit())
	}
}

func TestLimitGrowsAfterARoundTripJumpAndFallsAfterASurge(t *testing.T) {
	const target = 200 * time.Millisecond
	runAfterIdleTime := func(roundCount int, baseLatency, itemTime time.Duration) int {
		var limit Limit
		for range 100 {
			limit.BeginWork()
			limit.RecordLatency(time.Millisecond, target)
			limit.EndWork()
		}
		runRounds(&limit, roundCount, baseLatency, itemTime, target)
		return limit.GetLimit()
	}
	if actual := runAfterIdleTime(3, time.Second, 0); actual < 3*spareLimit {
		t.Errorf("limit is %d after three rounds on an idle server that is 1 s away, expected at least %d", actual, 3*spareLimit)
	}
	if actual, expected := runAfterIdleTime(20, 0, 2*time.Millisecond), int(maxTargetFactor*100); actual > expected*11/10 {
		t.Errorf("limit is %d on a server that needs 2 ms an item, expected about %d", actual, expected)
	}
}

func TestLimitGrowsAfterARoundTripJumpAtHighUseOnlyWithMinBaseLatency(t *testing.T) {
	const target, roundTrip = 200 * time.Millisecond, time.Second
	for minBaseLatency, expectsGrowth := range map[time.Duration]bool{0: false, roundTrip: true} {
		var limit Limit
		runRounds(&limit, 20, time.Millisecond, 200*time.Microsecond, target)
		previousLimit := limit.GetLimit()
		limit.RecordNetworkLatency(0, minBaseLatency)
		runRounds(&limit, 2, roundTrip, 200*time.Microsecond, target)
		if actual := limit.GetLimit(); (actual > previousLimit) != expectsGrowth {
			t.Errorf("limit is %d after %d with MinBaseLatency %v, expected growth: %t", actual, previousLimit, minBaseLatency, expectsGrowth)
		}
	}
}

func TestUnusedLimitShrinks(t *testing.T) {
	var limit Limit
	runRounds(&limit, 20, 0, 100*time.Microsecond, maxTarget)
	for range 100_000 {
		limit.BeginWork()
		limit.RecordLatency(time.Millisecond, maxTarget)
		limit.EndWork()
	}
	if limit.GetLimit() > 2*spareLimit {
		t.Errorf("limit is %d with one item in progress, expected at most %d", limit.GetLimit(), 2*spareLimit)
	}
}

// runQueue serves one item a millisecond, and returns the number of refusals and the final length.
func runQueue(duration, timeout time.Duration, getArrivalCount func(elapsed time.Duration) int) (refusedCount, length int) {
	var backlog Backlog
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		now := time.Hour + elapsed
		for range getArrivalCount(elapsed) {
			if backlog.CheckArrival(now, timeout) > 0 {
				refusedCount++
			} else {
				backlog.AddItem(now)
			}
		}
		if backlog.GetCount() > 0 {
			backlog.RemoveItem(now, true)
		}
	}
	return refusedCount, backlog.GetCount()
}

func TestBacklogServesABurstAndRefusesOverload(t *testing.T) {
	refusedCount, length := runQueue(10*time.Second, 10*time.Second, func(elapsed time.Duration) int {
		if elapsed < 400*time.Millisecond {
			return 10
		}
		return int(elapsed/time.Millisecond) % 4 / 3
	})
	if refusedCount != 0 || length != 0 {
		t.Errorf("%d refusals and %d queued after a burst of 4 s of work, expected none", refusedCount, length)
	}
	for _, factor := range []int{2, 10} {
		refusedCount, length = runQueue(20*time.Second, 2*time.Second, func(time.Duration) int { return factor })
		if servedCount := factor*20_000 - refusedCount - length; servedCount != 20_000 || length > 2*int(sustainedWait/time.Millisecond) {
			t.Errorf("%d served and %d queued at %d times the capacity, expected 20000 and a short queue", servedCount, length, factor)
		}
	}
}

func TestBacklogRefusesAnUnservableSurgeAfterATenthOfTheTimeout(t *testing.T) {
	for timeout, expectsRefusals := range map[time.Duration]bool{2 * time.Second: true, 5 * time.Second: false} {
		refusedCount, _ := runQueue(450*time.Millisecond, timeout, func(elapsed time.Duration) int {
			if elapsed < 250*time.Millisecond || !expectsRefusals {
				return 50
			}
			return 0
		})
		if refusedCount > 0 != expectsRefusals {
			t.Errorf("%d refusals with a timeout of %v, expected some: %t", refusedCount, timeout, expectsRefusals)
		}
	}
}

// Each accepted arrival that cannot be served costs its caller as much as one that is.
func TestBacklogRefusesTenTimesItsCapacityEarly(t *testing.T) {
	_, length := runQueue(500*time.Millisecond, 2*time.Second, func(time.Duration) int { return 10 })
	if length > 2500 {
		t.Errorf("%d items of 1 ms are queued with a timeout of 2 s, expected at most 2500", length)
	}
}

// The callers that arrive until the next limit all follow the last one.
func TestBacklogAcceptsTheArrivalsThatFollowItsArrivalLimit(t *testing.T) {
	const timeout, arrivalsPerItem = 2 * time.Second, 10
	for _, limitInterval := range []time.Duration{10 * time.Millisecond, 70 * time.Millisecond} {
		var backlog Backlog
		limit, admittedCount := ArrivalLimit{MaxCount: math.MaxInt}, 0
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			if now%limitInterval == 0 && backlog.IsRefusing(now) {
				limit, admittedCount = backlog.GetArrivalLimit(now, 0), 0
			}
			for range arrivalsPerItem {
				switch {
				case !limit.AcceptsArrival(admittedCount, timeout):
					backlog.RecordRefusal(now)
				case backlog.CheckArrival(now, timeout) == 0:
					backlog.AddItem(now)
					admittedCount++
					if limit.TimeoutPerItem > 0 && backlog.GetCount() > int(timeout/WaitsPerTimeout/time.Millisecond)+minRefusalCount {
						t.Fatalf("at %v: an arrival within ArrivalLimit has position %d, expected a wait of at most a third of %v", now, backlog.GetCount(), timeout)
					}
				case limit.TimeoutPerItem > 0:
					t.Fatalf("at %v: an arrival within ArrivalLimit was refused at length %d", now, backlog.GetCount())
				}
			}
			if backlog.GetCount() == 0 {
				t.Fatalf("at %v: the queue is empty, expected work for the server", now)
			}
			backlog.RemoveItem(now, true)
		}
	}
}

func TestWindowSettlesAtTheCongestionThreshold(t *testing.T) {
	var window Window
	for _, threshold := range []int{100, 5000} {
		for range 100_000 {
			for window.HasCapacity() {
				window.BeginRequest()
			}
			window.RecordResponse(0, window.count > threshold, 0, time.Second)
			window.EndRequest()
		}
		if window.count < threshold*9/10 || window.count > threshold*11/10 {
			t.Errorf("%d requests in flight, expected about %d", window.count, threshold)
		}
	}
}

// The queue has a burst that it serves in 3 s. Calls with 1 ms left arrive from before its first rate interval until its end.
func TestShortTimeoutsDoNotCauseRefusalsOfLongOnes(t *testing.T) {
	const burstCount, longTimeout, shortTimeout = 3000, 50 * time.Second, time.Millisecond
	var backlog Backlog
	addLongArrival := func(now time.Duration) {
		t.Helper()
		if backlog.CheckArrival(now, longTimeout) > 0 {
			t.Fatalf("at %v: a timeout of %v is refused at length %d", now, longTimeout, backlog.GetCount())
		}
		backlog.AddItem(now)
	}
	for range burstCount {
		addLongArrival(0)
	}
	for now := time.Millisecond; now < 2*time.Second; now += time.Millisecond {
		if backlog.CheckArrival(now, shortTimeout) == 0 {
			t.Fatalf("at %v: a timeout of %v is accepted at length %d", now, shortTimeout, backlog.GetCount())
		}
		if backlog.RemoveItem(now, true); now%(100*time.Millisecond) == 0 {
			addLongArrival(now)
		}
	}
}

func TestBacklogPredictsAWaitBeforeItsFirstRateInterval(t *testing.T) {
	const now, itemCount = rateInterval / 2, 200
	var backlog Backlog
	for range itemCount {
		backlog.AddItem(0)
	}
	for range itemCount / 2 {
		backlog.RemoveItem(now, true)
	}
	backlog.RecordRefusal(now)
	if minTimeout := backlog.GetArrivalLimit(now, 0).MinTimeout; minTimeout != WaitsPerTimeout*now || backlog.CheckArrival(now, time.Second) > 0 {
		t.Errorf("MinTimeout is %v or a timeout of 1 s is refused, expected a predicted wait of %v", minTimeout, now)
	}
}
