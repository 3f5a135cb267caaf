package flow

import (
	"testing"
	"time"
)

// runRounds keeps limit full, on a server whose latency is baseLatency plus itemTime for each item.
func runRounds(limit *Limit, roundCount int, baseLatency, itemTime, target time.Duration) {
	for range roundCount {
		for limit.HasRoom() {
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
	for _, itemTime := range []time.Duration{100 * time.Microsecond, 4 * time.Millisecond, 50 * time.Microsecond} {
		runRounds(&limit, 20, 0, itemTime, target)
		if actual, expected := limit.GetLimit(), int(target/itemTime); actual < expected*9/10 || actual > expected*11/10 {
			t.Errorf("limit is %d at %v an item, expected about %d", actual, itemTime, expected)
		}
	}
}

func TestLimitDoesNotTakeDistanceForLoad(t *testing.T) {
	var limit Limit
	runRounds(&limit, 40, time.Second, 100*time.Microsecond, 200*time.Millisecond)
	if limit.GetLimit() < 1000 {
		t.Errorf("limit is %d on an idle server that is 1 s away, expected at least 1000", limit.GetLimit())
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

func TestWindowSettlesAtTheCongestionThreshold(t *testing.T) {
	var window Window
	for _, threshold := range []int{100, 5000} {
		for range 100_000 {
			for window.HasRoom() {
				window.BeginRequest()
			}
			window.RecordResponse(window.count > threshold, 0)
			window.EndRequest()
		}
		if window.count < threshold*9/10 || window.count > threshold*11/10 {
			t.Errorf("%d requests in flight, expected about %d", window.count, threshold)
		}
	}
}
